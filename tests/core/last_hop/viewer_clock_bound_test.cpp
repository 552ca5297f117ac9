#include "core/last_hop/viewer_clock_bound.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace viewcast {
namespace {

TEST(ViewerClockBound, NeverMakesAFrameLookYoungerUnderDriftAndJitter) {
  for (const double drift_ratio : {-800e-6, 0.0, 800e-6}) {
    const auto to_viewer_time = [&](Duration time) {
      return TimePoint(from_seconds(to_seconds(time) * (1 + drift_ratio)) - 7s);
    };
    Random random(1);
    ViewerClockBound clock;
    for (Duration time = 0s; time < 600s; time += 50ms) {
      const TimePoint now(time + from_milliseconds(random.draw_uniform(1, 20)));
      clock.add_sample(now, to_viewer_time(time));
      const Duration error = now + clock.get_offset(now) - to_viewer_time(now.time_since_epoch());
      ASSERT_LT(error, 0us);
      ASSERT_GT(error, time < 5s ? -21ms : -8ms);
    }
    EXPECT_FALSE(clock.is_void());
  }
}

TEST(ViewerClockBound, SurvivesADelaySpikeAndIsVoidAfterASuspend) {
  for (const Duration lag_duration : {1s, 3s}) {
    ViewerClockBound clock;
    for (Duration time = 0s; time < 10s; time += 50ms) {
      const bool is_lagging = time >= 5s && time < 5s + lag_duration;
      clock.add_sample(TimePoint(time), TimePoint(is_lagging ? time - 500ms : time));
    }
    EXPECT_EQ(clock.is_void(), lag_duration == 3s);
  }
}

}  // namespace
}  // namespace viewcast
