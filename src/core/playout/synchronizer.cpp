#include "core/playout/synchronizer.h"

#include <algorithm>

#include "core/base/error.h"

namespace viewcast {
namespace {

// Without instants for this long, the phase of the last one says nothing about the cameras.
constexpr Duration kPhaseLifetime = 1s;
// A camera that restarts, or whose offset changes, is back on the grid after this many frames.
constexpr int kMaxTransientFailureCount = 2;
// A stream that stands refused for its phase needs this much of the window to spare, so that the noise of the clock
// estimates does not flip the status of a rig that drifts along the window's edge.
constexpr Duration kWindowHysteresis = 500us;
// A stream that has fitted for this long is not within that noise.
constexpr Duration kHysteresisLifetime = 2s;
// A frame should arrive this long before its instant expires, to allow for jitter and the application's wake-up.
constexpr Duration kArrivalMargin = 15ms;
// A boundary that favours a lower rank leaves this margin, which also covers an application that polls at 30 Hz.
constexpr Duration kHigherRankMargin = 50ms;
// The boundary moves for a distant site only if that gains more time than this.
constexpr Duration kOverrunHysteresis = 5ms;

struct CaptureRange {
  TimePoint first = kNever;
  TimePoint last = kDistantPast;

  void add_time(TimePoint time) {
    first = std::min(first, time);
    last = std::max(last, time);
  }
  [[nodiscard]] TimePoint get_center() const { return first + ((last - first) / 2); }
};

// By site, of the oldest frames of those `streams` that have the ticks' rate.
std::map<StreamId, CaptureRange> measure_tick_rate_ranges(PlayoutStreams streams) {
  std::map<StreamId, CaptureRange> ranges;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    if (!buffer.is_slower_than_ticks() && !buffer.is_faster_than_ticks())
      ranges[{.site = buffer.get_stream().site}].add_time(buffer.get_head()->capture_time);
  }
  return ranges;
}

// The middle of those ranges; empty if there is none.
std::optional<TimePoint> find_tick_rate_center(PlayoutStreams streams) {
  CaptureRange range;
  for (const auto& [group, site_range] : measure_tick_rate_ranges(streams)) {
    range.add_time(site_range.first);
    range.add_time(site_range.last);
  }
  return range.first == kNever ? std::nullopt : std::optional(range.get_center());
}

// Of two sites that are equally coarse, a remote one is named.
SiteId find_coarser_site(const CaptureTiming& first, const CaptureTiming& second) {
  const auto get_coarseness = [](const CaptureTiming& timing) {
    return std::pair(timing.reference_interval ? timing.reference_interval->get_error() : Duration::max(),
                     !timing.is_local);
  };
  return std::ranges::max(first, second, {}, get_coarseness).site;
}

// In [0, period).
Duration wrap_phase(Duration phase, Duration period) {
  return ((phase % period) + period) % period;
}

}  // namespace

RefusalDetail describe_clock_error(const CaptureTiming& first, const CaptureTiming& second) {
  const CaptureSpread spread = measure_spread(first, second);
  RefusalDetail detail = RefusalDetail::make_clock_error(find_coarser_site(first, second),
                                                         spread.worst_case - std::chrono::abs(spread.estimate));
  if (first.site != second.site) detail.peer_site = detail.site == first.site ? second.site : first.site;
  return detail;
}

StreamId Synchronizer::get_group(StreamId stream) const {
  return settings_.sync_scope == SyncScope::kSite ? StreamId{.site = stream.site} : stream;
}

const Synchronizer::GroupPhase* Synchronizer::find_phase(const StreamBuffer& buffer) const {
  const auto entry = phases_.find(get_group(buffer.get_stream()));
  return entry == phases_.end() ? nullptr : &entry->second;
}

TimePoint Synchronizer::get_window_end(TimePoint tick_end, const StreamBuffer& buffer) const {
  const GroupPhase* phase = find_phase(buffer);
  if (phase == nullptr) return tick_end;
  return tick_end + phase->offset +
         (buffer.is_slower_than_ticks() ? 0us : settings_.tick_period / kGroupOverlapDivisor);
}

