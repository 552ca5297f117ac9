// Lasting faults that separate single pairs of processes, and gateways that stop or start during them.
#include <gtest/gtest.h>

#include <set>

#include "core/failover/election.h"
#include "core/gateway/gateway_network.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast::gateway_test {
namespace {

class PartialCutTest : public testing::Test {
 protected:
  PartialCutTest() {
    network.is_reachable = [this](const SocketAddress& source, const SocketAddress& destination) {
      return !cut_paths.contains({source, destination});
    };
  }

  // Every site names only site 0 as its peer.
  void start_site(size_t site_index, uint16_t gateway_count) {
    sites[site_index].clear();
    for (uint16_t index = 0; index < gateway_count; ++index) {
      GatewayConfig config = make_config(site_index, index, gateway_count);
      if (site_index > 0) config.peers = {{.addresses = {make_address(0, 0)}}};
      sites[site_index].push_back(&network.start_gateway(site_index, config));
    }
  }

  void start_sites(const std::vector<uint16_t>& gateway_counts) {
    for (size_t index = 0; index < gateway_counts.size(); ++index) start_site(index, gateway_counts[index]);
    network.run_for(5s);
  }

  void cut_pair(const Node& first, const Node& second) {
    cut_paths.insert({{first.address, second.address}, {second.address, first.address}});
  }

  // Has a session with each gateway of site 1.
  ScriptedPeer& connect_client(Role role, const SocketAddress& host = make_address(1, 0)) {
    ScriptedPeer& client = network.connect_peer(*sites[1][0], {.role = role, .site_name = "site1"}, host);
    for (const GatewayNode* node : sites[1]) client.transport.start_dialing(client.get_time(), node->address);
    return client;
  }

  // The index of the gateway at the other end of the first link of `node`, or -1.
  static int get_linked_index(const GatewayNode& node) {
    const std::vector<SiteStatus> statuses = node.get_status().sites;
    const std::optional<LinkStatus> link = statuses.empty() ? std::nullopt : statuses.front().link;
    return link ? link->gateway_index : -1;
  }

  [[nodiscard]] uint64_t count_takeovers() const {
    uint64_t count = 0;
    for (const auto& [index, gateways] : sites) {
      for (const GatewayNode* node : gateways) count += node->get_status().takeover_count;
    }
    return count;
  }

  void expect_linked_active_gateways() {
    for (const auto& [index, gateways] : sites) {
      for (const GatewayNode* node : gateways) {
        if (!node->gateway.is_active()) continue;
        const int linked_index = get_linked_index(*node);
        ASSERT_GE(linked_index, 0);
        EXPECT_FALSE(cut_paths.contains({node->address, make_address(1 - index, linked_index)}));
      }
    }
  }

