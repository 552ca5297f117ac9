#include "core/gateway_context/control_throttle.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr CpuLoad kWaitingLoad{.busy_share = 0.5, .queue_share = 0.4, .core_idle_share = 0.3};

TEST(ControlThrottleTest, WaitingForACoreThrottlesOnlyALargeSpace) {
  ControlThrottle throttle;
  throttle.record_load(kWaitingLoad, ControlThrottle::kMinSiteCount - 1);
  EXPECT_FALSE(throttle.is_on());
  throttle.record_load(kWaitingLoad, ControlThrottle::kMinSiteCount);
  EXPECT_TRUE(throttle.is_on());
}

TEST(ControlThrottleTest, OneSaturatedSampleIsAPause) {
  ControlThrottle throttle;
  for (const double busy_share : {1.0, 0.9, 1.0}) throttle.record_load({.busy_share = busy_share}, 30);
  EXPECT_FALSE(throttle.is_on());
  throttle.record_load({.busy_share = 1}, 30);
  EXPECT_TRUE(throttle.is_on());
}

TEST(ControlThrottleTest, StaysOnUntilTheCoresHaveRoomForTheFullLoad) {
  ControlThrottle throttle;
  throttle.record_load(kWaitingLoad, 30);
  for (int count = 0; count < 50; ++count) throttle.record_load({.busy_share = 0.05, .core_idle_share = 0.2}, 30);
  EXPECT_TRUE(throttle.is_on());
  for (int count = 0; count < 5; ++count) throttle.record_load({.busy_share = 0.05, .core_idle_share = 0.6}, 30);
  EXPECT_FALSE(throttle.is_on());
}

}  // namespace
}  // namespace viewcast
