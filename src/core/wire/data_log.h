// The recent packets of one epoch of a data track, from which a publisher or a gateway answers a DataRepairRequest.
// A publisher's log has every message of the last kDataLogDuration. A gateway's has those that passed through it.
//
// A packet expires kDataLogDuration after it was added, and is kept as long after a request for it or an earlier one.
// A backlog therefore stays whole while a subscriber fetches it, however slowly.
#pragma once

#include <map>

#include "core/wire/data_repair_messages.h"

namespace viewcast {

class DataLog {
 public:
  // Holds kDataLogDuration of a track at both of its highest rates. Past this, the oldest packets are removed.
  static constexpr size_t kMaxByteCount = size_t{32} << 20;
  // The answers to one request include no further message once they have this many entries.
  static constexpr size_t kMaxAnswerCount = 64;

  // Ignores a duplicate. The capture time must be on this process's clock.
  void add_packet(TimePoint now, const DataPacket& packet);
  void remove_expired_packets(TimePoint now);
  // The log must not be empty.
  void remove_oldest_packet();

  // Returns what the log can answer, and removes those parts from `request`.
  [[nodiscard]] std::vector<DataRepair> answer_request(TimePoint now, DataRepairRequest& request);

  // These two return kMaxDataSequence if the log has no such message.
  [[nodiscard]] uint64_t find_sequence_after(uint64_t sequence) const;
  // The first message whose clock_error permits a capture at or after capture_time.
  [[nodiscard]] uint64_t find_first_sequence_since(TimePoint capture_time) const;
  // Of the memory that the packets take.
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  using Position = std::pair<uint64_t, uint8_t>;  // The sequence number and the fragment index.
  struct Entry {
    DataPacket packet;
    TimePoint expiry_time;
  };

  static size_t get_memory_size(const DataPacket& packet) { return sizeof(Entry) + packet.payload.size(); }
  // The first fragment that the log has of the message, or null.
  [[nodiscard]] const DataPacket* find_packet(uint64_t sequence) const;
  // Appends the missing fragments that the log has, and marks them in `message`. Returns whether it is then complete.
  bool append_fragments(const DataRepairRequest& request, MissingDataMessage& message,
                        std::vector<DataRepair>& answers) const;

  std::map<Position, Entry> packets_;
  size_t byte_count_ = 0;
};

}  // namespace viewcast
