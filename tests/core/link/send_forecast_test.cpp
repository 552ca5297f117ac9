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

TEST(SendForecastTest, MergedJobsAreAsLateAsSeparateOnes) {
  std::vector<SendJob> jobs;
  jobs.reserve(300);
  for (int index = 0; index < 300; ++index) jobs.push_back(make_job(index * 10us, 100ms + (index % 3 * 50ms), 1));
  SendForecast forecast(BitRate::from_mbps(8));
  forecast.add_jobs(jobs);
  EXPECT_NEAR(count_late_kilobytes(jobs), 100, 0.01);
  EXPECT_NEAR(forecast.get_late_byte_count() / 1000, 100, to_milliseconds(SendForecast::kResolution));
}

TEST(SendForecastTest, ANegativeJobRemovesAnEarlierOne) {
  SendForecast forecast(BitRate::from_mbps(8));
  forecast.add_jobs({make_job(300us, 50500us, 80), make_job(0ms, 100ms, 40)});
  EXPECT_NEAR(forecast.get_late_byte_count(), 30'000, 1000);
  forecast.add_jobs({make_job(300us, 50500us, -80), make_job(300us, 50500us, 50.2)});
  EXPECT_EQ(forecast.get_late_byte_count(), 0);
}

TEST(SendForecastTest, AnOverdueJobIsLateAndDelaysNothing) {
  EXPECT_EQ(count_late_kilobytes({make_job(10ms, 0ms, 50), make_job(10ms, 20ms, 10)}), 50);
}

TEST(SendForecastTest, EverythingIsLateAtARateOfZero) {
  EXPECT_EQ(count_late_bytes({make_job(0ms, 100ms, 5)}, BitRate()), 5000);
}

}  // namespace
}  // namespace viewcast
