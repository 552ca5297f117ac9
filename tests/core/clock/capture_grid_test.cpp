#include "core/clock/capture_grid.h"

#include <gtest/gtest.h>

#include <vector>

namespace viewcast {
namespace {

constexpr float kFramesPerSecond = 15;

TEST(CaptureGridTest, TicksAccumulateNoRoundingErrorOverDays) {
  const TimePoint origin(123us);
  EXPECT_EQ(find_nearest_tick(origin, kFramesPerSecond, origin + 240h + 20ms), origin + 240h);
  EXPECT_EQ(find_nearest_tick(origin, kFramesPerSecond, origin - 40ms), origin - 66667us);
}

TEST(CaptureGridTest, RestartedGatewayFollowsTheRunningGridWhateverItsId) {
  const TimePoint restart_time(1h + 21ms);
  CaptureGrid running(TimePoint{}, kFramesPerSecond, 9);
  CaptureGrid restarted(restart_time, kFramesPerSecond, 1);
  EXPECT_FALSE(running.merge_phase(restart_time, restarted.get_phase(restart_time)));
  EXPECT_TRUE(restarted.merge_phase(restart_time, running.get_phase(restart_time)));
  EXPECT_EQ(restarted.get_tick_offset(TimePoint(1h)), 0us);
}

// The first grid beats the last by age, and loses to the middle one by id, which in turn loses to the last by id.
TEST(CaptureGridTest, CyclicPrecedenceEndsInOneGrid) {
  std::vector<CaptureGrid> grids = {{TimePoint(0ms), kFramesPerSecond, 3},
                                    {TimePoint(710ms), kFramesPerSecond, 2},
                                    {TimePoint(1420ms), kFramesPerSecond, 1}};
  const TimePoint now(2s);
  for (size_t round = 0; round < 5; ++round) {
    const std::vector<CaptureGrid> previous = grids;
    for (size_t index = 0; index < grids.size(); ++index) {
      for (const CaptureGrid& other : previous) grids[index].merge_phase(now, other.get_phase(now));
    }
  }
  for (const CaptureGrid& grid : grids) EXPECT_EQ(grid.get_phase(now).tick_time, grids[0].get_phase(now).tick_time);
}

TEST(CaptureGridTest, HoldersOfOneGridConvergeInSmallStepsAcrossTheWrap) {
  CaptureGrid first(TimePoint(0ms), kFramesPerSecond, 1);
  CaptureGrid second(TimePoint(40ms), kFramesPerSecond, 1);
  TimePoint now(1s);
  for (; now < TimePoint(6s); now += CaptureGrid::kSteerInterval) {
    const std::array phases = {first.get_phase(now), second.get_phase(now)};
    first.steer_phase(now, std::span(phases).last(1));
    second.steer_phase(now, std::span(phases).first(1));
    EXPECT_LE(std::chrono::abs(first.get_tick_offset(phases[0].tick_time)), 2001us);
  }
  EXPECT_LT(std::chrono::abs(first.get_tick_offset(second.get_phase(now).tick_time)), 100us);
  EXPECT_NEAR(to_milliseconds(first.get_tick_offset(TimePoint(0ms))), 13.3, 0.2);
}

TEST(CaptureGridTest, EvenlySpacedPhasesConverge) {
  for (const int grid_count : {3, 5, 8}) {
    std::vector<CaptureGrid> grids;
    grids.reserve(static_cast<size_t>(grid_count));
    for (int index = 0; index < grid_count; ++index)
      grids.emplace_back(TimePoint(66'667us * index / grid_count), kFramesPerSecond, 1);
    TimePoint now(1s);
    for (; now < TimePoint(8s); now += CaptureGrid::kSteerInterval) {
      for (CaptureGrid& grid : grids) {
        std::vector<GridPhase> phases;
        for (const CaptureGrid& other : grids) {
          if (&other != &grid) phases.push_back(other.get_phase(now));
        }
        grid.steer_phase(now, phases);
      }
    }
    for (const CaptureGrid& grid : grids)
      EXPECT_LT(std::chrono::abs(grids[0].get_tick_offset(grid.get_phase(now).tick_time)), 1ms) << grid_count;
  }
}

}  // namespace
}  // namespace viewcast
