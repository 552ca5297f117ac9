// Admission by rate, rank and layer, and the reasons for refusals, in whole systems.
#include "lab/scenario/scenario_file.h"
#include "system/system_test.h"

namespace viewcast {
namespace {

using scenario::SetCamera;
using ::testing::ElementsAre;

class AdmissionTest : public SystemTest {
 protected:
  // The causes that v0 was given for `stream`, from the status that stood at start_s. A grant has an empty one.
  [[nodiscard]] std::vector<std::string> list_causes(const std::string& stream, double start_s) const {
    std::vector<std::string> causes;
    for (const history::ViewerEvent& event : get_events("v0")) {
      const auto* status = std::get_if<history::StreamStatus>(&event.detail);
      if (status == nullptr || status->stream != stream) continue;
      if (to_seconds(event.time) <= start_s) causes.clear();
      causes.push_back(status->detail.cause);
    }
    return causes;
  }
};

TEST_F(AdmissionTest, AStreamThatFitsAgainFlowsWithinTwoSeconds) {
  for (const double rate_factor : {2, 60}) {
    scenario_ = scenario::make_mesh_scenario(2);
    scenario_.sites[1].downlink_mbps = 4;
    add_viewer(scenario_, 1, {"a/0", "a/1"});
    add_event(2, {}, SetCamera{.stream = "a/1", .rate_factor = rate_factor});
    add_event(6, {}, SetCamera{.stream = "a/1", .rate_factor = 1});
    run_scenario(10);
    EXPECT_EQ(list_causes("a/1", 5).at(0), "downlink_full");
    EXPECT_EQ(count_missed_frames("v0", "a/0", 4, 9.5), 0);
    EXPECT_EQ(count_missed_frames("v0", "a/1", 8, 9.5), 0);
  }
}

TEST_F(AdmissionTest, RankOrderHoldsWhateverTheRatesAndOnlyWhatCannotFitIsSkipped) {
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.85);
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  for (const auto& [stream, factor] : {std::pair("a/0", 10.0), std::pair("a/1", 2.0), std::pair("a/3", 0.04)}) {
    add_event(0, {}, SetCamera{.stream = stream, .rate_factor = factor});
  }
  run_scenario(6);
  for (const char* stream : {"a/0", "a/2"}) EXPECT_THAT(list_causes(stream, 2), ElementsAre("uplink_full")) << stream;
  for (const char* stream : {"a/1", "a/3"}) EXPECT_EQ(count_missed_frames("v0", stream, 2, 5.5), 0) << stream;
}

TEST_F(AdmissionTest, SitesThatShareAViewGetItsTopRanksFromAFullSource) {
  scenario_ = scenario::make_mesh_scenario(4);
  scenario_.sites[0].uplink_mbps = get_copies_mbps(3.3);
  for (const size_t site_index : {1, 2, 3}) {
    add_viewer(scenario_, site_index, {"a/0", "a/1", "a/3"}).rankings.push_back({2, {"a/0", "a/1", "a/2", "a/3"}});
  }
  run_scenario(7);
  for (const char* viewer : {"v0", "v1", "v2"}) EXPECT_EQ(count_missed_frames(viewer, "a/2", 4, 6.5), 0) << viewer;
}

TEST_F(AdmissionTest, AStreamThatExceedsItsUplinkTakesNoDownlinkFromOthers) {
  scenario_ = scenario::make_mesh_scenario(3);
  scenario_.sites[0].uplink_mbps = 6;
  scenario_.sites[2].downlink_mbps = 10.5;
  add_viewer(scenario_, 2, {"a/0", "b/0"});
  add_event(1, {}, SetCamera{.stream = "a/0", .rate_factor = 6});
  run_scenario(8);
  EXPECT_EQ(count_missed_frames("v0", "b/0", 3, 7.5), 0);
  EXPECT_THAT(list_causes("a/0", 3), ElementsAre("uplink_full"));
}

TEST_F(AdmissionTest, EveryStreamOfADeadSiteSaysSoWithinTwoSeconds) {
  scenario_ = scenario::make_mesh_scenario(4);
  scenario_.sites[0].uplink_mbps = get_copies_mbps(1.5);
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2"});
  for (const int gateway_index : {0, 1}) add_event(2, {}, scenario::GatewayFault{0, gateway_index});
  run_scenario(9);
  for (const char* stream : {"a/0", "a/1", "a/2"})
    EXPECT_THAT(list_causes(stream, 4), ElementsAre("site_down")) << stream;
}

TEST_F(AdmissionTest, AViewerIsNotLeftBlankSoThatOthersGetAFurtherStream) {
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.5);
  add_viewer(scenario_, 1, {"a/3"});
  for (int index = 0; index < 3; ++index) add_viewer(scenario_, 1, {"a/0", "a/1"});
  run_scenario(5);
  EXPECT_EQ(count_missed_frames("v0", "a/3", 2, 4.5), 0);
  EXPECT_EQ(count_missed_frames("v1", "a/0", 2, 4.5), 0);
}