TimePoint Synchronizer::get_window_end(const Tick& tick, const StreamBuffer& buffer) const {
  const auto entry = tick.stream_windows.find(buffer.get_stream());
  if (entry != tick.stream_windows.end()) return entry->second.end;
  return std::min(get_window_end(tick.end, buffer), tick.split_time);
}

TimePoint Synchronizer::get_window_start(const StreamBuffer& buffer) const {
  const GroupPhase* phase = find_phase(buffer);
  const Duration period = settings_.tick_period;
  TimePoint center = position_ + (period / 2);
  if (phase != nullptr) center = std::max(center + phase->offset, phase->resume_center);
  // Of a faster camera's frames, a tick takes the one nearest to its centre.
  const Duration frame_period = std::min(period, buffer.get_period());
  if (phase != nullptr && phase->follows_tick_rate_streams && buffer.is_faster_than_ticks())
    return center - (frame_period / 2);
  const TimePoint position = center - (frame_period / 2) - (frame_period / kGroupOverlapDivisor);
  if (phase != nullptr) return position;
  // The ticks follow the faster streams, so a slower camera's frame may lie between the last tick and the next.
  if (buffer.is_slower_than_ticks()) return std::min(position_, last_tick_end_);
  // A new site's first frame may lie between the last tick and the next, whose centre has moved.
  const bool is_per_site = settings_.sync_scope == SyncScope::kSite;
  return std::max(position, is_per_site ? std::min(position_, last_tick_end_) : position_);
}

TimePoint Synchronizer::get_position(const StreamBuffer& buffer) const {
  const auto entry = stream_positions_.find(buffer.get_stream());
  if (entry != stream_positions_.end() && buffer.is_slower_than_ticks()) return entry->second;
  if (entry != stream_positions_.end() && is_tick_continued_) return std::max(entry->second, get_window_start(buffer));
  const TimePoint window_start = get_window_start(buffer);
  if (split_time_) return buffer.is_slower_than_ticks() ? *split_time_ : std::max(*split_time_, window_start);
  // Two selected exposures of a slower camera can lie in one tick. The second one is left for the next instant.
  const TimePoint delivered_time = buffer.get_delivered_capture_time();
  if (buffer.is_slower_than_ticks() && delivered_time > window_start - settings_.tick_period)
    return std::min(window_start, delivered_time + (settings_.tick_period / 2));
  return window_start;
}

std::optional<Tick> Synchronizer::find_oldest_tick(PlayoutStreams streams) const {
  TimePoint oldest_time = kNever;  // A tick holds a frame if it ends after this.
  for (const PlayoutStream* stream : streams) {
    if (const QueuedFrame* head = stream->buffer.get_head()) {
      oldest_time = std::min(oldest_time, head->capture_time - (get_window_end(position_, stream->buffer) - position_));
    }
  }
  if (oldest_time == kNever) return std::nullopt;
  const Duration period = settings_.tick_period;
  const bool has_phase = has_tick_phase_ && oldest_time < instant_time_ + period + kPhaseLifetime;
  const int64_t skipped_tick_count = std::max(oldest_time - position_, 0us) / period;
  Tick tick{.end = has_phase ? position_ + (period * (skipped_tick_count + 1)) : oldest_time + (period / 2),
            .period = period};
  const auto is_ranked_and_slower = [](const PlayoutStream* stream) {
    return stream->buffer.is_ranked() && stream->buffer.is_slower_than_ticks();
  };
  if (settings_.sync_scope != SyncScope::kSite) {
    tick.split_time = find_split_time(tick, streams);
  } else if (std::ranges::any_of(streams, is_ranked_and_slower)) {
    set_stream_windows(tick, streams);
    defer_trailing_frames(tick, streams);
    defer_conflicting_frames(tick, streams);
  }
  for (const PlayoutStream* stream : streams) {
    tick.has_faster_stream |= stream->buffer.is_ranked() && !stream->buffer.is_slower_than_ticks();
    if (!has_frame(tick, stream->buffer)) continue;
    const QueuedFrame& head = *stream->buffer.get_head();
    tick.start = std::min(tick.start, head.capture_time);
    const TimePoint expiry_time = head.get_expiry_time(settings_.deadline);
    tick.expiry_time = std::min(tick.expiry_time, expiry_time);
    if (stream->reporter.get_sync_failure_count() == 0)
      tick.useful_expiry_time = std::min(tick.useful_expiry_time, expiry_time);
    tick.first_arrival_time = std::min(tick.first_arrival_time, head.arrival_time);
  }
  VIEWCAST_ASSERT(tick.start != kNever);
  if (tick.useful_expiry_time == kNever) tick.useful_expiry_time = tick.expiry_time;
  return tick;
}

