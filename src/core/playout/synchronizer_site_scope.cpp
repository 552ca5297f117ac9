// The windows of a tick with SyncScope::kSite, if a ranked camera is slower than the ticks.
//
// Such a camera captures at any phase, so no fixed window suits it. A frame that is left out of an instant stays
// deliverable if it was provably captured after one of the instant's frames. Two rules ensure that:
//
// 1. Each stream's window extends past the tick's earliest frame by at least the clock error between the two.
// 2. A frame that is too far from an earlier frame of the tick to share its instant is *deferred*: it stays queued for
//    the next instant. The faster streams of one site are deferred together.
//
// A frame is also deferred if it is expected to arrive after the tick's earliest frame has expired.
//
// For example, a site's frames at 0, 22 and 45 ms give an instant with the first two. The next instant holds the third.
#include <algorithm>

#include "core/playout/synchronizer.h"

namespace viewcast {
namespace {

using StreamList = std::vector<const PlayoutStream*>;

TimePoint get_head_time(const PlayoutStream* stream) {
  return stream->buffer.get_head()->capture_time;
}

// By how much a capture of `stream` must follow `earlier` to be provably later; 0 if the stream has had no frame.
Duration measure_order_error(const CaptureTiming& earlier, const PlayoutStream& stream) {
  const QueuedFrame* head = stream.buffer.get_head();
  const auto& last_frame = stream.reporter.get_record().last_frame;
  if (head == nullptr && !last_frame) return 0us;
  const CaptureSpread spread = measure_spread(earlier, head != nullptr ? head->timing : last_frame->timing);
  return spread.worst_case - std::chrono::abs(spread.estimate);
}

bool is_faster_stream_of(const PlayoutStream* stream, SiteId site) {
  return stream->buffer.get_stream().site == site && !stream->buffer.is_slower_than_ticks();
}

bool are_deferred_together(const PlayoutStream* first, const PlayoutStream* second) {
  const SiteId site = first->buffer.get_stream().site;
  return first == second || (is_faster_stream_of(first, site) && is_faster_stream_of(second, site));
}

// Of the oldest queued frame, or an estimate for the frame after the last delivered or dropped one.
TimePoint get_next_capture_time(const StreamBuffer& buffer) {
  const QueuedFrame* head = buffer.get_head();
  const TimePoint expected_time = buffer.get_consumed_capture_time() + buffer.get_period();
  return head != nullptr && head->capture_time < expected_time + (buffer.get_period() / 2) ? head->capture_time
                                                                                           : expected_time;
}

}  // namespace

std::vector<const PlayoutStream*> Synchronizer::list_deliverable_streams(const Tick& tick,
                                                                         PlayoutStreams streams) const {
  StreamList deliverable;
  for (const PlayoutStream* stream : streams) {
    if (has_frame(tick, stream->buffer) && stream->buffer.is_head_decodable()) deliverable.push_back(stream);
  }
  std::ranges::stable_sort(deliverable, {}, get_head_time);
  return deliverable;
}

TimePoint Synchronizer::get_min_window_end(const PlayoutFrame& first_frame, const PlayoutStream& stream) const {
  // With a larger error, some frames neither fit the window between two sites nor are provably later.
  const Duration max_error = (kSyncWindow + settings_.space_period) / 2;
  const Duration jitter = settings_.space_period / kGroupOverlapDivisor;
  return first_frame.capture_time + std::min(measure_order_error(first_frame.timing, stream) + jitter, max_error);
}

void Synchronizer::defer_streams(Tick& tick, const PlayoutStream* stream, TimePoint first_time, TimePoint last_time,
                                 PlayoutStreams streams) const {
  // StreamBuffer::can_have_captured allows a quarter of a period of jitter.
  const TimePoint end = first_time - (settings_.tick_period / 4);
  for (const PlayoutStream* other : streams) {
    if (are_deferred_together(stream, other))
      tick.stream_windows[other->buffer.get_stream()] = {.end = end, .is_deferred = true};
  }
  if (!stream->buffer.is_slower_than_ticks())
    tick.deferred_group_centers[get_group(stream->buffer.get_stream())] = first_time + ((last_time - first_time) / 2);
}

void Synchronizer::defer_trailing_frames(Tick& tick, PlayoutStreams streams) const {
  const StreamList deliverable = list_deliverable_streams(tick, streams);
  if (deliverable.empty()) return;
  const QueuedFrame& first_frame = *deliverable.front()->buffer.get_head();
  const TimePoint arrival_limit = first_frame.get_expiry_time(settings_.deadline) - kSchedulingMargin;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    if (buffer.is_excluded() || !buffer.can_have_captured(get_window_end(tick, buffer)) ||
        get_next_capture_time(buffer) + buffer.get_latency(first_frame.arrival_time) <= arrival_limit)
      continue;
    TimePoint first_time = kNever;
    TimePoint last_time = kDistantPast;
    for (const PlayoutStream* other : streams) {
      const bool is_silent = other != stream && other->reporter.is_refused() && other->buffer.get_head() == nullptr;
      if (is_silent || !are_deferred_together(stream, other)) continue;
      first_time = std::min(first_time, get_next_capture_time(other->buffer));
      last_time = std::max(last_time, get_next_capture_time(other->buffer));
    }
    const bool is_same_capture =
        buffer.get_stream().site == first_frame.stream.site && last_time - first_frame.capture_time < kSyncWindow;
    if (!is_same_capture && first_time > get_min_window_end(first_frame, *stream))
      defer_streams(tick, stream, first_time, last_time, streams);
  }
}

