// Session tables on a virtual network with delay and a programmable filter. Every node sends a heartbeat to each of
// its peers once a second, as the transport does.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "core/base/random.h"
#include "core/session/session_table.h"
#include "lab/simulated_security/simulated_security_provider.h"

namespace viewcast {

inline Identity make_gateway_identity(const std::string& site_name) {
  return {.role = Role::kGateway, .site_name = site_name};
}

class SessionNetwork {
 public:
  struct Datagram {
    SocketAddress source;
    SocketAddress destination;
    ByteVector bytes;
  };

  class Node final : public DatagramSink, public SessionListener {
   public:
    Node(SessionNetwork& network, const SocketAddress& node_address, std::unique_ptr<SecurityProvider> provider,
         const SessionConfig& config)
        : address(node_address),
          security(std::move(provider)),
          table(config, *security, *this, *this),
          network_(network) {}

    MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size) override {
      return network_.outbox_.emplace_back(Datagram{address, destination, ByteVector(size)}).bytes;
    }
    // The network's filter must translate the socket_id, as a NAT would the port.
    uint16_t open_fallback_socket(TimePoint /*now*/) override { return fallback_socket_id; }
    bool accept_viewer_hello(TimePoint /*now*/, const ViewerHello& /*hello*/) override { return accepts_viewers; }
    void on_session_connected(TimePoint /*now*/, PeerId peer, const Identity& identity) override {
      peers.emplace(peer, identity);
      events += '+';
    }
    void on_session_disconnected(TimePoint /*now*/, PeerId peer) override {
      peers.erase(peer);
      events += '-';
    }
    void on_session_packet(TimePoint /*now*/, PeerId /*peer*/, uint64_t packet_number, ByteSpan plaintext) override {
      if (!plaintext.empty()) packets.emplace_back(packet_number, std::string(plaintext.begin(), plaintext.end()));
    }

    void dial_node(const Node& other) { table.start_dialing(network_.now, other.address); }
    // To the oldest peer.
    uint64_t send_text(const std::string& text) {
      const ByteVector bytes(text.begin(), text.end());
      return table.send_packet(get_first_peer(), ByteSpan(bytes).first(1), ByteSpan(bytes).subspan(1));
    }
    [[nodiscard]] PeerId get_first_peer() const { return peers.empty() ? PeerId::kNone : peers.begin()->first; }

    SocketAddress address;
    std::unique_ptr<SecurityProvider> security;
    SessionTable table;
    bool is_running = true;
    bool accepts_viewers = true;
    uint16_t fallback_socket_id = 0;
    std::map<PeerId, Identity> peers;
    std::string events;  // '+' for each connection and '-' for each disconnection.
    std::vector<std::pair<uint64_t, std::string>> packets;

   private:
    SessionNetwork& network_;
  };

  explicit SessionNetwork(uint64_t seed = 1) : random(seed) {}

  Node& add_node(uint16_t port, std::unique_ptr<SecurityProvider> provider, SessionConfig config = {}) {
    config.seed = random.draw_bits();
    const SocketAddress address = SocketAddress::from_ipv4(0x7F000001, port);
    return *nodes_.emplace_back(std::make_unique<Node>(*this, address, std::move(provider), config));
  }
  Node& add_node(uint16_t port, const Identity& identity, const SessionConfig& config = {}) {
    return add_node(port, create_simulated_security_provider(identity), config);
  }

  void inject_datagram(Datagram datagram, Duration extra_delay = {}) {
    in_flight_.emplace(now + one_way_delay + extra_delay, std::move(datagram));
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      TimePoint next_time = std::min(end_time, run_nodes());
      for (Datagram& datagram : std::exchange(outbox_, {})) {
        if (filter_datagram(datagram)) inject_datagram(std::move(datagram));
      }
      if (!in_flight_.empty()) next_time = std::min(next_time, in_flight_.begin()->first);
      now = next_time;
    }
  }

  TimePoint now{1000s};
  Random random;
  Duration one_way_delay = 10ms;
  // Returns false to drop the datagram, which it may also alter.
  std::function<bool(Datagram&)> filter_datagram = [](Datagram& /*datagram*/) { return true; };

 private:
  TimePoint run_nodes() {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      Datagram datagram = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      for (const auto& node : nodes_) {
        if (node->is_running && node->address == datagram.destination) {
          node->table.receive_datagram(now, datagram.source, datagram.bytes);
        }
      }
    }
    const bool is_heartbeat_due = now >= heartbeat_time_;
    if (is_heartbeat_due) heartbeat_time_ = now + 1s;
    TimePoint next_time = heartbeat_time_;
    for (const auto& node : nodes_) {
      if (!node->is_running) continue;
      next_time = std::min(next_time, node->table.advance(now));
      if (!is_heartbeat_due) continue;
      for (const auto& [peer, identity] : node->peers) node->table.send_packet(peer, {});
    }
    return next_time;
  }

  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<Datagram> outbox_;
  std::multimap<TimePoint, Datagram> in_flight_;
  TimePoint heartbeat_time_;
};

}  // namespace viewcast
