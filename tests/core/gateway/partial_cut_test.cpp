// Lasting faults that separate single pairs of processes, and gateways that stop or start during them.
#include <gtest/gtest.h>

#include <set>

#include "core/gateway/gateway_network.h"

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

TEST_F(PartialCutTest, OtherSiteFollowsTheRivalThatReachesMoreClients) {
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

TEST_F(PartialCutTest, StopOfTheUnusedRivalLeavesItsSiteInTheSpace) {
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

}  // namespace
}  // namespace viewcast::gateway_test
