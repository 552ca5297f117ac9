#include "core/viewer/data_reliable_subscription.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "core/base/error.h"

namespace viewcast {
namespace {

// Beyond the route's round trip: for the subscriber's own hop, and for the queues of repairs.
constexpr Duration kRetryMargin = 300ms;

}  // namespace

DataReliableSubscription::Buffers::iterator DataReliableSubscription::find_buffer(uint32_t epoch) {
  return std::ranges::find(buffers_, epoch, &DataReliableBuffer::get_epoch);
}

DataReliableBuffer& DataReliableSubscription::get_buffer(const DataTrackDescriptor& descriptor) {
  const auto buffer = find_buffer(descriptor.epoch);
  if (buffer != buffers_.end()) return *buffer;
  return buffers_.emplace_back(descriptor, start_time_, find_removed_end(descriptor.epoch).value_or(1));
}

std::optional<uint64_t> DataReliableSubscription::find_removed_end(uint32_t epoch) const {
  const auto entry = std::ranges::find(removed_epochs_, epoch, &RemovedEpoch::epoch);
  return entry != removed_epochs_.end() ? std::optional(entry->end_sequence) : std::nullopt;
}

void DataReliableSubscription::remove_buffer(const Buffers::iterator& buffer) {
  if (buffer->is_start_known()) removed_epochs_.push_front({buffer->get_epoch(), buffer->get_last_sequence() + 1});
  if (removed_epochs_.size() > kMaxRemovedEpochCount) removed_epochs_.pop_back();
  buffers_.erase(buffer);
}

void DataReliableSubscription::remove_old_buffers(TimePoint now) {
  size_t backlog_count = 0;
  size_t backlog_byte_count = 0;
  while (backlog_count + kMaxEpochCount < buffers_.size()) {
    const auto buffer = buffers_.begin() + static_cast<ptrdiff_t>(backlog_count);
    if (buffer->get_pending_count() > 0 || buffer->expects_messages()) {
      ++backlog_count;
      backlog_byte_count += buffer->get_byte_count();
    } else {
      remove_buffer(buffer);
    }
  }
  for (; backlog_count > kMaxBacklogEpochCount || backlog_byte_count > kMaxBacklogByteCount; --backlog_count) {
    DataReliableBuffer& buffer = buffers_.front();
    backlog_byte_count -= buffer.get_byte_count();
    DataMessage gap = buffer.abandon_messages(now);
    if (overflow_gap_) {
      overflow_gap_->message.gap_message_count += gap.gap_message_count;
    } else if (gap.is_gap()) {
      overflow_gap_ = {buffer.get_descriptor(), std::move(gap)};
      overflow_time_ = now;
    }
    remove_buffer(buffers_.begin());
  }
}

void DataReliableSubscription::record_unlisting(TimePoint now) {
  running_epoch_.reset();
  for (DataReliableBuffer& buffer : buffers_) buffer.record_unlisting(now);
}

// Known epochs keep their order, because a relay's route may be older than one that has been seen.
void DataReliableSubscription::record_route(TimePoint now, const DataRoute& route, bool is_running) {
  route_delay_ = route.delay;
  const uint64_t missed_sequence = find_missed_sequence(route);
  if (is_running) {
    running_epoch_ = route.descriptor.epoch;
    get_buffer(route.descriptor)
        .record_listing(now, route.state == DataTrackState::kAvailable || route.state == DataTrackState::kOffAir);
  }
  auto successor = find_buffer(route.descriptor.epoch);
  for (const auto& [descriptor, last_sequence, min_age] : std::views::reverse(route.ended_epochs)) {
    const auto buffer = find_buffer(descriptor.epoch);
    if (buffer != buffers_.end()) {
      successor = buffer;
    } else {
      const std::optional<uint64_t> removed_end = find_removed_end(descriptor.epoch);
      if (removed_end && last_sequence < *removed_end) continue;
      successor = buffers_.emplace(successor, descriptor, start_time_, removed_end.value_or(1));
    }
    successor->receive_end(now, last_sequence, min_age);
  }
  record_merged_epoch(now, route, missed_sequence);
  remove_old_buffers(now);
}

uint64_t DataReliableSubscription::find_missed_sequence(const DataRoute& route) {
  if (!route.merged_epoch) return 0;
  const auto& [descriptor, last_sequence, min_age] = route.merged_epoch->epoch;
  const uint32_t newest_epoch = route.merged_epoch->newest_epoch;
  // The route that listed an epoch has also accounted for all earlier ones.
  if (is_epoch_known(newest_epoch) || (merged_epoch_ && merged_epoch_->newest_epoch == newest_epoch) ||
      (!route.ended_epochs.empty() && is_epoch_known(route.ended_epochs.front().descriptor.epoch)))
    return 0;
  const bool has_same_id = merged_epoch_ && merged_epoch_->epoch.descriptor.epoch == descriptor.epoch;
  uint64_t known_count = has_same_id ? merged_epoch_->epoch.last_sequence : 0;
  if (known_count >= last_sequence) return 0;  // A relay's route is older.
  for (const uint32_t epoch : listed_epochs_) {
    if (const auto buffer = find_buffer(epoch); buffer != buffers_.end())
      known_count = std::min(known_count + buffer->get_last_sequence(), last_sequence - 1);
  }
  return known_count + 1;
}

void DataReliableSubscription::record_merged_epoch(TimePoint now, const DataRoute& route, uint64_t missed_sequence) {
  listed_epochs_.clear();
  for (const EndedDataEpoch& epoch : route.ended_epochs) listed_epochs_.push_back(epoch.descriptor.epoch);
  if (running_epoch_) listed_epochs_.push_back(*running_epoch_);
  merged_epoch_ = route.merged_epoch;
  if (!merged_epoch_) return;
  // An outage may have hidden the end of a known epoch.
  if (const auto newest = find_buffer(merged_epoch_->newest_epoch);
      newest != buffers_.end() && running_epoch_ != newest->get_epoch())
    newest->receive_end(now, merged_epoch_->newest_last_sequence, merged_epoch_->epoch.min_age);
  const auto& [descriptor, last_sequence, min_age] = merged_epoch_->epoch;
  auto buffer = find_buffer(descriptor.epoch);
  const bool is_known = buffer != buffers_.end();
  if (missed_sequence > 0 && !(is_known && (buffer->expects_messages() || buffer->get_pending_count() > 0))) {
    if (is_known) buffers_.erase(buffer);
    const auto successor = listed_epochs_.empty() ? buffers_.end() : find_buffer(listed_epochs_.front());
    buffer = buffers_.emplace(successor, descriptor, start_time_, missed_sequence);
  }
  if (buffer != buffers_.end())
    buffer->receive_end(now, missed_sequence > 0 ? last_sequence : buffer->get_last_sequence(), min_age);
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
  const auto buffer = find_buffer(gap.epoch);
  if (buffer != buffers_.end()) buffer->receive_gap(now, gap);
}

std::vector<DataRepairRequest> DataReliableSubscription::poll_requests(TimePoint now) {
  std::vector<DataRepairRequest> requests;
  for (DataReliableBuffer& buffer : buffers_)
    std::ranges::move(buffer.poll_requests(now, (2 * route_delay_) + kRetryMargin), std::back_inserter(requests));
  // An expired epoch no longer delays its successors, so its gap must precede their first message.
  bool is_successor_covered = false;
  for (DataReliableBuffer& buffer : std::views::reverse(buffers_)) {
    if (is_successor_covered) buffer.assume_earliest_start(now);
    is_successor_covered |= buffer.get_last_sequence() > 0 && buffer.get_pending_count() == buffer.get_last_sequence();
  }
  return requests;
}

TimePoint DataReliableSubscription::get_request_time() const {
  TimePoint time = kNever;
  for (const DataReliableBuffer& buffer : buffers_) time = std::min(time, buffer.get_request_time());
  return time;
}

TimePoint DataReliableSubscription::get_release_time() const {
  if (overflow_gap_) return overflow_time_;
  const size_t index = find_current_index();
  return index < buffers_.size() ? buffers_[index].get_release_time() : kNever;
}

DataMessage DataReliableSubscription::take_message(TimePoint now) {
  VIEWCAST_ASSERT(get_release_time() != kNever);
  if (std::optional<OverflowGap> gap = std::exchange(overflow_gap_, std::nullopt)) return std::move(gap->message);
  return buffers_[find_current_index()].take_message(now);
}

const DataTrackDescriptor& DataReliableSubscription::get_next_descriptor() const {
  return overflow_gap_ ? overflow_gap_->descriptor : buffers_.at(find_current_index()).get_descriptor();
}

TimePoint DataReliableSubscription::get_loss_time() const {
  TimePoint time = overflow_time_;
  for (const DataReliableBuffer& buffer : buffers_) time = std::max(time, buffer.get_loss_time());
  return time;
}

DataProgress DataReliableSubscription::get_progress() const {
  DataProgress progress;
  for (const DataReliableBuffer& buffer : buffers_) progress.pending_message_count += buffer.get_pending_count();
  if (overflow_gap_) {
    progress.pending_message_count += overflow_gap_->message.gap_message_count;
    return progress;
  }
  for (size_t index = 0, count = std::min(find_current_index() + 1, buffers_.size()); index < count; ++index)
    progress.complete_time = std::max(progress.complete_time, buffers_[index].get_complete_time());
  return progress;
}

}  // namespace viewcast
