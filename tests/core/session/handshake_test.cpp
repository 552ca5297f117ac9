// Dialing under loss, races, restarts and overload, with the simulated provider.
#include <gmock/gmock.h>

#include "core/session/acceptor.h"
#include "core/session/session_network.h"

namespace viewcast {
namespace {

using Datagram = SessionNetwork::Datagram;
using Node = SessionNetwork::Node;

// Two gateways that dial each other.
struct GatewayPair {
  explicit GatewayPair(uint64_t seed = 1) : network(seed) {}

  void dial_each_other(Duration lag = {}) {
    first->dial_node(*second);
    network.run_for(lag);
    second->dial_node(*first);
  }
  void restart_second() {
    second->is_running = false;
    second = &network.add_node(2, make_gateway_identity("lon"));
  }
  // Drops, duplicates, delays and corrupts datagrams, each with `probability`.
  void impair_network(double probability) {
    network.filter_datagram = [this, probability](Datagram& datagram) {
      Random& random = network.random;
      if (random.draw_uniform() < probability) network.inject_datagram(datagram, from_seconds(random.draw_uniform()));
      if (random.draw_uniform() < probability) datagram.bytes[random.draw_index(datagram.bytes.size())] ^= 4;
      return random.draw_uniform() >= probability;
    };
  }
  bool can_exchange_packets() {
    if (first->peers.size() != 1 || second->peers.size() != 1) return false;
    first->packets.clear();
    second->packets.clear();
    first->send_text("ping");
    second->send_text("pong");
    network.run_for(network.one_way_delay + 1ms);
    return first->packets.size() == 1 && second->packets.size() == 1;
  }

  SessionNetwork network;
  Node* first = &network.add_node(1, make_gateway_identity("nyc"));
  Node* second = &network.add_node(2, make_gateway_identity("lon"));
};

TEST(HandshakeTest, SimultaneousDialsYieldOnePeerAtAnyLagAndLoss) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    GatewayPair pair(seed);
    pair.network.one_way_delay = from_milliseconds(pair.network.random.draw_uniform(1, 180));
    pair.impair_network(static_cast<double>(seed % 4) * 0.05);
    pair.dial_each_other(pair.network.one_way_delay * static_cast<int64_t>(seed % 11) / 2);
    pair.network.run_for(3s);
    pair.impair_network(0);
    pair.network.run_for(3s);
    ASSERT_TRUE(pair.can_exchange_packets());
    ASSERT_EQ(pair.first->events, "+");
    ASSERT_EQ(pair.second->events, "+");
  }
}

TEST(HandshakeTest, RandomRestartsDisconnectsAndOutagesConvergeToOneSession) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    GatewayPair pair(seed);
    Random& random = pair.network.random;
    pair.network.one_way_delay = from_milliseconds(random.draw_uniform(1, 180));
    pair.dial_each_other();
    for (int step = 0; step < 8; ++step) {
      pair.impair_network(random.draw_index(5) == 0 ? 1 : 0.2);
      pair.network.run_for(from_seconds(random.draw_uniform(0, random.draw_index(4) == 0 ? 12 : 1)));
      const uint64_t action = random.draw_index(3);
      if (action == 0) pair.first->table.disconnect_peer(pair.network.now, pair.first->get_first_peer());
      if (action == 1) pair.restart_second();
      if (random.draw_index(2) == 0) pair.second->dial_node(*pair.first);
    }
    pair.impair_network(0);
    pair.network.run_for(5s);
    ASSERT_TRUE(pair.can_exchange_packets());
    const std::string events = pair.first->events;
    pair.network.run_for(20s);
    ASSERT_EQ(pair.first->events, events);
  }
}

TEST(HandshakeTest, LossOfAnyOneDatagramCostsAtMost100MsOnALongPath) {
  for (int lost_index = 0; lost_index < 20; ++lost_index) {
    GatewayPair pair;
    pair.network.one_way_delay = 180ms;
    int index = 0;
    pair.network.filter_datagram = [&](Datagram& /*datagram*/) { return index++ != lost_index; };
    pair.first->dial_node(*pair.second);
    pair.network.run_for(821ms);
    pair.impair_network(0);
    EXPECT_TRUE(pair.can_exchange_packets()) << lost_index;
  }
}

