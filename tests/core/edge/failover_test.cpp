// The tree of edges under faults, in the simulator. Every run also checks the four promises.
#include <gtest/gtest.h>

#include "core/edge/audience_scenario.h"

namespace viewcast::edge_test {
namespace {

using scenario::GatewayFault;
using scenario::Signal;

void stop_site(Scenario& scenario, size_t site_index, double time_s, std::optional<double> duration_s = {}) {
  for (int index = 0; index < scenario.sites[site_index].gateway_count; ++index)
    scenario.events.push_back({time_s, duration_s, GatewayFault{site_index, index}});
}

// Raises the delay from the relay to the edge site to 450 ms, between 6.4 and 8 s.
void delay_link_in_steps(Scenario& scenario) {
  for (int step = 1; step <= 5; ++step) {
    scenario.events.push_back(
        {.time_s = 6.0 + (0.4 * step),
         .action = scenario::SetLink{{kRelayIndex, kEdgeSiteIndex},
                                     make_link_change(&scenario::LinkSettings::delay_ms, 90.0 * step),
                                     /*is_one_way=*/true}});
  }
}

class EdgeProcessFault : public testing::TestWithParam<Signal> {};

TEST_P(EdgeProcessFault, SpectatorsMoveToAnotherEdge) {
  Scenario scenario = make_show_scenario();
  scenario.events.push_back({4, 2, GatewayFault{kEdgeSiteIndex, 0, GetParam()}});
  AudienceRun run(scenario);
  run.simulation.run_until(3900ms);
  ASSERT_GT(run.get_edge_status(kEdgeSiteIndex, 0).native_viewers.session_count, 0);
  EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, GetParam() == Signal::kTerminate ? 200 : 500);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 1).native_viewers.session_count, 6);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).state, EdgeState::kServing);
}

INSTANTIATE_TEST_SUITE_P(Signals, EdgeProcessFault, testing::Values(Signal::kKill, Signal::kStop, Signal::kTerminate));

TEST(EdgeFailover, EdgesFollowATakeoverAtTheOrigin) {
  Scenario scenario = make_show_scenario();
  scenario.events.push_back({.time_s = 4, .action = GatewayFault{kRelayIndex, 0}});
  AudienceRun run(scenario);
  EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, 500);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).parent_name, "gateway hub/1");
}

TEST(EdgeFailover, TheOriginsStandbyTakesOverIfOnlyItReachesTheEdges) {
  using Direction = scenario::CutGateway::Direction;
  for (const Direction direction : {Direction::kBoth, Direction::kOutgoing, Direction::kIncoming}) {
    Scenario scenario = make_show_scenario();
    for (const int edge_index : {0, 1}) {
      scenario.events.push_back({.time_s = 4,
                                 .action = scenario::CutGateway{.site_index = kRelayIndex,
                                                                .gateway_index = 0,
                                                                .direction = direction,
                                                                .peer_gateway = {{kEdgeSiteIndex, edge_index}}}});
    }
    AudienceRun run(scenario);
    EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, 1000);
    EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).parent_name, "gateway hub/1");
  }
}

TEST(EdgeFailover, SpectatorsMoveToAFallbackSiteWhenTheirsIsLost) {
  Scenario scenario = make_show_scenario();
  const size_t fallback_index = add_edge_site(scenario, "us", 1, {kRelayIndex, kEdgeSiteIndex});
  for (size_t index = 2; index < scenario.viewers.size(); ++index)
    scenario.viewers[index].fallback_site_indexes = {fallback_index};
  stop_site(scenario, kEdgeSiteIndex, 4);
  AudienceRun run(scenario);
  run.simulation.run_until(3900ms);
  EXPECT_EQ(run.get_edge_status(fallback_index, 0).native_viewers.session_count, 0);
  EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, 800);
  EXPECT_EQ(run.get_edge_status(fallback_index, 0).native_viewers.session_count, 6);
}

