// Which symbols of one segment have yet to go to one peer.
//
// Source symbols leave as soon as their bytes have arrived, passing any hole, so a repair upstream delays only the
// symbols that it concerns. A reported loss is retransmitted only when the losses exceed the parity.
#pragma once

#include "core/link/segment_format.h"

namespace viewcast {

class OutgoingSegment {
 public:
  explicit OutgoingSegment(std::shared_ptr<const SegmentLayout> layout);
  // Forgets what has been sent.
  void restart_segment() { *this = OutgoingSegment(layout_); }

  [[nodiscard]] const SegmentLayout& get_layout() const { return *layout_; }
  // The lowest pending symbol from `first_index` on whose bytes are there.
  [[nodiscard]] std::optional<uint32_t> find_available_symbol(const Frame& frame, uint32_t first_index) const;
  // Whether symbol `index` is parity or has been sent before.
  [[nodiscard]] bool is_repair(uint32_t index) const {
    return index >= layout_->get_source_count() || was_sent_[index];
  }
  // Returns the bytes of pending symbol `index`, which may be in `buffer`, and counts it as sent.
  ByteSpan take_symbol(const Frame& frame, uint32_t index, ByteVector& buffer);
  // Adds parity_count further symbols. Requires that every source symbol has been sent.
  void add_parity(const Frame& frame, uint32_t parity_count);

  void record_loss(uint32_t index);
  [[nodiscard]] bool needs_retransmission() const { return deficit_ > 0 && lost_sources_.any(); }
  // Requires needs_retransmission.
  void queue_retransmission();

  [[nodiscard]] uint32_t get_pending_count() const { return pending_count_; }
  [[nodiscard]] uint32_t get_unsent_source_count() const { return unsent_source_count_; }

  std::optional<uint64_t> first_packet_number;
  uint32_t spare_parity_count = 0;  // Planned, and added once the uplink is idle.

 private:
  void add_pending_symbol(uint32_t index);

  std::shared_ptr<const SegmentLayout> layout_;
  SymbolSet pending_;
  SymbolSet was_sent_;
  SymbolSet lost_sources_;
  uint32_t first_pending_index_ = 0;  // No pending symbol is below it.
  uint32_t symbol_count_;
  uint32_t pending_count_;
  uint32_t unsent_source_count_;
  int deficit_ = 0;  // Lost symbols, less parity and retransmissions.
  ByteVector parity_;
};

}  // namespace viewcast
