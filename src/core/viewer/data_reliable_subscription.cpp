#include "core/viewer/data_reliable_subscription.h"

#include <algorithm>
#include <iterator>

#include "core/base/error.h"

namespace viewcast {
namespace {

// Beyond the route's round trip: for the subscriber's own hop, and for the queues of repairs.
constexpr Duration kRetryMargin = 300ms;

bool has_pending_messages(const DataReliableBuffer& buffer) {
  return buffer.get_pending_count() > 0;
}

}  // namespace

DataReliableBuffer& DataReliableSubscription::get_buffer(const DataTrackDescriptor& descriptor) {
  const auto buffer = std::ranges::find(buffers_, descriptor.epoch, &DataReliableBuffer::get_epoch);
  if (buffer != buffers_.end()) return *buffer;
  if (buffers_.size() == kMaxEpochCount) buffers_.pop_front();
  return buffers_.emplace_back(descriptor, start_time_);
}

void DataReliableSubscription::receive_gap(TimePoint now, const DataGap& gap) {
  const auto buffer = std::ranges::find(buffers_, gap.epoch, &DataReliableBuffer::get_epoch);
  if (buffer != buffers_.end()) buffer->receive_gap(now, gap);
}

std::vector<DataRepairRequest> DataReliableSubscription::poll_requests(TimePoint now) {
  std::vector<DataRepairRequest> requests;
  for (DataReliableBuffer& buffer : buffers_)
    std::ranges::move(buffer.poll_requests(now, (2 * route_delay_) + kRetryMargin), std::back_inserter(requests));
  return requests;
}

TimePoint DataReliableSubscription::get_request_time() const {
  TimePoint time = kNever;
  for (const DataReliableBuffer& buffer : buffers_) time = std::min(time, buffer.get_request_time());
  return time;
}

TimePoint DataReliableSubscription::get_release_time() const {
  const auto buffer = std::ranges::find_if(buffers_, has_pending_messages);
  return buffer != buffers_.end() ? buffer->get_release_time() : kNever;
}

DataMessage DataReliableSubscription::take_message(TimePoint now) {
  VIEWCAST_ASSERT(get_release_time() != kNever);
  return std::ranges::find_if(buffers_, has_pending_messages)->take_message(now);
}

TimePoint DataReliableSubscription::get_loss_time() const {
  TimePoint time = kDistantPast;
  for (const DataReliableBuffer& buffer : buffers_) time = std::max(time, buffer.get_loss_time());
  return time;
}

DataProgress DataReliableSubscription::get_progress() const {
  DataProgress progress;
  for (const DataReliableBuffer& buffer : buffers_) {
    if (progress.pending_message_count == 0)
      progress.complete_time = std::max(progress.complete_time, buffer.get_complete_time());
    progress.pending_message_count += buffer.get_pending_count();
  }
  return progress;
}

}  // namespace viewcast
