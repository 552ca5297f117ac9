#include "sdk/client/advice_limiter.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr Duration kPeriod = 40ms;
constexpr LayerAdvice kAdvice{
    .target_rate = BitRate::from_mbps(20), .max_frame_size = 200'000, .max_keyframe_size = 400'000};

class AdviceLimiterTest : public testing::Test {
 protected:
  void set_capacity(double mbps, Duration period = kPeriod) {
    limiter_.update_limits(now_, BitRate::from_mbps(mbps), period, 300ms);
  }
  void publish_base_layer(double mbps) {
    const auto size = static_cast<size_t>(BitRate::from_mbps(mbps).get_byte_count(kPeriod));
    for (int index = 0; index < 100; ++index) limiter_.record_frame(now_ += kPeriod, 0, size);
  }
  [[nodiscard]] double get_mbps(size_t layer_index) const {
    return limiter_.limit_advice(layer_index, kAdvice).target_rate.to_mbps();
  }

  TimePoint now_{100s};
  AdviceLimiter limiter_{2};
};

TEST_F(AdviceLimiterTest, ASlowLinkLimitsTheAdviceUntilItRecovers) {
  set_capacity(10);
  for (const LayerAdvice& advice : {kAdvice, LayerAdvice{}}) {
    const LayerAdvice limited = limiter_.limit_advice(0, advice);
    EXPECT_NEAR(limited.target_rate.to_mbps(), 7.5, 0.01);
    EXPECT_NEAR(limited.max_frame_size, 124'000, 1000);
    EXPECT_NEAR(limited.max_keyframe_size, 124'000, 1000);
  }
  set_capacity(100);
  EXPECT_EQ(limiter_.limit_advice(0, kAdvice), kAdvice);
  set_capacity(4000);
  EXPECT_EQ(limiter_.limit_advice(0, {}), LayerAdvice{});
}

TEST_F(AdviceLimiterTest, AnUpperLayerGetsWhatTheBaseLayerLeavesAndNeverZero) {
  publish_base_layer(2);
  set_capacity(10);
  EXPECT_NEAR(get_mbps(1), 5.5, 0.2);
  publish_base_layer(20);
  set_capacity(10);
  EXPECT_NEAR(get_mbps(1), 0.2, 0.1);
}

TEST_F(AdviceLimiterTest, AFrameOfALongPeriodStillFitsTheDeadline) {
  set_capacity(10, 1s);
  EXPECT_NEAR(get_mbps(0), 0.75, 0.01);
}

TEST_F(AdviceLimiterTest, ASmallChangeOfTheEstimateLeavesTheAdviceUnchanged) {
  set_capacity(10);
  const LayerAdvice advice = limiter_.limit_advice(0, kAdvice);
  set_capacity(10.5);
  EXPECT_EQ(limiter_.limit_advice(0, kAdvice), advice);
}

}  // namespace
}  // namespace viewcast
