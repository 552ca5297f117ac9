// The GatewayClock that a gateway sends its viewers.
#include <gtest/gtest.h>

#include "core/clock/reference_reading.h"
#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

TEST(TimeSourceOffTest, BothEndsOfASessionStillStateWhatPacketsProve) {
  GatewayNetwork network;
  GatewayConfig config = make_config(0);
  config.peers = {{make_site_name(1), make_config(1).public_addresses}};
  const std::array nodes{&network.start_gateway(0, config), &network.start_gateway(1, make_config(1))};
  nodes[0]->gateway.set_time_source_state(TimeSourceState::kOff);
  nodes[1]->gateway.set_time_source_state(TimeSourceState::kPresent);
  network.run_for(3s);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const ScriptedPeer& viewer =
        network.connect_peer(*nodes.at(index), {Role::kViewer, make_site_name(index), 0, "wall"});
    EXPECT_EQ(viewer.find_message<GatewayClock>(Topic::kTimeReference).value_or(GatewayClock{}).peer_clocks.size(), 1U);
  }
}

TEST(ReferenceErrorTest, TwoErrorsOf16MillisecondsLeaveRoomForTheLocalHops) {
  GatewayNetwork network;
  GatewayNode& node = network.start_gateway(0, make_config(0));
  const ScriptedPeer& viewer = network.connect_peer(node, {Role::kViewer, make_site_name(0), 0, "wall"});
  for (int index = 0; index < 12; ++index) {
    node.gateway.record_reference_reading({node.get_time(), node.true_time, 16ms});
    network.run_for(kReferenceReadingInterval);
  }
  const GatewayClock clock = viewer.find_message<GatewayClock>(Topic::kTimeReference).value_or(GatewayClock{});
  EXPECT_NEAR(to_milliseconds(clock.reference.error), 16.05, 0.05);
}

}  // namespace
}  // namespace viewcast::gateway_test