TEST_F(AdmissionTest, ALastingBlankOutbidsTheSecondRankOfSixViewers) {
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.5);
  add_viewer(scenario_, 1, {"a/3"});
  for (int index = 0; index < 6; ++index) add_viewer(scenario_, 1, {"a/0", "a/1"});
  run_scenario(12);
  EXPECT_LE(report_.scores.blank_ms.max, 1000);
}

// Stream a/3 is the cheapest of the blank viewer's streams, and is ranked below three that site c refuses.
TEST_F(AdmissionTest, RefusedHigherRanksDoNotReduceTheBidOfABlankViewer) {
  scenario_ = scenario::make_mesh_scenario(3);
  scenario_.sites[0].uplink_mbps = get_copies_mbps(1.7);
  scenario_.sites[2].uplink_mbps = get_copies_mbps(1.7);
  add_viewer(scenario_, 1, {"c/1", "c/2", "c/3", "a/3"});
  for (int index = 0; index < 12; ++index) add_viewer(scenario_, 1, {"c/0", "a/0"});
  for (int index = 0; index < 4; ++index) add_viewer(scenario_, 1, {"c/0"});
  scenario_.viewers[0].rankings[0].time_s = 3;
  run_scenario(9);
  EXPECT_EQ(std::min(count_missed_frames("v0", "c/1", 5, 8.5), count_missed_frames("v0", "a/3", 5, 8.5)), 0);
}

TEST_F(AdmissionTest, ALastingBlankOutbidsTheSecondRankOfFortyViewers) {
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.5);
  add_viewer(scenario_, 1, {"a/3"}).rankings[0].time_s = 3;
  for (int index = 0; index < 40; ++index) add_viewer(scenario_, 1, {"a/0", "a/1"});
  run_scenario(8);
  EXPECT_EQ(count_missed_frames("v0", "a/3", 5, 7.5), 0);
}

TEST_F(AdmissionTest, AViewerWithALocalStreamGetsARemoteOneWhileAnotherViewKeepsChanging) {
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.5);
  add_viewer(scenario_, 1, {"a/3", "b/0"});
  for (int index = 0; index < 6; ++index) add_viewer(scenario_, 1, {"a/0", "a/1"});
  auto& rankings = add_viewer(scenario_, 1, {"b/0"}).rankings;
  for (int second = 1; second < 16; ++second)
    rankings.push_back({.time_s = static_cast<double>(second), .streams = {"a/0", second % 2 == 0 ? "b/0" : "b/1"}});
  run_scenario(16);
  EXPECT_EQ(count_missed_frames("v0", "a/3", 8, 15.5), 0);
}