void Synchronizer::set_stream_windows(Tick& tick, PlayoutStreams streams) const {
  const StreamList deliverable = list_deliverable_streams(tick, streams);
  if (deliverable.empty()) return;
  const QueuedFrame& first_frame = *deliverable.front()->buffer.get_head();
  const Duration period = settings_.tick_period;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    TimePoint end = get_window_end(tick.end, buffer);
    const auto is_next_frame_near = [&](const PlayoutStream* other) {
      return is_faster_stream_of(other, buffer.get_stream().site) && other->buffer.is_delivered_until(end) &&
             other->buffer.get_delivered_capture_time() + period < get_min_window_end(first_frame, *other);
    };
    if (buffer.is_slower_than_ticks()) {
      end = std::clamp(end, first_frame.capture_time + (period / 2), first_frame.capture_time + period);
      end = std::max(end, get_min_window_end(first_frame, *stream));
    } else if (find_phase(buffer) == nullptr) {
      end = std::max(end, get_min_window_end(first_frame, *stream));
    } else if (std::ranges::any_of(streams, is_next_frame_near)) {
      end += period;  // move_boundary_to_largest_gap has left this site out of the tick.
    }
    tick.stream_windows[buffer.get_stream()] = {.end = end};
  }
  // Slower cameras that capture together with their site's earliest frame share its instant.
  const StreamList extended = list_deliverable_streams(tick, streams);
  for (const PlayoutStream* stream : streams) {
    const StreamId stream_id = stream->buffer.get_stream();
    const auto first_of_site = std::ranges::find(
        extended, stream_id.site, [](const PlayoutStream* other) { return other->buffer.get_stream().site; });
    if (first_of_site == extended.end() || !stream->buffer.is_slower_than_ticks()) continue;
    TimePoint& end = tick.stream_windows[stream_id].end;
    end = std::max(end, get_head_time(*first_of_site) + std::min(kSyncWindow, period / 2));
  }
}

void Synchronizer::defer_conflicting_frames(Tick& tick, PlayoutStreams streams) const {
  const StreamList deliverable = list_deliverable_streams(tick, streams);
  // A faster camera that is off its rig's phase would conflict in every tick, so the planner refuses it.
  const auto is_off_phase = [&](const PlayoutStream* stream) {
    if (stream->buffer.is_slower_than_ticks() || stream->reporter.get_sync_failure_count() == 0) return false;
    return std::ranges::any_of(deliverable, [&](const PlayoutStream* other) {
      return is_faster_stream_of(other, stream->buffer.get_stream().site) &&
             other->reporter.get_sync_failure_count() == 0 &&
             check_window(*stream, *other).reason != RefusalReason::kNone;
    });
  };
  StreamList candidates = deliverable;
  std::erase_if(candidates, is_off_phase);
  StreamList accepted;
  const auto has_conflict = [&](const PlayoutStream* stream) {
    return std::ranges::any_of(accepted, [&](const PlayoutStream* other) {
      return check_window(*stream, *other).reason != RefusalReason::kNone;
    });
  };
  const auto is_provably_later = [&](const PlayoutStream* stream) {
    return std::ranges::any_of(accepted, [&](const PlayoutStream* other) {
      return measure_spread(other->buffer.get_head()->timing, stream->buffer.get_head()->timing).is_ascending();
    });
  };
  while (!candidates.empty()) {
    const PlayoutStream* first = candidates.front();
    const auto is_member = [first](const PlayoutStream* stream) { return are_deferred_together(first, stream); };
    StreamList members;
    std::ranges::copy_if(candidates, std::back_inserter(members), is_member);
    std::erase_if(candidates, is_member);
    if (std::ranges::none_of(members, has_conflict) || !std::ranges::all_of(members, is_provably_later)) {
      accepted.insert(accepted.end(), members.begin(), members.end());
      continue;
    }
    defer_streams(tick, first, get_head_time(first), get_head_time(members.back()), streams);
  }
}

void Synchronizer::record_stream_positions(const Tick& tick, PlayoutStreams delivered) {
  stream_positions_.clear();
  for (const auto& [stream, window] : tick.stream_windows) stream_positions_[stream] = window.end;
  for (const PlayoutStream* stream : delivered) {
    const auto entry = stream_positions_.find(stream->buffer.get_stream());
    // An extended window may also hold the stream's next frame.
    if (entry != stream_positions_.end()) entry->second = get_head_time(stream) + (stream->buffer.get_period() / 2);
  }
}

}  // namespace viewcast