TimePoint Synchronizer::find_split_time(const Tick& tick, PlayoutStreams streams) const {
  std::vector<const PlayoutStream*> slower_streams;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    if (has_frame(tick, buffer) && buffer.is_between_captures(buffer.get_head()->capture_time))
      slower_streams.push_back(stream);
  }
  if (slower_streams.empty()) return kNever;
  std::vector<const PlayoutStream*> faster_streams;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    if (!buffer.is_ranked() || buffer.is_slower_than_ticks()) continue;
    const bool is_deliverable = has_frame(tick, buffer) && buffer.is_head_decodable();
    if (is_deliverable) faster_streams.push_back(stream);
    if (!is_deliverable && stream->reporter.is_refused()) continue;
    // An instant without this stream may hold only higher ranks.
    std::erase_if(slower_streams,
                  [&](const PlayoutStream* slower) { return slower->buffer.get_weight() < buffer.get_weight(); });
  }
  const auto get_capture_time = [](const PlayoutStream* stream) { return stream->buffer.get_head()->capture_time; };
  for (const PlayoutStream* slower : slower_streams) {
    const auto fits_window = [&](const PlayoutStream* faster) {
      return check_window(*faster, *slower).reason == RefusalReason::kNone;
    };
    if (!slower->buffer.is_head_decodable() || std::ranges::all_of(faster_streams, fits_window)) continue;
    const auto [first, last] = std::ranges::minmax(faster_streams, {}, get_capture_time);
    for (const auto& [earlier, later] : {std::pair(slower, first), std::pair(last, slower)}) {
      const Duration gap = get_capture_time(later) - get_capture_time(earlier);
      const CaptureSpread spread = measure_spread(earlier->buffer.get_head()->timing, later->buffer.get_head()->timing);
      if (gap > 0us && spread.is_ascending()) return get_capture_time(later) - (gap / 2);
    }
  }
  return kNever;
}

