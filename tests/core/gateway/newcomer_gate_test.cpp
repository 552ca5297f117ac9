#include "core/gateway/newcomer_gate.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

size_t count_accepted(NewcomerGate& gate, bool is_preferred = false) {
  size_t count = 0;
  for (int index = 0; index < 1000; ++index) count += gate.accept_newcomer(0, is_preferred) ? 1 : 0;
  return count;
}

TEST(NewcomerGateTest, ASaturatedLoopWhoseFramesAreInTimeDefersOnlyALongQueue) {
  NewcomerGate gate;
  gate.record_load(1, /*is_full=*/false);
  EXPECT_EQ(count_accepted(gate), 1000);
  EXPECT_FALSE(gate.accept_newcomer(NewcomerGate::kMaxQueuedHelloCount, false));
}

TEST(NewcomerGateTest, AFullGatewayAcceptsOnlyAFewPreferredNewcomers) {
  NewcomerGate gate;
  gate.record_load(1, /*is_full=*/true);
  EXPECT_EQ(count_accepted(gate), 0);
  EXPECT_EQ(count_accepted(gate, /*is_preferred=*/true), NewcomerGate::kPreferredCount);
}

TEST(NewcomerGateTest, WaitingNewcomersGetOnlyTheIdleTime) {
  NewcomerGate gate;
  gate.record_load(1, /*is_full=*/true);
  for (int index = 0; index < 20; ++index) {
    gate.record_load(0.95, /*is_full=*/false);
    ASSERT_EQ(count_accepted(gate), 0);
  }
  gate.record_load(0.5, /*is_full=*/false);
  EXPECT_EQ(count_accepted(gate), 58);
  for (int index = 0; index < 7; ++index) gate.record_load(0.5, /*is_full=*/false);
  EXPECT_EQ(count_accepted(gate), 1000);
}

}  // namespace
}  // namespace viewcast
