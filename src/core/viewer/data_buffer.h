// Turns the packets of one data track into whole messages, in order, without duplicates and within the deadline.
//
// A message is released as soon as it is complete, unless one before it is missing. It then waits until a copy of that
// one would have arrived on the backup route or on the route of the last message, and kReorderTimeout longer. A copy
// that arrives afterwards is dropped. The wait ends early enough for a render loop to poll before the deadline.
// If the gateway already had the missing packets, no route repairs their loss, and the wait is only kReorderTimeout.
#pragma once

#include <deque>
#include <map>

#include "core/base/lateness_detector.h"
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
  static constexpr size_t kMaxMessageCount = 1024;
  // Past this, no message waits for a missing one. Each drop from a full buffer would otherwise start a new wait.
  static constexpr size_t kMaxWaitingMessageCount = kMaxMessageCount / 2;

  void receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing);
  // An idle report has told of a new message. One that has not arrived counts as late.
  void record_published_message(TimePoint now, uint32_t epoch, uint64_t sequence);
  // The messages up to `last_sequence` precede the report, so a later one waits only for copies as old as the report.
  void record_idle_report(TimePoint now, uint32_t epoch, uint64_t last_sequence, TimePoint capture_time);
  // How much longer the backup route takes than the fastest.
  void set_backup_lag(Duration lag) { backup_lag_ = std::max(lag, 0us); }
  // When take_message is next due, or kNever.
  [[nodiscard]] TimePoint get_release_time(Duration deadline) const;
  std::optional<DataMessage> take_message(TimePoint now, Duration deadline);
  void discard_messages() {
    entries_.clear();
    lateness_ = {};
  }
  // Whether messages keep arriving after their deadline. A late call of take_message does not count.
  [[nodiscard]] bool is_late() const { return lateness_.is_late(); }

 private:
  struct Entry {
    DataMessage message;  // Without its payload.
    std::map<uint8_t, ByteVector> fragments;
    uint8_t fragment_count = 1;
    TimePoint completion_time = kNever;
    uint64_t end_packet_number = 0;  // Follows the highest of the fragments.
    // A gateway had every packet from this number up to the message.
    uint64_t first_forwarded_number = UINT64_MAX;
  };
  struct Report {
    uint32_t epoch = 0;
    uint64_t last_sequence = 0;
    TimePoint capture_time;
    TimePoint receive_time;
  };

  [[nodiscard]] std::deque<Entry>::const_iterator find_complete_entry() const;
  // When the last copy of the message before `entry` is due.
  [[nodiscard]] TimePoint get_copy_time(const Entry& entry) const;

  std::deque<Entry> entries_;                // In capture order.
  std::optional<DataMessage> last_message_;  // The newest that was taken or dropped, without its payload.
  Duration last_latency_{};                  // Of last_message_, from its capture to its completion.
  uint64_t end_packet_number_ = 0;           // Of last_message_.
  std::optional<Report> report_;             // The first idle report of the newest silence.
  Duration backup_lag_{};
  LatenessDetector lateness_;
};

}  // namespace viewcast