// The bound on two frames' distance is the gap that is certain plus twice the error, and the cause names the larger
// part. A camera is named as the cause only if the two are out of phase, and not for the first frames of the other
// one's fault.
Refusal Synchronizer::check_window(const PlayoutStream& candidate, const PlayoutStream& selected) const {
  const PlayoutFrame& frame = *candidate.buffer.get_head();
  const PlayoutFrame& selected_frame = *selected.buffer.get_head();
  const CaptureSpread spread = measure_spread(frame.timing, selected_frame.timing);
  const Duration distance = std::chrono::abs(spread.estimate);
  const Duration error = spread.worst_case - distance;
  const Duration window = settings_.get_window(frame.stream, selected_frame.stream);
  const auto is_refused_for_phase = [](const PlayoutStream& stream) {
    return stream.reporter.get_refusal().reason == RefusalReason::kUnsynchronized;
  };
  const bool has_missed_grid = frame.grid_state == GridState::kMissed;
  const bool has_either_missed_grid = has_missed_grid || selected_frame.grid_state == GridState::kMissed;
  const bool is_error_larger = 2 * error > distance - error;
  const bool is_reference_at_fault = is_error_larger && frame.stream.site != selected_frame.stream.site;
  const auto has_missed_recently = [&](const PlayoutStream& stream) {
    return is_refused_for_phase(stream) && instant_time_ - stream.reporter.get_window_miss_time() < kHysteresisLifetime;
  };
  const bool has_hysteresis = has_missed_recently(candidate) || has_missed_recently(selected);
  if (spread.fits_window(window - (has_hysteresis ? kWindowHysteresis : 0us))) return {};
  const Duration period = settings_.space_period;
  const Duration tolerance = period / kGroupOverlapDivisor;
  if ((frame.stream.site == selected_frame.stream.site || distance - error > window) && distance > tolerance &&
      (distance + tolerance) % period < 2 * tolerance) {
    // The two are in phase, and the candidate lacks the frame of the selected one's tick.
    if (is_refused_for_phase(candidate)) return candidate.reporter.get_refusal();
    // Frames a period apart share a tick if the viewer's estimates of their capture times are wrong by that much.
    const Duration estimate_error = distance - std::chrono::abs(frame.capture_time - selected_frame.capture_time);
    if (estimate_error > tolerance) {
      return {RefusalReason::kUnreachable,
              RefusalDetail::make_clock_error(settings_.options.local_site, estimate_error)};
    }
    return {RefusalReason::kUnreachable,
            RefusalDetail::make_no_frames(frame.stream.site, settings_.options.local_site, distance)};
  }

  // A slower camera is off the grid only with some of its frames, so its failures are not consecutive.
  const bool is_persistent = candidate.reporter.get_sync_failure_count() >= kMaxTransientFailureCount ||
                             (selected.buffer.is_slower_than_ticks() && distance > error);
  // A stream keeps its reason when the tick moves between two rigs, so that each is on the grid while their gap stays.
  const bool is_camera_at_fault =
      is_refused_for_phase(candidate) || (is_persistent ? has_either_missed_grid : has_missed_grid && distance > error);
  const Duration phase_distance = std::min(distance % period, period - (distance % period));
  const bool is_unsynchronized = window == kSyncWindow && (is_camera_at_fault || is_reference_at_fault);
  return {.reason = is_unsynchronized ? RefusalReason::kUnsynchronized : RefusalReason::kUnreachable,
          .detail = is_unsynchronized && !is_reference_at_fault && phase_distance > std::max(error, tolerance)
                        ? RefusalDetail::make_phase_gap(frame.stream.site, selected_frame.stream.site, distance)
                        : describe_clock_error(frame.timing, selected_frame.timing)};
}

