// Spectators below edges, in the simulator. Every run also checks the four promises.
#include <gtest/gtest.h>

#include "core/edge/audience_scenario.h"

namespace viewcast::edge_test {
namespace {

TEST(EdgeDelivery, SpectatorsGetEveryFrameThroughARelaySite) {
  AudienceRun run(make_show_scenario());
  const checker::Report report = run.finish_audience_run();
  EXPECT_EQ(run.count_missed_frames(2s, 7s), 0);
  EXPECT_EQ(report.audience_scores->refusal_count, 0);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).parent_name, "gateway hub/0");
  const uint64_t first_count = run.get_edge_status(kEdgeSiteIndex, 0).native_viewers.session_count;
  EXPECT_EQ(first_count + run.get_edge_status(kEdgeSiteIndex, 1).native_viewers.session_count, 6);
  EXPECT_GT(first_count, 0);
  EXPECT_LT(first_count, 6);
}

TEST(EdgeDelivery, AnEdgeIsNoSite) {
  AudienceRun run(make_show_scenario());
  run.finish_audience_run();
  for (size_t site_index = 0; site_index <= kRelayIndex; ++site_index) {
    const GatewayStatus status = run.get_status(site_index, 0);
    EXPECT_EQ(status.sites.size(), 2);
    EXPECT_TRUE(status.unknown_site_names.empty());
  }
}

TEST(EdgeDelivery, TheAudienceDeadlineMayExceedTheSpaces) {
  Scenario scenario = make_show_scenario(1);
  scenario.links.back().settings.delay_ms = 150;
  for (size_t index = 2; index < scenario.viewers.size(); ++index) scenario.viewers[index].last_hop->delay_ms = 60;
  scenario.sites[0].rig = scenario.sites[1].rig = {.publish_delay_ms = 90};
  AudienceRun run(scenario);
  const checker::Scores scores = *run.finish_audience_run().audience_scores;
  EXPECT_GT(scores.latency_ms.p50, 320);
  EXPECT_GT(scores.view_quality, 0.97);
}

// The return path is 200 ms shorter, so the edge's estimate of its parent's clock is wrong by 100 ms.
TEST(EdgeDelivery, NoLateFrameIsDeliveredOverAnAsymmetricPath) {
  Scenario scenario = make_show_scenario(1);
  scenario.audience_deadline_ms = 230;
  scenario.events.push_back({.action = scenario::SetLink{{kRelayIndex, kEdgeSiteIndex},
                                                         make_link_change(&scenario::LinkSettings::delay_ms, 220),
                                                         /*is_one_way=*/true}});
  AudienceRun run(scenario);
  EXPECT_EQ(run.finish_audience_run().audience_scores->view_quality, 0);
  EXPECT_GT(run.get_edge_status(kEdgeSiteIndex, 0).received_frame_count, 100);
}

TEST(EdgeDelivery, PacketsProveTheTimesOfSitesWithoutATimeSource) {
  Scenario scenario = make_show_scenario(1);
  for (scenario::Site& site : scenario.sites) site.wall_clock_error_ms.reset();
  for (scenario::Viewer& viewer : scenario.viewers) viewer.sync_scope = scenario::SyncScope::kSite;
  for (size_t index = 2; index < scenario.viewers.size(); ++index)
    scenario.viewers[index].rankings[0].streams = {"a/0", "a/1"};
  AudienceRun run(scenario);
  EXPECT_GT(run.finish_audience_run().audience_scores->view_quality, 0.98);
}

TEST(EdgeDelivery, TheUnionOfViewsMayExceedOneView) {
  Scenario scenario = make_show_scenario(1);
  scenario.duration_s = 5;
  scenario.stream.mbps = 0.2;
  scenario.sites[0].camera_count = 50;
  scenario.sites[1].camera_count = 50;
  for (const char* site_name : {"a", "b"}) {
    std::vector<std::string> streams(50);
    for (int index = 0; std::string & stream : streams) stream = fmt::format("{}/{}", site_name, index++);
    add_spectator(scenario, kEdgeSiteIndex, streams);
  }
  AudienceRun run(scenario);
  run.finish_audience_run();
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).requested_track_count, 100);
  EXPECT_EQ(run.count_missed_frames(2s, 4s), 0);
}

