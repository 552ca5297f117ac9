#include "core/playout/status_reporter.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// Healthy clocks take up to this much from the deadline.
constexpr Duration kMaxUsualClockError = 15ms;
// A camera that connects or resumes first sends frames that are stamped with no running gateway's clock. Their unknown
// capture times are no fault of a clock or path. Nor is the error with which a session covers a shorter route, while it
// tests for a clock step.
constexpr Duration kMinUnboundedErrorDuration = 400ms;

Duration get_last_hop_error(const CaptureTiming& timing) {
  return std::max(0us, timing.viewer_stamp.clock_error - timing.gateway_stamp.clock_error);
}

}  // namespace

void StatusReporter::set_gateway_status(TimePoint now, const StreamStatus& status) {
  if (has_gateway_reason() || gateway_detail_.cause != RefusalCause::kNone) gateway_cause_time_ = now;
  gateway_detail_ = status.detail;
}

void StatusReporter::record_late_frame(TimePoint now, const CaptureTiming& timing) {
  const Duration clock_error = timing.capture_time - timing.earliest_time;
  const auto& last_frame = get_record().last_frame;
  const bool has_error_jumped =
      last_frame && now - timing.capture_time + kMaxUsualClockError <= settings_.deadline &&
      clock_error > (2 * (last_frame->timing.capture_time - last_frame->timing.earliest_time)) + kMaxUsualClockError;
  if (clock_error >= kMaxClockError / 2 || has_error_jumped) {
    const Duration gap = now - std::exchange(unbounded_frame_time_, now);
    if (gap > kObservationLifetime + buffer_.get_timeout_extension()) unbounded_start_time_ = now;
    if (now < unbounded_start_time_ + kMinUnboundedErrorDuration) return;
  }
  last_late_frame_ = {.arrival_time = now,
                      .age = now - timing.capture_time,
                      .clock_error = clock_error,
                      .last_hop_error = get_last_hop_error(timing)};
}

// An instant's deadline counts from its earliest frame, so it may be unable to wait for a frame that is in time.
void StatusReporter::record_missed_instant(TimePoint now, const CaptureTiming& timing,
                                           const CaptureTiming& instant_timing) {
  if (now - std::min(timing.earliest_time, instant_timing.earliest_time) + kMaxUsualClockError > settings_.deadline)
    last_overtaken_frame_ = {.arrival_time = now, .age = now - timing.earliest_time};
}

void StatusReporter::set_sync_failure(TimePoint now, const Refusal& failure) {
  constexpr int kMaxCount = 1000;
  if (failure.reason != RefusalReason::kNone) sync_failure_time_ = now;
  sync_failure_ = failure;
  sync_failure_count_ = failure.reason == RefusalReason::kNone ? 0 : std::min(sync_failure_count_ + 1, kMaxCount);
}

bool StatusReporter::is_next_frame_expected(TimePoint now) const {
  const DeliveryRecord& record = get_record();
  return now <= record.delivery_time + std::max(buffer_.get_period(), settings_.tick_period) + kInterruptionTimeout;
}

Refusal StatusReporter::describe_missing_frame(TimePoint now) const {
  const TimePoint start_time = is_next_frame_expected(now)
                                   ? get_record().delivery_time
                                   : std::max(get_record().delivery_time, buffer_.get_rank_time());
  return {RefusalReason::kUnreachable,
          RefusalDetail::make_frame_missing(buffer_.get_stream().site, settings_.options.local_site, now - start_time)};
}

Refusal StatusReporter::diagnose_absence(TimePoint now) const {
  if (is_refusal(get_gateway_state()) || buffer_.is_excluded()) return diagnose_path(now);
  if (buffer_.is_flowing(now)) {
    if (sync_failure_.reason != RefusalReason::kNone && now < get_expiry_time(sync_failure_time_)) return sync_failure_;
    // A capacity cause with a delay is that of make_slow_transfer, so the next key frame will be late too.
    const bool is_transfer_too_slow = is_capacity_cause(gateway_detail_.cause) && gateway_detail_.delay > 0us;
    if (buffer_.has_late_keyframes(now) || (buffer_.awaits_keyframe() && is_transfer_too_slow))
      return diagnose_path(now);
    if (buffer_.awaits_keyframe()) return {.reason = RefusalReason::kKeyframe};
  }
  return buffer_.is_ranked() && !buffer_.is_joining(now) ? diagnose_path(now) : Refusal{};
}

Refusal StatusReporter::describe_capture_interval() const {
  return {RefusalReason::kUnsynchronized,
          RefusalDetail::make_between_captures(buffer_.get_stream().site, buffer_.get_period())};
}

