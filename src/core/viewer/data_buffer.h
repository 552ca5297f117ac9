// Turns the packets of one data track into whole messages, in order, without duplicates and within the deadline.
//
// A message is released as soon as it is complete, unless one before it is missing. It then waits until a copy of that
// one would have arrived on the backup route or on the route of the last message, and kDataReorderTimeout longer. A
// copy that arrives afterwards is dropped. The wait ends early enough for a render loop to poll before the deadline. If
// the gateway already had the missing packets, no route repairs their loss, and the wait is only kDataReorderTimeout.
#pragma once

#include <deque>

#include "core/base/lateness_detector.h"
#include "core/viewer/data_message.h"

namespace viewcast {

class DataBuffer {
 public:
  // Past this, the oldest message is dropped.
  static constexpr size_t kMaxMessageCount = 1024;
  // Past this, no message waits for a missing one. Each drop from a full buffer would otherwise start a new wait.
  static constexpr size_t kMaxWaitingMessageCount = kMaxMessageCount / 2;

  void receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing);
  // A message after the report waits only for copies as old as the report. A public message before the report counts as
  // lost if it has not arrived.
  void record_idle_report(TimePoint now, const IdleReport& report);
  // How much longer the backup route takes than the fastest.
  void set_backup_lag(Duration lag) { backup_lag_ = std::max(lag, 0us); }
  // When take_message is next due, or kNever.
  [[nodiscard]] TimePoint get_release_time(Duration deadline) const;
  std::optional<DataMessage> take_message(TimePoint now, Duration deadline);
  void discard_messages() {
    entries_.clear();
    lateness_ = {};
    checked_position_.reset();
  }
  // Whether messages keep arriving after their deadline. A late call of take_message does not count.
  [[nodiscard]] bool is_late() const { return lateness_.is_late(); }
  // When a message was last found to be missing, or was dropped because of its deadline.
  [[nodiscard]] TimePoint get_loss_time() const { return loss_time_; }

 private:
  struct Entry {
    DataMessage message;  // Without its payload.
    DataFragments fragments;
    uint64_t last_private_sequence = 0;  // As in DataPacket.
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

  // Returns whether a public message lies between checked_position_ and end_sequence, and then records a loss.
  bool detect_loss(TimePoint now, uint32_t epoch, uint64_t end_sequence, uint64_t last_private_sequence);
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
  TimePoint last_report_time_ = kDistantPast;  // The capture time of the newest idle report.
  // The epoch, and the sequence number up to which each message has arrived or has been counted as lost.
  std::optional<std::pair<uint32_t, uint64_t>> checked_position_;
  TimePoint loss_time_ = kDistantPast;
};

}  // namespace viewcast