TEST_F(AdmissionTest, AViewerOfWholeFramesIsBlankWithoutItsUpperLayer) {
  scenario_.stream.layers = {{0.15, 0.25}, {1.35, 1}};
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.5);
  add_viewer(scenario_, 1, {"a/3"}).accepts_partial_frames = false;
  for (int index = 0; index < 6; ++index) add_viewer(scenario_, 1, {"a/0", "a/1"}).accepts_partial_frames = false;
  run_scenario(8);
  EXPECT_LE(report_.scores.blank_ms.max, 1000);
}

TEST_F(AdmissionTest, ALastingBlankOutbidsASecondRankInALargeSpace) {
  scenario_ = scenario::make_mesh_scenario(18);
  for (scenario::Site& site : scenario_.sites) site.gateway_count = 1;
  for (size_t index = 1; index < scenario_.sites.size(); ++index) scenario_.sites[index].camera_count = 0;
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.7);
  add_viewer(scenario_, 1, {"a/3"});
  for (int index = 0; index < 6; ++index) add_viewer(scenario_, 1, {"a/0", "a/1"});
  run_scenario(8);
  EXPECT_EQ(count_missed_frames("v0", "a/3", 4, 7.5), 0);
}

TEST_F(AdmissionTest, ViewersShareADownlinkThatCannotCarryAStreamForEach) {
  scenario_.sites[1].downlink_mbps = get_copies_mbps(2.5);
  add_viewer(scenario_, 1, {"a/3"});
  for (const char* stream : {"a/0", "a/1"}) {
    for (int index = 0; index < 2; ++index) add_viewer(scenario_, 1, {stream});
  }
  run_scenario(25);
  EXPECT_GT(report_.scores.worst_viewer_quality, 0.15);
  EXPECT_LT(report_.scores.blank_ms.max, 4000);
}

// The other viewers' second rank is worth more than the new top stream, and its viewer is not blank.
TEST_F(AdmissionTest, ANewTopStreamTakesEffectOnAFullUplinkInALargeSpace) {
  scenario_ = scenario::make_mesh_scenario(18);
  for (scenario::Site& site : scenario_.sites) site.gateway_count = 1;
  for (size_t index = 1; index < scenario_.sites.size(); ++index) scenario_.sites[index].camera_count = 0;
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.7);
  add_viewer(scenario_, 1, {"a/0"}).rankings.push_back({4, {"a/3", "a/0"}});
  for (int index = 0; index < 6; ++index) add_viewer(scenario_, 1, {"a/0", "a/1"});
  run_scenario(9);
  EXPECT_LT(find_first_delivery("v0", "a/3", 4).time_s, 4.5);
  EXPECT_EQ(count_missed_frames("v1", "a/1", 7.5, 8.5), 0);
}

// Site b has a/0 and a lower price than the source, whose headroom alone refuses a third copy.
TEST_F(AdmissionTest, ARequestStandsAtTheParentWhereItNearlyFits) {
  scenario_ = scenario::make_mesh_scenario(4);
  scenario_.stream.size_jitter = 0;
  for (scenario::Site& site : scenario_.sites) site.uplink_mbps = get_copies_mbps(1);
  scenario_.sites[0].uplink_mbps = 4.75;
  add_viewer(scenario_, 2, {"d/0"}).rankings.push_back({2, {"d/0", "c/0", "c/1", "a/0"}});
  add_viewer(scenario_, 3, {"c/0", "b/0"});
  for (int index = 0; index < 3; ++index) add_viewer(scenario_, 1, {"a/0", "a/1"});
  run_scenario(9);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 6, 8.5), 0);
}

