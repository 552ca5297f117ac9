#include "core/viewer/data_buffer.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// A message that waits is released this long before its deadline, for the application to wake up.
constexpr Duration kWakeupMargin = 10ms;
// A wait that exceeds kDataReorderTimeout ends this long before the deadline, for an application that polls at 20 Hz.
constexpr Duration kPollMargin = 50ms;
// A message delays the next idle report by at most half an interval, and a missing report by a whole one.
constexpr Duration kMaxReportSpacing = kIdleReportInterval * 7 / 4;

// False for two messages of different publishers whose order is uncertain.
bool is_ascending(const DataMessage& first, const DataMessage& second) {
  return first.epoch == second.epoch ? first.sequence < second.sequence
                                     : measure_spread(first.timing, second.timing).is_ascending();
}

}  // namespace

void DataBuffer::receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing) {
  const DataMessage message{.epoch = packet.epoch, .sequence = packet.sequence, .timing = timing};
  if (last_message_ && !is_ascending(*last_message_, message)) return;
  auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.message.epoch == message.epoch && other.message.sequence == message.sequence;
  });
  if (entry == entries_.end()) {
    if (entries_.size() == kMaxMessageCount) entries_.pop_front();
    const auto next =
        std::ranges::find_if(entries_, [&](const Entry& other) { return is_ascending(message, other.message); });
    entry = entries_.insert(next, {.message = message, .last_private_sequence = packet.last_private_sequence});
  }
  entry->end_packet_number = std::max(entry->end_packet_number, packet.packet_number + 1);
  if (packet.preceding_packet_count > 0) {
    entry->first_forwarded_number =
        std::min(entry->first_forwarded_number, packet.packet_number - packet.preceding_packet_count);
  }
  entry->fragments.add_packet(std::move(packet));
  if (entry->fragments.is_complete()) entry->completion_time = std::min(entry->completion_time, now);
}

bool DataBuffer::detect_loss(TimePoint now, uint32_t epoch, uint64_t end_sequence, uint64_t last_private_sequence) {
  if (!checked_position_ || checked_position_->first != epoch) checked_position_ = {epoch, end_sequence - 1};
  uint64_t& checked_sequence = checked_position_->second;
  const bool has_loss = std::max(checked_sequence, last_private_sequence) < end_sequence - 1;
  checked_sequence = std::max(checked_sequence, end_sequence - 1);
  if (has_loss) loss_time_ = std::max(loss_time_, now);
  return has_loss;
}

void DataBuffer::record_idle_report(TimePoint now, const IdleReport& report) {
  // After an outage, which has also taken a report, a missing message shows nothing about the route's delay.
  const bool is_consecutive = report.time < std::exchange(last_report_time_, report.time) + kMaxReportSpacing;
  // take_message checks the messages up to the newest complete one.
  const bool has_last_message = std::ranges::any_of(entries_, [&report](const Entry& entry) {
    return entry.message.epoch == report.epoch && entry.message.sequence >= report.last_sequence &&
           entry.fragments.is_complete();
  });
  if (!has_last_message && detect_loss(now, report.epoch, report.last_sequence + 1, report.last_private_sequence) &&
      is_consecutive) {
    lateness_.record_arrival(now, /*is_late=*/true);
  }
  if (!report_ || report_->epoch != report.epoch || report_->last_sequence != report.last_sequence)
    report_ = Report{report.epoch, report.last_sequence, report.time, now};
}

std::deque<DataBuffer::Entry>::const_iterator DataBuffer::find_complete_entry() const {
  return std::ranges::find_if(entries_, [](const Entry& entry) { return entry.completion_time != kNever; });
}

TimePoint DataBuffer::get_copy_time(const Entry& entry) const {
  if (entry.first_forwarded_number <= end_packet_number_) return entry.completion_time;
  const DataMessage& message = entry.message;
  const TimePoint time = std::max(entry.completion_time + backup_lag_, message.timing.capture_time + last_latency_);
  if (!report_ || report_->epoch != message.epoch || report_->last_sequence + 1 != message.sequence) return time;
  return std::min(time, std::max(report_->receive_time + backup_lag_, report_->capture_time + last_latency_));
}

TimePoint DataBuffer::get_release_time(Duration deadline) const {
  const auto entry = find_complete_entry();
  if (entry == entries_.end()) return kNever;
  const DataMessage& message = entry->message;
  const bool follows_gap =
      last_message_ && last_message_->epoch == message.epoch && last_message_->sequence + 1 != message.sequence;
  const TimePoint expiry_time = message.timing.earliest_time + deadline;
  const TimePoint wait_end_time =
      std::clamp(get_copy_time(*entry) + kDataReorderTimeout, entry->completion_time,
                 std::max(entry->completion_time + kDataReorderTimeout, expiry_time - kPollMargin));
  const bool is_waiting = follows_gap && entries_.size() <= kMaxWaitingMessageCount;
  return std::min(is_waiting ? wait_end_time : entry->completion_time, expiry_time - kWakeupMargin);
}

std::optional<DataMessage> DataBuffer::take_message(TimePoint now, Duration deadline) {
  while (get_release_time(deadline) <= now) {
    entries_.erase(entries_.begin(), find_complete_entry());
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    DataMessage& message = entry.message;
    if (last_message_ && !is_ascending(*last_message_, message)) continue;
    // Copies take different routes, whose translations of the capture time differ slightly.
    if (last_message_) {
      message.timing.capture_time = std::max(message.timing.capture_time, last_message_->timing.capture_time);
    }
    last_message_ = message;
    end_packet_number_ = entry.end_packet_number;
    last_latency_ = entry.completion_time - message.timing.capture_time;
    detect_loss(entry.completion_time, message.epoch, message.sequence, entry.last_private_sequence);
    checked_position_ = {message.epoch, std::max(checked_position_.value().second, message.sequence)};
    const bool is_late = entry.completion_time > message.timing.earliest_time + deadline;
    lateness_.record_arrival(entry.completion_time, is_late);
    if (now > message.timing.earliest_time + deadline) {
      loss_time_ = now;
      continue;
    }
    message.payload = entry.fragments.join_payloads();
    return std::move(message);
  }
  return std::nullopt;
}

}  // namespace viewcast