Refusal StatusReporter::diagnose_path(TimePoint now) const {
  const StreamState state = get_gateway_state();
  // A gateway that can name no full resource has only observed that frames are missing.
  if ((state == StreamState::kNoBandwidth || state == StreamState::kRejoining) &&
      gateway_detail_.cause != RefusalCause::kNoFrames) {
    return {.reason = RefusalReason::kBandwidth, .detail = gateway_detail_};
  }
  if (state == StreamState::kOffline) {
    if (now < get_offline_time()) return {RefusalReason::kUnreachable, describe_silence(now)};
    if (gateway_detail_.cause != RefusalCause::kNone) return {RefusalReason::kOffline, gateway_detail_};
    return {.reason = RefusalReason::kOffline, .detail = RefusalDetail::make_camera_offline(buffer_.get_stream().site)};
  }
  // The gateway may know why frames are missing without refusing the stream.
  const RefusalCause cause = gateway_detail_.cause;
  if (cause == RefusalCause::kKeyframeWait) {
    const RefusalDetail detail = diagnose_delay(now);
    if (detail.cause == RefusalCause::kNoFrames) return {.reason = RefusalReason::kKeyframe};
    return {RefusalReason::kUnreachable, detail};
  }
  const bool has_evidence = cause != RefusalCause::kNone && cause != RefusalCause::kNoFrames;
  return {.reason = is_capacity_cause(cause) ? RefusalReason::kBandwidth : RefusalReason::kUnreachable,
          .detail = has_evidence ? gateway_detail_ : diagnose_delay(now)};
}

// A gateway that resumes after a pause first repeats the statuses that it was sent meanwhile.
TimePoint StatusReporter::get_offline_time() const {
  const bool is_offline =
      get_gateway_state() == StreamState::kOffline &&
      (gateway_detail_.cause == RefusalCause::kNone || gateway_detail_.cause == RefusalCause::kCameraOffline);
  return is_offline ? buffer_.get_base_track().get_newest_capture_time() + kCameraTimeout : kDistantPast;
}

RefusalDetail StatusReporter::diagnose_delay(TimePoint now) const {
  const SiteId site = buffer_.get_stream().site;
  const Duration publish_delay = buffer_.get_base_track().get_descriptor().publish_delay;
  if (buffer_.is_excluded()) return RefusalDetail::make_slow_camera(site, publish_delay, {});
  if (publish_delay > settings_.deadline)
    return RefusalDetail::make_slow_camera(site, publish_delay, settings_.deadline);
  const Duration lifetime = buffer_.has_late_keyframes(now) ? TrackBuffer::kLateKeyframeLifetime : kObservationLifetime;
  if (const auto& [arrival_time, age, clock_error, last_hop_error] = last_late_frame_;
      now < arrival_time + lifetime + buffer_.get_timeout_extension()) {
    // No time reference reduces last_hop_error, so it counts as delay.
    if (age + last_hop_error + kMaxUsualClockError <= settings_.deadline)
      return RefusalDetail::make_clock_error(site, clock_error - last_hop_error);
    const Duration max_age = settings_.deadline - clock_error;
    const Duration path_delay = age - publish_delay;
    return publish_delay > path_delay
               ? RefusalDetail::make_slow_camera(site, publish_delay, std::max(0us, max_age - path_delay))
               : RefusalDetail::make_late_frames(site, settings_.options.local_site, age + clock_error,
                                                 settings_.deadline);
  }
  if (now < get_expiry_time(last_overtaken_frame_.arrival_time))
    return RefusalDetail::make_missed_instants(site, settings_.options.local_site, last_overtaken_frame_.age);
  // Senders drop the larger frames if the clock error takes more than it leaves after the smaller ones have arrived.
  const CaptureTiming& timing = buffer_.get_last_timing();
  const Duration error = timing.capture_time - timing.earliest_time - get_last_hop_error(timing);
  const TrackBuffer& base = buffer_.get_base_track();
  // Without its key frame, no frame of an inter-coded track is sent, although the gateway has them.
  const bool has_frames_at_gateway = get_gateway_state() == StreamState::kFlowing && buffer_.awaits_keyframe();
  if ((now < get_expiry_time(base.get_arrival_time()) || has_frames_at_gateway) && !buffer_.is_flowing(now) &&
      error > kMaxUsualClockError && base.get_arrival_time() > buffer_.get_delivery_time() + kObservationLifetime &&
      base.get_latency() + (2 * error) > settings_.deadline)
    return RefusalDetail::make_clock_error(site, error);
  return describe_silence(now);
}

