// Uplinks and downlinks, which several paths share.
#include <gtest/gtest.h>

#include "core/capacity/test_network.h"

namespace viewcast::testing {
namespace {

using scenario::LinkSettings;

constexpr size_t kSiteCount = 5;

// Every site has 400 Mbps and every link 200 Mbps, with delays from 20 ms upward.
scenario::Scenario make_sites(const LinkSettings& link = {.mbps = 200, .jitter_ms = 1}) {
  scenario::Scenario scenario = make_mesh(kSiteCount, 400, link);
  scenario.rate_scale = 0.1;
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    scenario.links[index].settings.delay_ms = 20 + (12.0 * static_cast<double>(index));
  }
  return scenario;
}

void overload_uplink(TestNetwork& network) {
  for (size_t peer = 1; peer < kSiteCount; ++peer) network.get_flow(0, peer).demand = 20;
}

void expect_link_estimates(TestNetwork& network, bool is_outbound) {
  for (size_t peer = 1; peer < kSiteCount; ++peer) {
    EXPECT_NEAR(is_outbound ? network.get_link_mbps(0, peer) : network.get_link_mbps(peer, 0), 200, 25)
        << "peer " << peer;
  }
}

TEST(UplinkTest, AHalvedUplinkIsNotTakenForItsLinks) {
  for (const LinkSettings& link :
       {LinkSettings{.mbps = 200, .jitter_ms = 1},
        LinkSettings{.mbps = 200, .jitter_ms = 5, .loss_percent = 1, .loss_burst_packets = 2}}) {
    scenario::Scenario scenario = make_sites(link);
    scenario.rate_scale = 0.5;
    scenario.events.push_back({.time_s = 4, .action = scenario::SetSite{.uplink_mbps = 200}});
    scenario.events.push_back({.time_s = 8, .action = scenario::SetSite{.uplink_mbps = 400}});
    TestNetwork network(scenario);
    overload_uplink(network);
    network.run_until(5);
    EXPECT_NEAR(network.get_uplink_mbps(0), 200, 16);
    network.run_until(8);
    EXPECT_NEAR(network.get_uplink_mbps(0), 200, 6);
    expect_link_estimates(network, true);
    network.run_until(10);
    EXPECT_NEAR(network.get_uplink_mbps(0), 400, 4);
  }
}

TEST(UplinkTest, AHalvedLinkIsNotTakenForTheUplink) {
  scenario::Scenario scenario = make_sites();
  add_link_event(scenario, 4, 2, &LinkSettings::mbps, 50);
  TestNetwork network(scenario);
  overload_uplink(network);
  network.run_until(8, [&] { ASSERT_NEAR(network.get_uplink_mbps(0), 400, 4); });
  EXPECT_NEAR(network.get_link_mbps(0, 2), 50, 2);
}

TEST(UplinkTest, FindsCapacityAboveTheConfiguredFigure) {
  scenario::Scenario scenario = make_sites();
  scenario.events.push_back({.time_s = -1.9, .action = scenario::SetSite{.uplink_mbps = 600}});
  TestNetwork network(scenario);
  overload_uplink(network);
  network.run_until(6);
  EXPECT_NEAR(network.get_uplink_mbps(0), 600, 20);
}

TEST(UplinkTest, AnIdleSiteStopsProbingFarAboveTheConfiguredFigure) {
  scenario::Scenario scenario = make_sites({.mbps = 20'000});
  for (size_t site_index = 0; site_index < kSiteCount; ++site_index) {
    scenario.events.push_back(
        {.time_s = -1.9,
         .action = scenario::SetSite{.site_index = site_index, .uplink_mbps = 20'000, .downlink_mbps = 20'000}});
  }
  TestNetwork network(scenario);
  network.run_until(8);
  const uint64_t byte_count = network.get_model().get_uplink(0).get_byte_count();
  network.run_until(25);
  // Under 1% of the configured 40 Mbps.
  EXPECT_LT(network.get_model().get_uplink(0).get_byte_count() - byte_count,
            BitRate::from_mbps(0.4).get_byte_count(17s));
}

TEST(UplinkTest, LateReportsOfADrainingGatewayAreNoEvidenceOfSpareCapacity) {
  TestNetwork network(make_sites());
  overload_uplink(network);
  network.run_until(4);
  // Each report is of 12 ms of bytes that have long left the uplink.
  network.run_until(5, [&] {
    network.get_controller(0).charge_uplink(network.get_local_time(0), {.byte_count = 60'000, .is_draining = true});
  });
  network.run_until(7, [&] { ASSERT_NEAR(network.get_uplink_mbps(0), 400, 4); });
}

TEST(UplinkTest, NeverExceedsTheOperatorsLimit) {
  TestNetwork network(make_sites(), {.uplink_limit = BitRate::from_mbps(25)});
  overload_uplink(network);
  uint64_t byte_count = 0;
  network.run_until(8, [&] {
    const uint64_t new_count = network.get_model().get_uplink(0).get_byte_count();
    // 50 ms at the limit, a paced backlog of 4 ms, and a packet.
    ASSERT_LE(new_count - std::exchange(byte_count, new_count), BitRate::from_mbps(25).get_byte_count(54ms) + 1500);
  });
  EXPECT_NEAR(network.get_uplink_mbps(0), 250, 3);
  EXPECT_EQ(network.get_flow(0, 1).on_time_frame_count, network.get_flow(0, 1).frame_count);
  expect_link_estimates(network, true);
}

TEST(UplinkTest, BacksOffForOtherTrafficAndReturns) {
  scenario::Scenario scenario = make_sites();
  scenario.events.push_back({.time_s = 3, .duration_s = 12, .action = scenario::CrossTraffic{.mbps = 150}});
  TestNetwork network(scenario);
  overload_uplink(network);
  network.run_until(7);
  network.reset_statistics();
  network.run_until(15, [&] { ASSERT_NEAR(network.get_uplink_mbps(0), 250, 40); });
  EXPECT_GT(network.get_flow(0, 1).on_time_frame_count, 0.97 * network.get_flow(0, 1).frame_count);
  network.run_until(18);
  EXPECT_NEAR(network.get_uplink_mbps(0), 400, 4);
}

TEST(UplinkTest, ReturnsAfterHeavyOtherTrafficDespiteJitter) {
  scenario::Scenario scenario = make_sites({.mbps = 200, .jitter_ms = 4, .loss_percent = 1});
  scenario.rate_scale = 0.4;
  scenario.events.push_back({.time_s = 3, .duration_s = 12, .action = scenario::CrossTraffic{.mbps = 280}});
  TestNetwork network(scenario);
  overload_uplink(network);
  network.run_until(19);
  EXPECT_NEAR(network.get_uplink_mbps(0), 400, 4);
}

TEST(UplinkTest, AFallSoonAfterARiseIsNotTakenForOtherTraffic) {
  scenario::Scenario scenario = make_sites({.mbps = 200, .jitter_ms = 4, .loss_percent = 1});
  scenario.rate_scale = 0.5;
  for (const auto& [time_s, mbps] : {std::pair{3.0, 220.0}, {6, 340}, {7.7, 120}, {11, 400}}) {
    scenario.events.push_back({.time_s = time_s, .action = scenario::SetSite{.uplink_mbps = mbps}});
  }
  TestNetwork network(scenario);
  overload_uplink(network);
  network.run_until(12.2);
  EXPECT_NEAR(network.get_uplink_mbps(0), 400, 4);
}

TEST(UplinkTest, AQueueThatUnpacedTrafficLeftInASaturatedUplinkDrains) {
  scenario::Scenario scenario = make_sites();
  scenario.sites[0].uplink_mbps = 379;  // 24 streams take 98% of it.
  scenario.events.push_back({.time_s = 3, .duration_s = 0.02, .action = scenario::CrossTraffic{.mbps = 700}});
  TestNetwork network(scenario);
  overload_uplink(network);
  network.run_until(4);
  network.reset_statistics();
  network.run_until(4.5);
  EXPECT_LT(network.get_model().get_uplink(0).get_statistics(4500ms).queue_delay_p95_ms, 14);
  network.run_until(7);
  EXPECT_NEAR(network.get_uplink_mbps(0), 379, 4);
}

TEST(DownlinkTest, AHalvedDownlinkIsFoundByItsReceiver) {
  scenario::Scenario scenario = make_sites();
  scenario.events.push_back({.time_s = 4, .action = scenario::SetSite{.downlink_mbps = 200}});
  scenario.events.push_back({.time_s = 8, .action = scenario::SetSite{.downlink_mbps = 400}});
  TestNetwork network(scenario);
  for (size_t peer = 1; peer < kSiteCount; ++peer) network.get_flow(peer, 0).demand = 20;
  network.run_until(5);
  EXPECT_NEAR(network.get_downlink_mbps(0), 200, 6);
  network.run_until(8);
  expect_link_estimates(network, false);
  network.run_until(11);
  EXPECT_GT(network.get_downlink_mbps(0), 360);
}

// Site 1 is an idle relay, whose links to the other sites are wider than their downlinks. From 3 s on, sites 2 to 4
// fill 58% of the downlink of site 0.
class RelayProbeTest : public ::testing::Test {
 protected:
  RelayProbeTest() {
    scenario_.sites[1].uplink_mbps = scenario_.sites[1].downlink_mbps = 20'000;
    for (scenario::Link& link : scenario_.links) {
      if (link.site_indexes[0] == 1 || link.site_indexes[1] == 1) link.settings.mbps = 800;
    }
  }

  static void start_streams(TestNetwork& network) {
    network.run_until(3);
    for (size_t peer = 2; peer < kSiteCount; ++peer) {
      network.get_flow(peer, 0).demand = 5;
      network.get_flow(peer, 0).has_spread_phases = true;
    }
  }

  scenario::Scenario scenario_ = make_sites();
};

TEST_F(RelayProbeTest, NoProbeExceedsWhatFramesLeaveOfADownlink) {
  TestNetwork network(scenario_);
  start_streams(network);
  network.run_until(5);
  network.reset_statistics();
  network.run_until(25);
  EXPECT_EQ(network.get_flow(1, 0).probe_byte_count, 0);
  EXPECT_GT(network.get_flow(1, 2).probe_byte_count, 0);
}

TEST_F(RelayProbeTest, AnIdleLinkRecoversToWhatFramesLeaveOfADownlink) {
  scenario_.links.front().settings.mbps = 40;
  scenario_.events.push_back(
      {.time_s = 8, .action = scenario::SetLink{.site_indexes = {1, 0}, .change = {{{&LinkSettings::mbps, 800}}}}});
  TestNetwork network(scenario_);
  start_streams(network);
  network.run_until(8);
  EXPECT_LT(network.get_link_mbps(1, 0), 50);
  network.run_until(30);
  EXPECT_GT(network.get_link_mbps(1, 0), 160);
}

TEST(MeshTest, SchedulingNoiseAndPausesOnAmpleLinksEvictNoStream) {
  scenario::Scenario scenario = make_sites({.mbps = 1000, .jitter_ms = 5});
  for (scenario::Site& site : scenario.sites) site.uplink_mbps = site.downlink_mbps = 2000;
  TestNetwork network(scenario, {.max_wake_delay = 3ms});
  for (size_t source = 0; source < kSiteCount; ++source) {
    for (size_t peer = 0; peer < kSiteCount; ++peer) {
      if (peer != source) network.get_flow(source, peer).demand = 8;
    }
  }
  network.run_until(0.1);
  network.reset_statistics();
  for (size_t step = 1; step <= 40; ++step) {
    network.run_until(0.25 * static_cast<double>(step));
    network.pause_site(step % kSiteCount, step % 8 == 0 ? 150ms : 11ms);
  }
  for (size_t peer = 1; peer < kSiteCount; ++peer) {
    EXPECT_EQ(network.get_flow(0, peer).admitted_count, 8);
    EXPECT_EQ(network.get_flow(0, peer).admission_change_count, 0);
    EXPECT_EQ(network.get_flow(peer, 0).admission_change_count, 0);
  }
}

TEST(MeshTest, SlowLinksAndStalledRoutersAreNoCompetingFlows) {
  constexpr size_t kMeshSize = 8;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    scenario::Scenario scenario = make_mesh(kMeshSize, 1000, {.mbps = 80, .delay_ms = 40, .jitter_ms = 1});
    scenario.seed = seed;
    scenario.rate_scale = 0.1;
    for (scenario::Site& site : scenario.sites) site.downlink_mbps = 400;
    TestNetwork network(scenario, {.max_router_stall = 20ms});
    for (size_t peer = 1; peer < kMeshSize; ++peer) network.get_flow(0, peer).demand = 3;
    network.run_until(2, [&] {
      for (size_t site = 0; site < kMeshSize; ++site) {
        const BitRate capacity =
            network.get_controller(site).get_admissible_capacity(network.get_local_time(site), std::nullopt);
        ASSERT_GT(capacity.to_mbps(), 98) << "seed " << seed << ", site " << site << " at " << network.get_time_s();
      }
    });
  }
}

TEST(UplinkTest, AHalvedUplinkAndOneSlowLinkAreFoundAmongManyPaths) {
  constexpr size_t kPeerCount = 20;
  scenario::Scenario scenario = make_mesh(kPeerCount + 1, 1000, {.mbps = 100, .delay_ms = 40, .jitter_ms = 1});
  scenario.rate_scale = 0.1;
  std::erase_if(scenario.links, [](const scenario::Link& link) { return link.site_indexes[0] != 0; });
  add_link_event(scenario, 2, kPeerCount, &LinkSettings::mbps, 50);
  scenario.events.push_back({.time_s = 5, .action = scenario::SetSite{.uplink_mbps = 500}});
  TestNetwork network(scenario);
  for (size_t peer = 1; peer <= kPeerCount; ++peer) network.get_flow(0, peer).demand = peer == kPeerCount ? 1 : 2;
  network.run_until(5);
  EXPECT_NEAR(network.get_link_mbps(0, kPeerCount), 50, 5);
  EXPECT_NEAR(network.get_uplink_mbps(0), 1000, 10);
  network.run_until(7);
  EXPECT_NEAR(network.get_uplink_mbps(0), 500, 25);
}

TEST(MeshTest, ProbesAndFeedbackStayWithinTheirBudgets) {
  TestNetwork network(make_sites());
  overload_uplink(network);
  network.run_until(5);
  network.reset_statistics();
  network.run_until(35);
  const double uplink_byte_count = BitRate::from_mbps(40).get_byte_count(30s);
  double busy_probe_byte_count = 0;
  double idle_probe_byte_count = 0;
  double feedback_byte_count = 0;
  for (size_t peer = 1; peer < kSiteCount; ++peer) {
    busy_probe_byte_count += network.get_flow(0, peer).probe_byte_count;
    idle_probe_byte_count += network.get_flow(1, peer == 1 ? 0 : peer).probe_byte_count;
    feedback_byte_count += network.get_flow(peer, 0).control_byte_count;
  }
  EXPECT_LT(busy_probe_byte_count / uplink_byte_count, 0.002);
  EXPECT_LT(idle_probe_byte_count / uplink_byte_count, 0.015);
  EXPECT_LT(feedback_byte_count / uplink_byte_count, 0.002);
}

}  // namespace
}  // namespace viewcast::testing
