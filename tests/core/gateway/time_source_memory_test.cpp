// A site that has had a time source still knows it after a restart without readings.
#include <gtest/gtest.h>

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

INSTANTIATE_TEST_SUITE_P(Sibling, TimeSourceMemoryTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace viewcast::gateway_test
