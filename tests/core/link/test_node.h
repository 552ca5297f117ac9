// A Transport on its own clock that publishes, forwards and verifies frames, and records what its listener is told.
#pragma once

#include <functional>
#include <map>

#include "core/link/transport.h"
#include "core/session/security_provider.h"

namespace viewcast::link_test {

inline constexpr Duration kFramePeriod = 66667us;

// The content of a frame follows from its identity, so any receiver can verify it.
ByteSpan get_expected_bytes(const FrameInfo& info);

class TestNode final : public TransportListener, public DatagramSink {
 public:
  struct Subscription {
    TestNode* child = nullptr;
    float priority = 1;
    Duration target_delay = 285ms;
    Duration deadline_delay = 285ms;
    bool is_speculative = false;
    TrackDescriptor descriptor;
  };
  struct Message {
    Topic topic;
    ByteVector bytes;
    Duration time;  // True time.
  };
  struct Datagram {
    SocketAddress destination;
    ByteVector bytes;
  };

  TestNode(size_t node_index, const Identity& identity, const TransportConfig& config);

  [[nodiscard]] TimePoint get_local_time() const { return TimePoint(true_time + clock_offset_); }
  [[nodiscard]] PeerId get_peer(const TestNode& other) const;
  [[nodiscard]] PathStatus get_path_status(const TestNode& other) const;
  [[nodiscard]] size_t get_frame_count(TrackId track) const;
  [[nodiscard]] Duration get_max_delay(TrackId track) const;
  FramePointer publish_frame(TrackId track, uint32_t size, bool is_keyframe = true);

  size_t index;
  SocketAddress address;
  Duration true_time{};
  Duration wake_time{};
  bool is_paused = false;
  size_t receive_buffer_size = SIZE_MAX;  // Limits what arrives while the node is paused.
  uint32_t next_frame_number = 0;
  std::function<bool(const FrameInfo&)> frame_filter = [](const FrameInfo&) { return true; };
  std::function<void(PeerId)> on_frame_start = [](PeerId) {};

  std::multimap<TrackId, Subscription> subscriptions;
  std::map<TrackId, std::vector<Duration>> frame_delays;  // From capture to completion.
  size_t started_frame_count = 0;
  size_t disconnect_count = 0;
  std::vector<Message> messages;
  std::vector<Datagram> outbox;
  std::unique_ptr<SecurityProvider> security;
  Transport transport;

 private:
  MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size) override;
  void on_peer_connected(TimePoint now, PeerId peer, const Identity& identity) override;
  void on_peer_disconnected(TimePoint now, PeerId peer) override;
  void on_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) override;
  bool accept_frame(TimePoint now, PeerId peer, const FrameInfo& info) override;
  void on_frame_started(TimePoint now, PeerId peer, const FramePointer& frame) override;
  void on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) override;
  void forward_frame(const FramePointer& frame);

  Duration clock_offset_;
  std::map<Identity, PeerId> peers_;
};

}  // namespace viewcast::link_test
