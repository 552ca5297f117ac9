// A reliable subscription to one data track: a DataReliableBuffer for each epoch, in the order of the catalog.
// The messages of an epoch wait until every earlier one has been taken up to its last sequence number.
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
  // Past this, the oldest epoch is forgotten. No catalog lists that one any more, so it cannot start again.
  static constexpr size_t kMaxEpochCount = 2 * kMaxEndedEpochCount;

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
  // The index of the first buffer for which all later ones wait, or the count of all.
  [[nodiscard]] size_t find_current_index() const;

  TimePoint start_time_;
  std::optional<uint32_t> running_epoch_;
  Duration route_delay_{};
  std::deque<DataReliableBuffer> buffers_;
};

}  // namespace viewcast
