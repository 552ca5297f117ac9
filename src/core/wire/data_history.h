// What the publisher of a data track has published, from which it answers every DataRepairRequest.
//
// The DataLog has the recent messages. For older ones, a summary states when they were captured and whether they were
// private, so that a subscriber can tell a lost message from one that was withheld or that preceded its subscription.
#pragma once

#include <deque>

#include "core/wire/data_log.h"

namespace viewcast {

class DataHistory {
 public:
  // Call it for every fragment of every message, in order.
  void add_packet(const DataPacket& packet);
  void remove_expired_packets(TimePoint now) { log_.remove_expired_packets(now); }
  // Ignores the sequence numbers that have not been published.
  [[nodiscard]] std::vector<DataRepair> answer_request(TimePoint now, DataRepairRequest request) const;

 private:
  static constexpr Duration kMaxSpanDuration = 1s;
  // At least 18 hours. Past this, the messages of the oldest span count as part of the next.
  static constexpr size_t kMaxSpanCount = 65'536;

  // Consecutive messages with the same value of is_private.
  struct Span {
    uint64_t first_sequence = 0;
    uint64_t end_sequence = 0;  // Exclusive.
    TimePoint first_capture_time;
    TimePoint last_capture_time;
    bool is_private = false;
  };

  DataLog log_;
  std::deque<Span> spans_;
  uint64_t end_sequence_ = 1;  // Follows the newest message.
};

}  // namespace viewcast
