// Native viewers and child edges behind an edge's uplink, in the simulator.
#include <gtest/gtest.h>

#include "core/edge/audience_scenario.h"

namespace viewcast::edge_test {
namespace {

// 3% of the spectators' frames. A probe of one path's capacity can overflow the shared queue.
constexpr size_t kMaxMissedFrameCount = 40;

// The relay site feeds the edge site "eu", whose spectators each rank two streams behind its uplink.
Scenario make_uplink_scenario(int spectator_count, double uplink_mbps) {
  Scenario scenario = make_show_scenario(1);
  scenario.viewers.resize(2);
  scenario.stream.layers = {{.mbps = 0.3, .utility = 0.5}, {.mbps = 1.2}};
  scenario.sites[kEdgeSiteIndex].uplink_mbps = uplink_mbps;
  for (int index = 0; index < spectator_count; ++index)
    add_spectator(scenario, kEdgeSiteIndex, {"a/0", "b/0"}).uses_access_line = true;
  return scenario;
}

TEST(EdgeUplink, NativeViewersLoseUpperLayersAndKeepLayer0) {
  AudienceRun run(make_uplink_scenario(12, 12));
  run.finish_audience_run();
  EXPECT_LE(run.count_missed_frames(3s, 7s), kMaxMissedFrameCount);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).native_viewers.limited_session_count, 12);
}

// The 12 viewers' layer 0 takes 7.2 Mbps, which is 72% of 10 Mbps.
TEST(EdgeUplink, ExpectedFailureAdmittedNativeViewersLoseFramesOfLayer0) {
  size_t missed_count = 0;
  for (const uint64_t seed : {1, 2}) {
    Scenario scenario = make_uplink_scenario(12, 10);
    scenario.seed = seed;
    AudienceRun run(scenario);
    run.finish_audience_run();
    ASSERT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).native_viewers.session_count, 12);
    missed_count += run.count_missed_frames(3s, 7s);
  }
  EXPECT_GT(missed_count, 0);
}

TEST(EdgeUplink, ViewersGetWhatTheChildEdgesLeave) {
  Scenario scenario = make_uplink_scenario(8, 20);
  for (const char* name : {"us", "asia", "africa"})
    add_spectator(scenario, add_edge_site(scenario, name, 1, {kEdgeSiteIndex}),
                  {"a/0", "a/1", "a/2", "b/0", "b/1", "b/2"});
  AudienceRun run(scenario);
  run.finish_audience_run();
  EXPECT_LE(run.count_missed_frames(3s, 7s), kMaxMissedFrameCount);
  const EdgeStatus status = run.get_edge_status(kEdgeSiteIndex, 0);
  EXPECT_EQ(status.child_count, 3);
  // Layer 0 for the children takes 5.4 Mbps.
  EXPECT_LT(status.native_viewers.outside_rate.to_mbps(), 12);
}

TEST(EdgeUplink, NativeViewersWithoutRoomForLayer0AreRefusedWithTheReason) {
  AudienceRun run(make_uplink_scenario(12, 6));
  run.finish_audience_run();
  size_t refused_count = 0;
  for (const scenario::Viewer& viewer : std::span(run.simulation.get_scenario().viewers).subspan(2)) {
    if (run.count_missed_frames(viewer.name, "a/0", 5s, 7s) < 10) continue;
    ++refused_count;
    EXPECT_EQ(run.get_last_status(viewer.name, "a/0").reason, "bandwidth") << viewer.name;
  }
  const LastHopStatistics statistics = run.get_edge_status(kEdgeSiteIndex, 0).native_viewers;
  EXPECT_GE(statistics.session_count, 6);
  EXPECT_LE(statistics.session_count, 8);
  EXPECT_EQ(refused_count, 12 - statistics.session_count);
  EXPECT_EQ(statistics.refused_session_count, refused_count);
}

}  // namespace
}  // namespace viewcast::edge_test
