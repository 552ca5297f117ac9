#include "tools/osc/state_file.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace viewcast::osc {
namespace {

// A known issue: expect a due write once it is fixed. A crash until then loses the second cue or command.
TEST(StateFileTest, ExpectedFailureAChangeJustAfterAWriteIsNotStored) {
  const TemporaryDirectory directory;
  StateFile file(directory.get_path() / "state");
  file.store_state(1s, /*revision=*/1, [] { return nlohmann::json::array(); });
  ASSERT_TRUE(file.wait_for_write());
  EXPECT_FALSE(file.is_write_due(1190ms, /*revision=*/2));
  EXPECT_TRUE(file.is_write_due(1200ms, /*revision=*/2));
}

}  // namespace
}  // namespace viewcast::osc
