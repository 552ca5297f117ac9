#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

// Site 0 has two gateways and a limit of 6 Mbps. Sites 1 to 3 have one gateway each.
class UplinkLimitDividerTest : public testing::Test {
 protected:
  UplinkLimitDividerTest() {
    network_.is_reachable = [this](const auto& source, const auto& destination) {
      return !cut_paths_.contains({source, destination}) && !cut_paths_.contains({destination, source});
    };
    for (const uint16_t index : {0, 1}) gateways_.push_back(&network_.start_gateway(0, make_limited_config(index, 6)));
    for (size_t site_index = 1; site_index <= 3; ++site_index) {
      GatewayConfig config = make_config(site_index, 0, 1);
      config.peers = {{.addresses = {make_address(0, 0)}}};
      last_site_ = &network_.start_gateway(site_index, config);
    }
    network_.run_for(5s);
  }

  static GatewayConfig make_limited_config(uint16_t index, double limit_mbps) {
    GatewayConfig config = make_config(0, index, 2);
    config.uplink_limit = BitRate::from_mbps(limit_mbps);
    return config;
  }

  // Gateway 0 keeps site 1, and gateway 1 keeps sites 2 and 3.
  void split_sites() {
    cut_paths_.insert({{make_address(0, 1), make_address(1, 0)},
                       {make_address(0, 0), make_address(2, 0)},
                       {make_address(0, 0), make_address(3, 0)}});
  }

  void cut_siblings() {
    cut_paths_.insert({make_address(0, 0), make_address(0, 1)});
    network_.run_for(5s);
  }

  // The reported capacity omits control traffic.
  void expect_limit(size_t index, double expected_mbps) {
    const double capacity_mbps = gateways_[index]->get_status().uplink_capacity.to_mbps();
    EXPECT_LE(capacity_mbps, expected_mbps) << "gateway " << index;
    EXPECT_GT(capacity_mbps, 0.85 * expected_mbps) << "gateway " << index;
  }

  GatewayNetwork network_;
  std::vector<GatewayNode*> gateways_;
  GatewayNode* last_site_ = nullptr;
  std::set<std::pair<SocketAddress, SocketAddress>> cut_paths_;
};

TEST_F(UplinkLimitDividerTest, ActiveGatewaysDivideTheLimitByTheirSitesUntilTheCutEnds) {
  split_sites();
  cut_siblings();
  expect_limit(0, 2);
  expect_limit(1, 4);
  gateways_[0]->gateway.update_config(gateways_[0]->get_time(), make_limited_config(0, 9));
  network_.run_for(30s);
  expect_limit(0, 3);
  expect_limit(1, 4);
  cut_paths_.clear();
  network_.run_for(10s);
  expect_limit(1, 6);
}

TEST_F(UplinkLimitDividerTest, ASiteThatOnlyTheSiblingReachedIsNotDown) {
  split_sites();
  network_.run_for(30s);
  cut_siblings();
  expect_limit(0, 2);
  expect_limit(1, 4);
}

TEST_F(UplinkLimitDividerTest, ASiteThatReachesBothGatewaysCountsForTheOneThatItFollows) {
  cut_paths_.insert({make_address(0, 1), make_address(1, 0)});
  cut_siblings();
  expect_limit(0, 2);
  expect_limit(1, 4);
}

TEST_F(UplinkLimitDividerTest, TheSurvivorOfACrashHasTheWholeLimitAlthoughASiteIsDown) {
  network_.kill_node(*last_site_);
  network_.run_for(30s);
  network_.kill_node(*gateways_[0]);
  for (int step = 0; step < 300; ++step) {
    network_.run_for(50ms);
    expect_limit(1, 6);
  }
  EXPECT_TRUE(gateways_[1]->gateway.is_active());
}

TEST(UplinkLimitDivider, AGatewayThatNeverReachedItsSiblingCountsEveryConfiguredPeer) {
  GatewayConfig config = make_config(0, 0, 2);
  config.uplink_limit = BitRate::from_mbps(6);
  config.peers = {{.addresses = {make_address(1, 0)}}, {.addresses = {make_address(2, 0)}}};
  GatewayNetwork network;
  const GatewayNode& node = network.start_gateway(0, config);
  for (const int site_index : {1, 2}) {
    network.start_gateway(site_index, make_config(site_index));
    network.run_for(10s);
    EXPECT_NEAR(node.get_status().uplink_capacity.to_mbps(), 3 * site_index, 0.2);
  }
}

}  // namespace
}  // namespace viewcast::gateway_test
