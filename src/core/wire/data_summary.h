// When the messages of one epoch of a data track were captured, and which of them were private. It outlasts their
// packets, so that a subscriber can tell a lost message from one that was withheld or that preceded its subscription.
//
// A publisher's summary has every message. A gateway's has a hole where it knows of messages only from a later packet
// or from a sibling.
#pragma once

#include <deque>

#include "core/wire/data_repair_messages.h"

namespace viewcast {

class DataSummary {
 public:
  struct Start {
    uint64_t sequence = 1;
    bool is_in_hole = false;  // Another summary may prove a later start.
  };

  // Takes a fragment or an idle report. It ignores a packet that names no new sequence number.
  void add_packet(const DataPacket& packet);
  // Adds the messages up to last_sequence that are new. Those up to last_private_sequence count as private.
  void add_hole(uint64_t last_sequence, uint64_t last_private_sequence, TimePoint max_capture_time);

  // Every message before the result was captured before capture_time.
  [[nodiscard]] Start find_start(TimePoint capture_time) const;
  // `gap` must have the reason kLost. It is cut to messages with one reason, which is kWithheld if they are private and
  // is_outside is set.
  void classify_gap(DataGap& gap, bool is_outside) const;
  [[nodiscard]] uint64_t get_last_sequence() const { return spans_.empty() ? 0 : spans_.back().end_sequence - 1; }
  [[nodiscard]] TimePoint get_last_capture_time() const {
    return spans_.empty() ? kDistantPast : spans_.back().last_capture_time;
  }
  [[nodiscard]] uint64_t get_last_private_sequence() const { return last_private_sequence_; }

 private:
  static constexpr Duration kMaxSpanDuration = 1s;
  // At least 18 hours. Past this, the messages of the oldest span count as part of the next.
  static constexpr size_t kMaxSpanCount = 65'536;

  // Consecutive messages with the same flags.
  struct Span {
    uint64_t first_sequence = 0;
    uint64_t end_sequence = 0;  // Exclusive.
    TimePoint first_capture_time;
    TimePoint last_capture_time;
    bool is_private = false;
    bool is_hole = false;
  };

  void append_messages(uint64_t last_sequence, TimePoint capture_time, bool is_private, bool is_hole);

  std::deque<Span> spans_;
  uint64_t last_private_sequence_ = 0;
};

}  // namespace viewcast
