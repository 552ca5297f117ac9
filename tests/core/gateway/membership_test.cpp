// Spaces whose sites know only one other member's address.
#include <gmock/gmock.h>

#include "core/clock/capture_grid.h"
#include "core/gateway/dial_planner.h"
#include "core/gateway/gateway_network.h"
#include "core/gateway/status_exchange.h"
#include "core/wire/grid_messages.h"
#include "core/wire/view_messages.h"

namespace viewcast::gateway_test {
namespace {

using testing::UnorderedElementsAre;

constexpr RevocationId kRemovalId{1};

// What the authority lists after revoking the only gateway of a site.
std::array<CredentialSerial, 2> list_removal_serials(const std::string& site_name) {
  return {get_simulated_serial({.site_name = site_name}),
          make_record_serial(make_removal_record_name(make_site_id(site_name)), static_cast<uint64_t>(kRemovalId))};
}

class MembershipTest : public testing::Test {
 protected:
  GatewayNode& start_site(size_t site_index, size_t known_site_index, bool is_behind_nat = false) {
    GatewayConfig config = make_config(site_index);
    if (known_site_index != site_index) config.peers = {{.addresses = {make_address(known_site_index, 0)}}};
    if (is_behind_nat) config.public_addresses.clear();
    return *(nodes[site_index] = &network.start_gateway(site_index, config));
  }

  // Only consecutive sites have a link.
  void start_chain(size_t site_count) {
    network.is_reachable = [](const SocketAddress& source, const SocketAddress& destination) {
      return std::abs(source.ip.back() - destination.ip.back()) <= 1;
    };
    for (size_t index = 0; index < site_count; ++index) start_site(index, index == 0 ? 1 : index - 1);
  }

  std::vector<std::string> get_site_names(size_t site_index, bool needs_link) {
    std::vector<std::string> names;
    for (const SiteStatus& site : nodes.at(site_index)->get_status().sites) {
      if (site.link || !needs_link) names.push_back(site.site_name);
    }
    return names;
  }

  ScriptedPeer& connect_camera(size_t site_index) {
    return network.connect_peer(*nodes.at(site_index),
                                {.role = Role::kCamera, .site_name = make_site_name(site_index)});
  }

  // A tick that the camera was told, in true time.
  static TimePoint get_true_tick(const ScriptedPeer& camera) {
    const TimePoint tick_time = camera.find_message<SpaceTiming>(Topic::kSpaceTiming).value().tick_time;
    return camera.transport.to_local_time(camera.gateway, tick_time) - camera.clock_offset;
  }

  static Duration get_phase_distance(TimePoint first_tick, TimePoint second_tick) {
    return std::chrono::abs(second_tick - find_nearest_tick(first_tick, 15, second_tick));
  }