  GatewayNetwork network;
  std::map<size_t, std::vector<GatewayNode*>> sites;
  std::set<std::pair<SocketAddress, SocketAddress>> cut_paths;
};

TEST_F(PartialCutTest, TermSettlesWhenTwoOfThreeGatewaysLoseEachOther) {
  start_sites({1, 3});
  cut_pair(*sites[1][0], *sites[1][1]);
  network.run_for(15s);
  EXPECT_EQ(count_takeovers(), 1);
  network.kill_node(*sites[1][1]);
  network.run_for(5s);
  EXPECT_EQ(get_linked_index(*sites[0][0]), 0);
}

TEST_F(PartialCutTest, OneStandbyTakesOverWhenOnlyTheActiveGatewaysLoseEachOther) {
  start_sites({2, 2});
  cut_pair(*sites[0][0], *sites[1][0]);
  for (const Duration duration : {700ms, 20'000ms}) {
    network.run_for(duration);
    expect_linked_active_gateways();
    EXPECT_EQ(count_takeovers(), 1);
  }
}

class UnfitStandbyTest : public PartialCutTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(Sites, UnfitStandbyTest, testing::Values(0, 1));

TEST_P(UnfitStandbyTest, OtherSiteRepairsTheCutIfOneStandbyReachesNoClient) {
  start_sites({2, 2});
  for (const Role role : {Role::kCamera, Role::kViewer})
    network.connect_peer(*sites[GetParam()][0], {.role = role, .site_name = make_site_name(GetParam())});
  network.run_for(3s);
  cut_pair(*sites[0][0], *sites[1][0]);
  for (const Duration duration : {800ms, 20'000ms}) {
    network.run_for(duration);
    expect_linked_active_gateways();
    EXPECT_EQ(count_takeovers(), 1);
  }
}

// The parameters are the site whose standby lacks a client, that client's role, and the delay between sites.
class MissingClientKindTest : public PartialCutTest, public testing::WithParamInterface<std::tuple<size_t, Role, int>> {
 protected:
  MissingClientKindTest() {
    const auto [site_index, missing_role, delay_ms] = GetParam();
    network.site_delay = std::chrono::milliseconds(delay_ms);
    start_sites({2, 2});
    active = sites[site_index][0];
    standby = sites[site_index][1];
    for (const Role role : {Role::kCamera, Role::kViewer}) {
      ScriptedPeer& client = network.connect_peer(*active, {.role = role, .site_name = make_site_name(site_index)});
      if (role == missing_role) {
        missing_client = &client;
      } else {
        client.transport.start_dialing(client.get_time(), standby->address);
      }
      network.run_for(500ms);
      client.transport.set_heartbeat_interval(client.gateway, kClientHeartbeatInterval);
    }
    network.run_for(3s);
  }

  GatewayNode* active = nullptr;
  GatewayNode* standby = nullptr;
  ScriptedPeer* missing_client = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Clients, MissingClientKindTest,
                         testing::Combine(testing::Values(0, 1), testing::Values(Role::kCamera, Role::kViewer),
                                          testing::Values(10, 40, 90, 180)));

TEST_P(MissingClientKindTest, OtherSiteRepairsTheCutBetweenTheActiveGateways) {
  cut_pair(*sites[0][0], *sites[1][0]);
  network.run_for(10s);
  expect_linked_active_gateways();
  EXPECT_TRUE(active->gateway.is_active());
  EXPECT_EQ(count_takeovers(), 1);
}

TEST_P(MissingClientKindTest, StandbyTakesOverIfTheOtherSiteCannotRepairTheCut) {
  for (const GatewayNode* node : sites[1 - std::get<0>(GetParam())]) cut_pair(*active, *node);
  network.run_for(700ms);
  EXPECT_TRUE(standby->gateway.is_active());
  network.run_for(10s);
  EXPECT_EQ(count_takeovers(), 1);
}

TEST_P(MissingClientKindTest, OtherSiteRepairsTheCutThatRemainsAfterAnOutage) {
  const std::vector<GatewayNode*>& remote_gateways = sites[1 - std::get<0>(GetParam())];
  for (Duration outage = 100ms; outage < 3s; outage += 130ms) {
    SCOPED_TRACE(to_seconds(outage));
    for (const GatewayNode* node : remote_gateways) {
      cut_pair(*node, *active);
      cut_pair(*node, *standby);
    }
    const uint64_t previous_count = count_takeovers();
    network.run_for(outage);
    cut_paths.clear();
    for (const GatewayNode* node : remote_gateways) cut_pair(*node, node->gateway.is_active() ? *active : *standby);
    network.run_for(4s);
    expect_linked_active_gateways();
    ASSERT_TRUE(active->gateway.is_active());
    EXPECT_EQ(count_takeovers() - previous_count, 1);
    cut_paths.clear();
    network.run_for(5s);
  }
}

// A known issue: expect the active gateway to remain at both sites once it is fixed.
TEST_P(MissingClientKindTest, ExpectedFailureStandbyTakesOverIfItLostItsClientsJustBeforeTheCut) {
  const size_t site_index = std::get<0>(GetParam());
  if (make_site_id(make_site_name(site_index)) > make_site_id(make_site_name(1 - site_index))) return;
  missing_client->transport.start_dialing(missing_client->get_time(), standby->address);
  network.run_for(500ms);
  missing_client->transport.set_heartbeat_interval(missing_client->gateway, kClientHeartbeatInterval);
  network.run_for(3s);
  cut_pair(*missing_client, *standby);
  cut_pair(*sites[0][0], *sites[1][0]);
  network.run_for(10s);
  EXPECT_FALSE(active->gateway.is_active());
}

// The parameter is the delay between sites.
class CrossedPathTest : public PartialCutTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(DelaysMs, CrossedPathTest, testing::Values(10, 90, 180));

TEST_P(CrossedPathTest, RolesSettleIfOnlyPathsBetweenAnActiveGatewayAndAStandbyReturn) {
  network.site_delay = std::chrono::milliseconds(GetParam());
  start_sites({2, 2});
  for (Duration outage = 1s; outage < 3s; outage += 130ms) {
    SCOPED_TRACE(to_seconds(outage));
    for (const GatewayNode* node : sites[0]) {
      for (const GatewayNode* other : sites[1]) cut_pair(*node, *other);
    }
    network.run_for(outage);
    cut_paths.clear();
    for (const GatewayNode* node : sites[0]) {
      for (const GatewayNode* other : sites[1]) {
        if (node->gateway.is_active() == other->gateway.is_active()) cut_pair(*node, *other);
      }
    }
    const uint64_t previous_count = count_takeovers();
    network.run_for(4s);
    expect_linked_active_gateways();
    EXPECT_LE(count_takeovers() - previous_count, 3);
    cut_paths.clear();
    network.run_for(3s);
  }
}

TEST_F(PartialCutTest, OnlyOneOfTwoDistantSitesRepairsTheCutBetweenTheirActiveGateways) {
  network.site_delay = 180ms;
  start_sites({2, 2});
  cut_pair(*sites[0][0], *sites[1][0]);
  network.run_for(20s);
  expect_linked_active_gateways();
  EXPECT_EQ(count_takeovers(), 1);
}

class RemainingPathTest : public PartialCutTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(Sites, RemainingPathTest, testing::Values(0, 1));

TEST_P(RemainingPathTest, RolesSettleOnTheOnlyStandbyThatReachesTheOtherActiveGateway) {
  start_sites({2, 2});
  cut_pair(*sites[0][0], *sites[1][0]);
  cut_pair(*sites[0][1], *sites[1][1]);
  cut_pair(*sites[GetParam()][0], *sites[1 - GetParam()][1]);
  network.run_for(20s);
  expect_linked_active_gateways();
  EXPECT_EQ(count_takeovers(), 1);
}

// The parameter is the delay between sites.
class StandbyPathTest : public PartialCutTest, public testing::WithParamInterface<int> {
 protected:
  StandbyPathTest() {
    network.site_delay = std::chrono::milliseconds(GetParam());
    start_sites({2, 2});
  }
};

INSTANTIATE_TEST_SUITE_P(DelaysMs, StandbyPathTest, testing::Values(10, 180));

TEST_P(StandbyPathTest, BothStandbysTakeOverIfOnlyThePathBetweenThemWorks) {
  cut_pair(*sites[0][0], *sites[1][0]);
  cut_pair(*sites[0][0], *sites[1][1]);
  cut_pair(*sites[0][1], *sites[1][0]);
  for (const Duration duration : {7s, 30s}) {
    network.run_for(duration);
    expect_linked_active_gateways();
    EXPECT_EQ(count_takeovers(), 2);
  }
}

TEST_P(StandbyPathTest, RolesSettleIfTheOnlyReachableGatewayCannotTakeOver) {
  for (const Role role : {Role::kCamera, Role::kViewer})
    network.connect_peer(*sites[1][0], {.role = role, .site_name = "site1"});
  network.run_for(3s);
  for (const GatewayNode* node : sites[0]) cut_pair(*node, *sites[1][0]);
  network.run_for(60s);
  EXPECT_LE(count_takeovers(), 1);
}

class TotalOutageTest : public PartialCutTest {
 protected:
  void run_outages(Duration site_delay) {
    network.site_delay = site_delay;
    start_sites({2, 2});
    for (const Duration outage : {1s, 4s, 5s, 9s, 12s, 40s}) {
      for (const GatewayNode* node : sites[0]) {
        for (const GatewayNode* other : sites[1]) cut_pair(*node, *other);
      }
      network.run_for(outage);
      cut_paths.clear();
      network.run_for(10s);
      expect_linked_active_gateways();
    }
  }
};

TEST_F(TotalOutageTest, AnOutageOfAllPathsBetweenNearbySitesCausesNoTakeover) {
  run_outages(10ms);
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(TotalOutageTest, AnOutageOfAllPathsBetweenDistantSitesCausesNoTakeover) {
  run_outages(180ms);
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(PartialCutTest, OtherSiteFollowsTheClaimantThatReachesMoreClients) {
  start_sites({1, 2});
  connect_client(Role::kCamera);
  connect_client(Role::kViewer);
  const ScriptedPeer& viewer = connect_client(Role::kViewer);
  network.run_for(3s);
  cut_pair(*sites[1][1], *sites[1][0]);
  cut_pair(*sites[1][1], viewer);
  for (const Duration duration : {1s, 20s}) {
    network.run_for(duration);
    EXPECT_EQ(get_linked_index(*sites[0][0]), 0);
  }
  EXPECT_LE(count_takeovers(), 2);
}

TEST_F(PartialCutTest, ClientsPreferTheClaimantThatReachesAnotherSite) {
  start_sites({1, 2});
  std::vector<const ScriptedPeer*> viewers;
  for (const GatewayNode* node : sites[1])
    viewers.push_back(&network.connect_peer(*node, {.role = Role::kViewer, .site_name = "site1"}));
  const auto get_role = [&](size_t index) {
    return viewers[index]->find_message<GatewayRole>(Topic::kGatewayRole).value();
  };
  network.run_for(3s);
  cut_pair(*sites[1][1], *sites[1][0]);
  cut_pair(*sites[1][1], *sites[0][0]);
  for (const Duration duration : {600ms, 20'000ms}) {
    network.run_for(duration);
    EXPECT_TRUE(get_role(0).is_active && get_role(1).is_active);
    EXPECT_GT(get_role(0).term, get_role(1).term);
  }
  cut_paths.clear();
  cut_pair(*sites[1][1], *sites[1][0]);
  network.run_for(10s);
  EXPECT_EQ(get_linked_index(*sites[0][0]), get_role(1).term > get_role(0).term ? 1 : 0);
}

TEST_F(PartialCutTest, OtherSiteLeavesAClaimantThatDoesNotReceiveItsPackets) {
  start_sites({1, 2});
  cut_pair(*sites[1][1], *sites[1][0]);
  network.run_for(3s);
  ASSERT_EQ(get_linked_index(*sites[0][0]), 1);
  cut_paths.insert({sites[0][0]->address, sites[1][1]->address});
  // The timeout of an idle link is 3.2 s.
  for (const Duration duration : {4s, 20s}) {
    network.run_for(duration);
    EXPECT_EQ(get_linked_index(*sites[0][0]), 0);
  }
}

TEST_F(PartialCutTest, TermSettlesIfEachClaimantDoesNotReceiveADifferentSite) {
  start_sites({1, 2, 1});
  cut_pair(*sites[1][0], *sites[1][1]);
  network.run_for(3s);
  cut_paths.insert({{sites[0][0]->address, sites[1][1]->address}, {sites[2][0]->address, sites[1][0]->address}});
  network.run_for(30s);
  for (const GatewayNode* node : sites[1]) EXPECT_LE(node->get_status().term, 6);
}

// The gateways of site 1 have lost each other, and site 2 then loses one of them. The parameters are that gateway's
// index, and whether the path fails in both directions.
class UnreachableClaimantTest : public PartialCutTest, public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  UnreachableClaimantTest() {
    start_sites({1, 2, 1});
    unreachable = sites[1][std::get<0>(GetParam())];
    reachable = sites[1][1 - std::get<0>(GetParam())];
    camera = &connect_client(Role::kCamera);
    viewer = &connect_client(Role::kViewer);
    network.run_for(3s);
    cut_pair(*unreachable, *reachable);
  }

  void cut_site_path() {
    network.run_for(4s);
    cut_paths.insert({sites[2][0]->address, unreachable->address});
    if (std::get<1>(GetParam())) cut_pair(*sites[2][0], *unreachable);
    network.run_for(25s);
  }

  void expect_stable_link(bool is_link_expected) {
    for (int step = 0; step < 100; ++step) {
      const std::vector<SiteStatus> statuses = sites[2][0]->get_status().sites;
      const auto status = std::ranges::find(statuses, "site1", &SiteStatus::site_name);
      ASSERT_EQ(status->link.has_value(), is_link_expected) << "step " << step;
      network.run_for(50ms);
    }
  }

  GatewayNode* unreachable = nullptr;
  GatewayNode* reachable = nullptr;
  ScriptedPeer* camera = nullptr;
  ScriptedPeer* viewer = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Paths, UnreachableClaimantTest, testing::Combine(testing::Values(0, 1), testing::Bool()));

TEST_P(UnreachableClaimantTest, SiteHasNoLinkToTheClaimantWithoutCamerasUntilTheOtherCrashes) {
  cut_pair(*camera, *reachable);
  cut_site_path();
  expect_stable_link(false);
  network.kill_node(*unreachable);
  network.run_for(5s);
  expect_stable_link(true);
}

TEST_P(UnreachableClaimantTest, LinkReturnsIfTheRelayCrashes) {
  cut_pair(*camera, *reachable);
  cut_site_path();
  network.kill_node(*sites[0][0]);
  network.run_for(4s);
  expect_stable_link(true);
}

TEST_P(UnreachableClaimantTest, LinkReturnsIfThePathThroughTheRelayExceedsTheDeadline) {
  cut_pair(*camera, *reachable);
  cut_site_path();
  network.site_delay = 170ms;
  network.run_for(25s);
  expect_stable_link(true);
}

TEST_P(UnreachableClaimantTest, LinkReturnsIfThePathThroughTheRelayLeavesNoTimeForEncoding) {
  cut_pair(*camera, *reachable);
  cut_site_path();
  network.site_delay = 140ms;
  network.run_for(25s);
  expect_stable_link(true);
}

TEST_P(UnreachableClaimantTest, SiteKeepsTheOnlyClaimantWithCameras) {
  cut_pair(*camera, *unreachable);
  cut_pair(*viewer, *reachable);
  cut_pair(*sites[0][0], *reachable);
  cut_site_path();
  expect_stable_link(true);
}

TEST_P(UnreachableClaimantTest, SiteKeepsTheOnlyClaimantWithViewers) {
  cut_pair(*camera, *reachable);
  cut_pair(*viewer, *unreachable);
  cut_pair(*sites[0][0], *reachable);
  cut_site_path();
  expect_stable_link(true);
}

TEST_P(UnreachableClaimantTest, OnlyTheHigherTermHasALinkIfEachSiteReachesADifferentClaimant) {
  cut_pair(*sites[0][0], *reachable);
  cut_site_path();
  expect_stable_link(reachable->get_status().term > unreachable->get_status().term);
}

TEST_F(PartialCutTest, AnIsolatedClaimantAppendsItsRealTerm) {
  start_sites({1, 2});
  const ScriptedPeer& viewer = network.connect_peer(*sites[1][1], {.role = Role::kViewer, .site_name = "site1"});
  network.run_for(3s);
  cut_pair(*sites[1][1], *sites[1][0]);
  cut_pair(*sites[1][1], *sites[0][0]);
  network.run_for(1s);
  const auto claim = viewer.find_message<ClientGatewayRole>(Topic::kGatewayRole).value();
  EXPECT_EQ(claim.role.term, 0);
  EXPECT_GT(claim.isolated_term, 0);
}

// Only gateway 1 of site 1 reaches the viewer, and the site's gateways reach neither each other nor site 0.
class IsolatedClaimantsTest : public PartialCutTest {
 protected:
  IsolatedClaimantsTest() {
    start_sites({1, 2});
    for (const GatewayNode* node : sites[1])
      cameras.push_back(&network.connect_peer(*node, {.role = Role::kCamera, .site_name = "site1"}));
    viewer = &network.connect_peer(*sites[1][1], {.role = Role::kViewer, .site_name = "site1"});
    network.run_for(3s);
    cut_pair(*sites[1][0], *sites[1][1]);
    for (const GatewayNode* node : sites[1]) cut_pair(*node, *sites[0][0]);
    network.run_for(2s);
  }

  [[nodiscard]] ClientGatewayRole get_claim(size_t index) const {
    return cameras[index]->find_message<ClientGatewayRole>(Topic::kGatewayRole).value();
  }

  std::vector<const ScriptedPeer*> cameras;
  const ScriptedPeer* viewer = nullptr;
};

TEST_F(IsolatedClaimantsTest, EachAnnouncesItsCurrentClientCounts) {
  EXPECT_EQ(get_claim(0).isolated_counts, (ReachedClientCounts{1, 1}));
  EXPECT_EQ(get_claim(1).isolated_counts, (ReachedClientCounts{2, 2}));
  network.kill_node(*viewer);
  network.run_for(300ms);
  EXPECT_EQ(get_claim(1).isolated_counts, get_claim(0).isolated_counts);
}

TEST_F(PartialCutTest, DistantIdleViewerCausesNoTakeover) {
  network.site_delay = 150ms;
  start_sites({1, 2});
  for (size_t host_index = 2; host_index < 6; ++host_index) {
    connect_client(Role::kViewer, make_address(host_index, 0));
    network.run_for(130ms);
  }
  network.run_for(30s);
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(PartialCutTest, StopOfTheUnusedClaimantLeavesItsSiteInTheSpace) {
  start_sites({1, 2});
  cut_pair(*sites[1][0], *sites[1][1]);
  network.run_for(2s);
  sites[1][0]->gateway.request_stop(sites[1][0]->get_time());
  for (int step = 0; step < 150; ++step) {
    network.run_for(20ms);
    ASSERT_EQ(get_linked_index(*sites[0][0]), 1) << "step " << step;
  }
}

TEST_F(PartialCutTest, SiteRejoinsAfterAGracefulRestartWithoutItsConfiguredPeer) {
  start_sites({1, 1, 1});
  for (const size_t site_index : {0, 1}) {
    sites[site_index][0]->gateway.request_stop(sites[site_index][0]->get_time());
    network.run_for(2s);
    network.kill_node(*sites[site_index][0]);
  }
  network.run_for(30s);
  EXPECT_EQ(sites[2][0]->get_status().dial_failures.size(), 1) << "expected only the configured peer";
  start_site(1, 1);
  network.run_for(2s);
  EXPECT_EQ(get_linked_index(*sites[2][0]), 0);
}

TEST_F(PartialCutTest, ADistantSiteRepairsTheCutWithin1SIfTheOtherStandbyReachesNoClient) {
  network.site_delay = 180ms;
  start_sites({2, 2});
  const size_t lower_index = make_site_id(make_site_name(0)) < make_site_id(make_site_name(1)) ? 0 : 1;
  for (const Role role : {Role::kCamera, Role::kViewer})
    network.connect_peer(*sites[lower_index][0], {.role = role, .site_name = make_site_name(lower_index)});
  network.run_for(3s);
  cut_pair(*sites[0][0], *sites[1][0]);
  network.run_for(1s);
  EXPECT_EQ(count_takeovers(), 1);
  network.run_for(1s);
  EXPECT_EQ(count_takeovers(), 1);
  expect_linked_active_gateways();
}

// Site 0 has one gateway. The parameter is the delay between sites.
class ThirdSiteTest : public PartialCutTest, public testing::WithParamInterface<int> {
 protected:
  ThirdSiteTest() { network.site_delay = std::chrono::milliseconds(GetParam()); }

  // Each link counts at both of its ends.
  void expect_settled_roles(size_t link_count, uint64_t max_takeover_count) {
    for (const Duration duration : {9s, 30s}) {
      network.run_for(duration);
      size_t count = 0;
      for (const auto& [index, gateways] : sites) {
        for (const GatewayNode* node : gateways) {
          if (!node->gateway.is_active()) continue;
          for (const SiteStatus& site : node->get_status().sites) count += site.link ? 1 : 0;
        }
      }
      EXPECT_EQ(count, link_count);
      EXPECT_LE(count_takeovers(), max_takeover_count);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(DelaysMs, ThirdSiteTest, testing::Values(10, 180));

TEST_P(ThirdSiteTest, StandbyThatReachesOneMoreSiteTakesOver) {
  start_sites({1, 2, 1});
  cut_paths.insert({sites[1][0]->address, sites[2][0]->address});
  expect_settled_roles(6, 1);
}

TEST_P(ThirdSiteTest, OnlyOneSiteSwitchesIfTheStandbysAreCutToo) {
  start_sites({1, 2, 2});
  for (const size_t index : {0, 1}) cut_pair(*sites[1][index], *sites[2][index]);
  expect_settled_roles(6, 1);
}

TEST_P(ThirdSiteTest, StandbyThatLacksAnotherSiteDoesNotTakeOver) {
  start_sites({1, 2, 1});
  cut_pair(*sites[1][0], *sites[2][0]);
  cut_pair(*sites[1][1], *sites[0][0]);
  expect_settled_roles(4, 0);
}

TEST_P(ThirdSiteTest, RolesSettleOnTheOnlyGatewayThatReachesEverySite) {
  start_sites({1, 3, 1});
  cut_pair(*sites[1][0], *sites[2][0]);
  cut_pair(*sites[1][1], *sites[0][0]);
  expect_settled_roles(6, 1);
}

TEST_P(ThirdSiteTest, StandbyThatLacksAClientDoesNotTakeOver) {
  start_sites({1, 2, 1});
  connect_client(Role::kViewer);
  const ScriptedPeer& viewer = connect_client(Role::kViewer);
  network.run_for(3s);
  cut_pair(*sites[1][0], *sites[2][0]);
  cut_pair(*sites[1][1], viewer);
  expect_settled_roles(4, 0);
}

TEST_P(ThirdSiteTest, ShortLossOfOneSiteCausesNoTakeover) {
  start_sites({1, 2, 1});
  for (const size_t site_index : {0, 2, 2, 0}) {
    cut_pair(*sites[1][0], *sites[site_index][0]);
    network.run_for(1s);
    cut_paths.clear();
    expect_settled_roles(6, 0);
  }
}

TEST_P(ThirdSiteTest, OutageOfAWholeSiteCausesNoTakeover) {
  start_sites({1, 2, 1});
  for (const Duration outage : {1s, 3s, 4s, 5s, 6s, 10s, 20s}) {
    for (const GatewayNode* node : sites[1]) cut_pair(*node, *sites[2][0]);
    network.run_for(outage);
    cut_paths.clear();
    expect_settled_roles(6, 0);
  }
}

}  // namespace
}  // namespace viewcast::gateway_test
