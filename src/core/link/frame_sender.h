// Turns one peer's transfers into packets, and the peer's loss reports into retransmissions. A SendQueue decides which
// transfer sends when.
#pragma once

#include <deque>

#include "core/link/mtu_prober.h"
#include "core/link/peer_decode_state.h"
#include "core/link/repair_planner.h"
#include "core/link/sent_history.h"

namespace viewcast {

class SendQueue;

class FrameSender {
 public:
  static constexpr size_t kMaxRetainedTransferCount = 4096;

  FrameSender(PeerPath& path, MtuProber& mtu_prober, SendQueue& local_queue, SendQueue& uplink_queue)
      : path_(path),
        mtu_prober_(mtu_prober),
        local_queue_(local_queue),
        uplink_queue_(uplink_queue),
        repair_planner_(path) {}

  void add_frame(TimePoint now, const FramePointer& frame, const SendOptions& options);
  // Sends the transfer's available symbols until `allowance` bytes are reached. Returns the bytes sent.
  size_t send_symbols(TimePoint now, const TransferPointer& transfer, size_t allowance);
  void send_padding(TimePoint now, size_t byte_count);
  // Sends about `allowance` bytes of the spare parity of a transfer that is not queued. Returns whether any remains.
  bool send_spare_parity(TimePoint now, const TransferPointer& transfer, size_t allowance);
  void receive_nack(TimePoint now, const NackChunk& nack);
  void write_due_chunks(TimePoint now, ControlWriter& writer);
  // When write_due_chunks or remove_expired_transfers next has work.
  [[nodiscard]] TimePoint get_timer_time() const;
  void remove_expired_transfers(TimePoint now);
  void seed_wire_overhead(TimePoint now, double wire_overhead) {
    repair_planner_.seed_wire_overhead(now, wire_overhead);
  }

  [[nodiscard]] PeerDecodeState& get_decode_state() { return decode_state_; }
  [[nodiscard]] PeerPath& get_path() const { return path_; }
  [[nodiscard]] double get_wire_overhead(TimePoint now) const {
    return repair_planner_.get_wire_overhead(now, mtu_prober_.get_expected_mtu());
  }

  // Scratch space of the queue's planning pass.
  size_t queued_bytes = 0;
  Duration planned_busy_time{};
  TimePoint planned_start_time;

 private:
  [[nodiscard]] SendQueue& get_queue() const {
    return path_.uses_uplink() && !path_.is_batched() ? uplink_queue_ : local_queue_;
  }
  void create_segments(Transfer& transfer) const;
  void send_symbol(TimePoint now, const TransferPointer& transfer, uint32_t segment_index, uint32_t symbol_index);
  void finish_sources(TimePoint now, Transfer& transfer, OutgoingSegment& segment);
  void retransmit_symbol(TimePoint now, const TransferPointer& transfer, OutgoingSegment& segment);
  [[nodiscard]] bool can_name_symbols(const OutgoingSegment& segment) const;
  [[nodiscard]] TimePoint get_expiry_time() const;  // Of the oldest retained transfer.
  [[nodiscard]] TimePoint get_ping_time() const;
  [[nodiscard]] Duration get_tail_ping_delay() const;
  [[nodiscard]] size_t get_wire_size(const OutgoingSegment& segment) const;
  [[nodiscard]] size_t get_pending_bytes(const Transfer& transfer) const;

  PeerPath& path_;
  MtuProber& mtu_prober_;
  SendQueue& local_queue_;
  SendQueue& uplink_queue_;
  RepairPlanner repair_planner_;
  SentHistory history_;
  PeerDecodeState decode_state_;
  std::deque<TransferPointer> retained_transfers_;  // Kept for retransmission until their deadlines.
  ByteVector symbol_buffer_;
  TimePoint last_symbol_time_ = kDistantPast;
  size_t last_frame_size_ = 0;
  uint32_t tail_ping_count_ = 0;  // Still to be sent.
};

}  // namespace viewcast
