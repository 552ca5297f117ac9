#include "core/viewer/data_reliable_buffer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/error.h"

namespace viewcast {
namespace {

size_t get_memory_size(const DataMessage& message) {
  return sizeof message + message.payload.size();
}

}  // namespace

// A window of 2 s of messages per round trip catches up on any route that meets a deadline.
DataReliableBuffer::DataReliableBuffer(const DataTrackDescriptor& descriptor, TimePoint subscription_time,
                                       uint64_t min_sequence)
    : descriptor_(descriptor),
      subscription_time_(subscription_time),
      min_sequence_(min_sequence),
      window_size_(std::max<uint64_t>(uint64_t{2} * descriptor.messages_per_second, kMaxRequestedMessageCount)),
      end_sequence_(min_sequence) {}

void DataReliableBuffer::record_arrival(TimePoint now, uint64_t next_sequence, uint64_t published_sequence) {
  arrival_time_ = now;
  expiry_time_ = std::max(expiry_time_, now + kDataLogDuration);
  request_time_ = std::min(request_time_, now + kDataReorderTimeout);
  end_sequence_ = std::max(end_sequence_, published_sequence + 1);
  if (is_start_known_) return;
  next_sequence_time_ = std::min(next_sequence_time_, now);
  next_sequence_ = std::min(next_sequence_, std::max(next_sequence, min_sequence_));
  is_start_known_ = next_sequence_ == min_sequence_;
}

void DataReliableBuffer::receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing) {
  const uint64_t sequence = packet.sequence;
  if (sequence == 0) return;
  record_arrival(now, sequence, sequence);
  const bool is_full = entry_byte_count_ + (entries_.size() * sizeof(Entry)) >= kMaxByteCount;
  if (sequence < next_sequence_ || (is_full && sequence >= next_sequence_ + window_size_)) return;
  Entry& entry = entries_[sequence];
  if (entry.fragments.get_received_mask() == 0) entry.timing = timing;
  entry.is_private |= packet.is_private;
  entry_byte_count_ -= entry.fragments.get_byte_count();
  entry.fragments.add_packet(std::move(packet));
  entry_byte_count_ += entry.fragments.get_byte_count();
  release_messages(now);
}

void DataReliableBuffer::receive_idle_report(TimePoint now, const IdleReport& report) {
  record_arrival(now, report.last_sequence + 1, report.last_sequence);
  report_ = report;
  release_messages(now);
}

void DataReliableBuffer::record_listing(TimePoint now, bool has_live_route) {
  has_live_route_ = has_live_route;
  final_end_sequence_ = 0;
  expiry_time_ = kNever;
  if (request_time_ != kNever) return;
  arrival_time_ = now;
  request_time_ = now + kDataReorderTimeout;
}

void DataReliableBuffer::receive_end(TimePoint now, uint64_t last_sequence, std::optional<Duration> min_age) {
  const bool is_past_min_sequence = is_start_known_ && next_sequence_ > min_sequence_;
  if (min_age && *min_age >= now - subscription_time_ && last_sequence >= min_sequence_ && !is_past_min_sequence) {
    next_sequence_ = min_sequence_ = last_sequence + 1;
    remove_passed_entries();
  }
  record_arrival(now, last_sequence + 1, last_sequence);
  final_end_sequence_ = std::max(final_end_sequence_, last_sequence + 1);
  expiry_time_ = kNever;
  release_messages(now);
}

void DataReliableBuffer::record_unlisting(TimePoint now) {
  if (expiry_time_ == kNever) expiry_time_ = now + kDataLogDuration;
}

