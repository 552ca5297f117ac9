#include "core/playout/status_reporter.h"

#include <algorithm>

namespace viewcast {
namespace {

// A refusal outlasts its evidence by this time, so that the gap between two late frames or two answers does not end it.
constexpr Duration kReasonHoldTime = 1s;
// `bandwidth` stands this much longer, which covers a gateway's attempt at another parent.
constexpr Duration kBandwidthHoldExtension = 500ms;
// Healthy clocks take up to this much from the deadline.
constexpr Duration kMaxUsualClockError = 15ms;
// The shortest time between two changes from one marginal reason to another.
constexpr Duration kReasonChangeInterval = 5s;
// From a gateway's first packet after a silence until it has retransmitted its newest status.
constexpr Duration kStatusUpdateDelay = 250ms;

bool is_outage(const Refusal& refusal) {
  return refusal.reason == RefusalReason::kOffline || refusal.detail.cause == RefusalCause::kSiteDown;
}

bool is_marginal(const Refusal& refusal) {
  return !is_outage(refusal) && refusal.reason != RefusalReason::kKeyframe;
}

// Most figures vary from frame to frame. Those of a camera's or a path's delay are steady, so a change is reported.
bool is_new_evidence(const RefusalDetail& detail, const RefusalDetail& standing) {
  return is_delay_cause(detail.cause) ? !standing.is_equivalent(detail) : !detail.has_same_cause(standing);
}

}  // namespace

void StatusReporter::set_gateway_status(TimePoint now, const StreamStatus& status) {
  const Refusal previous = diagnose_path(now);
  const bool was_from_gateway = has_gateway_reason() || gateway_detail_.cause != RefusalCause::kNone;
  if (was_from_gateway && previous.reason == get_refusal().reason &&
      (previous.reason == RefusalReason::kBandwidth || previous.detail.has_same_cause(get_refusal().detail))) {
    confirmation_time_ = now;
  }
  if (is_outage(previous)) outage_time_ = now;
  if (previous.reason != RefusalReason::kBandwidth) bandwidth_start_time_ = now;
  gateway_detail_ = status.detail;
  exceeds_deadline_ = status.exceeds_deadline;
}

void StatusReporter::record_late_frame(TimePoint now, const CaptureTiming& timing) {
  last_late_frame_ = {
      .arrival_time = now,
      .age = now - timing.capture_time,
      .clock_error = timing.capture_time - timing.earliest_time,
      .last_hop_error = std::max(0us, timing.viewer_stamp.clock_error - timing.gateway_stamp.clock_error)};
}

void StatusReporter::record_missed_instant(TimePoint now, const CaptureTiming& instant_timing) {
  if (now - instant_timing.earliest_time + kMaxUsualClockError > settings_.deadline)
    record_late_frame(now, instant_timing);
}

void StatusReporter::set_sync_failure(TimePoint now, const Refusal& failure) {
  constexpr int kMaxCount = 1000;
  if (is_refused() && failure.reason == get_refusal().reason &&
      (failure.reason == RefusalReason::kUnsynchronized || failure.detail.has_same_cause(get_refusal().detail))) {
    confirmation_time_ = now;
  }
  sync_failure_ = failure;
  sync_failure_count_ = failure.reason == RefusalReason::kNone ? 0 : std::min(sync_failure_count_ + 1, kMaxCount);
}

bool StatusReporter::is_reason_superseded(TimePoint now, RefusalReason reason) const {
  if (reason == get_refusal().reason || is_refusal(get_gateway_state())) return false;
  if (is_marginal(get_refusal()) && now < get_next_change_time(reason)) return false;
  return reason == RefusalReason::kUnsynchronized ||
         (reason == RefusalReason::kKeyframe && get_refusal().reason == RefusalReason::kOffline);
}

Refusal StatusReporter::diagnose_absence(TimePoint now) const {
  if (is_refusal(get_gateway_state()) || buffer_.is_excluded()) return diagnose_path(now);
  if (buffer_.is_flowing(now)) {
    if (sync_failure_.reason != RefusalReason::kNone) return sync_failure_;
    if (buffer_.has_late_keyframes(now)) return diagnose_path(now);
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
  const Duration hold_time = buffer_.has_late_keyframes(now) ? TrackBuffer::kLateKeyframeLifetime : kReasonHoldTime;
  if (const auto& [arrival_time, age, clock_error, last_hop_error] = last_late_frame_;
      now < arrival_time + hold_time + buffer_.get_timeout_extension()) {
    // No time reference reduces last_hop_error, so it counts as delay.
    if (age + last_hop_error + kMaxUsualClockError <= settings_.deadline)
      return RefusalDetail::make_clock_error(site, clock_error - last_hop_error);
    const Duration max_age = settings_.deadline - clock_error;
    const Duration path_delay = age - publish_delay;
    return publish_delay > path_delay
               ? RefusalDetail::make_slow_camera(site, publish_delay, std::max(0us, max_age - path_delay))
               : RefusalDetail::make_late_frames(site, settings_.options.local_site, age, std::max(0us, max_age));
  }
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

TimePoint StatusReporter::get_next_change_time(RefusalReason reason) const {
  const TimePoint change_time = get_record().reason_change_time;
  // The reason that follows an outage describes the stream's return, and the next one need not wait.
  if (change_time <= outage_time_ + kReasonHoldTime + kSchedulingMargin) return kDistantPast;
  // Frames that arrive in time and miss the window prove that there is bandwidth.
  const bool is_disproved =
      get_refusal().reason == RefusalReason::kBandwidth && reason == RefusalReason::kUnsynchronized;
  return std::min(change_time + kReasonChangeInterval, is_disproved ? get_expiry_time() : kNever);
}

TimePoint StatusReporter::get_expiry_time() const {
  return std::max(get_record().status_time, confirmation_time_) + buffer_.get_timeout_extension() + kReasonHoldTime;
}

TimePoint StatusReporter::get_detail_change_time(TimePoint now, const Refusal& refusal) const {
  const RefusalDetail standing = get_refusal().detail;
  const RefusalCause cause = refusal.detail.cause;
  if (cause == RefusalCause::kNone || !is_new_evidence(refusal.detail, standing)) return kNever;
  if (standing.cause == RefusalCause::kNoFrames || (is_outage(refusal) && cause != standing.cause)) return now;
  const bool has_newer_frames =
      refusal.reason == RefusalReason::kUnsynchronized ||
      (cause == RefusalCause::kClockError && last_late_frame_.arrival_time > confirmation_time_);
  // A gateway withdraws these two causes only when they have ended.
  const bool is_withdrawn = standing.cause == RefusalCause::kSiteDown ||
                            (standing.cause == RefusalCause::kSlowCamera && is_refusal(get_gateway_state()));
  const bool has_evidence = cause != RefusalCause::kNoFrames || is_withdrawn;
  const bool is_superseded = has_evidence && (has_gateway_reason() || has_newer_frames);
  return is_superseded ? get_record().status_time + kReasonHoldTime : get_expiry_time();
}

TimePoint StatusReporter::get_replacement_time(TimePoint now, const Refusal& refusal) const {
  const Refusal standing = get_refusal();
  if (refusal.reason == standing.reason) return get_detail_change_time(now, refusal);
  // When a silent gateway is heard again, the viewer still has the status from before the silence.
  if (refusal.detail.cause == RefusalCause::kCameraOffline &&
      standing.detail == RefusalDetail::make_site_down(settings_.options.local_site))
    return confirmation_time_ + kStatusUpdateDelay;
  if (is_outage(refusal) || exceeds_deadline_) return now;
  // A gateway that resumes or takes over first repeats the prices from before the outage.
  if (is_outage(standing) && refusal.reason == RefusalReason::kBandwidth) return get_expiry_time();
  if (!is_marginal(standing) || !is_marginal(refusal)) return has_gateway_reason() ? now : get_expiry_time();
  // A full resource also explains late and missing frames, so that evidence does not wait for theirs to expire.
  if (refusal.reason == RefusalReason::kBandwidth && standing.reason == RefusalReason::kUnreachable) {
    // After a long silence, a full parent that the gateway is only trying does not show that the camera publishes.
    // Nor does a first grant without frames, after a silence of any length.
    const bool is_first_grant =
        get_gateway_state() == StreamState::kJoining && standing.detail.cause == RefusalCause::kNoFrames;
    const bool is_attempt = is_first_grant || (get_gateway_state() < StreamState::kFlowing &&
                                               bandwidth_start_time_ > get_record().status_time + kReasonHoldTime);
    // The prices from before an outage are also held back if `no_frames` has already replaced that outage.
    return std::max({is_attempt ? bandwidth_start_time_ + kReasonHoldTime : now, outage_time_ + kReasonHoldTime,
                     get_next_change_time(refusal.reason)});
  }
  // The source's own gateway gets no frames from the camera, so no capacity would help.
  const bool is_camera_silent =
      gateway_detail_.cause == RefusalCause::kNoFrames && gateway_detail_.site == gateway_detail_.peer_site;
  if (standing.reason == RefusalReason::kBandwidth && is_camera_silent)
    return std::max(now, get_next_change_time(refusal.reason));
  // Phases and clock errors change slowly, and frames that are late or refused show nothing about them.
  Duration extension = standing.reason == RefusalReason::kBandwidth ? kBandwidthHoldExtension : 0s;
  if (standing.reason == RefusalReason::kUnsynchronized) extension = kReasonChangeInterval - kReasonHoldTime;
  return std::max(get_expiry_time() + extension, get_next_change_time(refusal.reason));
}

PendingRefusal StatusReporter::get_pending_refusal(TimePoint now) const {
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
    return {.time = delivery_time + kAbsenceHoldTime, .refusal = refusal};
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