TEST(EdgeDelivery, OnlyRequestedLayersReachTheEdge) {
  Scenario scenario = make_show_scenario(1);
  scenario.stream.layers = {{.mbps = 0.3, .utility = 0.5}, {.mbps = 1.2}};
  scenario.viewers.resize(2);
  add_spectator(scenario, kEdgeSiteIndex, {"a/1", "b/1"}).rankings[0].layer_limits = {{"b/1", 1}};
  AudienceRun run(scenario);
  EXPECT_GT(run.finish_audience_run().audience_scores->view_quality, 0.98);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).requested_track_count, 3);
}

TEST(EdgeDelivery, ASlowLinkToTheEdgeLosesUpperLayersFirstAndIsNamed) {
  Scenario scenario = make_show_scenario(1);
  scenario.duration_s = 12;
  scenario.warmup_s = 6;
  scenario.stream.layers = {{.mbps = 0.3, .utility = 0.5}, {.mbps = 1.2}};
  scenario.links.back().settings.mbps = 6;
  AudienceRun run(scenario);
  const checker::Scores scores = *run.finish_audience_run().audience_scores;
  EXPECT_GT(scores.view_coverage, 0.97);
  EXPECT_GT(scores.view_quality, 0.6);
  EXPECT_GT(run.get_edge_status(kEdgeSiteIndex, 0).refused_track_count, 2);
}

TEST(EdgeDelivery, ACameraThatStopsIsReportedAsOffline) {
  Scenario scenario = make_show_scenario(1);
  scenario.events.push_back({.time_s = 3, .action = scenario::CameraFault{"a/1"}});
  AudienceRun run(scenario);
  run.finish_audience_run();
  const history::StreamStatus status = run.get_last_status("v3", "a/1");
  EXPECT_EQ(status.detail.cause, "camera_offline");
  EXPECT_EQ(status.detail.site, "a");
}

TEST(EdgeDelivery, ASpectatorStartsInterCodedLayersWithoutPeriodicKeyframes) {
  Scenario scenario = make_show_scenario(1);
  scenario.duration_s = 12;
  scenario.warmup_s = 8;
  scenario.stream.layers = {{.mbps = 0.3, .utility = 0.5, .keyframe_interval = 10000, .keyframe_size_ratio = 2},
                            {.mbps = 1.2, .keyframe_interval = 10000, .keyframe_size_ratio = 2}};
  for (size_t index = 2; index < scenario.viewers.size(); ++index)
    scenario.viewers[index].rankings.push_back({4, {"b/3", "a/0"}});
  AudienceRun run(scenario);
  EXPECT_GT(run.finish_audience_run().audience_scores->view_quality, 0.97);
}

// The origin limits each layer's key frames separately, and such a viewer can start only at a key frame of all layers.
TEST(EdgeDelivery, ASpectatorOfWholeFramesStartsInterCodedLayersWithinTheKeyframeLimitAndIsToldWhyItWaits) {
  for (const double join_time_s : {1.2, 1.5, 2.0, 2.4}) {
    Scenario scenario = make_show_scenario(1);
    scenario.duration_s = 6;
    scenario.stream.layers = {{.mbps = 0.3, .utility = 0.5, .keyframe_interval = 10000, .keyframe_size_ratio = 2},
                              {.mbps = 1.2, .keyframe_interval = 10000, .keyframe_size_ratio = 2}};
    scenario::Viewer& viewer = add_spectator(scenario, kEdgeSiteIndex, {"b/0"});
    viewer.accepts_partial_frames = false;
    viewer.rankings.push_back({join_time_s, {"a/0"}});
    AudienceRun run(scenario);
    run.finish_audience_run();
    Duration start_time = 1h;
    const history::RunHistory history = run.simulation.collect_history();
    for (const history::ViewerEvent& event : history.viewers.at(viewer.name)) {
      const auto* instant = std::get_if<history::Instant>(&event.detail);
      if (instant != nullptr && instant->frames.at(0).stream == "a/0") start_time = std::min(start_time, event.time);
      const auto* status = std::get_if<history::StreamStatus>(&event.detail);
      if (status != nullptr && status->stream == "a/0" && !status->is_granted) {
        EXPECT_EQ(status->reason, "keyframe") << join_time_s;
      }
    }
    EXPECT_LT(to_seconds(start_time), join_time_s + 3) << join_time_s;
  }
}

