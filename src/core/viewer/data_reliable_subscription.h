// A reliable subscription to one data track: a DataReliableBuffer for each epoch, in the order of their first packets.
// The messages of a restarted publisher wait while an earlier epoch has pending messages.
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
  // Past this, the oldest epoch is forgotten.
  static constexpr size_t kMaxEpochCount = 32;

  explicit DataReliableSubscription(TimePoint start_time) : start_time_(start_time) {}

  // Creates the buffer of a new epoch. The caller must pass it a packet or an idle report.
  DataReliableBuffer& get_buffer(const DataTrackDescriptor& descriptor);
  void receive_gap(TimePoint now, const DataGap& gap);
  void set_route_delay(Duration delay) { route_delay_ = delay; }

  // These are as in DataReliableBuffer.
  std::vector<DataRepairRequest> poll_requests(TimePoint now);
  [[nodiscard]] TimePoint get_request_time() const;
  [[nodiscard]] TimePoint get_release_time() const;
  DataMessage take_message(TimePoint now);
  [[nodiscard]] TimePoint get_loss_time() const;
  [[nodiscard]] DataProgress get_progress() const;

 private:
  TimePoint start_time_;
  Duration route_delay_{};
  std::deque<DataReliableBuffer> buffers_;
};

}  // namespace viewcast