TEST(EdgeFailover, EdgesUseAStudioWhileTheRelaySiteIsLostAndThenReturn) {
  Scenario scenario = make_show_scenario(3);
  scenario.duration_s = 14;
  scenario.links.push_back({{0, kEdgeSiteIndex}, {.mbps = 100, .delay_ms = 30}});
  stop_site(scenario, kRelayIndex, 4, 3);
  AudienceRun run(scenario);
  run.simulation.run_until(6s);
  std::multiset<int> depths;
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, index).origin_site_name, "a");
    depths.insert(run.get_edge_status(kEdgeSiteIndex, index).depth);
  }
  EXPECT_EQ(depths.count(1), 1);
  EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, 1000);
  EXPECT_EQ(run.count_missed_frames(7s, 13s), 0);
  for (int index = 0; index < 3; ++index) EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, index).origin_site_name, "hub");
}

TEST(EdgeFailover, EdgesThatLoseEveryOriginFormNoLoopAndSayWhy) {
  Scenario scenario = make_show_scenario(4);
  stop_site(scenario, kRelayIndex, 4);
  AudienceRun run(scenario);
  run.simulation.run_until(5s);
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, index).state, EdgeState::kNoParent);
    EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, index).child_count, 0);
  }
  run.finish_audience_run();
  EXPECT_EQ(run.get_last_status("v2", "a/0").detail.cause, "no_frames");
}

TEST(EdgeFailover, AnEdgeThatIsCutOffFromTheOriginAttachesBelowAnotherSite) {
  Scenario scenario = make_show_scenario();
  add_edge_site(scenario, "us", 1, {kRelayIndex, kEdgeSiteIndex});
  scenario.events.push_back({.time_s = 4, .action = scenario::Partition{{{{kRelayIndex}, {kEdgeSiteIndex}}}}});
  AudienceRun run(scenario);
  EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, 1000);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).parent_name, "edge us/0");
}

TEST(EdgeFailover, AnEdgeThatDrainsYieldsAStudiosOnlySlotToItsChild) {
  Scenario scenario = scenario::make_mesh_scenario(2);
  const size_t site_index = add_edge_site(scenario, "eu", 2, {0});
  for (int index = 0; index < 6; ++index) add_spectator(scenario, site_index, {"a/1", "b/2"});
  AudienceRun probe(scenario);
  probe.simulation.run_until(3s);
  const int upper_index = probe.get_edge_status(site_index, 0).depth == 1 ? 0 : 1;
  scenario.events.push_back({.time_s = 3, .action = GatewayFault{site_index, upper_index, Signal::kTerminate}});
  AudienceRun run(scenario);
  for (Duration time = 3s; time < 4s; time += 5ms) {
    run.simulation.run_until(time);
    ASSERT_EQ(run.get_edge_status(site_index, 1 - upper_index).state, EdgeState::kServing) << to_seconds(time);
  }
  EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, 200);
  EXPECT_EQ(run.get_edge_status(site_index, 1 - upper_index).parent_name, "gateway a/0");
}

TEST(EdgeFailover, AnEdgeThatReceivesNothingReleasesAStudiosOnlySlot) {
  Scenario scenario = scenario::make_mesh_scenario(2);
  const size_t upper_index = add_edge_site(scenario, "eu", 1, {0});
  const size_t lower_index = add_edge_site(scenario, "us", 1, {0, upper_index});
  add_spectator(scenario, lower_index, {"a/1", "b/2"});
  scenario.events.push_back({0, 1, GatewayFault{lower_index, 0}});
  scenario.events.push_back(
      {.time_s = 4, .action = scenario::Partition{.sides = {{{0}, {upper_index}}}, .is_one_way = true}});
  AudienceRun run(scenario);
  run.simulation.run_until(3900ms);
  ASSERT_EQ(run.get_edge_status(lower_index, 0).parent_name, "edge eu/0");
  run.simulation.run_until(4700ms);
  EXPECT_EQ(run.get_edge_status(lower_index, 0).parent_name, "gateway a/0");
  run.finish_audience_run();
  EXPECT_EQ(run.count_missed_frames(6s, 7s), 0);
}

