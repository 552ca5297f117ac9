#include "platform/runtime/load_meter.h"

#include <gtest/gtest.h>

#include <sstream>

namespace viewcast {
namespace {

TEST(LoadMeterTest, WaitingForACoreCountsAsLoad) {
  LoadMeter meter(TimePoint(0s));
  std::istringstream first("10000000 0 5");
  EXPECT_FLOAT_EQ(meter.measure_load(TimePoint(100ms), 90ms, 1, first).busy_share, 0.1);
  std::istringstream second("20000000 70000000 9");
  const CpuLoad load = meter.measure_load(TimePoint(200ms), 180ms, 0, second);
  EXPECT_FLOAT_EQ(load.busy_share, 0.8);
  EXPECT_FLOAT_EQ(load.queue_share, 0.7);
}

TEST(LoadMeterTest, WithoutSchedulerStatisticsTheLoopsIdleTimeDecides) {
  LoadMeter meter(TimePoint(0s));
  std::istringstream statistics;
  EXPECT_FLOAT_EQ(meter.measure_load(TimePoint(100ms), 25ms, 1, statistics).busy_share, 0.75);
}

}  // namespace
}  // namespace viewcast
