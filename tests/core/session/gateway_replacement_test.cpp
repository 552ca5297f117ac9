// Two running gateways hold one credential.
#include <gtest/gtest.h>

#include "core/session/session_network.h"

namespace viewcast {
namespace {

// Whether the observer dials, and whether it meets the newer gateway first.
class GatewayReplacementTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(Orders, GatewayReplacementTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(GatewayReplacementTest, NewerGatewayKeepsTheSessionWhileItRuns) {
  const auto [is_observer_dialing, is_newer_first] = GetParam();
  SessionNetwork network;
  auto& older = network.add_node(1, make_gateway_identity("a"));
  network.run_for(5s);
  auto& newer = network.add_node(2, make_gateway_identity("a"));
  auto& observer = network.add_node(3, make_gateway_identity("b"));
  for (auto* node : {is_newer_first ? &newer : &older, is_newer_first ? &older : &newer}) {
    is_observer_dialing ? observer.dial_node(*node) : node->dial_node(observer);
    network.run_for(10s);
  }
  EXPECT_EQ(observer.events, is_newer_first ? "+" : "+-+");
  EXPECT_EQ(observer.table.get_address(observer.get_first_peer()), newer.address);
  EXPECT_GT(older.table.get_counters().replacement_notice_count, 1);
  EXPECT_EQ(newer.table.get_counters().replacement_notice_count, 0);
  newer.is_running = false;
  network.run_for(5s);
  EXPECT_EQ(observer.table.get_address(observer.get_first_peer()), older.address);
}

}  // namespace
}  // namespace viewcast
