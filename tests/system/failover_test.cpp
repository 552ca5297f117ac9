#include "system/system_test.h"

namespace viewcast {
namespace {

using scenario::GatewayFault;
using scenario::Signal;

// Site a's streams reach site c only through site b.
class FailoverTest : public SystemTest {
 protected:
  FailoverTest() {
    scenario_ = scenario::make_mesh_scenario(3);
    scenario_.links.erase(scenario_.links.begin() + 1);
    add_viewer(scenario_, 2, {"a/0", "a/1", "b/0", "c/0"});
    add_viewer(scenario_, 1, {"a/0", "c/1"});
  }
};

TEST_F(FailoverTest, ACrashCostsAtMostDetectionARoundTripAndAFramePeriod) {
  for (const size_t site_index : {0, 1, 2}) {
    for (const Signal signal : {Signal::kKill, Signal::kStop}) {
      scenario_.events = {{3.01, 1, GatewayFault{.site_index = site_index, .signal = signal}}};
      run_scenario(6);
      // The gap between two deliveries is one frame period without any fault.
      EXPECT_LE(report_.scores.blank_ms.max, 60 + 60 + (2 * 66.7)) << "site " << site_index;
      EXPECT_GE(get_quality(4, 6), 0.96) << "site " << site_index;
    }
  }
}

TEST_F(FailoverTest, ARollingUpgradeOfEveryGatewayLosesNoFrame) {
  for (int index = 0; index < 6; ++index) {
    add_event(2.03 + (3.51 * index), 2, GatewayFault{static_cast<size_t>(index / 2), index % 2, Signal::kTerminate});
  }
  run_scenario(24);
  for (const std::string& stream : scenario_.viewers[0].rankings[0].streams) {
    EXPECT_EQ(count_missed_frames("v0", stream, 1, 23.5), 0) << stream;
  }
}

TEST_F(SystemTest, AGracefulStopRequestsNoKeyFrameOfAGrantedOrARefusedLayer) {
  scenario_.stream.layers = {
      {.mbps = scenario_.stream.mbps * 0.1, .utility = 0.25},
      {.mbps = scenario_.stream.mbps * 0.9, .utility = 1, .keyframe_interval = 1000, .keyframe_size_ratio = 2}};
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2.7);
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  add_event(6, {}, GatewayFault{1, 0, Signal::kTerminate});
  add_event(7, {}, GatewayFault{0, 0, Signal::kTerminate});
  run_scenario(8.5);
  for (const history::CapturedFrame& frame : simulation_->collect_history().frames) {
    EXPECT_FALSE(frame.capture_time > 5s && frame.upper_layers.at(0).is_keyframe)
        << frame.stream << " at " << to_seconds(frame.capture_time) << " s";
  }
  EXPECT_GE(get_quality(6, 8), get_quality(4, 6) - 1e-9);
  EXPECT_GT(get_quality(4, 6), 0.7);
}

TEST_F(SystemTest, ASuccessorsUrgentFramesPrecedeTheBacklogOfAStoppingGateway) {
  scenario_ = scenario::make_mesh_scenario(3);
  scenario_.links[1].settings.delay_ms = 245;
  scenario_.links.pop_back();
  scenario_.stream.mbps = 6;
  scenario_.sites[0].uplink_mbps = 29;
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2"});
  add_viewer(scenario_, 2, {"a/3"});
  add_event(0, {}, scenario::SetCamera{.stream = "a/3", .publish_delay_ms = 8});
  run_scenario(4);
  const double tick_s = list_deliveries("v0", "a/0").back().capture_time_s;
  add_event(tick_s + 0.006, {}, GatewayFault{0, 0, Signal::kTerminate});
  run_scenario(5);
  EXPECT_EQ(count_missed_frames("v1", "a/3", 3, 4.5), 0);
  EXPECT_EQ(count_missed_frames("v0", "a/2", 3, 4.5), 0);
}

TEST_F(FailoverTest, AnAcknowledgedViewSurvivesACrashAtEachStepOfTheChange) {
  scenario_.viewers[0].rankings.push_back({2, {"a/2", "a/3"}});
  for (const double delay_s : {0.0, 0.0005, 0.001, 0.02, 0.07, 0.13}) {
    scenario_.events = {{2 + delay_s, {}, GatewayFault{.site_index = 2}}};
    run_scenario(3.5);
    EXPECT_LE(find_first_delivery("v0", "a/3", 2).time_s, 2.5) << "crash after " << delay_s << " s";
  }
}

TEST_F(FailoverTest, AGatewayRestartedUnderLoadCanTakeOverWithinTwoSeconds) {
  scenario_.sites[0].uplink_mbps = get_copies_mbps(2);
  add_event(2, 1, GatewayFault{0, 0});
  add_event(5, {}, GatewayFault{0, 1});
  run_scenario(7);
  EXPECT_LE(count_missed_frames("v0", "a/0", 4.5, 6.5), 3);
}

TEST_F(FailoverTest, TwoActiveGatewaysBreakNoPromiseAndOneYieldsAfterwards) {
  add_event(2, 2, scenario::PartitionGateways{1});
  start_scenario(7);
  const auto count_active_gateways = [this](Duration time) {
    simulation_->run_until(time);
    return std::ranges::count_if(std::array{0, 1},
                                 [this](int index) { return simulation_->find_gateway(1, index)->is_active(); });
  };
  EXPECT_EQ(count_active_gateways(3s), 2);
  EXPECT_EQ(count_active_gateways(5s), 1);
  finish_scenario();
  EXPECT_GE(get_quality(5, 7), 0.98);
}

TEST_F(FailoverTest, ASiteWhoseGatewaysAllRestartEmptyRejoinsUnaided) {
  for (const int gateway_index : {0, 1}) add_event(2, 1, GatewayFault{1, gateway_index});
  run_scenario(8);
  EXPECT_EQ(get_stream_status("v0", "a/0", 3), "unreachable");
  EXPECT_GE(get_quality(6, 8), 0.98);
}

TEST_F(SystemTest, OtherSitesRerouteWhatAFailedSiteRelayed) {
  scenario_ = scenario::make_mesh_scenario(4);
  std::erase_if(scenario_.links,
                [](const scenario::Link& link) { return link.site_indexes == std::array<size_t, 2>{0, 3}; });
  add_viewer(scenario_, 3, {"a/0", "a/1"});
  start_scenario(2);
  simulation_->run_to_end();
  const std::vector<TreeNodeStatus> nodes = simulation_->find_active_gateway(3)->get_tree_nodes();
  const auto node = std::ranges::find(nodes, TrackId{.site = make_site_id("a")}, &TreeNodeStatus::track);
  ASSERT_NE(node, nodes.end());
  const size_t relay_index = node->parent == make_site_id("b") ? 1 : 2;
  for (const int gateway_index : {0, 1}) add_event(2, {}, GatewayFault{relay_index, gateway_index});
  run_scenario(6);
  EXPECT_GT(count_missed_frames("v0", "a/0", 1.5, 3), 0);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 3, 5.5), 0);
  EXPECT_EQ(count_missed_frames("v0", "a/1", 3, 5.5), 0);
}

TEST_F(SystemTest, AOneWayPartitionIsRoutedAround) {
  scenario_ = scenario::make_mesh_scenario(3);
  add_viewer(scenario_, 1, {"a/0"});
  add_viewer(scenario_, 0, {"b/0"});
  add_event(2, {}, scenario::Partition{{{{0}, {1}}}, true});
  run_scenario(6);
  EXPECT_GE(get_quality(4, 6), 0.98);
}

TEST_F(SystemTest, SessionsFollowASiteWhoseNatChangesItsPorts) {
  scenario_.sites[1].is_behind_nat = true;
  add_viewer(scenario_, 1, {"a/0"});
  add_viewer(scenario_, 0, {"b/0"});
  add_event(3, {}, scenario::RebindNat{1});
  run_scenario(6);
  EXPECT_LE(count_missed_frames("v0", "a/0", 1, 5.5), 3);
  EXPECT_EQ(count_missed_frames("v1", "b/0", 1, 5.5), 0);
}

}  // namespace
}  // namespace viewcast
