// Gateway faults in the simulator, with production clients and the checker.
#include "core/gateway/gateway_network.h"
#include "core/gateway/simulated_run.h"

namespace viewcast::gateway_test {
namespace {

using scenario::GatewayFault;
using scenario::Scenario;
using scenario::Signal;

// The parameter is the site that fails: a source, a relay or a receiver of each stream.
class SiteFailoverTest : public testing::TestWithParam<size_t> {
 protected:
  void add_fault(double time_s, std::optional<double> duration_s, int gateway_index, Signal signal) {
    scenario.events.push_back({time_s, duration_s, GatewayFault{GetParam(), gateway_index, signal}});
  }

  Scenario scenario = make_relay_scenario();
};

INSTANTIATE_TEST_SUITE_P(Sites, SiteFailoverTest, testing::Values(0, 1, 2));

TEST_P(SiteFailoverTest, CrashIsDetectedWithin60MillisecondsAndCachedFramesFillTheGap) {
  add_fault(4, std::nullopt, 0, Signal::kKill);
  SimulatedRun run(scenario);
  run.simulation.run_until(4060ms);
  EXPECT_TRUE(run.get_status(GetParam(), 1).is_active);
  // Detection, one round trip to the parent and one frame period.
  EXPECT_LE(run.finish_run().blank_ms.max, 60 + 60 + 67);
  EXPECT_EQ(run.count_missed_frames(2s, 7s), 0);
}

TEST_P(SiteFailoverTest, GatewaysStoppedOneByOneLoseNoFrame) {
  scenario.duration_s = 10;
  add_fault(3, 1.5, 0, Signal::kTerminate);
  add_fault(6.03, 1.5, 1, Signal::kTerminate);
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames(2s, 9s), 0);
  EXPECT_TRUE(run.get_status(GetParam(), 0).is_active);
}

TEST_P(SiteFailoverTest, PausedGatewayResumesAsStandby) {
  for (const double pause_s : {0.08, 0.3, 2.0}) {
    scenario.events.clear();
    add_fault(3, pause_s, 0, Signal::kStop);
    SimulatedRun run(scenario);
    run.finish_run();
    EXPECT_FALSE(run.get_status(GetParam(), 0).is_active);
    EXPECT_EQ(run.get_status(GetParam(), 1).takeover_count, 1);
    EXPECT_EQ(run.count_missed_frames(2s, 7s), 0) << "pause_s " << pause_s;
  }
}

TEST_P(SiteFailoverTest, PausedStandbyDoesNotTakeOver) {
  add_fault(2, 3, 1, Signal::kStop);
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.get_status(GetParam(), 1).takeover_count, 0);
}

TEST_P(SiteFailoverTest, RestartedGatewayCanTakeOverWithinTwoSeconds) {
  add_fault(2, 1, 0, Signal::kKill);
  add_fault(5, std::nullopt, 1, Signal::kKill);
  SimulatedRun run(scenario);
  run.simulation.run_until(4900ms);
  EXPECT_FALSE(run.get_status(GetParam(), 0).is_active);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames(4s, 7s), 0);
}

TEST_P(SiteFailoverTest, SiteResumesAtTheLiveEdgeAfterLosingBothGateways) {
  scenario.duration_s = 10;
  // The first fault raises the term, which the restarted gateway does not remember.
  add_fault(2, 3, 0, Signal::kKill);
  add_fault(4, std::nullopt, 1, Signal::kKill);
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames(7s, 9s), 0);
}

TEST_P(SiteFailoverTest, TwoActiveGatewaysKeepThePromisesAndOneStepsDown) {
  scenario.events.push_back({3, 2, scenario::PartitionGateways{GetParam()}});
  SimulatedRun run(scenario);
  run.simulation.run_until(4s);
  EXPECT_TRUE(run.get_status(GetParam(), 0).is_active && run.get_status(GetParam(), 1).is_active);
  run.finish_run();
  EXPECT_FALSE(run.get_status(GetParam(), 0).is_active);
  EXPECT_EQ(run.count_missed_frames(2s, 7s), 0);
}

TEST_P(SiteFailoverTest, ResumedGatewayReplacesASuccessorThatCrashedDuringThePause) {
  for (const auto& [pause_s, recovery_time] : {std::pair(0.35, 100ms), std::pair(1.0, 500ms)}) {
    scenario.events.clear();
    add_fault(3, pause_s, 0, Signal::kStop);
    add_fault(3.3, std::nullopt, 1, Signal::kKill);
    SimulatedRun run(scenario);
    run.finish_run();
    // After the longer pause the neighbours have closed their links, and the trees are built again.
    EXPECT_EQ(run.count_missed_frames(from_seconds(3 + pause_s) + recovery_time, 7s), 0) << "pause_s " << pause_s;
  }
}

