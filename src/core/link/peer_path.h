// The packet-level view of one peer, which its control channel, frame sender and MTU prober share. Every packet leaves
// through it, so the capacity controller and the statistics see all of them.
#pragma once

#include <memory_resource>
#include <set>

#include "core/capacity/capacity_controller.h"
#include "core/link/batch_queue.h"
#include "core/link/byte_budget.h"
#include "core/link/control_format.h"
#include "core/link/deferrable_budget.h"
#include "core/link/delta_codec.h"
#include "core/link/frame_store.h"
#include "core/session/session_table.h"

namespace viewcast {

// The IP packet size that every path is assumed to carry.
inline constexpr size_t kBaseMtu = 1280;
inline constexpr size_t kMaxMtu = 16384;

// What all peers of a Transport share.
struct LinkContext {
  const TransportConfig& config;
  SessionTable& sessions;
  CapacityController& capacity;
  FrameStore& store;
  TransportStatistics& statistics;
  std::set<std::pair<TimePoint, PeerId>> timers;  // At most one per peer.
  // For the second copies of urgent values on paths that show little loss.
  ByteBudget copy_budget{0};
  TimePoint copy_budget_time = kDistantPast;
  DeferrableBudget deferrable_budget;
  DeltaCodec delta_codec;
  bool is_delta_coding = true;
  bool has_overdue_list = false;  // A new revocation list has arrived through a peer's closed RevocationGate.
  ViewerBatching viewer_batching = ViewerBatching::kOff;
  // A large audience allocates 100,000 transfers a second, and frees them once they have left the CPU cache.
  std::pmr::unsynchronized_pool_resource transfer_pool;
  BatchQueue inside_batches;
  BatchQueue uplink_batches;  // Of the viewers outside the studio.
};

class PeerPath {
 public:
  PeerPath(TimePoint now, LinkContext& context, PeerId peer, PathKind kind, Role role);
  // Ends the path. Nothing may be sent afterwards.
  void close_path();

  void send_packet(TimePoint now, TrafficKind kind, ByteSpan header, ByteSpan body = {});
  void send_padding(TimePoint now, size_t mtu, bool is_mtu_probe);
  // Whether a packet that nothing waits for may leave now.
  [[nodiscard]] bool can_send_deferrable_packet(TimePoint now) const {
    return is_local_ || context_.deferrable_budget.is_available(now);
  }
  void record_deferrable_packet(TimePoint now, size_t plaintext_size);
  void record_received_packet(TimePoint now, uint64_t packet_number, size_t plaintext_size, PacketKind kind);
  // Copies the capacity controller's estimate and the session's address, which are read per packet.
  void refresh_estimate();
  void seed_estimate(TimePoint now, const PathSeed& seed);
  // The peer reported a lost packet.
  void record_loss() { packet_count_since_loss_ = 0; }

  // Makes the peer's timer expire at `time` or earlier.
  void request_timer(TimePoint time) {
    if (time < timer_time_) set_timer(time);
  }
  void set_timer(TimePoint time);
  // The path's own queue has more bytes to send. They leave at once, or with the path's next batch.
  void request_send(TimePoint now);
  void start_batch() { is_in_batch_queue_ = false; }

  [[nodiscard]] LinkContext& get_context() const { return context_; }
  [[nodiscard]] PeerId get_peer() const { return peer_; }
  [[nodiscard]] PathId get_id() const { return id_; }
  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] bool is_open() const { return is_open_; }
  void set_uplink_charging(bool is_enabled) {
    is_charged_to_uplink_ = is_enabled;
    context_.capacity.set_uplink_charging(id_, is_enabled);
  }
  [[nodiscard]] bool uses_uplink() const { return !is_local_ || is_charged_to_uplink_; }
  [[nodiscard]] bool is_local() const { return is_local_; }
  [[nodiscard]] bool is_batched() const {
    return context_.viewer_batching != ViewerBatching::kOff && is_local_ && role_ == Role::kViewer;
  }
  [[nodiscard]] bool is_in_batch_queue() const { return is_in_batch_queue_; }
  [[nodiscard]] const PathEstimate& get_estimate() const { return estimate_; }
  // From sending a packet to its arrival.
  [[nodiscard]] Duration get_transit_time() const { return transit_time_; }
  [[nodiscard]] Duration get_round_trip_time() const { return estimate_.round_trip_time; }
  // The measured loss ratio, or a higher one while too few packets have been sent to prove it.
  [[nodiscard]] double get_expected_loss_ratio() const;
  [[nodiscard]] uint64_t get_packet_count_since_loss() const { return packet_count_since_loss_; }
  // IP, UDP and session bytes per packet.
  [[nodiscard]] size_t get_packet_overhead() const { return packet_overhead_; }
  [[nodiscard]] uint64_t get_next_packet_number() const { return next_packet_number_; }
  [[nodiscard]] TimePoint get_last_send_time() const { return last_send_time_; }
  [[nodiscard]] TimePoint get_last_control_send_time() const { return last_control_send_time_; }
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }

 private:
  LinkContext& context_;
  PeerId peer_;
  PathId id_;
  bool is_local_;
  bool is_charged_to_uplink_ = false;
  Role role_;
  bool is_open_ = true;
  bool is_in_batch_queue_ = false;
  PathEstimate estimate_;
  Duration transit_time_{};
  size_t packet_overhead_ = 0;
  uint64_t next_packet_number_;
  uint64_t packet_count_since_loss_ = 0;
  TimePoint last_send_time_ = kDistantPast;
  TimePoint last_control_send_time_ = kDistantPast;
  TimePoint last_receive_time_;
  TimePoint timer_time_ = kNever;
};

}  // namespace viewcast
