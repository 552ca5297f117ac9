#include "core/capacity/recent_offsets.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr TimePoint kStartTime(100s);

PacketEstimate make_estimate(Duration age, Duration offset) {
  return {.time = kStartTime + age, .offset = offset, .causal_interval = TimeInterval::from_middle(offset, 80ms)};
}

TEST(RecentOffsetsTest, OnlyARecentAndEqualOffsetConfirmsAnEstimate) {
  RecentOffsets offsets;
  offsets.record_offset({.time = kStartTime, .offset = 5s, .skew = 500e-6, .error = 1ms});
  EXPECT_TRUE(offsets.confirms_estimate(make_estimate(20s, 5010ms)));
  EXPECT_FALSE(offsets.confirms_estimate(make_estimate(20s, 5s)));
  EXPECT_FALSE(offsets.confirms_estimate(make_estimate(20s, 9s)));
  EXPECT_FALSE(offsets.confirms_estimate(make_estimate(40s, 5020ms)));
}

TEST(RecentOffsetsTest, UncertainOffsetConfirmsNothing) {
  RecentOffsets offsets;
  offsets.record_offset({.time = kStartTime, .offset = 5s, .error = 1ms});
  offsets.record_offset({.time = kStartTime + 1s, .offset = 5s, .error = 50ms});
  EXPECT_FALSE(offsets.confirms_estimate(make_estimate(2s, 5s)));
}

TEST(RecentOffsetsTest, SecondGatewayPreventsConfirmationIfAQueueExplainsItsOffset) {
  RecentOffsets offsets;
  offsets.record_offset({.time = kStartTime, .offset = 5s});
  offsets.record_offset({.time = kStartTime, .offset = 9s});
  EXPECT_TRUE(offsets.confirms_estimate(make_estimate(1s, 5s)));
  offsets.record_offset({.time = kStartTime, .offset = 5040ms});
  EXPECT_FALSE(offsets.confirms_estimate(make_estimate(1s, 5s)));
  EXPECT_FALSE(offsets.confirms_estimate(make_estimate(1s, 5040ms)));
}

}  // namespace
}  // namespace viewcast