TEST_P(SiteFailoverTest, GatewayReplacesAFailedSuccessorThatItCannotReceive) {
  for (const Signal signal : {Signal::kKill, Signal::kTerminate}) {
    for (const double partition_s : {2.3, 6.0}) {
      scenario.events = {{2, partition_s, scenario::PartitionGateways{GetParam()}}};
      add_fault(4, std::nullopt, 1, signal);
      SimulatedRun run(scenario);
      EXPECT_LE(run.finish_run().blank_ms.max, 500) << "partition_s " << partition_s;
      EXPECT_EQ(run.count_missed_frames(5s, 7s), 0) << "partition_s " << partition_s;
    }
  }
}

TEST(FailoverTest, GatewayThatLosesItsOnlyDistantNeighborIsReplacedWithinOneSecond) {
  Scenario scenario = scenario::make_mesh_scenario(2, 170);
  scenario::add_viewer(scenario, 0, {"b/0"});
  scenario::add_viewer(scenario, 1, {"a/0"});
  scenario.events.push_back({4, 3, scenario::CutGateway{0, 0, scenario::CutGateway::Peers::kOtherSites}});
  SimulatedRun run(scenario);
  run.simulation.run_until(4s);
  EXPECT_EQ(run.get_status(0, 1).takeover_count, 0);
  EXPECT_LE(run.finish_run().blank_ms.max, 1000);
}

TEST_P(SiteFailoverTest, ThreeGatewaysSurviveTwoCrashes) {
  scenario.sites[GetParam()].gateway_count = 3;
  add_fault(3, std::nullopt, 0, Signal::kKill);
  add_fault(5, std::nullopt, 1, Signal::kKill);
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames(2s, 7s), 0);
  EXPECT_EQ(run.get_status(GetParam(), 2).takeover_count, 1);
}

TEST_P(SiteFailoverTest, SoleGatewayRejoinsWithinTwoSecondsOfItsRestart) {
  scenario.sites[GetParam()].gateway_count = 1;
  add_fault(2, 1, 0, Signal::kKill);
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames(5s, 7s), 0);
}

TEST(FailoverTest, ViewSentJustBeforeACrashTakesEffect) {
  Scenario scenario = make_relay_scenario();
  scenario.viewers[2].rankings.push_back({3.995, {"a/3", "b/2"}});
  scenario.events.push_back({4, std::nullopt, GatewayFault{2, 0}});
  SimulatedRun run(scenario);
  EXPECT_EQ(run.finish_run().view_refused_share, 0);
  EXPECT_EQ(run.count_missed_frames("v2", "a/3", 4300ms, 7s), 0);
}

TEST(FailoverTest, RequestInFlightToACrashedParentCostsNoFurtherRoundTrip) {
  Scenario scenario = scenario::make_mesh_scenario(2, 150);
  scenario::add_viewer(scenario, 1, {"a/0"}).rankings.push_back({3.9, {"a/1"}});
  scenario.events.push_back({4, std::nullopt, GatewayFault{0, 0}});
  SimulatedRun run(scenario);
  // One round trip and one frame period.
  EXPECT_LE(run.finish_run().switch_ms.max, 300 + 67);
}

TEST(FailoverTest, HandoverOnAFullUplinkDoesNotFillItsQueue) {
  Scenario scenario = scenario::make_mesh_scenario(2);
  scenario.duration_s = 8;
  scenario.stream.mbps = 6;
  scenario.sites[0].uplink_mbps = 28;
  scenario.queue_ms = 25;
  scenario::add_viewer(scenario, 1, {"a/0", "a/1", "a/2", "a/3"});
  // The predecessor is still sending two cameras' frames when the other two publish to the successor.
  for (const char* stream : {"a/2", "a/3"}) {
    scenario.events.push_back({0, std::nullopt, scenario::SetCamera{.stream = stream, .publish_delay_ms = 5}});
  }
  SimulatedRun reference_run(scenario);
  reference_run.simulation.run_until(4s);
  const Duration tick_time = reference_run.get_deliveries("v0", "a/0").rbegin()->first;
  scenario.events.push_back({to_seconds(tick_time + 1003ms), std::nullopt, GatewayFault{0, 0, Signal::kTerminate}});
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames(3s, 7s), 0);
}

// Site a's uplink carries the five streams of b's viewer with 2% to spare, and its gateways stop in turn.
Scenario make_full_uplink_scenario() {
  Scenario scenario = scenario::make_mesh_scenario(2);
  scenario.duration_s = 24;
  scenario.stream.mbps = 6;
  scenario.sites[0].camera_count = 5;
  scenario.sites[0].uplink_mbps = 31.85;
  scenario.links[0].settings.delay_ms = 120;
  scenario::add_viewer(scenario, 1, {"a/0", "a/1", "a/2", "a/3", "a/4"});
  return scenario;
}