void DataReliableBuffer::receive_gap(TimePoint now, const DataGap& gap) {
  if (gap.reason != DataGapReason::kBeforeSubscription) {
    // A gap without an end says nothing about what a stalled publisher sends later.
    const bool is_unbounded = gap.end_sequence == kMaxDataSequence;
    if (is_unbounded && gap.first_sequence <= end_sequence_) final_end_sequence_ = end_sequence_;
    const uint64_t end_sequence = is_unbounded ? end_sequence_ : gap.end_sequence;
    // Without live packets, nothing else shows that these messages were published.
    if (!is_end_known()) end_sequence_ = std::max(end_sequence_, end_sequence);
    if (gap.first_sequence < end_sequence) {
      DataGap& stored_gap = gaps_.try_emplace(end_sequence, gap).first->second;
      if (gap.first_sequence < stored_gap.first_sequence) stored_gap = gap;
      stored_gap.end_sequence = end_sequence;
    }
    if (gaps_.size() > window_size_) gaps_.erase(std::prev(gaps_.end()));
  } else if (!is_start_known_) {
    receive_start(now, gap);
  }
  request_time_ = now;
  release_messages(now);
}

// The answer was made before `now`, so the messages that it excludes were captured before now - gap.min_age. If that
// is after the subscription's start, the exchange took longer than the hops' estimates, and the answer proves nothing.
void DataReliableBuffer::receive_start(TimePoint now, const DataGap& gap) {
  next_sequence_ = std::min(next_sequence_, std::max(gap.end_sequence, min_sequence_));
  next_sequence_time_ = std::min(next_sequence_time_, now);
  is_start_known_ = gap.end_sequence <= min_sequence_ || gap.min_age >= now - subscription_time_;
  end_sequence_ = std::max(end_sequence_, next_sequence_);
  if (is_start_known_ || gap.min_age < min_doubling_age_) return;
  start_margin_ = std::min(2 * start_margin_, kDataLogDuration);
  min_doubling_age_ = now - subscription_time_ + start_margin_;
  start_request_time_ = kDistantPast;
}

void DataReliableBuffer::assume_earliest_start(TimePoint now) {
  if (is_start_known_ || !is_expired(now) || next_sequence_ > end_sequence_) return;
  const double duration_s = to_seconds(next_sequence_time_ - subscription_time_ + kMaxDataBurst);
  const auto max_count = static_cast<uint64_t>(std::ceil(duration_s * descriptor_.messages_per_second));
  next_sequence_ -= std::min(max_count, next_sequence_ - min_sequence_);
  is_start_known_ = true;
  release_messages(now);
}

DataMessage DataReliableBuffer::abandon_messages(TimePoint now) {
  expiry_time_ = now;
  assume_earliest_start(now);
  DataMessage gap{.epoch = descriptor_.epoch, .sequence = end_sequence_ - get_pending_count()};
  gap.gap_message_count = get_pending_count();
  return gap;
}

const DataGap* DataReliableBuffer::find_gap(uint64_t sequence) const {
  const auto gap = std::find_if(gaps_.upper_bound(sequence), gaps_.end(),
                                [sequence](const auto& entry) { return entry.second.first_sequence <= sequence; });
  return gap != gaps_.end() ? &gap->second : nullptr;
}

std::optional<DataMessage> DataReliableBuffer::extract_next_message(TimePoint now) {
  DataMessage message{.epoch = descriptor_.epoch, .sequence = next_sequence_};
  const auto complete_entry =
      std::ranges::find_if(entries_, [](const auto& entry) { return entry.second.fragments.is_complete(); });
  const uint64_t complete_sequence = complete_entry != entries_.end() ? complete_entry->first : end_sequence_;
  if (complete_sequence == next_sequence_) {
    message.timing = complete_entry->second.timing;
    message.is_private = complete_entry->second.is_private;
    message.payload = complete_entry->second.fragments.join_payloads();
  } else if (const DataGap* gap = find_gap(next_sequence_)) {
    message.gap_message_count = std::min(gap->end_sequence, complete_sequence) - next_sequence_;
    message.gap_reason = gap->reason;
  } else if (is_expired(now)) {
    message.gap_message_count = complete_sequence - next_sequence_;
  } else {
    return std::nullopt;
  }
  next_sequence_ = message.get_end_sequence();
  remove_passed_entries();
  return message;
}