  GatewayNetwork network;
  std::map<size_t, GatewayNode*> nodes;
};

TEST_F(MembershipTest, NewSiteLinksToEverySiteThroughOneMember) {
  for (size_t index = 0; index < 3; ++index) start_site(index, 0);
  network.run_for(2s);
  start_site(3, 2);
  network.run_for(1s);
  EXPECT_THAT(get_site_names(3, true), UnorderedElementsAre("site0", "site1", "site2"));
  EXPECT_THAT(get_site_names(1, true), UnorderedElementsAre("site0", "site2", "site3"));
}

TEST_F(MembershipTest, SiteWithoutPublicAddressesDialsOut) {
  start_site(0, 0);
  start_site(1, 0);
  start_site(2, 0, true);
  network.run_for(2s);
  EXPECT_THAT(get_site_names(1, true), UnorderedElementsAre("site0", "site2"));
}

TEST_F(MembershipTest, RecordsCrossSitesThatHaveNoLink) {
  start_chain(5);
  network.run_for(2s);
  EXPECT_THAT(get_site_names(0, false), UnorderedElementsAre("site1", "site2", "site3", "site4"));
  EXPECT_THAT(get_site_names(0, true), UnorderedElementsAre("site1"));
}

TEST_F(MembershipTest, SiteThatLeavesIsForgottenUntilItReturns) {
  start_chain(3);
  network.run_for(2s);
  nodes[2]->gateway.request_stop(nodes[2]->get_time());
  network.run_for(2s);
  EXPECT_TRUE(nodes[2]->gateway.is_stopped());
  EXPECT_THAT(get_site_names(0, false), UnorderedElementsAre("site1"));
  start_site(2, 1);
  network.run_for(2s);
  EXPECT_THAT(get_site_names(0, false), UnorderedElementsAre("site1", "site2"));
}

TEST_F(MembershipTest, RestartedSiteReplacesItsOldRecord) {
  start_chain(3);
  network.run_for(2s);
  for (const size_t camera_count : {3, 2, 4}) {
    GatewayConfig config = make_config(2);
    config.peers = {{.addresses = {make_address(1, 0)}}};
    config.layout.cameras.resize(camera_count);
    network.start_gateway(2, config);
    network.run_for(2s);
    const std::vector<SiteStatus> sites = nodes[0]->get_status().sites;
    EXPECT_EQ(std::ranges::find(sites, "site2", &SiteStatus::site_name)->camera_count, camera_count);
  }
}

TEST_F(MembershipTest, OneWayPathIsDownOnBothSidesUntilItHeals) {
  start_chain(2);
  network.run_for(1s);
  network.is_reachable = [](const SocketAddress& source, const SocketAddress&) { return source.ip.back() == 0; };
  network.run_for(4s);
  EXPECT_THAT(get_site_names(0, true), testing::IsEmpty());
  EXPECT_THAT(get_site_names(1, true), testing::IsEmpty());
  network.is_reachable = [](const SocketAddress&, const SocketAddress&) { return true; };
  network.run_for(300ms);
  EXPECT_THAT(get_site_names(0, true), UnorderedElementsAre("site1"));
  EXPECT_THAT(get_site_names(1, true), UnorderedElementsAre("site0"));
}

TEST_F(MembershipTest, RevocationSpreadsAndEndsTheSitesLinks) {
  start_chain(4);
  network.run_for(2s);
  const std::array serials = {get_simulated_serial({.site_name = "site3"})};
  nodes[0]->gateway.update_revocation_list(nodes[0]->get_time(), make_simulated_revocation_list(1, serials));
  network.run_for(200ms);
  EXPECT_THAT(get_site_names(2, true), UnorderedElementsAre("site1"));
}

TEST_F(MembershipTest, ACrashedSiteLeavesTheSpaceWhenItIsRevoked) {
  start_chain(3);
  network.run_for(2s);
  network.kill_node(*nodes[2]);
  network.run_for(15s);
  ASSERT_THAT(get_site_names(0, false), UnorderedElementsAre("site1", "site2"));
  const std::array serials = list_removal_serials("site2");
  nodes[0]->gateway.update_revocation_list(nodes[0]->get_time(), make_simulated_revocation_list(1, serials));
  network.run_for(15s);
  EXPECT_THAT(get_site_names(0, false), UnorderedElementsAre("site1"));
  EXPECT_THAT(get_site_names(1, false), UnorderedElementsAre("site0"));
  EXPECT_THAT(nodes[0]->get_status().departed_site_names, testing::IsEmpty());
}

class RevocationAfterRestartTest : public MembershipTest {
 protected:
  // Site 1 crashes, the gateways of sites 0 and 2 restart in turn, and site 1 is revoked.
  bool is_revoked_site_listed(uint16_t gateway_count) {
    GatewayConfig config = make_config(1);
    config.peers = {{.addresses = {make_address(0, 0)}}};
    const GatewayNode& revoked_node = network.start_gateway(1, config);
    GatewayNode* node = nullptr;
    for (const bool is_restart : {false, true}) {
      if (is_restart) network.kill_node(revoked_node);
      for (uint16_t index = 0; index < gateway_count; ++index) {
        GatewayNode& started_node = network.start_gateway(0, make_config(0, index, gateway_count));
        if (index == 0) node = &started_node;
        network.run_for(6s);
      }
      config = make_config(2);
      config.peers = {{.addresses = {make_address(0, 0)}}};
      network.start_gateway(2, config);
      network.run_for(6s);
    }
    const auto is_listed = [&] {
      return std::ranges::any_of(node->get_status().sites, [](const auto& site) { return site.site_name == "site1"; });
    };
    EXPECT_TRUE(is_listed());
    const std::array serials = list_removal_serials("site1");
    node->gateway.update_revocation_list(node->get_time(), make_simulated_revocation_list(1, serials));
    network.run_for(15s);
    return is_listed();
  }
};

TEST_F(RevocationAfterRestartTest, SiblingsThatRestartInTurnRemoveTheSite) {
  EXPECT_FALSE(is_revoked_site_listed(2));
}

TEST_F(RevocationAfterRestartTest, GatewaysWithoutSiblingsRemoveTheSite) {
  EXPECT_FALSE(is_revoked_site_listed(1));
}

class CrashAfterRenewalTest : public MembershipTest {
 protected:
  // While site 0 is cut off, site 2 gets a new credential and crashes. A simulated serial depends on the identity, so
  // the new credential has another gateway index. Site 0 then returns, with the old credential revoked.
  std::vector<std::string> list_stopped_sites(bool is_new_credential_forgotten) {
    for (const size_t index : {1, 0, 2}) start_site(index, 1);
    network.run_for(6s);
    network.is_reachable = [](const SocketAddress& source, const SocketAddress& destination) {
      return source != make_address(0, 0) && destination != make_address(0, 0);
    };
    network.kill_node(*nodes[2]);
    GatewayConfig config = make_config(2, 1, 2);
    config.peers = {{.addresses = {make_address(1, 0)}}};
    const GatewayNode& renewed_node = network.start_gateway(2, config);
    network.run_for(6s);
    network.kill_node(renewed_node);
    if (is_new_credential_forgotten) {
      config = make_config(1);
      config.peers = {{.site_name = "site2", .addresses = {make_address(2, 1)}}};
      nodes[1] = &network.start_gateway(1, config);
    }
    const auto [old_serial, removal_record] = list_removal_serials("site2");
    const std::array serials = {old_serial, removal_record,
                                make_superseded_mark(make_removal_record_name(make_site_id("site2")), kRemovalId)};
    nodes[0]->gateway.update_revocation_list(nodes[0]->get_time(), make_simulated_revocation_list(1, serials));
    network.is_reachable = [](const SocketAddress& /*source*/, const SocketAddress& /*destination*/) { return true; };
    network.run_for(30s);
    EXPECT_THAT(get_site_names(1, true), UnorderedElementsAre("site0"));
    return nodes[1]->get_status().departed_site_names;
  }
};

TEST_F(CrashAfterRenewalTest, AGatewayThatKnowsTheNewCredentialKeepsTheSite) {
  EXPECT_THAT(list_stopped_sites(false), testing::IsEmpty());
  EXPECT_THAT(get_site_names(1, false), UnorderedElementsAre("site0", "site2"));
}

TEST_F(CrashAfterRenewalTest, TheSiteIsNotCalledStoppedIfEveryGatewayHasForgottenTheRenewal) {
  EXPECT_THAT(list_stopped_sites(true), testing::IsEmpty());
  EXPECT_THAT(get_site_names(1, false), UnorderedElementsAre("site0", "site2"));
}

TEST_F(MembershipTest, AValidGatewayThatTheLedgerLacksKeepsItsSiteInTheSpace) {
  start_chain(3);
  network.run_for(2s);
  const std::array serials = {list_removal_serials("site2")[1]};
  nodes[0]->gateway.update_revocation_list(nodes[0]->get_time(), make_simulated_revocation_list(1, serials));
  network.run_for(2s);
  network.kill_node(*nodes[2]);
  network.run_for(15s);
  EXPECT_THAT(get_site_names(0, false), UnorderedElementsAre("site1", "site2"));
}

TEST_F(MembershipTest, TheStatusNamesASiteUntilItHasTheNewestList) {
  start_chain(3);
  const auto list_unconfirmed_sites = [&](uint64_t version) {
    const std::array serials = {make_credential_serial(version)};
    nodes[0]->gateway.update_revocation_list(nodes[0]->get_time(), make_simulated_revocation_list(version, serials));
    network.run_for(3s);
    std::vector<std::string> names = nodes[0]->get_status().revocations.unconfirmed_members;
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("site "); });
    return names;
  };
  EXPECT_THAT(list_unconfirmed_sites(1), testing::IsEmpty());
  network.kill_node(*nodes[2]);
  EXPECT_THAT(list_unconfirmed_sites(1), testing::IsEmpty());
  EXPECT_THAT(list_unconfirmed_sites(2), UnorderedElementsAre("site site2"));
  start_site(2, 1);
  EXPECT_THAT(list_unconfirmed_sites(2), testing::IsEmpty());
}

