#include "core/playout/stream_buffer.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/playout/promise_limits.h"
#include "core/wire/grid_messages.h"

namespace viewcast {
namespace {

// A track that the gateway does not refuse is awaited for this long after its request or its last frame in time.
constexpr Duration kExpectationTimeout = 1s;
// A track without a frame in time for this long does not flow.
constexpr Duration kArrivalTimeout = 300ms;
// After a camera's pause, its layers may arrive for this long while the gateway still refuses them.
constexpr Duration kResumptionTimeout = 3s;

// Of the intervals of about the last second, if the track's frames are `period` apart on average.
Duration get_shortest_recent_interval(const TrackBuffer& track, Duration period) {
  return track.get_shortest_interval(
      static_cast<size_t>(std::clamp<int64_t>(1s / period, 2, TrackBuffer::kMaxIntervalCount)));
}

}  // namespace

void StreamBuffer::set_weight(TimePoint now, double weight) {
  if (weight > 0 && !is_ranked()) {
    rank_time_ = now;
    for (TrackBuffer& track : tracks_) track.record_request(now);
  }
  if (weight == 0 && is_ranked()) unrank_time_ = now;
  weight_ = weight;
}

void StreamBuffer::set_layer_limit(TimePoint now, uint8_t layer_limit) {
  VIEWCAST_ASSERT(layer_limit >= 1 && layer_limit <= kMaxLayerCount);
  for (size_t layer = layer_limit_; layer < layer_limit; ++layer) tracks_[layer].record_request(now);
  layer_limit_ = layer_limit;
}

void StreamBuffer::set_gateway_status(TimePoint now, const StreamStatus& status) {
  // A refused stream that is no longer described may return with a shorter period, ahead of its descriptor.
  if (TrackDescriptor descriptor = get_base_track().get_descriptor();
      status.layers.empty() && is_refusal(get_base_track().get_gateway_state()) &&
      settings_.is_slower(descriptor.period, settings_.space_period)) {
    descriptor.period = settings_.space_period;
    tracks_.front().set_descriptor(descriptor);
  }
  for (size_t layer = 0; layer < tracks_.size(); ++layer) {
    const bool is_described = layer < status.layers.size();
    tracks_[layer].set_gateway_state(now, is_described && layer > 0 ? status.layers[layer].state : status.state);
    if (!is_described) continue;
    tracks_[layer].set_descriptor(status.layers[layer].descriptor);
    published_layer_count_ = layer + 1;
  }
}

Duration StreamBuffer::get_period() const {
  constexpr Duration kMinPeriod = from_seconds(1 / double{kMaxFramesPerSecond});
  constexpr Duration kMaxPeriod = from_seconds(1 / double{kMinFramesPerSecond});
  const Duration period = get_base_track().get_descriptor().period;
  if (period == 0us) return settings_.space_period;
  // A long period is stated as the cause of absences, so it counts only as far as the frames do not contradict it.
  // They must confirm it for about a second, so that a few missed exposures do not pass for a slower camera.
  const Duration max_period = std::max(settings_.space_period, get_shortest_recent_interval(get_base_track(), period));
  return std::clamp(std::min(period, max_period), kMinPeriod, kMaxPeriod);
}

Duration StreamBuffer::get_min_capture_interval() const {
  const Duration period = get_period();
  if (!settings_.is_slower(period, settings_.tick_period)) return period;
  const Duration interval = get_shortest_recent_interval(get_base_track(), period);
  const Duration max_jitter = settings_.tick_period / 8;
  return interval < period - max_jitter ? std::max(interval, period / 2) : period;
}

Duration StreamBuffer::get_timeout_extension() const {
  return viewcast::get_timeout_extension(std::max(get_period(), settings_.tick_period));
}

double StreamBuffer::get_utility(size_t layer_count) const {
  if (layer_count >= get_used_tracks().size()) return 1;
  double utility = 0;
  for (size_t layer = 0; layer < layer_count; ++layer) utility += double{tracks_[layer].get_descriptor().utility};
  return utility > 0 ? std::min(utility, 1.0) : 0;
}

bool StreamBuffer::is_inter_coded() const {
  return std::ranges::any_of(get_used_tracks(), &TrackDescriptor::is_inter_coded, &TrackBuffer::get_descriptor);
}

size_t StreamBuffer::count_chain_layers() const {
  const std::span tracks = get_used_tracks();
  size_t layer_count = 0;
  for (size_t layer = 0; layer < tracks.size() && !is_refusal(tracks[layer].get_gateway_state()); ++layer) {
    if (tracks[layer].get_descriptor().is_inter_coded) layer_count = layer + 1;
  }
  return layer_count;
}

size_t StreamBuffer::get_max_frame_count() const {
  constexpr size_t kSpareFrameCount = 256;      // For a camera that exceeds its stated rate.
  constexpr int64_t kMaxCaptureCount = 10'000;  // Of the highest frame rate in the longest deadline.
  return kSpareFrameCount +
         static_cast<size_t>(std::clamp<int64_t>(settings_.deadline / get_period(), 0, kMaxCaptureCount));
}

size_t StreamBuffer::count_required_layers(size_t published_layer_count) const {
  return settings_.options.accepts_partial_frames ? 1 : published_layer_count;
}

size_t StreamBuffer::count_used_layers(size_t published_layer_count) const {
  return std::clamp<size_t>(layer_limit_, count_required_layers(published_layer_count), published_layer_count);
}

std::span<const TrackBuffer> StreamBuffer::get_required_tracks() const {
  return std::span(tracks_).first(count_required_layers(published_layer_count_));
}

std::span<const TrackBuffer> StreamBuffer::get_used_tracks() const {
  return std::span(tracks_).first(count_used_layers(published_layer_count_));
}

void StreamBuffer::detect_pause(uint32_t frame_number, TimePoint capture_time) {
  const TimePoint previous_time = get_base_track().get_newest_capture_time();
  if (previous_time == kDistantPast || frame_number != get_base_track().get_newest_frame_number() + 1 ||
      capture_time - previous_time <= std::max(get_period(), settings_.space_period) * 7 / 2)
    return;
  pause_start_time_ = previous_time;
  pause_end_time_ = capture_time;
}

void StreamBuffer::record_frame_start(const FrameInfo& info, TimePoint position) {
  if (info.track.layer == 0) detect_pause(info.frame_number, info.capture_time + reference_correction_);
  tracks_[info.track.layer].record_frame({.frame_number = info.frame_number,
                                          .capture_time = info.capture_time + reference_correction_,
                                          .content = {.is_keyframe = info.is_keyframe}},
                                         position, get_max_frame_count());
}

std::optional<FrameDropCause> StreamBuffer::receive_layer(TimePoint now, uint8_t layer, PlayoutFrame frame,
                                                          TimePoint position) {
  const size_t required_count = count_required_layers(frame.published_layer_count);
  const bool is_late = now > frame.get_expiry_time(settings_.deadline);
  const FrameDropCause skip_cause = is_late ? FrameDropCause::kLate : FrameDropCause::kOvertaken;
  const bool is_new_frame = layer + 1U == required_count && queue_.record_arrival(frame, get_max_frame_count());
  if (layer < required_count && queue_.is_duplicate(frame))
    return is_new_frame ? std::optional(skip_cause) : std::nullopt;
  published_layer_count_ = frame.published_layer_count;
  reference_correction_ = frame.capture_time - frame.timing.viewer_stamp.capture_time;
  clock_error_ = frame.capture_time - frame.timing.earliest_time;
  last_timing_ = frame.timing;
  const bool is_skipped = is_late || is_excluded_ || frame.capture_time < position;
  if (layer == 0) detect_pause(frame.frame_number, frame.capture_time);
  tracks_[layer].record_frame(
      {.frame_number = frame.frame_number,
       .capture_time = frame.capture_time,
       .is_complete = true,
       .content = {.is_keyframe = frame.is_keyframe, .payload = frame.payload, .owner = frame.owner},
       .dependent_layer_mask = frame.dependent_layer_mask},
      is_skipped ? kNever : position, get_max_frame_count());
  if (!is_late) tracks_[layer].record_arrival(now, frame.capture_time, frame.is_keyframe);
  if (is_skipped && layer + 1U == required_count) {
    consumed_capture_time_ = std::max(consumed_capture_time_, frame.capture_time);
    if (queue_.is_successor(frame)) std::ranges::for_each(tracks_, &TrackBuffer::break_chain);
    return skip_cause;
  }
  if (is_skipped || layer >= required_count || !assemble_frame(frame)) return std::nullopt;
  const bool was_full = queue_.get_frame_count() >= get_max_frame_count();
  if (was_full) drop_head();
  queue_.insert_frame(now, std::move(frame));
  return was_full ? std::optional(FrameDropCause::kExpired) : std::nullopt;
}

bool StreamBuffer::assemble_frame(PlayoutFrame& frame) const {
  for (size_t layer = 0; layer < count_required_layers(frame.published_layer_count); ++layer) {
    const TrackFrame* part = tracks_[layer].find_frame(frame.frame_number);
    if (part == nullptr || !part->is_complete) return false;
    if (layer > 0) {
      frame.upper_layers.push_back(part->content);
      continue;
    }
    frame.is_keyframe = part->content.is_keyframe;
    frame.payload = part->content.payload;
    frame.owner = part->content.owner;
  }
  return true;
}

bool StreamBuffer::has_frame_before(TimePoint end) const {
  return get_head() != nullptr && get_head()->capture_time < end;
}

bool StreamBuffer::is_head_decodable() const {
  const PlayoutFrame& head = *get_head();
  for (size_t layer = 0; layer < head.get_layer_count(); ++layer) {
    if (!tracks_[layer].is_decodable(head.frame_number, head.is_layer_keyframe(layer))) return false;
  }
  return true;
}

bool StreamBuffer::is_head_after_pause() const {
  const QueuedFrame* head = get_head();
  const TimePoint middle_time = pause_start_time_ + ((pause_end_time_ - pause_start_time_) / 2);
  return head != nullptr && pause_end_time_ != kDistantPast && head->capture_time > middle_time &&
         consumed_capture_time_ < middle_time;
}

PlayoutFrame StreamBuffer::assemble_head() const {
  PlayoutFrame frame = static_cast<const PlayoutFrame&>(*get_head());
  for (size_t layer = frame.get_layer_count(); layer < count_used_layers(frame.published_layer_count); ++layer) {
    const TrackFrame* part = tracks_[layer].find_frame(frame.frame_number);
    if (part == nullptr || !part->is_complete) break;
    if (!tracks_[layer].is_decodable(frame.frame_number, part->content.is_keyframe)) break;
    frame.upper_layers.push_back(part->content);
  }
  return frame;
}

void StreamBuffer::record_delivery(TimePoint now, const PlayoutFrame& frame) {
  queue_.record_delivery();
  delivered_layer_count_ = frame.get_layer_count();
  std::ranges::for_each(tracks_, &TrackBuffer::break_chain);
  for (size_t layer = 0; layer < frame.get_layer_count(); ++layer) {
    tracks_[layer].record_delivery(frame.frame_number, frame.is_layer_keyframe(layer));
  }
  delivery_time_ = now;
  delivered_capture_time_ = consumed_capture_time_ = frame.capture_time;
}

void StreamBuffer::drop_head() {
  consumed_capture_time_ = get_head()->capture_time;
  queue_.drop_head();
  std::ranges::for_each(tracks_, &TrackBuffer::break_chain);
}

void StreamBuffer::drop_layers_before(TimePoint end) {
  for (TrackBuffer& track : tracks_) track.drop_frames_before(end);
}

void StreamBuffer::record_gap(TimePoint window_end) {
  if (can_have_captured(window_end)) std::ranges::for_each(tracks_, &TrackBuffer::break_chain);
}

bool StreamBuffer::is_track_flowing(TimePoint now, const TrackBuffer& track) const {
  return now - track.get_arrival_time() < std::max(kArrivalTimeout, 2 * get_period());
}

bool StreamBuffer::is_flowing(TimePoint now) const {
  return std::ranges::all_of(get_required_tracks(),
                             [&](const TrackBuffer& track) { return is_track_flowing(now, track); });
}

bool StreamBuffer::is_joining(TimePoint now) const {
  // Cached frames from before the request may be followed by a gap, which is still part of the join.
  const bool has_joined =
      delivered_capture_time_ >= rank_time_ || (delivery_time_ >= rank_time_ && now >= rank_time_ + kViewCompletionAge);
  return is_ranked() && !has_joined &&
         now < rank_time_ + kJoinTimeout + viewcast::get_timeout_extension(settings_.tick_period);
}

bool StreamBuffer::can_have_captured(TimePoint window_end) const {
  if (has_frame_before(window_end) || get_base_track().has_frame_before(window_end)) return true;
  if (get_head() != nullptr && queue_.is_successor(*get_head())) return false;
  const Duration period = get_period();
  const Duration jitter = std::min(settings_.tick_period, period) / 4;
  // A measured interval already includes part of the jitter.
  return consumed_capture_time_ + std::min(period - jitter, get_min_capture_interval() - (jitter / 2)) < window_end;
}

bool StreamBuffer::is_between_captures(TimePoint window_end) const {
  return is_slower_than_ticks() && is_delivered_until(window_end);
}

bool StreamBuffer::is_delivered_until(TimePoint window_end) const {
  if (consumed_capture_time_ > delivered_capture_time_) return false;  // Its last frame was dropped.
  return delivery_time_ >= rank_time_ && !is_refusal(get_base_track().get_gateway_state()) &&
         !can_have_captured(window_end);
}

bool StreamBuffer::awaits_keyframe() const {
  return std::ranges::any_of(get_required_tracks(), &TrackBuffer::awaits_keyframe);
}

bool StreamBuffer::has_late_keyframes(TimePoint now) const {
  return std::ranges::any_of(get_required_tracks(),
                             [now](const TrackBuffer& track) { return track.has_late_keyframes(now); });
}

bool StreamBuffer::has_intact_chain() const {
  return std::ranges::any_of(get_used_tracks(), [](const TrackBuffer& track) {
    return track.has_intact_chain() || (track.awaits_keyframe() && track.has_keyframe());
  });
}

Duration StreamBuffer::get_latency(TimePoint now) const {
  Duration latency{};
  for (const TrackBuffer& track : get_used_tracks()) {
    if (is_track_flowing(now, track)) latency = std::max(latency, track.get_latency());
  }
  return latency;
}

Duration StreamBuffer::get_next_capture_latency(TimePoint now) const {
  if (!is_slower_than_ticks() || is_excluded_ || is_refusal(get_base_track().get_gateway_state())) return 0us;
  Duration latency{};
  for (const TrackBuffer& track : get_used_tracks()) {
    // At a low rate, the smoothed latency follows an increase only after many seconds.
    if (is_track_flowing(now, track)) latency = std::max({latency, track.get_latency(), track.get_last_latency()});
  }
  return latency;
}

TimePoint StreamBuffer::get_expectation_limit(const TrackBuffer& track) const {
  if (is_refusal(track.get_gateway_state())) return track.get_arrival_time() + (get_period() * 3 / 2);
  return std::max(track.get_request_time(), track.get_arrival_time()) + kExpectationTimeout + get_timeout_extension();
}

TimePoint StreamBuffer::get_wait_limit(TimePoint window_end) const {
  if (is_excluded_) return kDistantPast;
  // A large clock error makes the missing frame, and then the queued one after it, expire before the tick's others.
  const QueuedFrame* head = get_head();
  TimePoint limit = head != nullptr && head->capture_time >= window_end
                        ? head->get_expiry_time(settings_.deadline) - (get_period() / 2)
                        : kNever;
  const auto has_started = [window_end](const TrackBuffer& track) { return track.has_frame_before(window_end); };
  if (std::ranges::all_of(get_required_tracks(), has_started)) return limit;
  if (!can_have_captured(window_end) || is_between_captures(window_end)) return kDistantPast;
  // Loss repair may still fill a gap in a flowing stream. A stream that starts later never had this frame.
  const bool was_flowing = delivered_capture_time_ > window_end - settings_.tick_period - (2 * get_period());
  if (head != nullptr && !was_flowing) return kDistantPast;
  for (const TrackBuffer& track : get_required_tracks()) limit = std::min(limit, get_expectation_limit(track));
  return limit;
}

TimePoint StreamBuffer::get_paused_wait_limit(TimePoint window_end) const {
  if (delivered_capture_time_ <= get_base_track().get_request_time()) return kNever;  // Its latency is unknown.
  // The first missing frame may only trail, and still meet the deadline.
  if (has_intact_chain() || window_end <= delivered_capture_time_ + (2 * get_period())) return kNever;
  Duration latency{};
  for (const TrackBuffer& track : get_used_tracks()) {
    if (track.get_newest_capture_time() > delivered_capture_time_ + (get_period() / 2)) return kNever;
    latency = std::max({latency, track.get_latency(), track.get_last_latency()});
  }
  return window_end + (get_period() / 2) + latency;
}

bool StreamBuffer::is_awaited_frame_undecodable(TimePoint window_end) const {
  const TrackFrame* base = get_base_track().find_oldest_frame();
  // The window must have no room for a second frame, which might be a key frame.
  if (base == nullptr || base->capture_time >= window_end || base->capture_time + get_period() < window_end)
    return false;
  for (size_t layer = 1; layer < get_required_tracks().size(); ++layer) {
    if ((base->dependent_layer_mask >> layer & 1U) != 0 && !tracks_[layer].is_decodable(base->frame_number, false))
      return true;
  }
  return false;
}

TimePoint StreamBuffer::get_predecessor_wait_limit() const {
  if (awaits_keyframe()) return kDistantPast;
  const TimePoint limit = delivered_capture_time_ + get_period() + settings_.deadline;
  if (!is_head_decodable()) return limit;
  // A key frame can overtake the repairs of earlier frames, but nobody repairs a frame that was not requested.
  return delivered_capture_time_ >= rank_time_ && queue_.has_gap_before(*get_head()) ? limit : kDistantPast;
}

LayerWait StreamBuffer::get_layer_wait() const {
  const QueuedFrame& head = *get_head();
  if (!is_head_decodable()) return {};
  for (size_t layer = head.get_layer_count(); layer < count_used_layers(head.published_layer_count); ++layer) {
    const TrackBuffer& track = tracks_[layer];
    // A layer that paused with its camera resumes with it, before the gateway's status says so.
    const bool is_resuming = head.capture_time < pause_end_time_ + kResumptionTimeout &&
                             track.get_descriptor().is_inter_coded && track.is_decodable(head.frame_number, false);
    const TimePoint grant_limit =
        is_refusal(track.get_gateway_state()) && !is_resuming ? get_expectation_limit(track) : kNever;
    if (const TrackFrame* part = track.find_frame(head.frame_number)) {
      if (!track.is_decodable(head.frame_number, part->content.is_keyframe)) return {};
      if (part->is_complete) continue;
      return {.limit = grant_limit};
    }
    if (is_resuming) return {.limit = kNever};
    // A frame of which no packet precedes a later frame has usually been dropped by its sender. After a move to a
    // faster path it may still be on the old one, whose latency the smoothed value remembers. The margin covers how far
    // the overtaking frames have lowered that value.
    const bool is_overtaken = track.get_newest_capture_time() > head.capture_time - (get_period() / 2);
    if (is_overtaken && !track.has_dependent_frames())
      return {.limit = head.capture_time + track.get_latency() + (get_period() * 3 / 2)};
    if (!is_layer_shown(layer) && std::ranges::none_of(get_used_tracks(), &TrackBuffer::has_dependent_frames))
      return get_new_layer_wait(track);
    if (is_overtaken && !track.has_intact_chain()) return {};
    // Senders withhold undecodable frames, so only layer 0 tells whether a silent layer has a key frame on its way.
    if (track.awaits_keyframe() && (head.dependent_layer_mask >> layer & 1U) != 0) return {};
    if (track.awaits_keyframe()) return {.limit = grant_limit, .is_speculative = true};
    return {.limit = get_expectation_limit(track), .is_speculative = !is_track_flowing(head.arrival_time, track)};
  }
  return {};
}

// A joining layer may start with any later frame, and an instant without it is no layer drop. It is therefore awaited
// only until it is overdue. A frame that arrives after its instant still sets the latency for the next wait.
LayerWait StreamBuffer::get_new_layer_wait(const TrackBuffer& track) const {
  const QueuedFrame& head = *get_head();
  const bool is_flowing = is_track_flowing(head.arrival_time, track);
  const Duration latency = is_flowing ? std::max(track.get_latency(), track.get_last_latency()) : 0us;
  const TimePoint overdue_time = std::max(head.arrival_time, head.capture_time + latency) + (get_period() / 2);
  return {.limit = std::min(get_expectation_limit(track), overdue_time), .is_speculative = !is_flowing};
}

TickValue StreamBuffer::get_tick_value(TimePoint window_end) const {
  const TrackFrame* base = get_base_track().find_oldest_frame();
  if (base == nullptr || base->capture_time >= window_end) return {};
  // A broken chain resumes once a request has reached the camera and its key frame has arrived.
  const double chain_frame_count = 1 + (2 * to_seconds(settings_.deadline) / to_seconds(get_period()));
  const bool is_queued = has_frame_before(window_end);
  TickValue value{.expiry_time = is_queued ? get_head()->get_expiry_time(settings_.deadline)
                                           : base->capture_time - clock_error_ + settings_.deadline};
  const uint32_t frame_number = is_queued ? get_head()->frame_number : base->frame_number;
  bool is_complete = is_queued;
  for (size_t layer = 0; const TrackBuffer& track : get_used_tracks()) {
    const TrackFrame* part = track.find_frame(frame_number);
    const bool is_usable = part == nullptr ? track.has_intact_chain() && !is_refusal(track.get_gateway_state())
                                           : track.is_decodable(frame_number, part->content.is_keyframe);
    if (!is_usable) break;
    is_complete &= part != nullptr && part->is_complete;
    (is_complete ? value.complete_value : value.arriving_value) +=
        (get_utility(layer + 1) - get_utility(layer)) * (track.has_dependent_frames() ? chain_frame_count : 1);
    ++layer;
  }
  return value;
}

void StreamBuffer::append_keyframe_requests(TimePoint now, std::vector<KeyframeRequest>& requests) const {
  if (!is_ranked() || is_excluded_) return;
  uint8_t layer = 0;
  for (const TrackBuffer& track : get_used_tracks()) {
    if (is_refusal(track.get_gateway_state())) return;
    const bool has_frames = is_track_flowing(now, track);
    // While the layers below flow, a silent track has not lost its path: its sender withholds undecodable frames.
    const bool is_reachable = has_frames || is_joining(now) || is_track_flowing(now, get_base_track());
    if (is_reachable && track.needs_keyframe() && !track.has_keyframe()) {
      requests.push_back(
          {.track = make_track_id(stream_, layer),
           .newest_frame_number = has_frames ? std::optional(track.get_newest_frame_number()) : std::nullopt});
    }
    ++layer;
  }
}

void StreamBuffer::append_aligned_requests(TimePoint min_capture_time, std::vector<KeyframeRequest>& requests) const {
  if (!is_ranked() || is_excluded_) return;
  for (size_t layer = 0; layer < count_chain_layers(); ++layer) {
    const TrackBuffer& track = tracks_[layer];
    if (!track.has_dependent_frames()) continue;
    const TrackBuffer& base = get_base_track();
    const auto frame_count = static_cast<uint32_t>((min_capture_time - base.get_newest_capture_time()) / get_period());
    requests.push_back({.track = make_track_id(stream_, static_cast<uint8_t>(layer)),
                        .newest_frame_number = base.get_newest_frame_number() + frame_count});
  }
}

}  // namespace viewcast
