// Turns the packets of one epoch of a data track into a complete sequence, for a reliable subscription.
//
// Invariant: from the subscription's first message on, every sequence number is released exactly once and in order,
// as a message or within a gap. No deadline applies.
//
// The buffer first asks which message is the subscription's first, unless the catalog shows that all precede it. It
// then requests each message that a later message, an idle report or the epoch's last sequence number shows to be
// missing, and repeats the request until the message or a DataGap arrives. The catalog states that number. Without one,
// the buffer also requests the messages after the newest while the epoch is silent or its route carries no live
// packets, as one that misses the deadline does.
//
// The buffer expires after kDataLogDuration without a packet and without a listing. Nobody then has the missing
// messages, and they are released as lost. If its start is still unknown, that includes every earlier message that the
// track's rate permits since the subscription. It continues with the next packet or listing.
#pragma once

#include <deque>
#include <map>

#include "core/viewer/data_message.h"

namespace viewcast {

class DataReliableBuffer {
 public:
  // For the released messages, and again for those behind a missing one. Later messages are dropped and requested.
  static constexpr size_t kMaxByteCount = size_t{16} << 20;

  // The subscription starts at min_sequence or later.
  DataReliableBuffer(const DataTrackDescriptor& descriptor, TimePoint subscription_time, uint64_t min_sequence = 1);

  void receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing);
  void receive_idle_report(TimePoint now, const IdleReport& report);
  void receive_gap(TimePoint now, const DataGap& gap);
  // The catalog lists the epoch as running or as ended, until the next call of record_unlisting.
  void record_listing(TimePoint now, bool has_live_route);
  // `min_age` is as in EndedDataEpoch.
  void receive_end(TimePoint now, uint64_t last_sequence, std::optional<Duration> min_age = {});
  void record_unlisting(TimePoint now);
  // If the buffer has expired without its start, it takes the earliest one that the track's rate permits.
  void assume_earliest_start(TimePoint now);
  // Expires the buffer, and returns one gap for all pending messages; its count may be 0. Destroy the buffer
  // afterwards.
  DataMessage abandon_messages(TimePoint now);

  // Returns the requests that are due. One that has no answer is repeated after retry_interval.
  std::vector<DataRepairRequest> poll_requests(TimePoint now, Duration retry_interval);
  [[nodiscard]] TimePoint get_request_time() const { return request_time_; }

  // Since when take_message has a result, or kNever.
  [[nodiscard]] TimePoint get_release_time() const { return released_.empty() ? kNever : released_.front().first; }
  // get_release_time must not be kNever.
  DataMessage take_message(TimePoint now);

  [[nodiscard]] const DataTrackDescriptor& get_descriptor() const { return descriptor_; }
  [[nodiscard]] size_t get_byte_count() const { return entry_byte_count_ + released_byte_count_; }
  [[nodiscard]] uint32_t get_epoch() const { return descriptor_.epoch; }
  [[nodiscard]] uint64_t get_last_sequence() const { return end_sequence_ - 1; }
  // Of the messages that are known to be published, and have not been taken.
  [[nodiscard]] uint64_t get_pending_count() const;
  [[nodiscard]] bool is_start_known() const { return is_start_known_; }
  // Whether the subscription may cover messages that have not been released.
  [[nodiscard]] bool expects_messages() const { return request_time_ != kNever && !is_finished(); }
  // Every message that was captured up to this time has been taken. It is kDistantPast at first.
  [[nodiscard]] TimePoint get_complete_time() const { return complete_time_; }
  // When a lost message was last released.
  [[nodiscard]] TimePoint get_loss_time() const { return loss_time_; }

 private:
  struct Entry {
    CaptureTiming timing;
    bool is_private = false;
    DataFragments fragments;
    TimePoint request_time = kDistantPast;
  };

  // `next_sequence` is that of a message that the subscription covers.
  void record_arrival(TimePoint now, uint64_t next_sequence, uint64_t published_sequence);
  void receive_start(TimePoint now, const DataGap& gap);
  // Removes what precedes next_sequence_.
  void remove_passed_entries();
  void release_messages(TimePoint now);
  // The message or gap at next_sequence_, if it is known.
  std::optional<DataMessage> extract_next_message(TimePoint now);
  [[nodiscard]] const DataGap* find_gap(uint64_t sequence) const;
  [[nodiscard]] bool is_expired(TimePoint now) const { return now >= expiry_time_; }
  [[nodiscard]] bool is_end_known() const { return final_end_sequence_ >= end_sequence_; }
  [[nodiscard]] bool is_finished() const {
    return is_start_known_ && is_end_known() && next_sequence_ == end_sequence_;
  }

  DataTrackDescriptor descriptor_;
  TimePoint subscription_time_;
  uint64_t min_sequence_;
  uint64_t window_size_;  // Only this many messages from next_sequence_ on are requested.

  bool has_live_route_ = true;
  bool is_start_known_ = false;
  Duration start_margin_ = 10ms;  // Added to the subscription's age. It doubles if an answer comes too late.
  Duration min_doubling_age_{};   // An answer with a lower age is to a request from before the last doubling.
  // The first message that is not released. Until is_start_known_, the subscription may start earlier.
  uint64_t next_sequence_ = kMaxDataSequence;
  TimePoint next_sequence_time_ =
      kNever;              // Until is_start_known_: every message before next_sequence_ was published by then.
  uint64_t end_sequence_;  // Follows the newest message that is known to be published.
  // Follows the epoch's last message, or is 0. It is obsolete once a stalled publisher continues.
  uint64_t final_end_sequence_ = 0;
  std::map<uint64_t, Entry> entries_;
  std::map<uint64_t, DataGap> gaps_;  // By end_sequence; at most window_size_.
  std::deque<std::pair<TimePoint, DataMessage>> released_;
  size_t entry_byte_count_ = 0;  // Of the payloads.
  size_t released_byte_count_ = 0;

  std::optional<IdleReport> report_;
  TimePoint arrival_time_ = kDistantPast;  // Of the newest packet, idle report or change of the listing.
  TimePoint expiry_time_ = kDistantPast;
  TimePoint request_time_ = kNever;
  TimePoint start_request_time_ = kDistantPast;
  TimePoint complete_time_ = kDistantPast;
  TimePoint last_capture_time_ = kDistantPast;  // Of the messages that were taken.
  TimePoint loss_time_ = kDistantPast;
};

}  // namespace viewcast
