#include "tools/stream_io/capture_time_selector.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr Duration kPeriod = 33'333us;

TimeInterval make_interval(int arrival_index) {
  return {(arrival_index * kPeriod) - 80ms, arrival_index * kPeriod};
}

TEST(CaptureTimeSelectorTest, RegularFramesGetTheMiddleAtAnyRate) {
  for (const Duration tick_period : {kPeriod / 2, kPeriod, 2 * kPeriod}) {
    CaptureTimeSelector selector;
    for (int index = 0; index < 100; ++index)
      EXPECT_EQ(selector.select_time(make_interval(index), tick_period), make_interval(index).get_middle());
  }
}

TEST(CaptureTimeSelectorTest, BurstsAreSpacedInsideTheirIntervalAndTheTimesReturnToTheMiddle) {
  for (const int burst_size : {2, 3}) {
    CaptureTimeSelector selector;
    Duration last_time{};
    for (int index = -60; index < 0; ++index) selector.select_time(make_interval(index), kPeriod);
    for (int index = 0; index < 60; ++index) {
      const TimeInterval interval = make_interval(index - (index % burst_size) + burst_size - 1);
      const Duration time = selector.select_time(interval, kPeriod);
      EXPECT_TRUE(interval.contains({time, time})) << index;
      EXPECT_TRUE(index < burst_size || time - last_time > kPeriod * 9 / 10) << index;
      last_time = time;
    }
    for (int index = 60; index <= 400; ++index) last_time = selector.select_time(make_interval(index), kPeriod);
    EXPECT_EQ(last_time, make_interval(400).get_middle());
  }
}

}  // namespace
}  // namespace viewcast
