#include <gtest/gtest.h>

#include "core/session/session_network.h"
#include "core/session/session_packets.h"

namespace viewcast {
namespace {

// The parameter is whether the limited node dials, or is dialed.
class HandshakeLimiterTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint16_t kPeerCount = 100;
  static constexpr BitRate kRate = BitRate::from_mbps(0.2);

  SessionNetwork::Node& start_handshake(uint16_t port) {
    SessionNetwork::Node& peer = network_.add_node(port, make_gateway_identity("site" + std::to_string(port)));
    GetParam() ? node_.dial_node(peer) : peer.dial_node(node_);
    return peer;
  }

  SessionNetwork network_;
  SessionNetwork::Node& node_ = network_.add_node(1, make_gateway_identity("own"));
};

INSTANTIATE_TEST_SUITE_P(Directions, HandshakeLimiterTest, testing::Bool());

TEST_P(HandshakeLimiterTest, HandshakesKeepToTheRateAndAllComplete) {
  node_.table.set_handshake_limit(HandshakeLimit{.rate = kRate});
  for (uint16_t index = 0; index < kPeerCount; ++index) start_handshake(100 + index);
  network_.run_for(1s);
  // The rest is the bucket's burst, and the tokens that Finish flights borrow.
  EXPECT_LT(node_.table.get_counters().handshake_byte_count, kRate.get_byte_count(1500ms));
  network_.run_for(30s);
  EXPECT_EQ(node_.peers.size(), kPeerCount);
}

TEST_P(HandshakeLimiterTest, BurstOfHandshakesIsSpreadOverTurnsWithoutRetransmission) {
  // Each step of the node sends one signal.
  std::map<TimePoint, size_t> signal_counts;
  network_.filter_datagram = [&](const SessionNetwork::Datagram& datagram) {
    if (datagram.source == node_.address && decode_signal(datagram.bytes)) ++signal_counts[network_.now];
    return true;
  };
  for (uint16_t index = 0; index < kPeerCount; ++index) start_handshake(100 + index);
  network_.run_for(50ms);
  EXPECT_EQ(node_.peers.size(), kPeerCount);
  for (const auto& [time, signal_count] : signal_counts) EXPECT_LE(signal_count, kMaxHandshakeStepsPerTurn);
}

TEST(DeferredHelloTest, LeavesBeforeARetransmissionWould) {
  SessionNetwork network;
  SessionNetwork::Node& node = network.add_node(1, make_gateway_identity("own"));
  node.table.set_handshake_limit(HandshakeLimit{.rate = BitRate::from_mbps(0.01)});
  node.dial_node(network.add_node(2, make_gateway_identity("first")));
  const SessionNetwork::Node& second = network.add_node(3, make_gateway_identity("second"));
  const uint64_t byte_count = node.table.get_counters().handshake_byte_count;
  node.dial_node(second);
  ASSERT_EQ(node.table.get_counters().handshake_byte_count, byte_count);
  node.table.set_handshake_limit(std::nullopt);
  network.run_for(70ms);
  EXPECT_EQ(second.events, "+");
}

TEST_P(HandshakeLimiterTest, ExemptAddressDoesNotWait) {
  const SocketAddress sibling_address{.ip = node_.address.ip, .port = 1000};
  node_.table.set_handshake_limit(HandshakeLimit{.rate = kRate, .exempt_addresses = {sibling_address}});
  for (uint16_t index = 0; index < kPeerCount; ++index) start_handshake(100 + index);
  const SessionNetwork::Node& sibling = start_handshake(sibling_address.port);
  network_.run_for(100ms);
  EXPECT_EQ(sibling.events, "+");
  EXPECT_LT(node_.peers.size(), kPeerCount / 2);
}

}  // namespace
}  // namespace viewcast