void Synchronizer::record_instant(TimePoint now, const Tick& tick, PlayoutStreams delivered,
                                  PlayoutStreams unsynchronized, PlayoutStreams live_streams) {
  VIEWCAST_ASSERT(!delivered.empty());
  CaptureRange range;
  std::map<StreamId, CaptureRange> group_ranges;
  instant_time_ = now;
  for (PlayoutStream* stream : unsynchronized) {
    const PlayoutFrame& frame = *stream->buffer.get_head();
    const auto fits_window = [&](const PlayoutStream* other) {
      const PlayoutFrame& other_frame = *other->buffer.get_head();
      return measure_spread(frame.timing, other_frame.timing)
          .fits_window(settings_.get_window(frame.stream, other_frame.stream));
    };
    if (!std::ranges::all_of(delivered, fits_window)) stream->reporter.record_window_miss(now);
  }
  split_time_ = tick.split_time == kNever ? std::nullopt : std::optional(tick.split_time);
  const Duration period = settings_.tick_period;
  const bool is_per_site = settings_.sync_scope == SyncScope::kSite;
  // The phase of a slower camera can differ with each frame, so the ticks follow the other streams.
  const auto is_slower = [](const PlayoutStream* stream) { return stream->buffer.is_slower_than_ticks(); };
  const bool are_all_slower = std::ranges::all_of(delivered, is_slower);
  record_stream_positions(tick, delivered);
  is_tick_continued_ = are_all_slower && (split_time_ || tick.has_deferred_stream());
  if (is_tick_continued_) return;
  for (const PlayoutStream* stream : delivered) {
    const bool sets_phase = !is_slower(stream);
    if (!are_all_slower && !sets_phase) continue;
    const PlayoutFrame& frame = *stream->buffer.get_head();
    range.add_time(frame.capture_time);
    if (sets_phase || !is_per_site) group_ranges[get_group(frame.stream)].add_time(frame.capture_time);
  }
  std::map<StreamId, CaptureRange> ranges;
  if (is_per_site) {
    // A camera that is faster than the ticks has a frame near any phase, so it follows its site's other cameras.
    ranges = measure_tick_rate_ranges(delivered);
    for (const auto& [group, missed_range] : measure_tick_rate_ranges(unsynchronized)) {
      CaptureRange joint_range = ranges.try_emplace(group, missed_range).first->second;
      joint_range.add_time(missed_range.first);
      joint_range.add_time(missed_range.last);
      if (joint_range.last - joint_range.first < kSyncWindow) ranges[group] = joint_range;
    }
    // A site with only such cameras follows the other sites.
    const std::optional<TimePoint> center = find_tick_rate_center(delivered);
    for (auto& [group, group_range] : group_ranges) {
      if (center) ranges.try_emplace(group, CaptureRange{.first = *center, .last = *center});
      if (ranges.contains(group)) group_range = ranges[group];
    }
  } else if (const std::optional<TimePoint> center = find_tick_rate_center(delivered)) {
    // Likewise, its next window starts half of its period before the other cameras' next captures.
    for (const PlayoutStream* stream : delivered) {
      if (!stream->buffer.is_faster_than_ticks()) continue;
      const TimePoint time = *center + (stream->buffer.get_period() / kGroupOverlapDivisor);
      group_ranges[stream->buffer.get_stream()] = {.first = time, .last = time};
    }
  }
  const auto shift = is_per_site ? std::nullopt : find_better_phase(range.get_center(), delivered, unsynchronized);
  TimePoint next_start = range.get_center() + shift.value_or(0us) + (period / 2);
  has_tick_phase_ = tick.has_faster_stream || !group_ranges.empty();
  if (are_all_slower && (tick.has_faster_stream || !has_tick_phase_)) {
    next_start = std::min(next_start, tick.end);  // Another stream may have captured just after the tick.
    group_ranges.clear();
  }
  // Drift leaves a gap between two ticks. A camera with the same drift would have every frame in that gap.
  constexpr Duration kMaxDriftGap = 1ms;
  const auto has_frame_in_gap = [&](const PlayoutStream* stream) {
    return !has_frame(tick, stream->buffer) && stream->buffer.has_frame_before(next_start);
  };
  if (!is_per_site && next_start < tick.end + kMaxDriftGap && std::ranges::any_of(live_streams, has_frame_in_gap))
    next_start = std::min(next_start, tick.end);
  position_ = std::max(position_, next_start);
  last_tick_end_ = tick.end;

  std::erase_if(phases_, [&](const auto& entry) {
    return !is_per_site || now - entry.second.delivery_time > kPhaseLifetime + period;
  });
  if (shift) return;
  for (auto& [group, phase] : phases_) phase.offset += tick.end - position_;
  for (const auto& [group, group_range] : group_ranges) {
    phases_[group] = {.offset = group_range.get_center() + (period / 2) - position_,
                      .delivery_time = now,
                      .follows_tick_rate_streams = ranges.contains(group)};
  }
  for (const auto& [group, center] : tick.deferred_group_centers)
    phases_[group] = {.offset = center - (period / 2) - position_, .delivery_time = now};
  if (!is_per_site || phases_.empty()) return;
  // Beside a slower camera, defer_trailing_frames keeps the frames of distant sites instead.
  const SiteArrivals arrivals =
      tick.stream_windows.empty() ? list_site_arrivals(now, delivered, live_streams) : SiteArrivals();
  if (!move_boundary_to_distant_site(now, arrivals)) move_boundary_to_largest_gap(arrivals);
}

