#include "core/clock/rig_window.h"

#include <gtest/gtest.h>

#include <array>

namespace viewcast {
namespace {

constexpr TickSchedule kPoints{.frames_per_second = 20};
constexpr TimePoint kStart{10s};

GridPhase get_phase(const RigWindow& window) {
  GridPhase phase;
  window.write_phase(phase);
  return phase;
}

// A gateway that has planned for its site's one rig, which exposes `offset` after each grid point.
RigWindow make_window(uint32_t id, Duration offset) {
  RigWindow window(SiteId{id}, id);
  window.set_local_rigs(kStart, kPoints, std::array{RigPhase{offset, 0.05F}});
  window.plan_move(kStart, kPoints);
  return window;
}

double get_tick_offset_ms(const RigWindow& window, TimePoint point) {
  return to_milliseconds(window.get_ticks(kPoints).find_nearest_tick(point) - point);
}

TEST(RigWindowTest, AMoveTakesEffectAfterItsLeadTime) {
  const RigWindow window = make_window(1, 20ms);
  EXPECT_EQ(get_tick_offset_ms(window, kStart + RigWindow::kMoveLeadTime - 50ms), 0);
  EXPECT_NEAR(get_tick_offset_ms(window, kStart + RigWindow::kMoveLeadTime), 20, 0.2);
}

TEST(RigWindowTest, ConcurrentProposalsEndInOne) {
  RigWindow first = make_window(1, 20ms);
  RigWindow second = make_window(2, -10ms);
  const std::array phases{get_phase(first), get_phase(second)};
  first.merge_phase(kStart + 100ms, kPoints, phases[1]);
  second.merge_phase(kStart + 100ms, kPoints, phases[0]);
  EXPECT_EQ(get_tick_offset_ms(first, kStart + 2s), get_tick_offset_ms(second, kStart + 2s));
}

TEST(RigWindowTest, AfterAPartitionTheSideWithFewerRigsMoves) {
  RigWindow majority = make_window(1, 20ms);
  majority.merge_phase(kStart, kPoints, get_phase(make_window(2, 0ms)));
  majority.plan_move(kStart + 2s, kPoints);
  GridPhase isolated_phase = get_phase(make_window(3, -15ms));
  isolated_phase.window.version = 9;
  RigWindow isolated(SiteId{3}, 3);
  isolated.merge_phase(kStart, kPoints, isolated_phase);

  majority.merge_phase(kStart + 4s, kPoints, get_phase(isolated));
  isolated.merge_phase(kStart + 4s, kPoints, get_phase(majority));
  for (const RigWindow& window : {majority, isolated}) EXPECT_NEAR(get_tick_offset_ms(window, kStart + 4s), 10, 0.2);
}

TEST(RigWindowTest, AWindowThatIsKeptAfterAPartitionDoesNotTieWithItsProposersNextOne) {
  RigWindow isolated = make_window(3, 20ms);
  RigWindow majority = make_window(1, 20ms);
  GridPhase common_phase = get_phase(isolated);
  common_phase.window.site_count = 2;
  majority.merge_phase(kStart, kPoints, common_phase);
  isolated.set_local_rigs(kStart + 2s, kPoints, std::array{RigPhase{-5ms, 0.05F}});
  isolated.plan_move(kStart + 2s, kPoints);

  majority.merge_phase(kStart + 4s, kPoints, get_phase(isolated));
  isolated.set_local_rigs(kStart + 4s, kPoints, std::array{RigPhase{5ms, 0.05F}});
  isolated.plan_move(kStart + 4s, kPoints);
  ASSERT_EQ(get_phase(isolated).window.version, get_phase(majority).window.version);
  for (int round = 0; round < 2; ++round) {
    isolated.merge_phase(kStart + 4100ms, kPoints, get_phase(majority));
    majority.merge_phase(kStart + 4100ms, kPoints, get_phase(isolated));
  }
  EXPECT_EQ(get_tick_offset_ms(majority, kStart + 6s), get_tick_offset_ms(isolated, kStart + 6s));
}

TEST(RigWindowTest, ARecordExpiresAndIsNotTakenBack) {
  RigWindow window = make_window(1, 20ms);
  const GridPhase phase = get_phase(window);
  window.follow_points(kStart + 6s, kPoints);
  window.merge_phase(kStart + 6s, kPoints, phase);
  EXPECT_TRUE(get_phase(window).site_rigs.empty());
}

TEST(RigWindowTest, IgnoresInvalidValuesAndBoundsItsRecords) {
  GridPhase phase{.window = {.version = 1, .move = {.time = kStart + 1h, .shift = 1ms}}};
  for (uint32_t id = 100; id > 0; --id)
    phase.site_rigs.push_back({SiteId{id}, 0, kStart, {{0ms, id == 1 ? 0 : 0.05F}}});
  RigWindow window(SiteId{1}, 1);
  window.merge_phase(kStart, kPoints, phase);
  EXPECT_EQ(get_phase(window).window.version, 0);
  ASSERT_EQ(get_phase(window).site_rigs.size(), RigWindow::kMaxSiteCount);
  EXPECT_EQ(get_phase(window).site_rigs[0].site, SiteId{2});
}

}  // namespace
}  // namespace viewcast
