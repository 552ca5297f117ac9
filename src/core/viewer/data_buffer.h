// Turns the packets of one data track into whole messages, in order, without duplicates and within the deadline.
//
// A message is released as soon as it is complete, unless one before it is missing. It then waits kReorderTimeout for a
// later copy of that one, which is dropped if it arrives afterwards.
#pragma once

#include <deque>
#include <map>

#include "core/playout/capture_timing.h"
#include "core/wire/data_messages.h"

namespace viewcast {

struct DataMessage {
  uint32_t epoch = 0;
  uint64_t sequence = 0;
  CaptureTiming timing;
  ByteVector payload;
};

class DataBuffer {
 public:
  static constexpr Duration kReorderTimeout = 30ms;
  // Past this, the oldest message is dropped.
  static constexpr size_t kMaxMessageCount = 512;

  void receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing);
  // When take_message is next due, or kNever.
  [[nodiscard]] TimePoint get_release_time(Duration deadline) const;
  std::optional<DataMessage> take_message(TimePoint now, Duration deadline);
  void discard_messages() { entries_.clear(); }

 private:
  struct Entry {
    DataMessage message;  // Without its payload.
    std::map<uint8_t, ByteVector> fragments;
    uint8_t fragment_count = 1;
    TimePoint completion_time = kNever;
  };

  [[nodiscard]] std::deque<Entry>::const_iterator find_complete_entry() const;

  std::deque<Entry> entries_;                // In capture order.
  std::optional<DataMessage> last_message_;  // The newest that was taken or dropped, without its payload.
};

}  // namespace viewcast
