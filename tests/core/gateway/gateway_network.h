// Gateways and scripted peers on virtual time, in a lossless network. A scripted peer is a bare Transport, so a test
// can send what no client library would. Each node has its own clock offset.
#pragma once

#include <fmt/core.h>
#include <functional>

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "core/gateway/gateway.h"
#include "core/link/transport.h"
#include "core/wire/air_replica.h"
#include "core/wire/codec.h"
#include "core/wire/gateway_messages.h"
#include "lab/simulated_security/simulated_security_provider.h"

namespace viewcast::gateway_test {

// The address of node `node_index` of site `site_index`. Gateways take the first node indexes.
constexpr SocketAddress make_address(size_t site_index, size_t node_index) {
  return SocketAddress::from_ipv4(0x0A000000 + static_cast<uint32_t>(site_index),
                                  static_cast<uint16_t>(node_index + 1));
}

inline std::string make_site_name(size_t site_index) {
  return fmt::format("site{}", site_index);
}

inline StreamId make_stream(size_t site_index, uint16_t camera_index) {
  return {make_site_id(make_site_name(site_index)), camera_index};
}

// A site with public addresses, one camera and no peers.
inline GatewayConfig make_config(size_t site_index, uint16_t gateway_index = 0, size_t gateway_count = 1) {
  GatewayConfig config{.layout = {.site_name = make_site_name(site_index),
                                  .cameras = {{.horizontal_fov_radians = 1, .vertical_fov_radians = 1}}},
                       .gateway_index = gateway_index,
                       .uplink_capacity = BitRate::from_mbps(20),
                       .downlink_capacity = BitRate::from_mbps(20),
                       .starts_off_air = false};
  for (size_t index = 0; index < gateway_count; ++index)
    config.site_gateways.push_back(make_address(site_index, index));
  config.public_addresses = config.site_gateways;
  return config;
}

struct Node : DatagramSink {
  Node(const SocketAddress& node_address, const Identity& identity, Duration offset)
      : address(node_address), clock_offset(offset), security(create_simulated_security_provider(identity)) {}

  virtual Endpoint& get_endpoint() = 0;
  [[nodiscard]] TimePoint get_time() const { return TimePoint(true_time + clock_offset); }
  MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size) final {
    return outbox.emplace_back(destination, ByteVector(size)).second;
  }
  void set_liveness_notices(const std::vector<LivenessNotice>& notices) final { liveness_notices = notices; }

  std::vector<LivenessNotice> liveness_notices;
  SocketAddress address;
  Duration clock_offset;
  Duration true_time{};
  Duration wake_time{};
  std::unique_ptr<SecurityProvider> security;
  std::vector<std::pair<SocketAddress, ByteVector>> outbox;
};

struct GatewayNode final : Node {
  GatewayNode(const SocketAddress& node_address, const GatewayConfig& config, uint64_t seed)
      : Node(node_address, {.site_name = config.layout.site_name, .index = config.gateway_index}, seed * 7919ms),
        gateway(config, *security, *this, seed) {}

  Endpoint& get_endpoint() override { return gateway; }
  [[nodiscard]] GatewayStatus get_status() const { return gateway.get_status(get_time()); }
  [[nodiscard]] uint64_t get_drop_count(std::string_view cause) const {
    const std::vector<DropCount> drops = get_status().drops;
    return std::ranges::find(drops, cause, &DropCount::cause)->count;
  }

  Gateway gateway;
};

// Has a session with one gateway.
struct ScriptedPeer final : Node, TransportListener {
  ScriptedPeer(const SocketAddress& node_address, const Identity& identity, const ProtocolSupport& protocol,
               uint64_t seed)
      : Node(node_address, identity, seed * 7919ms),
        transport({.uplink_capacity = BitRate::from_mbps(20),
                   .downlink_capacity = BitRate::from_mbps(20),
                   .seed = seed,
                   .protocol = protocol},
                  *security, *this, *this) {}

  Endpoint& get_endpoint() override { return transport; }

  template <WireMessage Message>
  void send_state(Topic topic, const Message& message) {
    transport.set_state(get_time(), gateway, topic, encode_message(message));
  }
  template <WireMessage Message>
  [[nodiscard]] std::optional<Message> find_message(Topic topic) const {
    return messages.contains(topic) ? decode_message<Message>(messages.at(topic)) : std::nullopt;
  }
  void publish_frame(StreamId stream, bool is_keyframe = true) { publish_layers(stream, {is_keyframe}); }
  void publish_layers(StreamId stream, const std::vector<bool>& keyframe_flags) {
    const ByteVector payload(2000);
    const TimePoint deadline = get_time() + 300ms;
    FrameInfo info{make_track_id(stream, 0), next_frame_number++, get_time(), static_cast<uint32_t>(payload.size())};
    info.off_digest =
        find_message<AirReport>(Topic::kAirReport).value_or(AirReport{}).history.ledger.compute_off_digest();
    for (const bool is_keyframe : keyframe_flags) {
      info.is_keyframe = is_keyframe;
      transport.send_frame(get_time(), gateway, transport.create_frame(info, {}, payload), {1, deadline, deadline});
      ++info.track.layer;
    }
  }