// The planner chooses among the frames of one tick, so it misses a set that lies on both sides of the tick's boundary.
std::optional<Duration> Synchronizer::find_better_phase(TimePoint center, PlayoutStreams delivered,
                                                        PlayoutStreams unsynchronized) const {
  if (unsynchronized.empty()) return std::nullopt;
  std::vector<const PlayoutStream*> streams(delivered.begin(), delivered.end());
  std::ranges::copy_if(unsynchronized, std::back_inserter(streams), [](const PlayoutStream* stream) {
    return stream->reporter.get_sync_failure_count() >= kMaxTransientFailureCount;
  });
  double best_weight = kWeightTolerance;
  for (const PlayoutStream* stream : delivered) best_weight += stream->buffer.get_weight();
  const Duration period = settings_.tick_period;
  std::optional<Duration> best_shift;
  for (const PlayoutStream* earliest : streams) {
    const PlayoutFrame& earliest_frame = *earliest->buffer.get_head();
    double weight = 0;
    Duration first_phase{};
    Duration last_phase{};
    for (const PlayoutStream* stream : streams) {
      const CaptureSpread spread = measure_spread(earliest_frame.timing, stream->buffer.get_head()->timing);
      // A camera that is faster than the ticks contributes its nearest frame, which may precede earliest_frame.
      const Duration frame_period = stream->buffer.get_period();
      const Duration phase = stream->buffer.is_faster_than_ticks()
                                 ? wrap_phase(spread.estimate + (frame_period / 2), frame_period) - (frame_period / 2)
                                 : wrap_phase(spread.estimate, period);
      const Duration error = spread.worst_case - std::chrono::abs(spread.estimate);
      if (std::chrono::abs(phase) + error + kWindowHysteresis > kSyncWindow) continue;
      weight += stream->buffer.get_weight();
      first_phase = std::min(first_phase, phase);
      last_phase = std::max(last_phase, phase);
    }
    if (weight <= best_weight) continue;
    best_weight = weight;
    best_shift = wrap_phase(earliest_frame.capture_time + ((first_phase + last_phase + period) / 2) - center, period) -
                 (period / 2);
  }
  return best_shift;
}

// The deadline of an instant counts from its earliest frame, so its spread should be small. The sites after the new
// boundary are absent from one instant, and lose no frame.
void Synchronizer::move_boundary_to_largest_gap(const SiteArrivals& arrivals) {
  std::vector<Duration> offsets;
  offsets.reserve(phases_.size());
  for (const auto& [group, phase] : phases_) offsets.push_back(phase.offset);
  std::ranges::sort(offsets);
  const Duration period = settings_.tick_period;
  const Duration boundary_gap = period - (offsets.back() - offsets.front());
  const Duration hysteresis = period / 4;
  Duration largest_gap = boundary_gap < 0us ? 0us : boundary_gap + hysteresis;
  Duration boundary = Duration::max();
  for (size_t index = 1; index < offsets.size(); ++index) {
    if (offsets[index] - offsets[index - 1] <= largest_gap) continue;
    largest_gap = offsets[index] - offsets[index - 1];
    boundary = offsets[index];
  }
  if (boundary == Duration::max()) return;
  // Phases that span more than a period always need the new boundary.
  if (boundary_gap < 0us || measure_overrun(arrivals, boundary) <= measure_overrun(arrivals, Duration::max()) ||
      harms_higher_rank(arrivals, Duration::max(), boundary))
    move_boundary(boundary);
}