size_t count_frames_missed_in_stops(Scenario scenario, size_t site_index) {
  for (int index = 0; index < 4; ++index) {
    scenario.events.push_back({9 + (3.517 * index), 1, GatewayFault{site_index, index % 2, Signal::kTerminate}});
  }
  SimulatedRun run(scenario);
  run.finish_run();
  return run.count_missed_frames(8s, 23s);
}

TEST(FailoverTest, SuccessorOnAFullUplinkKeepsTheMeasuredStreamRates) {
  Scenario scenario = make_full_uplink_scenario();
  scenario.stream.size_jitter = 0.3;
  scenario.sites[0].uplink_mbps = 32.6;
  EXPECT_EQ(count_frames_missed_in_stops(scenario, 0), 0);
}

TEST(FailoverTest, FullUplinkKeepsItsLossRepairWhenEitherEndHandsOver) {
  Scenario scenario = make_full_uplink_scenario();
  scenario.stream.size_jitter = 0;
  EXPECT_EQ(count_frames_missed_in_stops(scenario, 0), 0);
  EXPECT_EQ(count_frames_missed_in_stops(scenario, 1), 0);
}

// The stop comes with the first probe of a new link, so further probes are due.
TEST(FailoverTest, DrainingGatewaySendsNoProbes) {
  GatewayNetwork network;
  GatewayNode& node = network.start_gateway(0, make_config(0, 0, 2));
  const GatewayNode& successor = network.start_gateway(0, make_config(0, 1, 2));
  GatewayConfig config = make_config(1);
  config.peers = {{.addresses = {make_address(0, 0), make_address(0, 1)}}};
  network.start_gateway(1, config);
  const auto count_probe_bytes = [&node] {
    return node.gateway.get_transport_statistics().uplink_bytes[static_cast<size_t>(TrafficKind::kProbe)];
  };
  for (int step = 0; step < 500 && count_probe_bytes() == 0; ++step) network.run_for(10ms);
  node.gateway.request_stop(node.get_time());
  network.run_for(50ms);
  const uint64_t probe_byte_count = count_probe_bytes();
  ASSERT_GT(probe_byte_count, 0);
  ASSERT_TRUE(successor.gateway.is_active());
  network.run_for(600ms);
  EXPECT_FALSE(node.gateway.is_stopped());
  EXPECT_EQ(count_probe_bytes(), probe_byte_count);
}

TEST(FailoverTest, StandbyAcceptsAHandoverFromAnotherReplicaVersionWithoutReadingItsSnapshot) {
  GatewayNetwork network;
  const GatewayNode& standby = network.start_gateway(0, make_config(0, 1, 2));
  ScriptedPeer& active = network.connect_peer(standby, {.site_name = "site0"});
  active.transport.set_heartbeat_interval(active.gateway, 10ms);
  active.send_state(Topic::kSiblingState, SiblingState{.role = {.is_active = true, .term = 1}});
  network.run_for(1s);
  ASSERT_FALSE(standby.gateway.is_active());
  active.send_state(
      Topic::kForestReplica,
      ForestReplica{.term = 1, .is_final = true, .snapshot = {0xFF, 0xFF}, .version = kReplicaVersion + 1});
  network.run_for(20ms);
  EXPECT_TRUE(standby.gateway.is_active());
  EXPECT_EQ(standby.get_drop_count("incompatible_replica"), 1);
  EXPECT_EQ(standby.get_drop_count("malformed_message"), 0);
}

TEST(FailoverTest, HandshakesOfARestartedStandbyDoNotOverflowAFullUplink) {
  Scenario scenario = scenario::make_mesh_scenario(24);
  std::erase_if(scenario.links, [](const scenario::Link& link) { return link.site_indexes[0] != 0; });
  for (scenario::Site& site : scenario.sites) {
    site.camera_count = 0;
    site.gateway_count = 4;
  }
  scenario.queue_ms = 40;
  scenario.sites[0].gateway_count = 2;
  scenario.sites[0].camera_count = 4;
  scenario.sites[0].uplink_mbps = 7;
  scenario::add_viewer(scenario, 1, {"a/0", "a/1", "a/2", "a/3"});
  scenario.events.push_back({3, 1, GatewayFault{0, 1}});
  SimulatedRun run(scenario);
  run.finish_run();
  EXPECT_EQ(run.count_missed_frames("v0", "a/0", 3s, 7s), 0);
  EXPECT_EQ(run.count_missed_frames("v0", "a/1", 3s, 7s), 0);
}

TEST(FailoverTest, ParentAndChildFailingTogetherRecover) {
  Scenario scenario = make_relay_scenario();
  for (size_t site_index = 0; site_index < 3; ++site_index) {
    scenario.events.push_back({4, std::nullopt, GatewayFault{site_index, 0}});
  }
  SimulatedRun run(scenario);
  EXPECT_LE(run.finish_run().blank_ms.max, 300);
  EXPECT_EQ(run.count_missed_frames(4200ms, 7s), 0);
}

}  // namespace
}  // namespace viewcast::gateway_test
