#include "platform/time_source/chrony_error_bound.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// The oscillator is 40 ppm slow. chronyd's time was ahead of UTC by time_error_ at the latest sample.
class ChronyErrorBoundTest : public testing::Test {
 protected:
  static constexpr double kTrueSkew = 40e-6;

  // Returns the bound at sample_age after the latest sample, and expects it to cover the true error.
  Duration read_bound(std::chrono::seconds sample_age) {
    const TimePoint now = sample_time_ + sample_age;
    const Duration error = time_error_ + from_seconds(skew_error_ * to_seconds(sample_age));
    const ChronySample sample{
        .is_used = true, .offset = route_bias_ - time_error_, .error = 10ms, .max_age = sample_age + 1s};
    const Duration bound =
        bound_.update_bound(now, from_seconds(kTrueSkew * to_seconds(now.time_since_epoch())) + error,
                            kTrueSkew + skew_error_, std::array{sample});
    EXPECT_GE(bound, std::chrono::abs(error)) << "sample_age " << sample_age.count() << " s";
    return bound;
  }

  void poll_for_an_hour() {
    for (int count = 0; count < 60; ++count, sample_time_ += 64s) read_bound(0s);
  }

  ChronyErrorBound bound_;
  TimePoint sample_time_{1000s};
  Duration time_error_{};
  Duration route_bias_{};
  double skew_error_ = 0;
};

TEST_F(ChronyErrorBoundTest, CoversAnOvershootAfterARouteChange) {
  route_bias_ = 10ms;
  time_error_ = 18'560us;
  EXPECT_LT(read_bound(0s), 19ms);
}

TEST_F(ChronyErrorBoundTest, CoversAWrongFrequencyDuringAnOutage) {
  for (const bool has_history : {false, true}) {
    for (const double skew_error : {-4756e-6, -80e-6, -40e-6, 80e-6, 266e-6}) {
      bound_ = {};
      skew_error_ = 0;
      time_error_ = route_bias_ = skew_error < 0 ? 10ms : -10ms;
      if (has_history) poll_for_an_hour();
      skew_error_ = skew_error;
      time_error_ = route_bias_ = -route_bias_;
      for (const std::chrono::seconds sample_age : {0s, 40s, 600s}) read_bound(sample_age);
    }
  }
}

TEST_F(ChronyErrorBoundTest, EarlierSamplesLimitTheDriftBetweenPolls) {
  EXPECT_NEAR(to_milliseconds(read_bound(64s)), 19.1, 0.1);
  sample_time_ += 64s;
  poll_for_an_hour();
  EXPECT_NEAR(to_milliseconds(read_bound(64s)), 11.4, 0.1);
}

TEST_F(ChronyErrorBoundTest, TakesTheTightestSource) {
  const std::array samples{ChronySample{.is_used = true, .source_id = {1}, .error = 1ms, .max_age = 100s},
                           ChronySample{.is_used = true, .source_id = {2}, .error = 4ms, .max_age = 10s}};
  EXPECT_EQ(bound_.update_bound(sample_time_, 0us, 0, samples), 5ms);
}

}  // namespace
}  // namespace viewcast