Synchronizer::SiteArrivals Synchronizer::list_site_arrivals(TimePoint now, PlayoutStreams delivered,
                                                            PlayoutStreams streams) const {
  const auto get_capture_time = [](const PlayoutStream* stream) { return stream->buffer.get_head()->capture_time; };
  const PlayoutFrame& first_frame = *std::ranges::min(delivered, {}, get_capture_time)->buffer.get_head();
  const Duration period = settings_.tick_period;
  SiteArrivals arrivals;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    if (!buffer.is_ranked() || !buffer.is_flowing(now) || buffer.is_slower_than_ticks() ||
        stream->reporter.get_sync_failure_count() > 0)
      continue;
    const GroupPhase* phase = find_phase(buffer);
    if (phase == nullptr && buffer.is_faster_than_ticks()) continue;
    const TimePoint capture_time = buffer.get_base_track().get_newest_capture_time();
    const Duration offset =
        phase != nullptr ? phase->offset : wrap_phase(capture_time - position_, period) - (period / 2);
    SiteArrival& arrival =
        arrivals.try_emplace(get_group(buffer.get_stream()), SiteArrival{.offset = offset}).first->second;
    arrival.latency = std::max(arrival.latency, buffer.get_latency(now));
    arrival.weight = std::max(arrival.weight, buffer.get_weight());
    const CaptureTiming& timing = buffer.get_last_timing();
    arrival.clock_error = std::max(arrival.clock_error, timing.capture_time - timing.earliest_time);
    const CaptureSpread spread = measure_spread(first_frame.timing, timing);
    const Duration distance = position_ - (period / 2) + offset - first_frame.capture_time;
    arrival.can_start_tick &=
        distance > spread.worst_case - std::chrono::abs(spread.estimate) + (period / kGroupOverlapDivisor);
  }
  return arrivals;
}

Duration Synchronizer::measure_slack(const SiteArrival& site, const SiteArrivals& arrivals, Duration boundary) const {
  const auto get_offset = [&](const SiteArrival& arrival) {
    return arrival.offset - (arrival.offset < boundary ? 0us : settings_.tick_period);
  };
  Duration first_offset = get_offset(site);
  for (const auto& [group, other] : arrivals)
    first_offset = std::min(first_offset, get_offset(other) - other.clock_error);
  return first_offset + settings_.deadline - get_offset(site) - site.latency;
}

Duration Synchronizer::measure_overrun(const SiteArrivals& arrivals, Duration boundary) const {
  Duration overrun{};
  for (const auto& [group, site] : arrivals)
    overrun = std::max(overrun, kArrivalMargin - measure_slack(site, arrivals, boundary));
  return overrun;
}

bool Synchronizer::harms_higher_rank(const SiteArrivals& arrivals, Duration boundary, Duration alternative) const {
  double gaining_weight = 0;
  double losing_weight = 0;
  for (const auto& [group, site] : arrivals) {
    const Duration slack = measure_slack(site, arrivals, alternative);
    const Duration new_slack = measure_slack(site, arrivals, boundary);
    if (slack < std::min(new_slack, kArrivalMargin)) gaining_weight = std::max(gaining_weight, site.weight);
    if (new_slack < std::min(slack, kHigherRankMargin)) losing_weight = std::max(losing_weight, site.weight);
  }
  return losing_weight > gaining_weight;
}

// For example, a site with 275 ms of latency that captures 32 ms after a local one misses a deadline of 300 ms. It
// meets the deadline if it shares an instant with the local site's next frame.
bool Synchronizer::move_boundary_to_distant_site(TimePoint now, const SiteArrivals& arrivals) {
  Duration min_overrun = measure_overrun(arrivals, Duration::max()) - kOverrunHysteresis;
  std::optional<Duration> boundary;
  for (const auto& [group, arrival] : arrivals) {
    if (min_overrun <= 0us) break;
    const Duration overrun = measure_overrun(arrivals, arrival.offset);
    if (!arrival.can_start_tick || overrun >= min_overrun) continue;
    if (harms_higher_rank(arrivals, arrival.offset, Duration::max())) continue;
    min_overrun = overrun;
    boundary = arrival.offset;
  }
  if (!boundary) return false;
  for (const auto& [group, arrival] : arrivals)
    phases_.try_emplace(group, GroupPhase{.offset = arrival.offset, .delivery_time = now});
  move_boundary(*boundary);
  return true;
}

void Synchronizer::move_boundary(Duration boundary) {
  const Duration period = settings_.tick_period;
  for (auto& [group, phase] : phases_) {
    if (phase.offset < boundary) continue;
    phase.resume_center = position_ + (period / 2) + phase.offset;
    phase.offset -= period;
  }
}

}  // namespace viewcast
