#include "core/wire/data_summary.h"

#include <algorithm>

#include "core/base/error.h"

namespace viewcast {

void DataSummary::add_packet(const DataPacket& packet) {
  const TimePoint max_capture_time = packet.capture_time + packet.clock_error;
  if (const std::optional<IdleReportPayload> report = parse_idle_report(packet)) {
    add_hole(report->last_sequence, packet.last_private_sequence, max_capture_time);
  } else if (packet.sequence > 0) {
    add_hole(packet.sequence - 1, packet.last_private_sequence, max_capture_time);
    append_messages(packet.sequence, max_capture_time, packet.is_private, /*is_hole=*/false);
  }
}

void DataSummary::add_hole(uint64_t last_sequence, uint64_t last_private_sequence, TimePoint max_capture_time) {
  append_messages(std::min(last_sequence, last_private_sequence), max_capture_time, /*is_private=*/true,
                  /*is_hole=*/true);
  append_messages(last_sequence, max_capture_time, /*is_private=*/false, /*is_hole=*/true);
}

void DataSummary::append_messages(uint64_t last_sequence, TimePoint capture_time, bool is_private, bool is_hole) {
  const uint64_t first_sequence = get_last_sequence() + 1;
  if (last_sequence < first_sequence) return;
  if (!spans_.empty()) capture_time = std::max(capture_time, spans_.back().last_capture_time);
  if (spans_.empty() || spans_.back().is_private != is_private || spans_.back().is_hole != is_hole ||
      capture_time > spans_.back().first_capture_time + kMaxSpanDuration) {
    if (spans_.size() == kMaxSpanCount) spans_.pop_front();
    spans_.push_back({.first_sequence = first_sequence,
                      .first_capture_time = capture_time,
                      .is_private = is_private,
                      .is_hole = is_hole});
  }
  spans_.back().end_sequence = last_sequence + 1;
  spans_.back().last_capture_time = capture_time;
  if (is_private) last_private_sequence_ = last_sequence;
}

DataSummary::Start DataSummary::find_start(TimePoint capture_time) const {
  const auto span = std::ranges::lower_bound(spans_, capture_time, {}, &Span::last_capture_time);
  return span != spans_.end() ? Start{span->first_sequence, span->is_hole} : Start{get_last_sequence() + 1};
}

void DataSummary::classify_gap(DataGap& gap, bool is_outside) const {
  VIEWCAST_ASSERT(gap.reason == DataGapReason::kLost);
  const auto first_span = std::ranges::upper_bound(spans_, gap.first_sequence, {}, &Span::end_sequence);
  if (first_span == spans_.end()) return;
  const auto is_withheld = [is_outside](const Span& span) { return span.is_private && is_outside; };
  const auto end_span = std::find_if(first_span, spans_.end(),
                                     [&](const Span& span) { return is_withheld(span) != is_withheld(*first_span); });
  gap.end_sequence = std::min(gap.end_sequence, std::prev(end_span)->end_sequence);
  if (is_withheld(*first_span)) gap.reason = DataGapReason::kWithheld;
}

}  // namespace viewcast
