// A site that has had a time source still knows it after a restart without readings.
#include <gtest/gtest.h>

#include "core/clock/reference_reading.h"
#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

// The parameter tells whether the other gateway is a sibling, or of another site.
class TimeSourceMemoryTest : public testing::TestWithParam<bool> {
 protected:
  TimeSourceMemoryTest() {
    GatewayConfig other = GetParam() ? make_config(0, 1, 2) : make_config(1);
    if (!GetParam()) config_.peers = {{make_site_name(1), other.public_addresses}};
    other_ = &network_.start_gateway(GetParam() ? 0 : 1, other);
  }

  // Returns the state that a viewer of the restarted gateway is told.
  TimeSourceState restart_gateway(TimeSourceState state) {
    GatewayNode& node = network_.start_gateway(0, config_);
    node.gateway.set_time_source_state(state);
    network_.run_for(3s);
    const ScriptedPeer& viewer = network_.connect_peer(node, {Role::kViewer, make_site_name(0), 0, "wall"});
    const GatewayClock clock = viewer.find_message<GatewayClock>(Topic::kTimeReference).value_or(GatewayClock{});
    network_.kill_node(viewer);
    return clock.source_state;
  }

  GatewayNetwork network_;
  GatewayNode* other_ = nullptr;
  GatewayConfig config_ = make_config(0, 0, GetParam() ? 2 : 1);
};

TEST_P(TimeSourceMemoryTest, LastsUntilTheSourceIsTurnedOff) {
  using enum TimeSourceState;
  EXPECT_EQ(restart_gateway(kUnknown), kUnknown);
  EXPECT_EQ(restart_gateway(kPresent), kPresent);
  EXPECT_EQ(restart_gateway(kUnknown), kPresent);
  if (GetParam()) other_->gateway.set_time_source_state(kOff);
  EXPECT_EQ(restart_gateway(kOff), kOff);
  EXPECT_EQ(restart_gateway(kUnknown), kUnknown);
}

// Its clients may know of a sibling's source, and then require proofs in both directions.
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

INSTANTIATE_TEST_SUITE_P(Sibling, TimeSourceMemoryTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace viewcast::gateway_test
