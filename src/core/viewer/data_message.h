// What a subscriber receives of a data track.
#pragma once

#include <map>

#include "core/playout/capture_timing.h"
#include "core/wire/data_repair_messages.h"

namespace viewcast {

// How long a subscriber waits for a packet that a later one has overtaken.
inline constexpr Duration kDataReorderTimeout = 30ms;

struct DataMessage {
  uint32_t epoch = 0;
  uint64_t sequence = 0;
  CaptureTiming timing;
  ByteVector payload;
  // A reliable subscription also yields gaps. A gap stands for this many messages from `sequence` on.
  uint64_t gap_message_count = 0;
  DataGapReason gap_reason = DataGapReason::kLost;
  bool is_private = false;  // As in DataPacket. Only a reliable subscription sets it.

  [[nodiscard]] bool is_gap() const { return gap_message_count > 0; }
  [[nodiscard]] uint64_t get_end_sequence() const { return sequence + (is_gap() ? gap_message_count : 1); }
};

// See make_idle_report.
struct IdleReport {
  TimePoint time;
  uint32_t epoch = 0;
  uint64_t last_sequence = 0;
  uint64_t last_private_sequence = 0;      // As in DataPacket.
  TimePoint complete_time = kDistantPast;  // Every later message is captured after this time.
};

// The fragments of one message.
class DataFragments {
 public:
  // Ignores a duplicate, and a packet whose fragment_count differs from that of the first.
  void add_packet(DataPacket packet) {
    if (payloads_.empty()) fragment_count_ = packet.fragment_count;
    if (packet.fragment_count != fragment_count_ || payloads_.contains(packet.fragment_index)) return;
    byte_count_ += packet.payload.size();
    received_mask_ |= static_cast<uint16_t>(1U << packet.fragment_index);
    payloads_[packet.fragment_index] = std::move(packet.payload);
  }
  [[nodiscard]] bool is_complete() const { return payloads_.size() == fragment_count_; }
  [[nodiscard]] uint16_t get_received_mask() const { return received_mask_; }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] ByteVector join_payloads() const {
    ByteVector payload;
    for (const auto& [index, bytes] : payloads_) payload.insert(payload.end(), bytes.begin(), bytes.end());
    return payload;
  }

 private:
  std::map<uint8_t, ByteVector> payloads_;
  size_t byte_count_ = 0;
  uint16_t received_mask_ = 0;
  uint8_t fragment_count_ = 1;
};

}  // namespace viewcast
