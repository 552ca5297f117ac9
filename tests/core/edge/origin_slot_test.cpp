// How many edges a gateway without camera poses feeds.
#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"
#include "core/wire/edge_messages.h"

namespace viewcast::gateway_test {
namespace {

class OriginSlotTest : public testing::Test {
 protected:
  OriginSlotTest() {
    GatewayConfig config = make_config(0);
    config.layout.cameras.clear();
    origin_ = &network_.start_gateway(0, config);
    network_.run_for(3s);
    for (const uint16_t index : {0, 1, 2}) {
      ScriptedPeer& edge = network_.connect_peer(*origin_, {.role = Role::kEdge, .site_name = "eu", .index = index});
      edge.transport.set_heartbeat_interval(edge.gateway, kEdgeHeartbeatInterval);
      edge.send_state(Topic::kEdgeDemand, EdgeDemand{.is_selected = true, .deadline = 600ms});
      edges_.push_back(&edge);
    }
  }

  ptrdiff_t count_accepted_edges() {
    network_.run_for(1s);
    return std::ranges::count_if(edges_, [](const ScriptedPeer* edge) {
      return edge->find_message<EdgeOffer>(Topic::kEdgeOffer).value().is_available;
    });
  }

  GatewayNetwork network_;
  GatewayNode* origin_ = nullptr;
  std::vector<ScriptedPeer*> edges_;
};

TEST_F(OriginSlotTest, ASiteFeedsOneEdgeOnceACameraHasConnected) {
  EXPECT_EQ(count_accepted_edges(), 3);
  network_.connect_peer(*origin_, {Role::kCamera, make_site_name(0), 0});
  EXPECT_EQ(count_accepted_edges(), 1);
}

TEST_F(OriginSlotTest, ASiteWithStoredCamerasFeedsOneEdge) {
  origin_->gateway.set_expected_cameras({0});
  EXPECT_EQ(count_accepted_edges(), 1);
}

}  // namespace
}  // namespace viewcast::gateway_test