TEST(EdgeFailover, AnEdgeLeavesAParentThatNoLongerReceivesItsPackets) {
  Scenario scenario = make_show_scenario(1);
  scenario.links.push_back({{0, kEdgeSiteIndex}, {.mbps = 100, .delay_ms = 30}});
  scenario.events.push_back(
      {.time_s = 4, .action = scenario::Partition{.sides = {{{kEdgeSiteIndex}, {kRelayIndex}}}, .is_one_way = true}});
  AudienceRun run(scenario);
  EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, 1000);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).origin_site_name, "a");
}

TEST(EdgeFailover, EdgesThatRequestAStudiosOnlySlotTogetherSettleAtOnce) {
  for (const double cut_duration_s : {1.0, 1.13, 2.076, 2.31}) {
    Scenario scenario = scenario::make_mesh_scenario(2);
    const size_t site_index = add_edge_site(scenario, "eu", 3, {0}, 45);
    add_spectator(scenario, site_index, {"a/1"});
    scenario.events.push_back({2, cut_duration_s, scenario::Partition{{{{0}, {site_index}}}}});
    AudienceRun run(scenario);
    run.simulation.run_until(7s);
    for (int index = 0; index < 3; ++index)
      EXPECT_LT(run.get_edge_status(site_index, index).parent_change_count, 10) << cut_duration_s;
  }
}

TEST(EdgeFailover, ASpectatorLeavesAnEdgeThatNoLongerReceivesItsPackets) {
  Scenario scenario = make_show_scenario();
  scenario.events.push_back({.time_s = 4,
                             .action = scenario::CutGateway{kEdgeSiteIndex, 0, scenario::CutGateway::Peers::kViewers,
                                                            scenario::CutGateway::Direction::kIncoming}});
  AudienceRun run(scenario);
  run.simulation.run_until(3900ms);
  ASSERT_GT(run.get_edge_status(kEdgeSiteIndex, 0).native_viewers.session_count, 0);
  EXPECT_LT(run.finish_audience_run().audience_scores->blank_ms.max, 700);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 1).native_viewers.session_count, 6);
}

TEST(EdgeFailover, AnEdgeLeavesAnOriginWhosePacketsReachNoOtherSite) {
  Scenario scenario = make_show_scenario(1);
  scenario.duration_s = 12;
  scenario.links.push_back({{0, kEdgeSiteIndex}, {.mbps = 100, .delay_ms = 30}});
  scenario.events.push_back(
      {.time_s = 4, .action = scenario::Partition{.sides = {{{kRelayIndex}, {0, 1}}}, .is_one_way = true}});
  AudienceRun run(scenario);
  run.simulation.run_until(7500ms);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).origin_site_name, "a");
  run.finish_audience_run();
  EXPECT_EQ(run.count_missed_frames(8s, 11s), 0);
}

TEST(EdgeFailover, AnEdgeLeavesAParentWithin2SOfItsFirstLateFrames) {
  Scenario scenario = make_show_scenario(1);
  scenario.duration_s = 12;
  scenario.viewers.resize(2);
  const size_t other_index = add_edge_site(scenario, "us", 1, {kRelayIndex});
  const size_t leaf_index = add_edge_site(scenario, "leaf", 1, {kEdgeSiteIndex}, 5);
  scenario.links.push_back({{other_index, leaf_index}, {.mbps = 200, .delay_ms = 10}});
  add_spectator(scenario, leaf_index, {"a/1", "b/2"});
  delay_link_in_steps(scenario);
  AudienceRun run(scenario);
  run.simulation.run_until(7500ms);
  ASSERT_EQ(run.get_edge_status(leaf_index, 0).parent_name, "edge eu/0");
  run.simulation.run_until(10s);
  EXPECT_EQ(run.get_edge_status(leaf_index, 0).parent_name, "edge us/0");
}

TEST(EdgeFailover, EdgesSpreadOverEqualParentsWithoutLosingAFrame) {
  Scenario scenario = make_show_scenario();
  scenario.duration_s = 16;
  scenario.viewers.resize(2);
  const size_t leaf_index = add_edge_site(scenario, "leaf", 6, {kEdgeSiteIndex});
  for (int index = 0; index < 12; ++index) add_spectator(scenario, leaf_index, {"a/1", "b/2"});
  scenario.events.push_back({0, 2, GatewayFault{kEdgeSiteIndex, 1}});
  AudienceRun run(scenario);
  run.simulation.run_until(3s);
  ASSERT_EQ(run.get_edge_status(kEdgeSiteIndex, 1).child_count, 0);
  run.finish_audience_run();
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 0).child_count, 3);
  EXPECT_EQ(run.get_edge_status(kEdgeSiteIndex, 1).child_count, 3);
  EXPECT_EQ(run.count_missed_frames(3s, 15s), 0);
}

