// A gateway loses its paths to cameras or viewers, while its sibling and the other sites still reach it.
#include "core/failover/reachability_monitor.h"
#include "core/gateway/gateway_network.h"
#include "core/gateway/simulated_run.h"

namespace viewcast::gateway_test {
namespace {

using scenario::CutGateway;
using scenario::Signal;
using Peers = CutGateway::Peers;
using Direction = CutGateway::Direction;

// Each site's viewer watches the other site.
scenario::Scenario make_duet_scenario(double delay_ms) {
  scenario::Scenario scenario = scenario::make_mesh_scenario(2, delay_ms);
  scenario::add_viewer(scenario, 0, {"b/0", "b/1"});
  scenario::add_viewer(scenario, 1, {"a/0", "a/1"});
  return scenario;
}

uint64_t count_takeovers(const SimulatedRun& run) {
  return run.get_status(0, 0).takeover_count + run.get_status(0, 1).takeover_count;
}

TEST(SiteCutTest, SuccessorOfAnIsolatedGatewayAsksItsCamerasForKeyFrames) {
  scenario::Scenario scenario = make_duet_scenario(180);
  scenario.duration_s = 30;
  scenario.stream.keyframe_interval = 600;
  for (int index = 0; index < 5; ++index)
    scenario.events.push_back(
        {4 + (5.013 * index), 2, CutGateway{0, index % 2, Peers::kOtherSites, Direction::kOutgoing}});
  SimulatedRun run(scenario);
  run.simulation.run_to_end();
  Duration previous_time = 3s;
  for (const auto& [capture_time, delivery_time] : run.get_deliveries("v1", "a/0")) {
    EXPECT_LE(delivery_time - previous_time, 1s) << to_seconds(capture_time);
    previous_time = delivery_time;
  }
  EXPECT_GT(previous_time, 29s);
}

class ClientCutTest : public testing::TestWithParam<std::tuple<Peers, Direction>> {};

INSTANTIATE_TEST_SUITE_P(Cuts, ClientCutTest,
                         testing::Combine(testing::Values(Peers::kClients, Peers::kCameras, Peers::kViewers),
                                          testing::Values(Direction::kBoth, Direction::kOutgoing,
                                                          Direction::kIncoming)));

TEST_P(ClientCutTest, StandbyTakesOverOnceAndNoViewerIsBlankForASecond) {
  const auto [peers, direction] = GetParam();
  scenario::Scenario scenario = make_duet_scenario(180);
  scenario.duration_s = 10;
  scenario.events.push_back({4, 3, CutGateway{0, 0, peers, direction}});
  SimulatedRun run(scenario);
  const double blank_ms = run.finish_run().blank_ms.max;
  RecordProperty("blank_ms", static_cast<int>(blank_ms));
  EXPECT_LE(blank_ms, 1000);
  EXPECT_TRUE(run.get_status(0, 1).is_active);
  EXPECT_EQ(count_takeovers(run), 1);
  EXPECT_EQ(run.count_missed_frames(5s, 9s), 0);
}

TEST_P(ClientCutTest, ClaimantReplacesAFollowedGatewayThatItCannotReceive) {
  const auto [peers, direction] = GetParam();
  scenario::Scenario scenario = make_duet_scenario(120);
  scenario.duration_s = 7;
  scenario.events.push_back({2, 5, scenario::PartitionGateways{0}});
  scenario.events.push_back({4, 3, CutGateway{0, 1, peers, direction}});
  SimulatedRun run(scenario);
  EXPECT_LE(run.finish_run().blank_ms.max, 1000);
  EXPECT_EQ(run.count_missed_frames(5s, 6500ms), 0);
}

TEST_P(ClientCutTest, CutOfTheStandbyOrOfBothGatewaysCausesNoTakeover) {
  const auto [peers, direction] = GetParam();
  scenario::Scenario scenario = make_duet_scenario(30);
  scenario.events.push_back({1, 4, CutGateway{0, 1, peers, direction}});
  scenario.events.push_back({3, 2, CutGateway{0, 0, peers, direction}});
  SimulatedRun run(scenario);
  run.simulation.run_to_end();
  EXPECT_EQ(count_takeovers(run), 0);
}

TEST(ClientReachabilityTest, ClientsThatLeaveAndReturnCauseNoTakeover) {
  scenario::Scenario scenario = make_duet_scenario(30);
  scenario.sites[0].camera_count = 2;
  double time_s = 1;
  for (const double duration_s : {0.25, 0.45, 1.1, 3.3}) {
    for (const Signal signal : {Signal::kStop, Signal::kKill}) {
      scenario.events.push_back({time_s, duration_s, scenario::ViewerFault{0, signal}});
      scenario.events.push_back({time_s + 0.2, duration_s, scenario::CameraFault{"a/0", signal}});
      time_s += duration_s + 2.5;
    }
  }
  scenario.duration_s = time_s;
  SimulatedRun run(scenario);
  run.simulation.run_to_end();
  EXPECT_EQ(count_takeovers(run), 0);
}

TEST(ClientReachabilityTest, OnlyMembersThatConnectToTheStandbyAloneCauseATakeover) {
  for (const bool is_guest : {true, false}) {
    GatewayNetwork network;
    const GatewayNode& first = network.start_gateway(0, make_config(0, 0, 2));
    const GatewayNode& second = network.start_gateway(0, make_config(0, 1, 2));
    network.run_for(3s);
    ASSERT_TRUE(first.gateway.is_active());
    Identity viewer{Role::kViewer, "site0", 0, "visitor"};
    if (is_guest) viewer.limits.site_names = {"site0"};
    for (int count = 0; count < 4; ++count) {
      ScriptedPeer& peer = network.connect_peer(second, viewer);
      peer.transport.set_heartbeat_interval(peer.gateway, kClientHeartbeatInterval);
    }
    network.run_for(5s);
    EXPECT_EQ(second.gateway.is_active(), !is_guest);
  }
}

TEST(ClientReachabilityTest, GuestsAreNotAnnouncedToASibling) {
  GatewayNetwork network;
  const GatewayNode& active = network.start_gateway(0, make_config(0, 0, 2));
  network.run_for(3s);
  network.connect_peer(active, {Role::kViewer, "site0", 0, "guest", {.site_names = {"site0"}}});
  const ScriptedPeer& sibling = network.connect_peer(active, {.site_name = "site0", .index = 1}, active.address);
  network.run_for(1s);
  const SiblingState state = sibling.find_message<SiblingState>(Topic::kSiblingState).value();
  EXPECT_EQ(state.reachability.value().viewer_count, 0);
}

TEST(ClientReachabilityTest, LossyOrSlowLastHopCausesNoTakeover) {
  scenario::Scenario scenario = make_duet_scenario(30);
  scenario.duration_s = 20;
  scenario.viewers[0].last_hop = {.mbps = 20, .delay_ms = 5, .loss_percent = 30};
  scenario::add_viewer(scenario, 0, {"b/0"}).last_hop = {.mbps = 20, .delay_ms = 200};
  scenario::add_viewer(scenario, 0, {"b/0", "b/1", "b/2"}).last_hop = {.mbps = 2, .delay_ms = 20};
  SimulatedRun run(scenario);
  run.simulation.run_to_end();
  EXPECT_EQ(count_takeovers(run), 0);
}

TEST(ClientReachabilityTest, GatewaysWithDifferentFaultsDoNotAlternate) {
  for (const auto& [first, second] : {std::pair(Peers::kCameras, Peers::kViewers),
                                      {Peers::kClients, Peers::kOtherSites},
                                      {Peers::kOtherSites, Peers::kViewers}}) {
    scenario::Scenario scenario = make_duet_scenario(30);
    scenario.duration_s = 15;
    scenario.events.push_back({1, 20, CutGateway{0, 0, first}});
    scenario.events.push_back({1, 20, CutGateway{0, 1, second}});
    SimulatedRun run(scenario);
    run.simulation.run_to_end();
    EXPECT_EQ(count_takeovers(run), 1);
  }
}

}  // namespace
}  // namespace viewcast::gateway_test
