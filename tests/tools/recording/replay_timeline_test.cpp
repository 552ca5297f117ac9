#include "tools/recording/replay_timeline.h"

#include <gtest/gtest.h>

#include "tools/recording/interval_histogram.h"

namespace viewcast::recording {
namespace {

TEST(ReplayTimelineTest, TicksThatMovedByHalfAPeriodGetConsecutiveLiveTicks) {
  constexpr int64_t kPeriodUs = 60'000;
  ReplayTimeline timeline(0, 0, Duration(kPeriodUs));
  EXPECT_EQ(timeline.schedule_tick_us(0, 0, 0), 0);
  for (int64_t index = 1; index < 10; ++index) {
    const int64_t jitter_us = index % 2 == 0 ? -100 : 100;
    const int64_t recorded_time_us = (index * kPeriodUs) + (kPeriodUs / 2) + jitter_us;
    EXPECT_EQ(timeline.schedule_tick_us(1000 * recorded_time_us, 0, 0), (index + 1) * kPeriodUs);
  }
}

TEST(ReplayTimelineTest, AStallPostponesAllLaterTimesByWholePeriods) {
  ReplayTimeline timeline(5'000'000'000, 1'000'000, 40ms);
  EXPECT_EQ(timeline.schedule_time_us(5'100'000'000, 1'150'000), 1'100'000);
  EXPECT_EQ(timeline.schedule_time_us(5'100'000'000, 2'090'000), 2'100'000);
  EXPECT_EQ(timeline.schedule_time_us(5'120'000'000, 2'090'000), 2'120'000);
}

TEST(ReplayTimelineTest, OnlyALongGapIsShortened) {
  ReplayTimeline timeline(0, 0, 40ms);
  timeline.advance_until(9'000'000'000, 10'000'000);
  EXPECT_EQ(timeline.schedule_time_us(9'000'000'000, 0), 9'000'000);
  timeline.advance_until(60'010'000'000, 10'000'000);
  EXPECT_EQ(timeline.schedule_time_us(60'010'000'000, 0), 10'010'000);
}

TEST(ReplayPhaseTest, ATriggeredCameraStaysOnTheTicksBesideASlowerOneThatStartsFirst) {
  std::vector<IntervalHistogram> streams(2);
  for (uint64_t index = 0; index < 10; ++index) {
    streams[0].record_capture(5'000'000'000 + (index * 125'000'000));
    streams[1].record_capture(5'050'000'000 + (index * 100'000'000));
  }
  EXPECT_EQ(select_tick_time_ns(streams, 100ms, 5'000'000'000), 5'050'000'000U);
  EXPECT_EQ(select_tick_time_ns(std::span(streams).first(1), 100ms, 5'000'000'000), 5'000'000'000U);
  EXPECT_EQ(select_tick_time_ns(std::span(streams).last(1), 100ms, 5'000'000'000), 5'000'000'000U);
}

TEST(ReplayPhaseTest, AStreamThatStartsLaterDoesNotMoveTheTicks) {
  std::vector<IntervalHistogram> streams(3);
  for (uint64_t index = 0; index < 10; ++index) {
    streams[0].record_capture(6'050'000'000 + (index * 100'000'000));
    streams[1].record_capture(6'000'000'000 + (index * 125'000'000));
    streams[2].record_capture(5'000'000'000 + (index * 100'000'000));
  }
  EXPECT_EQ(select_tick_time_ns(streams, 100ms, 5'000'000'000), 5'000'000'000U);
}

}  // namespace
}  // namespace viewcast::recording