// Few of its round trips are those of a LAN, so the viewer counts as outside the studio.
TEST_F(AdmissionTest, AViewerOnABusyWifiIsNotChargedToTheUplink) {
  scenario_.sites[0].uplink_mbps = get_copies_mbps(1.5);
  add_viewer(scenario_, 0, {"a/0", "a/1", "a/2"});
  scenario_.viewers[0].last_hop = {.mbps = 50, .delay_ms = 2, .queue = {.queue_ms = 250, .aggregation_ms = 30}};
  run_scenario(6);
  EXPECT_TRUE(simulation_->get_gateway_status(0, *simulation_->find_active_gateway(0)).viewers.at(0).is_outside);
  for (const char* stream : {"a/0", "a/1", "a/2"}) EXPECT_EQ(count_missed_frames("v0", stream, 3, 5.5), 0) << stream;
}

// The minimum delays of three viewers of site a are those of a LAN.
class NearTunnelTest : public AdmissionTest {
 protected:
  // Returns the share of its upper layers that a viewer of site b gets from 5 to 11 s.
  double measure_upper_layer_share(double delay_ms, double join_time_s) {
    scenario_.stream = {.mbps = 2, .layers = {{0.2, 0.25}, {1.8, 1}}};
    scenario_.sites[0].uplink_mbps = 10;
    add_viewer(scenario_, 1, {"a/0", "a/1", "a/2"});
    for (int count = 0; count < 3; ++count) {
      scenario::Viewer& viewer = add_viewer(scenario_, 0, {"a/0", "a/1", "a/2"});
      viewer.last_hop = {.mbps = 100, .delay_ms = delay_ms, .jitter_ms = 20};
      viewer.uses_access_line = true;
      if (join_time_s > 0) viewer.rankings.front().time_s = join_time_s;
    }
    run_scenario(12);
    int64_t upper_layer_count = 0;
    for (const history::ViewerEvent& event : get_events("v0")) {
      const auto* instant = std::get_if<history::Instant>(&event.detail);
      if (instant == nullptr || event.time < 5s || event.time >= 11s) continue;
      for (const history::DeliveredFrame& frame : instant->frames) upper_layer_count += std::ssize(frame.upper_digests);
    }
    return static_cast<double>(upper_layer_count) / (3 * 6 * scenario_.stream.fps);
  }
};

TEST_F(NearTunnelTest, ItsViewersTakeNoLayerFromAnotherStudio) {
  EXPECT_GE(measure_upper_layer_share(4, 0), 0.98);
}

TEST_F(NearTunnelTest, ExpectedFailureItsJoiningViewersTakeLayersFromAnotherStudio) {
  EXPECT_LT(measure_upper_layer_share(2, 5), 0.98);
}

TEST_F(AdmissionTest, AReducedUplinkLeavesNoDetour) {
  scenario_ = scenario::make_mesh_scenario(4);
  scenario_.sites[0].uplink_mbps = 20;
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  add_event(2, {}, scenario::SetSite{.site_index = 0, .uplink_mbps = 3.7});
  run_scenario(11);
  for (const TreeNodeStatus& node : simulation_->find_active_gateway(1)->get_tree_nodes()) {
    EXPECT_THAT(node.parent, testing::AnyOf(SiteId::kNone, make_site_id("a")));
  }
  EXPECT_EQ(count_missed_frames("v0", "a/0", 7, 10.5), 0);
}

TEST_F(AdmissionTest, EveryPolicyDeliversLayer0OfAllStreamsOnAThinUplink) {
  for (const char* policy : {"viewcast", "direct", "hub", "unranked", "viewcast_classic", "planned"}) {
    scenario_ = scenario::make_mesh_scenario(3);
    scenario_.stream.layers = {{0.15, 0.25}, {1.35, 1}};
    scenario_.sites[0].uplink_mbps = get_copies_mbps(1.8);
    scenario_.sites[2].uplink_mbps = 200;
    add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
    apply_overrides({.policy = policy}, scenario_);
    run_scenario(5);
    EXPECT_GE(report_.scores.view_coverage, 0.97) << policy;
    EXPECT_GE(report_.scores.view_quality, 0.32) << policy;
  }
}

}  // namespace
}  // namespace viewcast