// The times of the instants of `viewer` that hold `stream`.
std::vector<Duration> list_delivery_times(AudienceRun& run, const std::string& viewer, const std::string& stream) {
  std::vector<Duration> times;
  const history::RunHistory history = run.simulation.collect_history();
  for (const history::ViewerEvent& event : history.viewers.at(viewer)) {
    const auto* instant = std::get_if<history::Instant>(&event.detail);
    if (instant != nullptr &&
        std::ranges::any_of(instant->frames, [&](const auto& frame) { return frame.stream == stream; }))
      times.push_back(event.time);
  }
  return times;
}

TEST(EdgeDelivery, ASpectatorOfWholeFramesStartsLayersWhosePeriodicKeyframesNeverCoincide) {
  for (const uint64_t seed : {1, 2, 3, 4}) {
    Scenario scenario = make_show_scenario(1);
    scenario.seed = seed;
    scenario.duration_s = 7;
    scenario.stream.layers = {{.mbps = 0.2, .utility = 0.3},
                              {.mbps = 0.4, .utility = 0.6, .keyframe_interval = 30, .keyframe_size_ratio = 2},
                              {.mbps = 0.8, .keyframe_interval = 5, .keyframe_size_ratio = 2}};
    scenario::Viewer& viewer = add_spectator(scenario, kEdgeSiteIndex, {"b/0"});
    viewer.accepts_partial_frames = false;
    viewer.rankings.push_back({3, {"a/0"}});
    AudienceRun run(scenario);
    run.finish_audience_run();
    const std::vector<Duration> times = list_delivery_times(run, viewer.name, "a/0");
    ASSERT_FALSE(times.empty()) << seed;
    EXPECT_LT(times.front(), 4500ms) << seed;
  }
}

TEST(EdgeDelivery, AStreamThatWaitsForAKeyframeDoesNotHoldUpTheRestOfTheView) {
  for (const std::vector<std::string>& ranking : {std::vector<std::string>{"b/0", "a/3"}, {"a/3", "b/0"}}) {
    for (const double join_time_s : {2.5, 2.8, 3.0, 3.3}) {
      Scenario scenario = make_show_scenario(1);
      scenario.viewers.clear();
      scenario.duration_s = 5;
      scenario.stream.keyframe_interval = 30;
      add_spectator(scenario, kEdgeSiteIndex, {"b/1"}).rankings.push_back({2, {"a/3"}});
      scenario::Viewer& viewer = add_spectator(scenario, kEdgeSiteIndex, {"b/0"});
      viewer.rankings.push_back({join_time_s, ranking});
      AudienceRun run(scenario);
      run.finish_audience_run();
      EXPECT_FALSE(list_delivery_times(run, viewer.name, "a/3").empty());
      const std::vector<Duration> times = list_delivery_times(run, viewer.name, "b/0");
      Duration max_gap{};
      for (size_t index = 1; index < times.size(); ++index)
        max_gap = std::max(max_gap, times[index] - times[index - 1]);
      EXPECT_LT(max_gap / 1ms, 150) << ranking[0] << " " << join_time_s;
    }
  }
}

}  // namespace
}  // namespace viewcast::edge_test
