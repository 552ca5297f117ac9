// A reliable subscription to one data track: a DataReliableBuffer for each epoch, in the order of the catalog.
// The messages of an epoch wait until every earlier one has been taken up to its last sequence number.
//
// Epochs can enter and leave the catalog during an outage. The subscription then follows the route's MergedDataEpoch,
// from the end of the messages that it knows, and so gets a gap for them.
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
  // Two routes, each with a running and a merged epoch. Past this, the oldest epoch is forgotten. No catalog lists that
  // one any more, so it cannot start again.
  static constexpr size_t kMaxEpochCount = 2 * (kMaxEndedEpochCount + 2);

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
  [[nodiscard]] TimePoint get_loss_time() const;
  [[nodiscard]] DataProgress get_progress() const;

 private:
  using Buffers = std::deque<DataReliableBuffer>;

  Buffers::iterator find_buffer(uint32_t epoch);
  // The first sequence number of the route's merged epoch that no earlier route has listed, or 0 without one.
  uint64_t find_missed_sequence(const DataRoute& route);
  void record_merged_epoch(TimePoint now, const DataRoute& route, uint64_t missed_sequence);
  // The index of the first buffer for which all later ones wait, or the count of all.
  [[nodiscard]] size_t find_current_index() const;

  TimePoint start_time_;
  std::optional<uint32_t> running_epoch_;
  Duration route_delay_{};
  Buffers buffers_;
  // Of the last route.
  std::optional<MergedDataEpoch> merged_epoch_;
  std::vector<uint32_t> listed_epochs_;
};

}  // namespace viewcast
