// A reliable subscription to one data track: a DataReliableBuffer for each epoch, in the order of the catalog.
// The messages of an epoch wait until every earlier one has been taken up to its last sequence number.
//
// Epochs can enter and leave the catalog during an outage. The subscription then follows the route's MergedDataEpoch,
// from the end of the messages that it knows, and so gets a gap for them.
//
// Invariant: the removal of a buffer neither hides nor repeats a message. Its pending messages become a gap, and its
// position is kept, because a gateway that starts with an old file lists the epoch again.
#pragma once

#include "core/viewer/data_reliable_buffer.h"

namespace viewcast {

// As in DataReliableBuffer, over all epochs.
struct DataProgress {
  uint64_t pending_message_count = 0;
  TimePoint complete_time = kDistantPast;
};

class DataReliableSubscription {
 public:
  // Two routes, each with a running and a merged epoch. An older buffer stays only while it has or expects messages.
  static constexpr size_t kMaxEpochCount = 2 * (kMaxEndedEpochCount + 2);
  // Of those older buffers. Past either limit, the messages of the oldest are lost.
  static constexpr size_t kMaxBacklogEpochCount = 1024;
  static constexpr size_t kMaxBacklogByteCount = 4 * DataReliableBuffer::kMaxByteCount;
  // Enough for 25 publishers a second during the 10 minutes for which a site lists every epoch.
  static constexpr size_t kMaxRemovedEpochCount = 16384;

  explicit DataReliableSubscription(TimePoint start_time) : start_time_(start_time) {}

  // Creates the buffer of a new epoch.
  DataReliableBuffer& get_buffer(const DataTrackDescriptor& descriptor);
  void receive_gap(TimePoint now, const DataGap& gap);
  // For each new catalog, call the first function, and then the second with each route of the track.
  void record_unlisting(TimePoint now);
  void record_route(TimePoint now, const DataRoute& route, bool is_running);

  // These are as in DataReliableBuffer.
  std::vector<DataRepairRequest> poll_requests(TimePoint now);
  [[nodiscard]] TimePoint get_request_time() const;
  [[nodiscard]] TimePoint get_release_time() const;
  DataMessage take_message(TimePoint now);
  // Of the next result of take_message.
  [[nodiscard]] const DataTrackDescriptor& get_next_descriptor() const;
  [[nodiscard]] TimePoint get_loss_time() const;
  [[nodiscard]] DataProgress get_progress() const;

 private:
  using Buffers = std::deque<DataReliableBuffer>;
  struct RemovedEpoch {
    uint32_t epoch = 0;
    uint64_t end_sequence = 1;
  };
  // Starts in the first epoch that it covers, and counts the messages of all.
  struct OverflowGap {
    DataTrackDescriptor descriptor;
    DataMessage message;
  };

  Buffers::iterator find_buffer(uint32_t epoch);
  // Follows the messages that the removed buffers of `epoch` have accounted for. Null if none was removed.
  [[nodiscard]] std::optional<uint64_t> find_removed_end(uint32_t epoch) const;
  bool is_epoch_known(uint32_t epoch) { return find_buffer(epoch) != buffers_.end() || find_removed_end(epoch); }
  void remove_old_buffers(TimePoint now);
  void remove_buffer(const Buffers::iterator& buffer);
  // The first sequence number of the route's merged epoch that no earlier route has listed, or 0 without one.
  uint64_t find_missed_sequence(const DataRoute& route);
  void record_merged_epoch(TimePoint now, const DataRoute& route, uint64_t missed_sequence);
  // The index of the first buffer for which all later ones wait, or the count of all.
  [[nodiscard]] size_t find_current_index() const;

  TimePoint start_time_;
  std::optional<uint32_t> running_epoch_;
  Duration route_delay_{};
  Buffers buffers_;
  std::deque<RemovedEpoch> removed_epochs_;  // The newest first.
  std::optional<OverflowGap> overflow_gap_;  // Precedes buffers_.
  TimePoint overflow_time_ = kDistantPast;   // When the last overflow_gap_ began.
  // Of the last route.
  std::optional<MergedDataEpoch> merged_epoch_;
  std::vector<uint32_t> listed_epochs_;
};

}  // namespace viewcast