TEST(EdgeFailover, AnEdgeReturnsToAMuchNearerParent) {
  Scenario scenario = make_show_scenario(1);
  scenario.duration_s = 12;
  scenario.viewers.resize(2);
  const size_t far_index = add_edge_site(scenario, "us", 1, {kRelayIndex});
  const size_t leaf_index = add_edge_site(scenario, "leaf", 1, {kEdgeSiteIndex}, 5);
  scenario.links.push_back({{far_index, leaf_index}, {.mbps = 200, .delay_ms = 50}});
  add_spectator(scenario, leaf_index, {"a/1", "b/2"});
  scenario.events.push_back({0, 2, GatewayFault{kEdgeSiteIndex, 0}});
  AudienceRun run(scenario);
  run.simulation.run_until(3s);
  ASSERT_EQ(run.get_edge_status(leaf_index, 0).parent_name, "edge us/0");
  run.finish_audience_run();
  EXPECT_EQ(run.get_edge_status(leaf_index, 0).parent_name, "edge eu/0");
  EXPECT_EQ(run.count_missed_frames(3s, 11s), 0);
}

TEST(EdgeFailover, AnEdgeLeavesAParentThatAnswersPromptlyButWhoseFramesAreLate) {
  Scenario scenario = make_show_scenario(1);
  scenario.duration_s = 24;
  scenario.viewers.resize(2);
  const size_t far_index = add_edge_site(scenario, "us", 1, {kRelayIndex});
  const size_t leaf_index = add_edge_site(scenario, "leaf", 1, {kEdgeSiteIndex}, 5);
  scenario.links.push_back({{far_index, leaf_index}, {.mbps = 200, .delay_ms = 20}});
  add_spectator(scenario, leaf_index, {"a/1", "b/2"});
  delay_link_in_steps(scenario);
  AudienceRun run(scenario);
  run.simulation.run_until(8500ms);
  ASSERT_EQ(run.get_edge_status(leaf_index, 0).parent_name, "edge eu/0");
  run.finish_audience_run();
  EXPECT_EQ(run.get_edge_status(leaf_index, 0).parent_name, "edge us/0");
  EXPECT_EQ(run.count_missed_frames(17s, 23s), 0);
}

TEST(EdgeFailover, AChainOfEdgesDeliversEveryFrameWhileItsMiddleDrains) {
  Scenario scenario = make_show_scenario();
  scenario.viewers.resize(2);
  const size_t leaf_index = add_edge_site(scenario, "leaf", 1, {kEdgeSiteIndex});
  add_spectator(scenario, leaf_index, {"a/1", "b/2"});
  scenario.events.push_back({3, 1, GatewayFault{kEdgeSiteIndex, 0, Signal::kTerminate}});
  scenario.events.push_back({6, 1, GatewayFault{kEdgeSiteIndex, 1, Signal::kTerminate}});
  AudienceRun run(scenario);
  run.finish_audience_run();
  EXPECT_EQ(run.count_missed_frames(2s, 7s), 0);
  EXPECT_EQ(run.get_edge_status(leaf_index, 0).parent_name, "edge eu/0");
  EXPECT_EQ(run.get_edge_status(leaf_index, 0).depth, 2);
  const std::vector<EdgeLoad> loads = run.get_status(kRelayIndex, 0).edges;
  const auto leaf = std::ranges::find(loads, "leaf/0", &EdgeLoad::name);
  ASSERT_NE(leaf, loads.end());
  EXPECT_EQ(leaf->parent_name, "edge eu/0");
  EXPECT_EQ(leaf->viewer_count, 1);
}

}  // namespace
}  // namespace viewcast::edge_test
