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

// Of 5 s of exposures, which start partner_offset after a tick with the partner's only reported exposure.
int count_partner_exposures(int sensor_rate, Duration partner_offset) {
  CaptureAligner aligner({.sensor_frames_per_second = static_cast<double>(sensor_rate)});
  aligner.set_grid(kGrid);
  const TimePoint start_time(1s + partner_offset);
  aligner.set_partner_exposure_time(start_time);
  int exposure_count = 0;
  for (int index = 0; index < 5 * sensor_rate; ++index) {
    aligner.select_exposure(start_time + (Duration(1s) * index / sensor_rate));
    if (!aligner.is_exposure_needed_by_partner()) continue;
    EXPECT_EQ(index % (sensor_rate / 15), 0);
    ++exposure_count;
  }
  return exposure_count;
}

TEST(RigPartnerTest, NeedsItsExposuresUntilTheTimeoutIfTheTicksSelectDistantOnes) {
  for (const Duration offset : {18ms, 33ms, 48ms}) EXPECT_NEAR(count_partner_exposures(30, offset), 46, 1);
  EXPECT_NEAR(count_partner_exposures(60, 33ms), 46, 1);
}

TEST(RigPartnerTest, ReportsTwoSelectedExposuresPerTickAtEveryExposureUntilTheTimeout) {
  for (const Duration offset : {0ms, 33ms}) {
    CaptureAligner aligner({.sensor_frames_per_second = 30});
    aligner.set_grid(kGrid);
    const TimePoint start_time(1s + offset);
    aligner.set_partner_exposure_time(start_time);
    for (int index = 0; index < 60; ++index) {
      aligner.select_exposure(start_time + (Duration(1s) * index / 30));
      EXPECT_EQ(aligner.selects_partner_exposures(), offset > 0ms) << index;
    }
    aligner.select_exposure(start_time + 4s);
    EXPECT_FALSE(aligner.selects_partner_exposures());
  }
}

TEST(RigPartnerTest, NeedsNoExposureIfTheSelectedOnesFitTheWindow) {
  for (const Duration offset : {0ms, 15ms, 52ms}) EXPECT_EQ(count_partner_exposures(30, offset), 0);
  EXPECT_EQ(count_partner_exposures(60, 20ms), 0);
}

}  // namespace
}  // namespace viewcast