TEST_F(MembershipTest, SiteWithOneRevokedGatewayStaysInTheSpace) {
  start_site(0, 0);
  for (const uint16_t index : {0, 1}) {
    GatewayConfig config = make_config(1, index, 2);
    config.peers = {{.addresses = {make_address(0, 0)}}};
    network.start_gateway(1, config);
    network.run_for(3s);
  }
  const std::array serials = {get_simulated_serial({.site_name = "site1"})};
  nodes[0]->gateway.update_revocation_list(nodes[0]->get_time(), make_simulated_revocation_list(1, serials));
  for (int count = 0; count < 200; ++count) {
    network.run_for(100ms);
    ASSERT_THAT(get_site_names(0, false), UnorderedElementsAre("site1"));
  }
}

TEST_F(MembershipTest, SiteThatRestartsWithoutItsRevocationListServesNoRevokedClient) {
  const Identity revoked_camera_identity{.role = Role::kCamera, .site_name = "site1", .index = 1};
  const Identity revoked_viewer_identity{.role = Role::kViewer, .site_name = "site1", .viewer_name = "revoked"};
  const std::array serials = {get_simulated_serial(revoked_camera_identity),
                              get_simulated_serial(revoked_viewer_identity)};
  network.site_delay = 100ms;
  start_site(0, 0);
  nodes[0]->gateway.update_revocation_list(nodes[0]->get_time(), make_simulated_revocation_list(1, serials));
  const GatewayNode& node = start_site(1, 0);
  ScriptedPeer& camera = connect_camera(1);
  ScriptedPeer& revoked_camera = network.connect_peer(node, revoked_camera_identity);
  ScriptedPeer& viewer = network.connect_peer(node, {.role = Role::kViewer, .site_name = "site1", .viewer_name = "a"});
  ScriptedPeer& revoked_viewer = network.connect_peer(node, revoked_viewer_identity);
  const ViewRequest request{.view_id = 1, .ranking = {make_stream(1, 0), make_stream(1, 1)}};
  viewer.send_state(Topic::kViewRequest, request);
  revoked_viewer.send_state(Topic::kViewRequest, request);

  for (size_t index = 0; index < 20; ++index) {
    camera.publish_frame(make_stream(1, 0));
    if (revoked_camera.gateway != PeerId::kNone) revoked_camera.publish_frame(make_stream(1, 1));
    network.run_for(67ms);
  }

  EXPECT_GT(viewer.frame_counts[make_stream(1, 0)], 0);
  EXPECT_EQ(viewer.frame_counts[make_stream(1, 1)], 0);
  EXPECT_THAT(revoked_viewer.frame_counts, testing::IsEmpty());
}

