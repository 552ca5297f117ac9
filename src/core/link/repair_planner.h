// Decides how one path repairs loss, and accounts for what that costs.
//
// Retransmission is always the fallback. Parity is added to the extent that retransmission would fail, which it does
// when no round trip fits before the frame's arrival_target, or would delay the frame by much. A path that
// has lost packets also gets spare parity, which uses only idle capacity; see SpareParityQueue.
#pragma once

#include "core/link/peer_path.h"
#include "core/link/repair_model.h"
#include "core/link/transfer.h"

namespace viewcast {

class RepairPlanner {
 public:
  struct Plan {
    uint32_t parity_count = 0;
    uint32_t spare_parity_count = 0;  // Further symbols, which leave only while no frame waits for the uplink.
    bool needs_tail_ping = false;     // Whether to spend a packet on revealing the loss of the last symbols early.
  };

  explicit RepairPlanner(const PeerPath& path) : path_(path) {}

  // For a segment whose last source symbol leaves at `now`.
  [[nodiscard]] Plan plan_repair(TimePoint now, const Transfer& transfer, const SegmentLayout& layout) const;
  // Spends the retransmission budget, which sent frame bytes refill. Returns false if too little is left.
  bool reserve_retransmission(size_t wire_size) { return budget_.spend_bytes(wire_size); }
  void record_symbol(size_t wire_size, size_t new_frame_bytes) {
    recent_wire_bytes_ += static_cast<double>(wire_size);
    recent_frame_bytes_ += static_cast<double>(new_frame_bytes);
  }
  // Spare parity yields to frames, so it is no part of the wire overhead.
  void record_spare_parity(size_t wire_size) { recent_wire_bytes_ -= static_cast<double>(wire_size); }
  void record_loss(TimePoint now) { last_loss_time_ = now; }
  [[nodiscard]] TimePoint get_last_loss_time() const { return last_loss_time_; }
  void record_sent_frame(TimePoint now, size_t frame_size);
  // As if the path had just carried many frames at wire_overhead.
  void seed_wire_overhead(TimePoint now, double wire_overhead);

  [[nodiscard]] double get_wire_overhead(TimePoint now, size_t mtu) const;

 private:
  static constexpr double kMaxBudgetBytes = 512 << 10;

  [[nodiscard]] double get_mean_frame_size() const;
  [[nodiscard]] LossModel get_loss_model() const;
  [[nodiscard]] static double get_loss_cost(const Transfer& transfer, const SegmentLayout& layout);
  [[nodiscard]] double get_retransmission_discount(Duration slack, uint32_t source_count) const;

  const PeerPath& path_;
  ByteBudget budget_{kMaxBudgetBytes / 8};
  double recent_wire_bytes_ = 0;
  double recent_frame_bytes_ = 0;
  TimePoint last_frame_time_ = kDistantPast;
  TimePoint last_loss_time_ = kDistantPast;
};

}  // namespace viewcast
