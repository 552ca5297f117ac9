#include "core/playout/stream_entry.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

// The highest rank that is being delivered or is joining; null if there is none.
const PlayoutStream* find_top_stream(PlayoutStreams live_streams) {
  const PlayoutStream* top = nullptr;
  for (const PlayoutStream* stream : live_streams) {
    if (!stream->buffer.is_ranked() || stream->reporter.get_record().is_interrupted()) continue;
    if (top == nullptr || stream->buffer.get_weight() > top->buffer.get_weight()) top = stream;
  }
  return top;
}

// Whether the next frame of the slower camera `top` would not be provably later than an instant of planned_streams.
bool blocks_next_capture(const PlayoutStream& top, PlayoutStreams planned_streams) {
  const auto& last_frame = top.reporter.get_record().last_frame;
  if (!last_frame || !top.buffer.is_slower_than_ticks()) return false;
  const QueuedFrame* next_frame = top.buffer.get_head();
  const CaptureTiming& timing = next_frame != nullptr ? next_frame->timing : last_frame->timing;
  const Duration interval = next_frame != nullptr ? 0us : top.buffer.get_min_capture_interval();
  return std::ranges::all_of(planned_streams, [&](const PlayoutStream* stream) {
    const CaptureSpread spread = measure_spread(stream->buffer.get_head()->timing, timing);
    const Duration distance = spread.estimate + interval;
    return stream != &top && distance > 0us && distance <= spread.worst_case - std::chrono::abs(spread.estimate);
  });
}

// Whether planned_streams have all left the latest view, and the next frame of `joining`, if it is the awaited key
// frame, would not be provably later than their instant.
bool blocks_keyframe(const PlayoutStream& joining, const Tick& tick, PlayoutStreams planned_streams) {
  const StreamBuffer& buffer = joining.buffer;
  if (!buffer.is_ranked() || buffer.get_head() == nullptr || !buffer.awaits_keyframe() ||
      buffer.has_late_keyframes(tick.first_arrival_time))
    return false;
  return std::ranges::all_of(planned_streams, [&](const PlayoutStream* stream) {
    const CaptureSpread spread = measure_spread(stream->buffer.get_head()->timing, buffer.get_head()->timing);
    return !stream->buffer.is_ranked() &&
           spread.estimate + buffer.get_period() <= spread.worst_case - std::chrono::abs(spread.estimate);
  });
}

}  // namespace

bool can_skip_tick(const PlayoutStream& stream) {
  return !stream.buffer.awaits_keyframe() && !stream.buffer.is_slower_than_ticks();
}

bool EntryPause::check_tick(const Tick& tick, PlayoutStreams planned_streams, PlayoutStreams live_streams) {
  const PlayoutStream* top = find_top_stream(live_streams);
  const auto has_top_rank = [top](const PlayoutStream* stream) {
    return stream->buffer.is_ranked() && (top == nullptr || stream->buffer.get_weight() >= top->buffer.get_weight());
  };
  bool is_in_order = true;
  for (const PlayoutStream* stream : planned_streams | std::views::reverse) {
    const PlayoutFrame& frame = *stream->buffer.get_head();
    if (gate_.is_in_capture_order(frame)) {
      if (frame.stream == awaited_stream_) end_time_ = kDistantPast;
      continue;
    }
    is_in_order = false;
    if (can_skip_tick(*stream) || !has_top_rank(stream)) continue;
    awaited_stream_ = frame.stream;
    // This frame and the request for the next key frame each take at most the deadline.
    end_time_ = tick.end + (2 * settings_.deadline);
  }
  const auto is_awaited = [&](const PlayoutStream* stream) {
    return stream->buffer.get_stream() == awaited_stream_ && has_top_rank(stream);
  };
  if (!is_in_order || (tick.start < end_time_ && std::ranges::any_of(live_streams, is_awaited))) return true;
  const auto is_blocked = [&](const PlayoutStream* stream) { return blocks_keyframe(*stream, tick, planned_streams); };
  if (std::ranges::any_of(live_streams, is_blocked)) return true;
  return top != nullptr && top->buffer.is_between_captures(tick.end) && blocks_next_capture(*top, planned_streams);
}

}  // namespace viewcast
