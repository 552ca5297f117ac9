#include "tools/stream_io/lookahead_estimator.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(LookaheadEstimatorTest, CoversTheBufferedPicturesOfASourceThatIsSlowOrPauses) {
  constexpr int kBufferedCount = 15;
  for (const Duration interval : {17ms, 67ms, 500ms}) {
    const auto get_exposure_time = [&](int index) { return TimePoint((index * interval) + (index / 50 * 5s)); };
    LookaheadEstimator estimator;
    for (int index = 0; index < 120; ++index) {
      const TimePoint now = get_exposure_time(index + kBufferedCount);
      estimator.record_frame({.estimated_capture_time = now});
      if (index < kBufferedCount) continue;
      ASSERT_LE(now - estimator.get_lookahead(now, 15), get_exposure_time(index)) << index;
    }
  }
}

TEST(LookaheadEstimatorTest, AFrameWithACaptureTimeHasNoLookahead) {
  LookaheadEstimator estimator;
  estimator.record_frame({.capture_time = TimePoint()});
  EXPECT_EQ(estimator.get_lookahead({}, 15), 0us);
}

TEST(LookaheadEstimatorTest, AddsThePicturesThatX264StatesInAnyLayer) {
  const auto get_lookahead = [](std::string_view text) {
    LookaheadEstimator estimator;
    estimator.record_frame({.upper_layers = {{.payload = {text.begin(), text.end()}}}});
    estimator.record_frame({});
    return estimator.get_lookahead({}, 1);
  };
  EXPECT_EQ(get_lookahead("x264 - core 164 threads=6 lookahead_threads=1 sliced_threads=0 bframes=3 rc_lookahead=40"),
            68s);
  EXPECT_EQ(get_lookahead("x264 - core 164 threads=6 sliced_threads=1 bframes=0 rc_lookahead="), 16s);
  EXPECT_EQ(get_lookahead("another payload rc_lookahead=40"), 16s);
}

}  // namespace
}  // namespace viewcast