void DataReliableBuffer::remove_passed_entries() {
  for (; !entries_.empty() && entries_.begin()->first < next_sequence_; entries_.erase(entries_.begin()))
    entry_byte_count_ -= entries_.begin()->second.fragments.get_byte_count();
  gaps_.erase(gaps_.begin(), gaps_.upper_bound(next_sequence_));
}

void DataReliableBuffer::release_messages(TimePoint now) {
  while (is_start_known_ && next_sequence_ < end_sequence_ && released_byte_count_ < kMaxByteCount) {
    std::optional<DataMessage> message = extract_next_message(now);
    if (!message) break;
    if (message->is_gap() && message->gap_reason == DataGapReason::kLost) loss_time_ = now;
    released_byte_count_ += get_memory_size(*message);
    released_.emplace_back(now, std::move(*message));
  }
  VIEWCAST_ASSERT(!is_start_known_ || next_sequence_ <= end_sequence_);
  if (is_start_known_ && report_ && report_->last_sequence < end_sequence_ - get_pending_count())
    complete_time_ = std::max(complete_time_, report_->complete_time);
}

DataMessage DataReliableBuffer::take_message(TimePoint now) {
  VIEWCAST_ASSERT(!released_.empty());
  DataMessage message = std::move(released_.front().second);
  released_.pop_front();
  released_byte_count_ -= get_memory_size(message);
  if (!message.is_gap()) {
    // Messages take different routes, whose translations of the capture time differ slightly.
    message.timing.capture_time = last_capture_time_ = std::max(last_capture_time_, message.timing.capture_time);
    // The next message may have the same capture time.
    complete_time_ = std::max(complete_time_, message.timing.earliest_time - 1us);
  }
  release_messages(now);
  return message;
}

uint64_t DataReliableBuffer::get_pending_count() const {
  return end_sequence_ -
         (released_.empty() ? std::min(next_sequence_, end_sequence_) : released_.front().second.sequence);
}

std::vector<DataRepairRequest> DataReliableBuffer::poll_requests(TimePoint now, Duration retry_interval) {
  if (now < request_time_) return {};
  if (is_expired(now) || is_finished()) {
    if (next_sequence_ < end_sequence_) assume_earliest_start(now);
    release_messages(now);
    request_time_ = kNever;
    return {};
  }
  const bool is_silent = now >= arrival_time_ + kIdleReportTimeout;
  request_time_ = (is_silent ? now : arrival_time_) + kIdleReportTimeout;
  // Returns whether a request that was last sent at send_time is due, and schedules its repetition.
  const auto poll_retry = [&](TimePoint& send_time) {
    const bool is_due = now >= send_time + retry_interval;
    if (is_due) send_time = now;
    if (!is_silent) request_time_ = std::min(request_time_, send_time + retry_interval);
    return is_due;
  };
  DataRepairRequest empty_request{.track = descriptor_.get_id(), .epoch = descriptor_.epoch};
  std::vector<DataRepairRequest> requests;
  if (!is_start_known_ && poll_retry(start_request_time_))
    requests.emplace_back(empty_request).subscription_age = now - subscription_time_ + start_margin_;
  const uint64_t end_sequence = end_sequence_ + ((is_silent || !has_live_route_) && !is_end_known() ? window_size_ : 0);
  for (uint64_t sequence = next_sequence_; sequence < std::min(end_sequence, next_sequence_ + window_size_);
       ++sequence) {
    if (find_gap(sequence) != nullptr) continue;
    Entry& entry = entries_[sequence];
    if (entry.fragments.is_complete() || !poll_retry(entry.request_time)) continue;
    if (requests.empty() || requests.back().messages.size() == kMaxRequestedMessageCount)
      requests.push_back(empty_request);
    requests.back().messages.push_back({sequence, entry.fragments.get_received_mask()});
  }
  return requests;
}

}  // namespace viewcast
