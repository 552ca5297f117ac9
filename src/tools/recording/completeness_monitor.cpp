#include "tools/recording/completeness_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "tools/stream_io/view_log.h"

namespace viewcast::recording {

CompletenessMonitor::Gap CompletenessMonitor::Stream::get_longest_gap(TimePoint now) const {
  return now - gap_start_time > longest_closed_gap.duration ? Gap{now - gap_start_time, last_refusal}
                                                            : longest_closed_gap;
}

void CompletenessMonitor::record_event(TimePoint now, const viewcast_event& event) {
  if (event.type == VIEWCAST_EVENT_VIEW_SENT) {
    ranking_.clear();
    for (const char* name : std::span(event.ranking, event.ranking_length))
      ranking_.emplace_back(name, &get_stream(name));
  }
  if (event.type == VIEWCAST_EVENT_STREAM_STATUS && !is_between_captures(event)) record_status(now, event);
  for (const viewcast_frame& frame : std::span(event.frames, event.frame_count)) {
    Stream& stream = get_stream(frame.stream);
    ++frame_count_;
    ++stream.frame_count;
    if (1 + frame.upper_layer_count < frame.published_layer_count) ++stream.partial_frame_count;
  }
}

void CompletenessMonitor::record_status(TimePoint now, const viewcast_event& event) {
  Stream& stream = get_stream(event.stream);
  stream.longest_closed_gap = stream.get_longest_gap(now);
  const bool is_starting = event.reason == VIEWCAST_REASON_KEYFRAME && stream.frame_count == 0;
  const bool loses_frames = !event.is_granted && event.reason != VIEWCAST_REASON_OFFLINE && !is_starting;
  stream.gap_start_time = loses_frames ? std::min(stream.gap_start_time, now) : kNever;
  if (!event.is_granted) stream.last_refusal = format_refusal(event);
}

std::vector<std::string> CompletenessMonitor::describe_streams() const {
  std::vector<std::string> lines;
  for (const auto& [name, stream] : ranking_) {
    lines.push_back(fmt::format("{}: {} frames", name, stream->frame_count));
    if (stream->partial_frame_count > 0)
      lines.back() += fmt::format(", {} without all their layers", stream->partial_frame_count);
  }
  return lines;
}

std::vector<std::string> CompletenessMonitor::find_missing_streams(TimePoint now, Duration max_gap) const {
  std::vector<std::string> messages;
  if (ranking_.empty()) messages.emplace_back("the viewpoint ranks no stream");
  for (const auto& [name, stream] : ranking_) {
    if (stream->frame_count == 0) {
      messages.push_back(fmt::format("{} has no frame ({})", name,
                                     stream->last_refusal.empty() ? "still joining" : stream->last_refusal));
    } else if (const Gap gap = stream->get_longest_gap(now); gap.duration > max_gap) {
      messages.push_back(fmt::format("{} has a gap of {:.1f} s ({})", name, to_seconds(gap.duration), gap.refusal));
    }
  }
  return messages;
}

}  // namespace viewcast::recording