TEST(HandshakeTest, RestartedGatewayRegains500PeersThatDialItWithinTwoSeconds) {
  SessionNetwork network;
  network.one_way_delay = 180ms;
  Node& gateway = network.add_node(1, make_gateway_identity("hub"));
  for (uint16_t index = 0; index < 500; ++index) {
    network.add_node(index + 2, make_gateway_identity("site" + std::to_string(index))).dial_node(gateway);
  }
  network.run_for(1900ms);
  ASSERT_EQ(gateway.peers.size(), 500);
  gateway.is_running = false;
  const Node& restarted = network.add_node(1, make_gateway_identity("hub"));
  network.run_for(2s);
  EXPECT_EQ(restarted.events, std::string(500, '+'));
}

TEST(HandshakeTest, SessionSurvivesAnOutageShorterThanTheIdleTimeout) {
  GatewayPair pair;
  pair.dial_each_other();
  pair.network.run_for(1s);
  pair.network.filter_datagram = [](Datagram& /*datagram*/) { return false; };
  pair.network.run_for(7100ms);
  pair.impair_network(0);
  pair.network.run_for(20s);
  EXPECT_TRUE(pair.can_exchange_packets());
  EXPECT_EQ(pair.first->events + pair.second->events, "++");
}

TEST(HandshakeTest, SilentPeerIsDisconnectedAfterTheIdleTimeout) {
  GatewayPair pair;
  pair.second->dial_node(*pair.first);
  pair.network.run_for(100ms);
  pair.second->is_running = false;
  pair.network.run_for(9800ms);
  EXPECT_EQ(pair.first->events, "+");
  pair.network.run_for(200ms);
  EXPECT_EQ(pair.first->events, "+-");
}

TEST(HandshakeTest, ViewersShareACredentialUpToThePeerLimit) {
  SessionNetwork network;
  const Node& gateway = network.add_node(1, make_gateway_identity("nyc"), {.max_peer_count = 3});
  for (uint16_t port = 2; port < 6; ++port) {
    network.add_node(port, {.role = Role::kViewer, .site_name = "nyc", .viewer_name = "lobby"}).dial_node(gateway);
  }
  network.run_for(5s);
  EXPECT_EQ(gateway.events, "+++");
  EXPECT_GT(gateway.table.get_counters().overload_count, 0);
}

TEST(HandshakeTest, ViewersCannotLockOutCamerasAndGateways) {
  SessionNetwork network;
  const Node& gateway = network.add_node(1, make_gateway_identity("nyc"), {.max_peer_count = 8});
  for (uint16_t port = 2; port < 12; ++port) {
    network.add_node(port, {.role = Role::kViewer, .site_name = "nyc", .viewer_name = "lobby"}).dial_node(gateway);
  }
  network.run_for(1s);
  Node& camera = network.add_node(20, {.role = Role::kCamera, .site_name = "nyc"});
  Node& neighbor = network.add_node(21, make_gateway_identity("lon"));
  camera.dial_node(gateway);
  neighbor.dial_node(gateway);
  network.run_for(1s);
  EXPECT_EQ(camera.events, "+");
  EXPECT_EQ(neighbor.events, "+");
}

TEST(HandshakeTest, DialingTheOwnAddressCreatesNoPeer) {
  GatewayPair pair;
  pair.first->dial_node(*pair.first);
  pair.network.run_for(5s);
  EXPECT_EQ(pair.first->events, "");
  EXPECT_EQ(pair.first->table.get_dial_status(pair.first->address), DialStatus::kOwnAddress);
}

TEST(HandshakeTest, StopDialingEndsRetransmission) {
  GatewayPair pair;
  pair.second->is_running = false;
  pair.first->dial_node(*pair.second);
  pair.network.run_for(1s);
  pair.first->table.stop_dialing(pair.second->address);
  EXPECT_EQ(pair.first->table.advance(pair.network.now), kNever);
}

