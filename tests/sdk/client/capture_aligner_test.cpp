#include "sdk/client/capture_aligner.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr Duration kSensorPeriod = 33'333us;
constexpr TickSchedule kGrid{.frames_per_second = 15};

// The parameter is the sensor's phase in milliseconds.
class CaptureAlignerTest : public testing::TestWithParam<int> {
 protected:
  CaptureAlignerTest() { aligner_.set_grid(kGrid); }

  // Returns how many were selected.
  int submit_exposures(int count, Duration interval) {
    int selected_count = 0;
    for (int index = 0; index < count; ++index) selected_count += aligner_.select_exposure(time_ += interval) ? 1 : 0;
    return selected_count;
  }

  CaptureAligner aligner_{{.sensor_frames_per_second = 30}};
  TimePoint time_{1s + (GetParam() * 1ms)};
};

TEST_P(CaptureAlignerTest, SelectsOneExposureOfEachBatch) {
  for (const Duration spacing : {20us, 3000us}) {
    for (int index = 0; index < 100; ++index) {
      const int first_count = submit_exposures(1, 100ms - (2 * spacing));
      EXPECT_GE(first_count + submit_exposures(2, spacing), index < 3 ? 0 : 1) << "batch " << index;
    }
  }
}

TEST_P(CaptureAlignerTest, FollowsAHalvedRateWithinFiveExposures) {
  submit_exposures(100, kSensorPeriod);
  EXPECT_GE(submit_exposures(60, 2 * kSensorPeriod), 55);
}

TEST_P(CaptureAlignerTest, SelectsOnlyTheNearestExposureAfterAPause) {
  submit_exposures(100, kSensorPeriod);
  time_ += 30 * kSensorPeriod;
  for (int index = 0; index < 30; ++index) {
    const bool is_selected = submit_exposures(1, kSensorPeriod) == 1;
    EXPECT_TRUE(!is_selected || std::chrono::abs(aligner_.get_grid_offset(time_)) < 21ms) << "exposure " << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Phases, CaptureAlignerTest, testing::Values(3, 17, 30, 45, 60));

}  // namespace
}  // namespace viewcast
