// A dialer whose path to a running gateway fails for good, while another port or address works.
#include <gtest/gtest.h>

#include "core/session/session_network.h"

namespace viewcast {
namespace {

constexpr uint32_t kPublicIp = 0xCB007101;

// A router forwards the ports 1 and 2 of kPublicIp to the gateways.
class PathFailureTest : public testing::Test {
 protected:
  PathFailureTest() {
    dialer_.fallback_socket_id = 1;
    network_.filter_datagram = [this](SessionNetwork::Datagram& datagram) {
      if (datagram.source == dialer_.address) {
        // The translated source port identifies the flow.
        const SocketAddress flow = datagram.destination;
        datagram.source.port = 100 + (10 * flow.socket_id) + flow.port;
        flows_[datagram.source.port] = flow;
        datagram.destination = {first_.address.ip, get_gateway_port(flow)};
        return true;
      }
      const SocketAddress flow = flows_.at(std::exchange(datagram.destination, dialer_.address).port);
      return std::exchange(datagram.source, flow).port == get_gateway_port(flow);
    };
  }

  void dial_port(uint16_t port) {
    dialer_.table.start_dialing(network_.now, SocketAddress::from_ipv4(kPublicIp, port));
  }
  [[nodiscard]] uint16_t get_gateway_port(const SocketAddress& flow) const {
    return flow.socket_id == 0 && mappings_.contains(flow.port) ? mappings_.at(flow.port) : flow.port;
  }

  SessionNetwork network_;
  SessionNetwork::Node& first_ = network_.add_node(1, make_gateway_identity("nyc"));
  SessionNetwork::Node& second_ = network_.add_node(2, Identity{Role::kGateway, "nyc", 1});
  SessionNetwork::Node& dialer_ = network_.add_node(3, make_gateway_identity("lon"));
  std::map<uint16_t, uint16_t> mappings_;  // Override the forwarding for the dialer's first socket; 0 drops.
  std::map<uint16_t, SocketAddress> flows_;
};

TEST_F(PathFailureTest, AStaleMappingIsAvoidedFromAnotherPort) {
  mappings_[1] = 0;
  dial_port(1);
  network_.run_for(5s);
  EXPECT_EQ(dialer_.events, "+");
  network_.run_for(20s);
  EXPECT_EQ(first_.events, "+");
}

TEST_F(PathFailureTest, ARestartedPeerIsRedialedAfterItsHintOnAFallbackSocket) {
  mappings_[1] = 0;
  dial_port(1);
  network_.run_for(5s);
  ASSERT_EQ(dialer_.events, "+");
  first_.is_running = false;
  network_.add_node(1, make_gateway_identity("nyc"));
  network_.run_for(7s);
  EXPECT_EQ(dialer_.events, "+-+");
}

TEST_F(PathFailureTest, AMappingThatMovesToTheSiblingEndsNoSession) {
  for (const uint16_t port : {1, 2}) dial_port(port);
  network_.run_for(2s);
  mappings_[1] = 2;
  network_.run_for(20s);
  EXPECT_EQ(dialer_.events, "++");
}

TEST_F(PathFailureTest, AMappingToTheSiblingHidesNoGatewayFromANewDialer) {
  mappings_[1] = 2;
  for (const uint16_t port : {1, 2}) dial_port(port);
  network_.run_for(20s);
  EXPECT_EQ(dialer_.events, "++");
  EXPECT_EQ(first_.events, "+");
}

TEST_F(PathFailureTest, ASilentSessionMovesToTheAddressThatAnswers) {
  dialer_.fallback_socket_id = 0;
  mappings_[2] = 1;
  for (const uint16_t port : {1, 2}) {
    dial_port(port);
    network_.run_for(1s);
  }
  mappings_[1] = 0;
  network_.run_for(3s);
  dialer_.send_text("moved");
  network_.run_for(20s);
  EXPECT_EQ(first_.packets.size(), 1);
  EXPECT_EQ(dialer_.events, "+");
}

}  // namespace
}  // namespace viewcast
