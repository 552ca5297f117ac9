#include "core/wire/data_history.h"

#include <algorithm>

#include "core/base/error.h"

namespace viewcast {

void DataHistory::add_packet(const DataPacket& packet) {
  log_.add_packet(packet);
  if (packet.fragment_index > 0) return;
  VIEWCAST_ASSERT(packet.sequence == end_sequence_);
  if (spans_.empty() || spans_.back().is_private != packet.is_private ||
      packet.capture_time > spans_.back().first_capture_time + kMaxSpanDuration) {
    if (spans_.size() == kMaxSpanCount) spans_.pop_front();
    spans_.push_back({.first_sequence = packet.sequence,
                      .first_capture_time = packet.capture_time,
                      .is_private = packet.is_private});
  }
  spans_.back().end_sequence = ++end_sequence_;
  spans_.back().last_capture_time = packet.capture_time;
}

std::vector<DataRepair> DataHistory::answer_request(TimePoint now, DataRepairRequest request) const {
  std::vector<DataRepair> answers = log_.answer_request(now, request);
  if (request.subscription_age) {
    const auto span = std::ranges::lower_bound(spans_, now - *request.subscription_age, {}, &Span::last_capture_time);
    const uint64_t sequence = span != spans_.end() ? span->first_sequence : end_sequence_;
    answers.push_back(make_gap_repair(request, 1, sequence, DataGapReason::kBeforeSubscription));
  }
  const auto get_reason = [&request](const Span& span) {
    return span.is_private && request.is_from_outside ? DataGapReason::kWithheld : DataGapReason::kLost;
  };
  uint64_t gap_end_sequence = 0;
  for (const MissingDataMessage& message : request.messages) {
    if (message.sequence < gap_end_sequence || message.sequence >= end_sequence_) continue;
    auto span = std::ranges::upper_bound(spans_, message.sequence, {}, &Span::end_sequence);
    const DataGapReason reason = get_reason(*span);
    for (; span != spans_.end() && get_reason(*span) == reason; ++span) gap_end_sequence = span->end_sequence;
    if (reason == DataGapReason::kLost)
      gap_end_sequence = std::min(gap_end_sequence, log_.find_sequence_after(message.sequence));
    answers.push_back(make_gap_repair(request, message.sequence, gap_end_sequence, reason));
  }
  return answers;
}

}  // namespace viewcast
