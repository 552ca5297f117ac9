// What an audience may cost the studios, in the simulator.
#include <gtest/gtest.h>

#include "core/edge/audience_scenario.h"

namespace viewcast::edge_test {
namespace {

// Site a's uplink carries three copies, which b's viewer needs. Twenty spectators rank a's fourth camera first.
Scenario make_contested_scenario(bool has_relay) {
  Scenario scenario = scenario::make_mesh_scenario(2);
  scenario.duration_s = 12;
  scenario.warmup_s = 5;
  scenario.sites[0].uplink_mbps = 5.8;
  const size_t origin_index = has_relay ? add_site(scenario, {.name = "hub"}, {0}, 20) : 0;
  const size_t edge_index = add_edge_site(scenario, "eu", 2, {origin_index});
  add_viewer(scenario, 1, {"a/0", "a/1", "a/2"});
  for (int index = 0; index < 20; ++index) add_spectator(scenario, edge_index, {"a/3"});
  return scenario;
}

class EdgeIsolationTest : public testing::TestWithParam<bool> {};

TEST_P(EdgeIsolationTest, ManySpectatorsDoNotOutbidOneViewersLastRank) {
  AudienceRun run(make_contested_scenario(GetParam()));
  EXPECT_GT(run.finish_audience_run().scores.view_quality, 0.99);
  const history::StreamStatus status = run.get_last_status("v1", "a/3");
  EXPECT_EQ(status.detail.cause, "uplink_full");
  EXPECT_EQ(status.detail.site, "a");
}

TEST_P(EdgeIsolationTest, TheAudienceGetsWhatAViewerReleasesAndReturnsItInTime) {
  Scenario scenario = make_contested_scenario(GetParam());
  scenario.viewers[0].rankings = {{0, {"a/0", "a/1"}}, {8, {"a/0", "a/1", "a/2"}}};
  AudienceRun run(scenario);
  run.finish_audience_run();
  EXPECT_EQ(run.count_missed_frames("v1", "a/3", 4s, 7500ms), 0);
  EXPECT_EQ(run.count_missed_frames("v0", "a/2", 8400ms, 11s), 0);
  EXPECT_EQ(run.count_missed_frames("v0", "a/1", 4s, 11s), 0);
}

TEST_P(EdgeIsolationTest, LayerZeroHasABudgetOnAFullUplink) {
  Scenario scenario = make_contested_scenario(GetParam());
  scenario.stream.layers = {{.mbps = 0.15, .utility = 0.3}, {.mbps = 1.35}};
  scenario.sites[0].uplink_mbps = 4.5;
  AudienceRun run(scenario);
  const checker::Scores scores = *run.finish_audience_run().audience_scores;
  EXPECT_GT(scores.view_coverage, 0.95);
  EXPECT_LT(scores.view_quality, 0.31);
}

TEST_P(EdgeIsolationTest, LayerZeroBeyondTheBudgetYieldsToRoutedLayers) {
  Scenario scenario = make_contested_scenario(GetParam());
  scenario.stream.layers = {{.mbps = 0.3, .utility = 0.25},
                            {.mbps = 3, .keyframe_interval = 30, .keyframe_size_ratio = 3}};
  scenario.sites[0].uplink_mbps = 13;
  scenario.sites[0].camera_count = 16;
  for (size_t index = 1; index < scenario.viewers.size(); ++index)
    scenario.viewers[index].rankings = {{0, {fmt::format("a/{}", index % 16)}}};
  const checker::Report report = AudienceRun(scenario).finish_audience_run();
  EXPECT_GT(report.scores.view_quality, 0.99);
  EXPECT_GT(report.audience_scores.value().view_coverage, 0.1);
}

TEST_P(EdgeIsolationTest, SpectatorsThatKeepJoiningCauseOneKeyframeInTwoSecondsAtMost) {
  Scenario scenario = make_contested_scenario(GetParam());
  scenario.sites[0].uplink_mbps = 100;
  scenario.stream.layers = {{.mbps = 0.3, .utility = 0.3},
                            {.mbps = 1.2, .keyframe_interval = 10000, .keyframe_size_ratio = 2}};
  for (size_t index = 1; index < scenario.viewers.size(); ++index)
    scenario.viewers[index].rankings = {{0, {"b/0"}}, {0.5 * static_cast<double>(index), {"a/0"}}};
  AudienceRun run(scenario);
  run.finish_audience_run();
  const auto keyframe_count =
      std::ranges::count_if(run.simulation.collect_history().frames, [](const history::CapturedFrame& frame) {
        return frame.stream == "a/0" && frame.capture_time > 1s && frame.upper_layers.at(0).is_keyframe;
      });
  EXPECT_GE(keyframe_count, 2);
  EXPECT_LE(keyframe_count, 5);
}

TEST_P(EdgeIsolationTest, TheAudienceLowersNoAdviceAndKeepsItsLayersRequested) {
  const auto get_advice = [](bool has_spectators) {
    Scenario scenario = make_contested_scenario(GetParam());
    scenario.stream.layers = {{.mbps = 0.15, .utility = 0.3}, {.mbps = 1.35}};
    scenario.sites[0].uplink_mbps = 10;
    for (scenario::Link& link : std::span(scenario.links).subspan(1)) link.settings.mbps = 2.5;
    scenario.viewers.resize(has_spectators ? 5 : 1);
    AudienceRun run(scenario);
    run.finish_audience_run();
    std::vector<LayerAdvice> advice;
    for (const CameraStatus& camera : run.get_status(0, 0).cameras) advice.push_back(camera.advice.at(1));
    return advice;
  };
  const std::vector<LayerAdvice> expected = get_advice(false);
  const std::vector<LayerAdvice> advice = get_advice(true);
  for (const size_t index : {0, 1, 2}) EXPECT_GE(advice[index].target_rate, expected[index].target_rate * 0.95);
  EXPECT_FALSE(expected[3].is_requested);
  EXPECT_TRUE(advice[3].is_requested);
  EXPECT_EQ(advice[3].target_rate, BitRate());
}

INSTANTIATE_TEST_SUITE_P(HasRelay, EdgeIsolationTest, testing::Bool());

// One key frame overflows every line at the same time, as it would overflow one line that they share.
TEST(EdgeLastHops, IndependentLinesAreNotDividedAmongTheirViewers) {
  Scenario scenario = make_show_scenario(1);
  scenario.duration_s = 12;
  scenario.stream.mbps = 6;
  scenario.stream.layers = {{.mbps = 1, .utility = 0.3},
                            {.mbps = 5, .keyframe_interval = 30, .keyframe_size_ratio = 8}};
  scenario.viewers.resize(2);
  for (int index = 0; index < 16; ++index) add_spectator(scenario, kEdgeSiteIndex, {"a/0"}).last_hop->mbps = 12;
  AudienceRun run(scenario);
  EXPECT_GT(run.finish_audience_run().audience_scores->view_coverage, 0.97);
}

}  // namespace
}  // namespace viewcast::edge_test