TEST_F(MembershipTest, RemoteStatusIsSentOnRequestAndExpires) {
  start_chain(2);
  network.run_for(1s);
  EXPECT_THAT(nodes[0]->gateway.get_status_exchange().get_remote_statuses(), testing::IsEmpty());
  nodes[0]->gateway.get_status_exchange().request_statuses(nodes[0]->get_time());
  network.run_for(200ms);
  EXPECT_EQ(nodes[0]->gateway.get_status_exchange().get_remote_statuses().at(0).site_name, "site1");
  network.run_for(6s);
  EXPECT_THAT(nodes[0]->gateway.get_status_exchange().get_remote_statuses(), testing::IsEmpty());
}

TEST_F(MembershipTest, TicksAgreeWithinThreeSecondsAcrossLongLinks) {
  network.site_delay = 180ms;
  start_chain(5);
  const ScriptedPeer& first_camera = connect_camera(0);
  const ScriptedPeer& last_camera = connect_camera(4);
  network.run_for(2900ms);
  EXPECT_LT(get_phase_distance(get_true_tick(first_camera), get_true_tick(last_camera)), 2ms);
}

TEST_F(MembershipTest, RestartOfAnySiteLeavesTheTicksInPhase) {
  start_chain(3);
  network.run_for(3s);
  const TimePoint original_tick = get_true_tick(connect_camera(0));
  for (size_t index = 0; index < 3; ++index) {
    start_site(index, index == 0 ? 1 : index - 1);
    const ScriptedPeer& camera = connect_camera(index);
    while (!camera.messages.contains(Topic::kSpaceTiming)) network.run_for(1ms);
    EXPECT_LT(get_phase_distance(original_tick, get_true_tick(camera)), 2ms) << "site " << index;
    network.run_for(3s);
  }
}

TEST_F(MembershipTest, SiteWithAnotherFrameRateDoesNotMoveTheTicks) {
  start_site(0, 0);
  const ScriptedPeer& camera = connect_camera(0);
  network.run_for(2s);
  const TimePoint original_tick = get_true_tick(camera);
  GatewayConfig config = make_config(1);
  config.peers = {{.addresses = {make_address(0, 0)}}};
  config.frames_per_second = 24;
  network.start_gateway(1, config);
  network.run_for(5s);
  EXPECT_LT(get_phase_distance(original_tick, get_true_tick(camera)), 100us);
  EXPECT_EQ(nodes[0]->get_status().sites.at(0).frames_per_second, 24);
}

