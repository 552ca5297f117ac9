#include "daemon/gateway_host/epoch_file.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(EpochFileTest, AFileWithAFlippedBitHasNoRecords) {
  const std::string content = format_epoch_file({{.epoch = {{"site0", "cues", "", 64'000, 10, 1}, 5}}});
  ASSERT_EQ(parse_epoch_file(content).at(0).epoch.last_sequence, 5);
  for (size_t index = 0; index < content.size(); ++index) {
    std::string damaged_content = content;
    damaged_content[index] ^= 1;
    EXPECT_TRUE(parse_epoch_file(damaged_content).empty()) << "index " << index;
  }
}

}  // namespace
}  // namespace viewcast
