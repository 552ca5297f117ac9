#include "core/viewer/data_reliable_subscription.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "core/base/error.h"

namespace viewcast {
namespace {

// Beyond the route's round trip: for the subscriber's own hop, and for the queues of repairs.
constexpr Duration kRetryMargin = 300ms;

}  // namespace

DataReliableBuffer& DataReliableSubscription::get_buffer(const DataTrackDescriptor& descriptor) {
  const auto buffer = std::ranges::find(buffers_, descriptor.epoch, &DataReliableBuffer::get_epoch);
  if (buffer != buffers_.end()) return *buffer;
  if (buffers_.size() == kMaxEpochCount) buffers_.pop_front();
  return buffers_.emplace_back(descriptor, start_time_);
}

void DataReliableSubscription::record_unlisting(TimePoint now) {
  running_epoch_.reset();
  for (DataReliableBuffer& buffer : buffers_) buffer.record_unlisting(now);
}

// Known epochs keep their order, because a relay's route may be older than one that has been seen.
void DataReliableSubscription::record_route(TimePoint now, const DataRoute& route, bool is_running) {
  route_delay_ = route.delay;
  if (is_running) {
    running_epoch_ = route.descriptor.epoch;
    get_buffer(route.descriptor)
        .record_listing(now, route.state == DataTrackState::kAvailable || route.state == DataTrackState::kOffAir);
  }
  auto successor = std::ranges::find(buffers_, route.descriptor.epoch, &DataReliableBuffer::get_epoch);
  for (const auto& [descriptor, last_sequence] : std::views::reverse(route.ended_epochs)) {
    const auto buffer = std::ranges::find(buffers_, descriptor.epoch, &DataReliableBuffer::get_epoch);
    successor = buffer != buffers_.end() ? buffer : buffers_.emplace(successor, descriptor, start_time_);
    successor->receive_end(now, last_sequence);
  }
  while (buffers_.size() > kMaxEpochCount) buffers_.pop_front();
}

size_t DataReliableSubscription::find_current_index() const {
  const auto is_current = [this](const DataReliableBuffer& buffer) {
    // A publisher that has continued after a stall may precede an epoch that ran meanwhile.
    const bool is_up_to_date = buffer.get_epoch() == running_epoch_ && buffer.is_start_known();
    return buffer.get_pending_count() > 0 || (buffer.expects_messages() && !is_up_to_date);
  };
  return static_cast<size_t>(std::ranges::find_if(buffers_, is_current) - buffers_.begin());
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
  const size_t index = find_current_index();
  return index < buffers_.size() ? buffers_[index].get_release_time() : kNever;
}

DataMessage DataReliableSubscription::take_message(TimePoint now) {
  VIEWCAST_ASSERT(get_release_time() != kNever);
  return buffers_[find_current_index()].take_message(now);
}

TimePoint DataReliableSubscription::get_loss_time() const {
  TimePoint time = kDistantPast;
  for (const DataReliableBuffer& buffer : buffers_) time = std::max(time, buffer.get_loss_time());
  return time;
}

DataProgress DataReliableSubscription::get_progress() const {
  DataProgress progress;
  for (const DataReliableBuffer& buffer : buffers_) progress.pending_message_count += buffer.get_pending_count();
  for (size_t index = 0, count = std::min(find_current_index() + 1, buffers_.size()); index < count; ++index)
    progress.complete_time = std::max(progress.complete_time, buffers_[index].get_complete_time());
  return progress;
}

}  // namespace viewcast