class LargeSpaceTest : public MembershipTest {
 protected:
  static constexpr size_t kSiteCount = 144;
  static constexpr size_t kPlannedLinkCount = 72;

  GatewayConfig make_bounded_config(size_t index) {
    GatewayConfig config = make_config(index);
    config.planned_link_count = kPlannedLinkCount;
    return config;
  }

  // Every file lists every site, but only the first running_count sites run.
  void start_sites(size_t running_count) {
    for (size_t index = 0; index < running_count; ++index) {
      GatewayConfig config = make_bounded_config(index);
      for (size_t peer_index = 0; peer_index < kSiteCount; ++peer_index) {
        if (peer_index != index) config.peers.push_back({make_site_name(peer_index), {make_address(peer_index, 0)}});
      }
      nodes[index] = &network.start_gateway(index, config);
    }
  }
};

TEST_F(LargeSpaceTest, SiteWithFewLinksFindsThoseOutsideItsPlannedSubset) {
  start_sites(8);
  network.run_for(3s);
  for (size_t index = 0; index < 8; ++index) EXPECT_EQ(get_site_names(index, true).size(), 7);
}

TEST_F(LargeSpaceTest, WellConnectedSiteLinksToASubsetAndKnowsEverySite) {
  constexpr size_t kRunningCount = 48;
  start_sites(kRunningCount);
  network.run_for(3s);
  EXPECT_EQ(get_site_names(0, false).size(), kRunningCount - 1);
  EXPECT_NEAR(get_site_names(0, true).size(), kRunningCount / 2.0, 10);
}

TEST_F(LargeSpaceTest, FullGatewayAcceptsOnlySitesThatHaveFewOtherLinks) {
  constexpr size_t kHubCount = NeighborTable::kMinLinkCount + 1;
  constexpr size_t kLeafCount = 110;
  network.is_reachable = [](const SocketAddress& source, const SocketAddress& destination) {
    return (source.ip.back() < kHubCount) != (destination.ip.back() < kHubCount);
  };
  const auto start_hub = [&](size_t index) {
    nodes[index] = &network.start_gateway(index, make_bounded_config(index));
  };
  for (size_t index = 1; index < kHubCount; ++index) start_hub(index);
  for (size_t index = kHubCount; index < kHubCount + kLeafCount; ++index) {
    GatewayConfig config = make_bounded_config(index);
    for (size_t hub = 0; hub < kHubCount; ++hub) config.peers.push_back({.addresses = {make_address(hub, 0)}});
    network.start_gateway(index, config);
  }
  network.run_for(800ms);
  EXPECT_EQ(get_site_names(1, true).size(), kLeafCount);

  start_hub(0);
  network.run_for(2s);
  EXPECT_GE(get_site_names(0, true).size(), kPlannedLinkCount + NeighborTable::kMaxExtraLinkCount);
  EXPECT_LT(get_site_names(0, true).size(), kLeafCount);
}

TEST_F(MembershipTest, StatusNamesAnAddressThatRefusesTheCredential) {
  start_site(0, 0);
  const std::array serials = {get_simulated_serial({.site_name = "site1"})};
  nodes[0]->gateway.update_revocation_list(nodes[0]->get_time(), make_simulated_revocation_list(1, serials));
  start_site(1, 0);
  network.run_for(1s);
  EXPECT_EQ(nodes[1]->get_status().dial_failures.at(0).address, make_address(0, 0));
}

TEST(DialPlannerTest, PlannedPairsAreSymmetricAndBoundedInALargeSpace) {
  constexpr size_t kOtherSiteCount = 1000;
  constexpr size_t kPlannedCount = 72;
  const SiteId own_site = make_site_id("own");
  size_t planned_count = 0;
  for (size_t index = 0; index < kOtherSiteCount; ++index) {
    const SiteId site = make_site_id(make_site_name(index));
    EXPECT_TRUE(is_pair_planned(own_site, site, kPlannedCount, kPlannedCount));
    EXPECT_EQ(is_pair_planned(own_site, site, kPlannedCount, kOtherSiteCount),
              is_pair_planned(site, own_site, kPlannedCount, kOtherSiteCount));
    planned_count += is_pair_planned(own_site, site, kPlannedCount, kOtherSiteCount) ? 1 : 0;
  }
  EXPECT_NEAR(planned_count, kPlannedCount, 30);
}

}  // namespace
}  // namespace viewcast::gateway_test
