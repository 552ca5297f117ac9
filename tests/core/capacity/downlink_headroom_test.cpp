#include "core/capacity/downlink_headroom.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr TimePoint kStartTime{100s};

TEST(DownlinkHeadroomTest, OneBurstCountsOnceAndExpires) {
  DownlinkHeadroom headroom;
  EXPECT_EQ(headroom.get_share(kStartTime), 0);
  for (Duration time{}; time < 100ms; time += 10ms) headroom.record_congestion(kStartTime + time);
  EXPECT_DOUBLE_EQ(headroom.get_share(kStartTime + 100ms), 0.05);
  EXPECT_EQ(headroom.get_share(kStartTime + 10s), 0);
}

TEST(DownlinkHeadroomTest, LastingCongestionReachesALimitThatExpiresWithinTheEvidenceLifetime) {
  DownlinkHeadroom headroom;
  for (Duration time{}; time <= 10s; time += 10ms) headroom.record_congestion(kStartTime + time);
  EXPECT_DOUBLE_EQ(headroom.get_share(kStartTime + 10s), 0.15);
  EXPECT_EQ(headroom.get_share(kStartTime + 10s + kEvidenceLifetime), 0);
}

}  // namespace
}  // namespace viewcast