TEST(HandshakeTest, FloodOfHellosFromOneAddressDelaysNoOtherDial) {
  for (const bool has_rate_limit : {false, true}) {
    GatewayPair pair;
    if (has_rate_limit) pair.first->table.set_handshake_limit(HandshakeLimit{.rate = BitRate::from_mbps(0.1)});
    uint64_t hello_count = 0;
    for (int step = 0; step < 400; ++step) {
      for (int index = 0; index < 20; ++index) {
        const Signal hello{.handshake_id = HandshakeId{++hello_count},
                           .parameters = {{.connection_id = ConnectionId{1}}}};
        pair.network.inject_datagram(
            {SocketAddress::from_ipv4(0xC0000201, 99), pair.first->address, encode_signal(hello)});
      }
      if (step == 310) pair.second->dial_node(*pair.first);
      pair.network.run_for(1ms);
    }
    EXPECT_EQ(pair.second->events, "+") << has_rate_limit;
  }
}

// 20,000 Hellos a second, from addresses that are `address_step` apart. `dial` is called during the flood.
void run_distributed_flood(GatewayPair& pair, uint32_t address_step, const std::function<void()>& dial) {
  pair.first->table.set_handshake_limit(HandshakeLimit{.rate = BitRate::from_mbps(0.2)});
  uint32_t hello_count = 0;
  for (int step = 0; step < 600; ++step) {
    for (int index = 0; index < 20; ++index) {
      const Signal hello{.handshake_id = HandshakeId{++hello_count},
                         .parameters = {{.connection_id = ConnectionId{1}}}};
      const SocketAddress source = SocketAddress::from_ipv4(0xC6120000 + (hello_count * address_step), 99);
      pair.network.inject_datagram({source, pair.first->address, encode_signal(hello)});
    }
    if (step == 310) dial();
    pair.network.run_for(1ms);
  }
}

TEST(HandshakeTest, FloodOfHellosFromOneNetworkDelaysNoDialFromAnother) {
  GatewayPair pair;
  run_distributed_flood(pair, 1, [&] { pair.second->dial_node(*pair.first); });
  EXPECT_EQ(pair.second->events, "+");
}

TEST(HandshakeTest, FloodOfHellosFromManyNetworksDelaysNoOwnDial) {
  GatewayPair pair;
  run_distributed_flood(pair, 0x10001, [&] { pair.first->dial_node(*pair.second); });
  EXPECT_EQ(pair.second->events, "+");
}

TEST(HandshakeTest, FloodOfHellosFromManyNetworksDelaysNoReturningMember) {
  GatewayPair pair;
  pair.second->dial_node(*pair.first);
  pair.network.run_for(1s);
  pair.second->table.stop_dialing(pair.first->address);
  pair.second->table.disconnect_peer(pair.network.now, pair.second->get_first_peer());
  pair.network.run_for(1s);
  ASSERT_EQ(pair.second->events, "+-");
  run_distributed_flood(pair, 0x10001, [&] { pair.second->dial_node(*pair.first); });
  EXPECT_EQ(pair.second->events, "+-+");
}

TEST(HandshakeTest, FloodOfHellosFromManyNetworksDelaysNoMemberAtANewAddress) {
  GatewayPair pair;
  run_distributed_flood(pair, 0x10001, [&] { pair.second->dial_node(*pair.first); });
  EXPECT_EQ(pair.second->events, "+");
}

TEST(HandshakeTest, BurstOfHellosIsLimitedAndLeavesSessionsAndLaterDialsWorking) {
  GatewayPair pair;
  size_t response_count = 0;
  pair.network.filter_datagram = [&](Datagram& datagram) {
    response_count += datagram.destination.port == 99 ? 1 : 0;
    return true;
  };
  for (uint64_t index = 1; index <= 5000; ++index) {
    const Signal hello{.handshake_id = HandshakeId{index}, .parameters = {{.connection_id = ConnectionId{1}}}};
    pair.network.inject_datagram({SocketAddress::from_ipv4(0x7F000001, 99), pair.first->address, encode_signal(hello)});
  }
  pair.second->dial_node(*pair.first);
  pair.network.run_for(200ms);
  EXPECT_EQ(response_count, Acceptor::kMaxPendingCount);
  EXPECT_TRUE(pair.can_exchange_packets());
}

}  // namespace
}  // namespace viewcast
