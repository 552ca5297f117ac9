// Site 0 has two gateways, and one or both lose their paths to site 1.
#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

struct CutDirections {
  bool is_outbound_cut = false;
  bool is_inbound_cut = false;
};

class IsolationTest : public testing::TestWithParam<CutDirections> {
 protected:
  void start_sites() {
    for (uint16_t index = 0; index < 2; ++index) {
      GatewayConfig config = make_config(0, index, 2);
      config.peers = {{.addresses = {make_address(1, 0)}}};
      gateways.push_back(&network.start_gateway(0, config));
    }
    remote = &network.start_gateway(1, make_config(1));
    network.run_for(5s);
    ASSERT_TRUE(gateways[0]->gateway.is_active());
  }

  // Cuts the gateways of site 0 whose index is below gateway_count.
  void cut_gateways(size_t gateway_count) {
    network.is_reachable = [gateway_count](const SocketAddress& source, const SocketAddress& destination) {
      for (size_t index = 0; index < gateway_count && source.ip != destination.ip; ++index) {
        if (GetParam().is_outbound_cut && source == make_address(0, index)) return false;
        if (GetParam().is_inbound_cut && destination == make_address(0, index)) return false;
      }
      return true;
    };
  }

  [[nodiscard]] uint64_t count_takeovers() const {
    return gateways[0]->get_status().takeover_count + gateways[1]->get_status().takeover_count;
  }

  GatewayNetwork network;
  std::vector<GatewayNode*> gateways;
  GatewayNode* remote = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Directions, IsolationTest,
                         testing::Values(CutDirections{true, true}, CutDirections{true, false},
                                         CutDirections{false, true}));

TEST_P(IsolationTest, StandbyReplacesAnActiveGatewayThatLostTheOtherSites) {
  start_sites();
  cut_gateways(1);
  network.run_for(1300ms);
  EXPECT_FALSE(gateways[0]->gateway.is_active());
  const std::optional<LinkStatus> link = remote->get_status().sites.at(0).link;
  EXPECT_EQ(link.value_or(LinkStatus{}).gateway_index, 1);
  network.run_for(15s);
  cut_gateways(0);
  network.run_for(5s);
  EXPECT_EQ(count_takeovers(), 1);
}

TEST_P(IsolationTest, SiteThatIsCutOffKeepsItsActiveGateway) {
  start_sites();
  for (const Duration duration : {450ms, 930ms, 2170ms, 6010ms}) {
    cut_gateways(2);
    network.run_for(duration);
    cut_gateways(0);
    network.run_for(2s);
  }
  cut_gateways(2);
  network.run_for(30s);
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_P(IsolationTest, RoundTripAboveTheTimeoutCausesNoTakeover) {
  network.site_delay = 400ms;
  start_sites();
  network.run_for(20s);
  EXPECT_EQ(count_takeovers(), 0);
}

}  // namespace
}  // namespace viewcast::gateway_test