RefusalDetail StatusReporter::describe_silence(TimePoint now) const {
  return RefusalDetail::make_no_frames(buffer_.get_stream().site, settings_.options.local_site,
                                       now - std::max(buffer_.get_delivery_time(), buffer_.get_rank_time()));
}

FrameDropCause StatusReporter::diagnose_drop() const {
  if (!buffer_.is_ranked()) return FrameDropCause::kUnranked;
  if (!buffer_.is_head_decodable()) return FrameDropCause::kUndecodable;
  return sync_failure_.reason == RefusalReason::kNone ? FrameDropCause::kRankOrder : FrameDropCause::kUnsynchronized;
}

TimePoint StatusReporter::get_expiry_time(TimePoint observation_time) const {
  return observation_time + kObservationLifetime + buffer_.get_timeout_extension();
}

TimePoint StatusReporter::get_replacement_time(TimePoint now, const Refusal& refusal) const {
  const Refusal standing = get_refusal();
  const TimePoint status_time = get_record().status_time;
  if (refusal.reason == standing.reason && refusal.detail.has_same_cause(standing.detail)) {
    // Figures vary from frame to frame, so they are replaced when they expire. That of `no_frames` only grows.
    const bool has_changed =
        refusal.detail.cause != RefusalCause::kNoFrames && !standing.detail.is_equivalent(refusal.detail);
    return has_changed ? get_expiry_time(status_time) : kNever;
  }
  if (refusal.detail.cause != RefusalCause::kNoFrames || is_refusal(get_gateway_state())) return now;
  return get_expiry_time(std::max({status_time, gateway_cause_time_, sync_failure_time_}));
}

PendingRefusal StatusReporter::get_pending_refusal(TimePoint now) const {
  const PendingRefusal pending = find_due_refusal(now);
  if (!get_record().is_refused() || is_refused()) return pending;
  // A transient cause expires like any other, also while its stream leaves the view or joins it again.
  const TimePoint expiry_time = get_expiry_time(get_record().status_time) + buffer_.get_period();
  return pending.time <= expiry_time ? pending : PendingRefusal{expiry_time, diagnose_path(now)};
}

PendingRefusal StatusReporter::find_due_refusal(TimePoint now) const {
  // The status of a stream that is leaving the view still stands, so a refusal must stay true.
  if (!buffer_.is_ranked() && !is_refused()) return {};
  const bool has_frame = buffer_.get_head() != nullptr;
  const Refusal diagnosis = diagnose_absence(now);
  const Refusal refusal = diagnosis.reason == RefusalReason::kNone ? diagnose_path(now) : diagnosis;
  if (now < get_offline_time()) return {.time = get_offline_time(), .refusal = refusal};
  const StreamState state = get_gateway_state();
  if (is_refused()) {
    // A queued frame may end the refusal, unless it is undecodable or the one before it missed its window. It has
    // already disproved `offline`.
    const bool awaits_instant = has_frame && buffer_.is_head_decodable() &&
                                sync_failure_.reason == RefusalReason::kNone &&
                                get_refusal().reason != RefusalReason::kOffline;
    return {.time = awaits_instant ? kNever : get_replacement_time(now, refusal), .refusal = refusal};
  }
  const TimePoint delivery_time = buffer_.get_delivery_time();
  if (has_gateway_reason() && !has_frame && (is_refusal(state) || delivery_time >= buffer_.get_rank_time())) {
    return {.time = delivery_time + std::min(settings_.tick_period + kInterruptionTimeout, kJoinTimeout),
            .refusal = refusal};
  }
  // A joining stream holds back the lower ranks, so its own period does not extend the join.
  const bool has_joined = delivery_time >= buffer_.get_rank_time();
  // In a slow space, the first frame of a healthy camera can be due after the 1 s of promise 2.
  const bool is_camera_known = buffer_.get_base_track().get_descriptor().period > 0us;
  if (!has_joined && !get_record().is_refused() && get_timeout_extension(settings_.tick_period) > 0us) {
    return {.time = buffer_.get_rank_time() + kStarvationTimeout,
            .refusal = is_camera_known && !has_gateway_reason() ? describe_capture_interval() : refusal};
  }
  const TimePoint timeout =
      std::max(delivery_time, buffer_.get_rank_time()) +
      settings_.extend_timeout(has_frame ? kStarvationTimeout : kJoinTimeout, has_joined ? buffer_.get_period() : 0us);
  // Only a camera's long period puts `timeout` after that of promise 2.
  const TimePoint gate_timeout = gate_.get_stream_timeout(buffer_.get_stream());
  if (gate_timeout < timeout) return {.time = gate_timeout, .refusal = describe_capture_interval()};
  return {.time = timeout, .refusal = refusal};
}

}  // namespace viewcast