  void on_peer_connected(TimePoint /*now*/, PeerId peer, const Identity& /*identity*/) override { gateway = peer; }
  void on_peer_disconnected(TimePoint /*now*/, PeerId /*peer*/) override { gateway = PeerId::kNone; }
  void on_message(TimePoint /*now*/, PeerId /*peer*/, Topic topic, ByteSpan message) override {
    messages[topic].assign(message.begin(), message.end());
    ++message_counts[topic];
    if (topic == Topic::kDataPacket) data_packets.insert(messages[topic]);
  }
  bool accept_frame(TimePoint /*now*/, PeerId /*peer*/, const FrameInfo& /*info*/) override { return true; }
  void on_frame_started(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& /*frame*/) override {}
  void on_frame_completed(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& frame) override {
    ++frame_counts[frame->get_info().track.get_stream()];
    ++layer_frame_counts.at(frame->get_info().track.layer);
  }

  Transport transport;
  PeerId gateway = PeerId::kNone;
  uint32_t next_frame_number = UINT32_MAX - 2;
  std::map<Topic, ByteVector> messages;  // The newest of each topic.
  std::map<Topic, size_t> message_counts;
  std::set<ByteVector> data_packets;  // Without copies.
  std::map<StreamId, size_t> frame_counts;
  std::array<size_t, kMaxLayerCount> layer_frame_counts{};
};

class GatewayNetwork {
 public:
  // Replaces any process at that gateway's address.
  GatewayNode& start_gateway(size_t site_index, const GatewayConfig& config, std::optional<size_t> node_index = {}) {
    return add_node<GatewayNode>(make_address(site_index, node_index.value_or(config.gateway_index)), config);
  }

  // The peer is on the gateway's LAN, whatever its identity.
  ScriptedPeer& connect_peer(const Node& gateway, const Identity& identity) {
    return connect_peer(gateway, identity, gateway.address);
  }

  // From another IP address than the gateway's, each packet takes site_delay.
  ScriptedPeer& connect_peer(const Node& gateway, const Identity& identity, const SocketAddress& host,
                             const ProtocolSupport& protocol = {}) {
    auto& peer = add_node<ScriptedPeer>({host.ip, static_cast<uint16_t>(100 + seed_)}, identity, protocol);
    peer.transport.start_dialing(peer.get_time(), gateway.address);
    run_for(20ms);
    return peer;
  }

  template <typename NodeType, typename... Settings>
  NodeType& add_node(const SocketAddress& address, const Settings&... settings) {
    auto node = std::make_unique<NodeType>(address, settings..., ++seed_);
    node->true_time = now_;
    NodeType& result = *node;
    nodes_[address] = std::move(node);
    return result;
  }

  void kill_node(const Node& node) { nodes_.erase(SocketAddress(node.address)); }

  void run_for(Duration duration) {
    for (const auto& [address, node] : nodes_) node->wake_time = now_;  // The test may have called an Endpoint.
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      for (const auto& [address, node] : nodes_) node->true_time = now_;
      for (Packet& packet : packets_[now_]) deliver_packet(packet);
      packets_.erase(now_);
      for (const auto& [address, node] : nodes_) run_node(*node);
    }
    for (const auto& [address, node] : nodes_) node->true_time = now_;
  }

  Duration site_delay = 30ms;
  std::function<bool(const SocketAddress& source, const SocketAddress& destination)> is_reachable =
      [](const SocketAddress&, const SocketAddress&) { return true; };
  // The time that a packet to another IP address waits in addition to site_delay; nothing if it is dropped.
  std::function<std::optional<Duration>(Duration now, const SocketAddress& destination, size_t wire_size)>
      enqueue_packet = [](Duration, const SocketAddress&, size_t) { return 0us; };
  size_t inter_site_byte_count = 0;

 private:
  static constexpr Duration kStep = 1ms;

  struct Packet {
    SocketAddress source;
    SocketAddress destination;
    ByteVector bytes;
  };

  void deliver_packet(Packet& packet) {
    const auto entry = nodes_.find(packet.destination);
    if (entry == nodes_.end()) return;
    entry->second->get_endpoint().receive_datagram(entry->second->get_time(), packet.source, packet.bytes);
    entry->second->wake_time = now_;
  }

  void run_node(Node& node) {
    if (node.wake_time > now_) return;
    node.wake_time = node.get_endpoint().advance(node.get_time()).time_since_epoch() - node.clock_offset;
    for (auto& [destination, bytes] : node.outbox) {
      const bool is_local = destination.ip == node.address.ip;
      const size_t wire_size = bytes.size() + destination.get_header_size();
      if (!is_local) inter_site_byte_count += wire_size;
      if (!is_reachable(node.address, destination)) continue;
      const std::optional<Duration> queue_delay = is_local ? 0us : enqueue_packet(now_, destination, wire_size);
      if (!queue_delay) continue;
      const Duration delay = is_local ? kStep : site_delay + std::chrono::ceil<std::chrono::milliseconds>(*queue_delay);
      packets_[now_ + delay].push_back({node.address, destination, std::move(bytes)});
    }
    node.outbox.clear();
  }

  Duration now_{};
  uint64_t seed_ = 0;
  std::map<SocketAddress, std::unique_ptr<Node>> nodes_;
  std::map<Duration, std::vector<Packet>> packets_;
};

}  // namespace viewcast::gateway_test
