#include "core/link/send_forecast.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// The bottleneck sends 1,000 bytes per millisecond.
double count_late_kilobytes(std::vector<SendJob> jobs) {
  return count_late_bytes(std::move(jobs), BitRate::from_mbps(8)) / 1000;
}

SendJob make_job(Duration release_time, Duration due_time, double kilobyte_count) {
  return {PeerId::kNone, TimePoint(release_time), TimePoint(due_time), kilobyte_count * 1000};
}

TEST(SendForecastTest, AKeyFrameIsLateUntilThePreviousOneHasLeft) {
  EXPECT_NEAR(count_late_kilobytes({make_job(0ms, 100ms, 100), make_job(67ms, 167ms, 100)}), 33, 0.01);
  EXPECT_EQ(count_late_kilobytes({make_job(0ms, 100ms, 100), make_job(133ms, 233ms, 100)}), 0);
}

TEST(SendForecastTest, AKeyFrameDelaysALaterOneWhateverTheOrderOfTheJobs) {
  EXPECT_NEAR(count_late_kilobytes({make_job(133ms, 233ms, 100), make_job(67ms, 167ms, 100)}), 34, 0.01);
}

TEST(SendForecastTest, AnUrgentJobInterruptsOneWithSlack) {
  EXPECT_EQ(count_late_kilobytes({make_job(0ms, 120ms, 100), make_job(50ms, 70ms, 20)}), 0);
}

TEST(SendForecastTest, AnOverdueJobIsLateAndDelaysNothing) {
  EXPECT_EQ(count_late_kilobytes({make_job(10ms, 0ms, 50), make_job(10ms, 20ms, 10)}), 50);
}

TEST(SendForecastTest, EverythingIsLateAtARateOfZero) {
  EXPECT_EQ(count_late_bytes({make_job(0ms, 100ms, 5)}, BitRate()), 5000);
}

}  // namespace
}  // namespace viewcast
