// Clients, key frames and the capture grid in the simulator, with production clients and the checker.
#include "core/clock/capture_grid.h"
#include "core/gateway/simulated_run.h"

namespace viewcast::gateway_test {
namespace {

using scenario::Scenario;

// Between the captures of all cameras in the second before `time`.
Duration get_phase_spread(SimulatedRun& run, Duration time) {
  std::optional<TimePoint> reference;
  std::set<Duration> offsets;
  for (const history::CapturedFrame& frame : run.simulation.collect_history().frames) {
    if (frame.capture_time < time - 1s || frame.capture_time >= time) continue;
    const TimePoint capture_time(frame.capture_time);
    if (!reference) reference = capture_time;
    offsets.insert(capture_time - find_nearest_tick(*reference, 15, capture_time));
  }
  return *offsets.rbegin() - *offsets.begin();
}

TEST(KeyframeTest, StreamRecoversWithin500MillisecondsOfAnOutageBehindARelay) {
  Scenario scenario = make_relay_scenario();
  scenario.stream.keyframe_interval = 150;
  scenario.stream.keyframe_size_ratio = 3;
  scenario.events.push_back({4, 0.4, scenario::Partition{.sides = {{{0}, {1}}}, .is_one_way = true}});
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_GT(run.count_missed_frames("v2", "a/0", 3s, 5s), 0);
  EXPECT_LT(run.get_deliveries("v2", "a/0").lower_bound(4s)->second, 4400ms + 500ms);
  EXPECT_EQ(run.count_missed_frames("v2", "a/0", 5s, 7s), 0);
}

TEST(KeyframeTest, LastHopThatIsTooSlowForKeyFramesIsNamedUntilItRecovers) {
  Scenario scenario = scenario::make_mesh_scenario(2, 180);
  scenario.duration_s = 40;
  scenario.stream = {.mbps = 4, .keyframe_interval = 30, .keyframe_size_ratio = 5};
  for (scenario::Site& site : scenario.sites) site.uplink_mbps = site.downlink_mbps = 20;
  scenario.links.front().settings.mbps = 20;
  scenario::add_viewer(scenario, 1, {"a/0"}).last_hop = {.mbps = 6, .delay_ms = 1};
  scenario.events.push_back(
      {15, std::nullopt, scenario::SetLastHop{0, scenario::make_link_change(&scenario::LinkSettings::mbps, 50)}});
  SimulatedRun run(scenario);
  run.simulation.run_until(14s);
  EXPECT_EQ(run.get_status(1, 0).viewers.at(0).streams.at(0).detail.cause, RefusalCause::kLastHopFull);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames(30s, 39s), 0);
}

TEST(ViewerServiceTest, DepartedViewerReleasesItsStreams) {
  Scenario scenario = scenario::make_mesh_scenario(2);
  scenario.duration_s = 20;
  scenario::add_viewer(scenario, 1, {"a/0"});
  scenario.events.push_back({2, std::nullopt, scenario::ViewerFault{0, scenario::Signal::kKill}});
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_TRUE(run.get_status(1, 0).viewers.empty());
  for (const TreeNodeStatus& node : run.get_status(0, 0).tree_nodes) EXPECT_TRUE(node.children.empty());
}

TEST(SpaceTest, AudienceBehindNatGetsStreamsThroughAPureRelay) {
  Scenario scenario = make_relay_scenario();
  scenario.sites[1].camera_count = scenario.sites[2].camera_count = 0;
  scenario.sites[2].is_behind_nat = true;
  scenario.viewers.clear();
  scenario::add_viewer(scenario, 2, {"a/0", "a/1"});
  scenario.events.push_back({4, std::nullopt, scenario::GatewayFault{2, 0}});
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames(2s, 7s), 0);
}

TEST(SpaceTest, TicksAgreeUnderDriftAndAgainAfterAPartition) {
  Scenario scenario = make_relay_scenario();
  scenario.duration_s = 60;
  scenario.rate_scale = 0.1;
  scenario.sites[0].clock_skew_ppm = 400;
  scenario.sites[1].clock_skew_ppm = scenario.sites[2].clock_skew_ppm = -400;
  scenario.events.push_back({20, 25, scenario::Partition{.sides = {{{0}, {1, 2}}}}});
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_LT(get_phase_spread(run, 1s), 3ms);
  EXPECT_LT(get_phase_spread(run, 20s), 3ms);
  EXPECT_LT(get_phase_spread(run, 60s), 3ms);
}

}  // namespace
}  // namespace viewcast::gateway_test
