// Clients, key frames and the capture grid in the simulator, with production clients and the checker.
#include "clock/capture_grid.h"
#include "gateway/simulated_run.h"

namespace viewcast::gateway_test {
namespace {

using scenario::Scenario;

Scenario make_inter_frame_scenario() {
  Scenario scenario = scenario::make_mesh_scenario(4, 60);
  scenario.stream.keyframe_interval = 150;
  scenario.stream.keyframe_size_ratio = 3;
  return scenario;
}

size_t count_keyframes(SimulatedRun& run, const std::string& stream, Duration start_time) {
  return std::ranges::count_if(run.simulation.collect_history().frames, [&](const history::CapturedFrame& frame) {
    return frame.stream == stream && frame.is_keyframe && frame.capture_time >= start_time;
  });
}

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

TEST(KeyframeTest, ThirtyViewersSwitchingAtOnceCauseAtMostTwoKeyframes) {
  Scenario scenario = make_inter_frame_scenario();
  for (size_t index = 0; index < 30; ++index) {
    scenario::add_viewer(scenario, 1 + (index % 3), {"a/0"}).rankings.push_back({4, {"a/1"}});
  }
  SimulatedRun run(scenario);
  EXPECT_LT(run.finish_run().switch_ms.max, 500);
  EXPECT_LE(count_keyframes(run, "a/1", 4s), 2);
  EXPECT_LE(run.get_status(0, 0).cameras.at(1).keyframe_request_count, 3);
}

TEST(KeyframeTest, SwitchAtAnyKeyframePhaseIsDecodableWithin500Milliseconds) {
  Scenario scenario = make_inter_frame_scenario();
  scenario.stream.keyframe_interval = 30;
  scenario.duration_s = 20;
  scenario::Viewer& viewer = scenario::add_viewer(scenario, 1, {"a/0"});
  for (int index = 1; index < 24; ++index) {
    viewer.rankings.push_back({2 + (index * 0.713), {fmt::format("{}/{}", index % 2 == 0 ? 'a' : 'c', index / 2 % 4)}});
  }
  SimulatedRun run(scenario);
  const checker::Scores scores = run.finish_run();
  EXPECT_EQ(scores.view_refused_share, 0);
  EXPECT_LT(scores.switch_ms.max, 500);
}

TEST(KeyframeTest, StreamRecoversWithin500MillisecondsOfALossBurstBehindARelay) {
  Scenario scenario = make_relay_scenario();
  scenario.stream = make_inter_frame_scenario().stream;
  scenario.events.push_back({4, 0.4, scenario::Partition{.sides = {{{0}, {1}}}, .is_one_way = true}});
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_GT(run.count_missed_frames("v2", "a/0", 3s, 5s), 0);
  EXPECT_LT(run.get_deliveries("v2", "a/0").lower_bound(4s)->second, 4400ms + 500ms);
  EXPECT_EQ(run.count_missed_frames("v2", "a/0", 5s, 7s), 0);
}

TEST(ViewerServiceTest, PausedViewerChangesNeitherOthersLatencyNorTheCache) {
  Scenario scenario = make_relay_scenario();
  scenario::add_viewer(scenario, 2, {"a/0", "a/1", "b/0"});
  SimulatedRun reference_run(scenario);
  reference_run.finish_run();
  scenario.events.push_back({2, 5, scenario::ViewerFault{3, scenario::Signal::kStop}});
  SimulatedRun run(scenario);
  run.simulation.run_until(2s);
  const Gateway& gateway = *run.simulation.find_active_gateway(2);
  const uint64_t cache_bytes = gateway.get_transport_statistics().cache_bytes;
  run.simulation.run_until(4800ms);
  EXPECT_LT(gateway.get_transport_statistics().cache_bytes, cache_bytes * 3 / 2);
  run.finish_run();

  const auto reference_deliveries = reference_run.get_deliveries("v2", "a/0");
  const auto deliveries = run.get_deliveries("v2", "a/0");
  ASSERT_EQ(deliveries.size(), reference_deliveries.size());
  for (auto reference = reference_deliveries.begin(); const auto& [capture_time, delivery_time] : deliveries) {
    EXPECT_LT(delivery_time, (reference++)->second + 10ms) << "capture_time " << capture_time.count();
  }
  EXPECT_EQ(run.count_missed_frames("v3", "a/0", 7200ms, 7700ms), 0);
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

TEST(ViewerServiceTest, SlowLastHopCarriesTheTopRanksUntilItRecovers) {
  Scenario scenario = scenario::make_mesh_scenario(2);
  scenario.duration_s = 16;
  scenario::add_viewer(scenario, 1, {"a/0", "a/1", "a/2", "a/3"}).last_hop = {.mbps = 4, .delay_ms = 2};
  scenario::add_viewer(scenario, 1, {"a/3", "a/2", "a/1", "a/0"});
  scenario.events.push_back(
      {8, std::nullopt, scenario::SetLastHop{0, scenario::make_link_change(&scenario::LinkSettings::mbps, 50)}});
  SimulatedRun run(scenario);
  run.simulation.run_until(7900ms);
  const std::vector<ViewerStatus> viewers = run.get_status(1, 0).viewers;
  const ViewerStatus& viewer = *std::ranges::find(viewers, "v0", &ViewerStatus::viewer_name);
  EXPECT_EQ(viewer.streams.at(1).state, StreamState::kFlowing);
  EXPECT_EQ(viewer.streams.at(2).state, StreamState::kNoBandwidth);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames("v0", "a/0", 3s, 15s), 0);
  EXPECT_EQ(run.count_missed_frames("v0", "a/3", 12s, 15s), 0);
  EXPECT_EQ(run.count_missed_frames("v1", "a/0", 2s, 15s), 0);
}

TEST(CameraServiceTest, RestartedCameraFlowsAtOnce) {
  Scenario scenario = make_relay_scenario();
  scenario.events.push_back({3, 1, scenario::CameraFault{"a/0"}});
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames("v2", "a/0", 4500ms, 7s), 0);
}

TEST(CameraServiceTest, StatusNamesTheCameraThatIsOffTheGrid) {
  Scenario scenario = make_relay_scenario();
  scenario.events.push_back({3, std::nullopt, scenario::SetCamera{.stream = "a/1", .ignores_grid = true}});
  SimulatedRun run(scenario);
  run.finish_run();
  const std::vector<CameraStatus> cameras = run.get_status(0, 0).cameras;
  EXPECT_FALSE(cameras.at(0).is_off_grid);
  EXPECT_TRUE(cameras.at(1).is_off_grid);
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
