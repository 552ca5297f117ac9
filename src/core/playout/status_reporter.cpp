#include "core/playout/status_reporter.h"

#include <algorithm>

namespace viewcast {
namespace {

// The shortest time for which a refusal stands, unless the gateway states another reason.
constexpr Duration kReasonHoldTime = 1s;
// Healthy clocks take up to this much from the deadline.
constexpr Duration kMaxUsualClockError = 15ms;

// A stream at the edge of the deadline can be late, outside the window and outbid in turn. Each of these reasons stays
// true for this long, so that the application does not see them alternate.
constexpr Duration kMarginalReasonHoldTime = 5s;

bool is_marginal(const Refusal& refusal) {
  const RefusalCause cause = refusal.detail.cause;
  return refusal.reason == RefusalReason::kBandwidth || refusal.reason == RefusalReason::kUnsynchronized ||
         cause == RefusalCause::kLateFrames || cause == RefusalCause::kClockError || cause == RefusalCause::kPathLossy;
}

// Most figures vary from frame to frame. Those of a camera's or a path's delay are steady, so a change is reported.
bool is_new_evidence(const RefusalDetail& detail, const RefusalDetail& standing) {
  const bool is_steady = detail.cause == RefusalCause::kSlowCamera || detail.cause == RefusalCause::kPathTooLong;
  return !detail.has_same_cause(standing) ||
         (is_steady && std::chrono::abs(detail.delay - standing.delay) > standing.delay / 8);
}

}  // namespace

void StatusReporter::set_gateway_detail(TimePoint now, const RefusalDetail& detail) {
  const Refusal previous = diagnose_path(now);
  if (is_refusal(get_gateway_state()) && previous.reason == get_refusal().reason &&
      previous.detail.has_same_cause(get_refusal().detail)) {
    confirmation_time_ = now;
  }
  gateway_detail_ = detail;
}

void StatusReporter::record_late_frame(TimePoint now, const CaptureTiming& timing) {
  last_late_frame_ = {
      .arrival_time = now, .age = now - timing.capture_time, .clock_error = timing.capture_time - timing.earliest_time};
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
  if (is_marginal(get_refusal()) && now < get_marginal_end_time()) return false;
  return reason == RefusalReason::kUnsynchronized ||
         (reason == RefusalReason::kKeyframe && get_refusal().reason == RefusalReason::kOffline);
}

Refusal StatusReporter::diagnose_absence(TimePoint now) const {
  if (is_refusal(get_gateway_state()) || buffer_.is_excluded()) return diagnose_path(now);
  if (buffer_.is_flowing(now)) {
    if (sync_failure_.reason != RefusalReason::kNone) return sync_failure_;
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
  if (state == StreamState::kNoBandwidth || state == StreamState::kRejoining) {
    const bool has_evidence = gateway_detail_.cause != RefusalCause::kNoFrames;
    return {.reason = RefusalReason::kBandwidth, .detail = has_evidence ? gateway_detail_ : describe_silence(now)};
  }
  if (state == StreamState::kOffline) {
    if (gateway_detail_.cause != RefusalCause::kNone) return {RefusalReason::kOffline, gateway_detail_};
    return {.reason = RefusalReason::kOffline, .detail = RefusalDetail::make_camera_offline(buffer_.get_stream().site)};
  }
  // The gateway may know why frames are missing without refusing the stream.
  const RefusalCause cause = gateway_detail_.cause;
  const bool has_evidence = cause != RefusalCause::kNone && cause != RefusalCause::kNoFrames;
  return {.reason = is_capacity_cause(cause) ? RefusalReason::kBandwidth : RefusalReason::kUnreachable,
          .detail = has_evidence ? gateway_detail_ : diagnose_delay(now)};
}

RefusalDetail StatusReporter::diagnose_delay(TimePoint now) const {
  const SiteId site = buffer_.get_stream().site;
  const Duration publish_delay = buffer_.get_base_track().get_descriptor().publish_delay;
  if (buffer_.is_excluded()) return RefusalDetail::make_slow_camera(site, publish_delay, {});
  if (publish_delay > settings_.deadline)
    return RefusalDetail::make_slow_camera(site, publish_delay, settings_.deadline);
  if (const auto& [arrival_time, age, clock_error] = last_late_frame_;
      now < arrival_time + kReasonHoldTime + buffer_.get_timeout_extension()) {
    if (age + kMaxUsualClockError <= settings_.deadline) return RefusalDetail::make_clock_error(site, clock_error);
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

// A lack of bandwidth that the gateway no longer states is held for only half as long.
TimePoint StatusReporter::get_marginal_end_time() const {
  const TimePoint end_time = get_record().reason_change_time + kMarginalReasonHoldTime;
  if (get_refusal().reason != RefusalReason::kBandwidth) return end_time;
  return std::min(end_time, std::max(get_record().status_time, confirmation_time_) + (kMarginalReasonHoldTime / 2));
}

TimePoint StatusReporter::get_replacement_time(TimePoint now, const Refusal& refusal) const {
  const Refusal standing = get_refusal();
  const StreamState state = get_gateway_state();
  const TimePoint hold_end_time = get_record().status_time + kReasonHoldTime;
  const TimePoint expiry_time =
      std::max(get_record().status_time, confirmation_time_) + buffer_.get_timeout_extension() + kReasonHoldTime;
  const TimePoint marginal_end_time = get_marginal_end_time();
  const bool is_from_gateway = is_refusal(state) || state == StreamState::kRejoining;
  // Frames have arrived since, and shown another cause.
  const bool is_disproved =
      last_late_frame_.arrival_time > confirmation_time_ && refusal.detail.cause == RefusalCause::kClockError;
  // Only the gateway knows about bandwidth, so its silence ends such a refusal at once.
  const bool is_unexplained = refusal.reason == RefusalReason::kUnreachable &&
                              refusal.detail.cause == RefusalCause::kNoFrames &&
                              (!is_from_gateway || standing.reason != RefusalReason::kBandwidth);
  if (is_marginal(standing) && is_unexplained) return std::max(expiry_time, marginal_end_time);
  if (refusal.reason == standing.reason) {
    if (refusal.detail.cause == RefusalCause::kNone || !is_new_evidence(refusal.detail, standing.detail)) return kNever;
    if (standing.detail.cause == RefusalCause::kNoFrames) return now;
    return is_from_gateway || is_disproved || refusal.reason == RefusalReason::kUnsynchronized ? hold_end_time
                                                                                               : expiry_time;
  }
  // A full resource also explains late and missing frames, so that evidence does not wait.
  if (refusal.reason == RefusalReason::kBandwidth && standing.reason == RefusalReason::kUnreachable) return now;
  // Frames that are now late as well show nothing about the window.
  if (standing.reason == RefusalReason::kUnsynchronized && refusal.reason == RefusalReason::kUnreachable &&
      is_marginal(refusal))
    return std::max(get_record().status_time, confirmation_time_) + kMarginalReasonHoldTime;
  const TimePoint own_time = is_disproved ? hold_end_time : expiry_time;
  const TimePoint time = is_from_gateway ? now : own_time;
  return is_marginal(standing) && is_marginal(refusal) ? std::max(time, marginal_end_time) : time;
}

PendingRefusal StatusReporter::get_pending_refusal(TimePoint now) const {
  // The status of a stream that is leaving the view still stands, so a refusal must stay true.
  if (!buffer_.is_ranked() && !is_refused()) return {};
  const bool has_frame = buffer_.get_head() != nullptr;
  const Refusal diagnosis = diagnose_absence(now);
  const Refusal refusal = diagnosis.reason == RefusalReason::kNone ? diagnose_path(now) : diagnosis;
  const StreamState state = get_gateway_state();
  const bool is_gateway_reason_known = is_refusal(state) || state == StreamState::kRejoining;
  if (is_refused()) {
    // A queued frame may end the refusal, but it has already disproved `offline`.
    const bool awaits_instant = has_frame && get_refusal().reason != RefusalReason::kOffline;
    return {.time = awaits_instant ? kNever : get_replacement_time(now, refusal), .refusal = refusal};
  }
  const TimePoint delivery_time = buffer_.get_delivery_time();
  if (is_gateway_reason_known && !has_frame && (is_refusal(state) || delivery_time >= buffer_.get_rank_time())) {
    return {.time = delivery_time + kAbsenceHoldTime, .refusal = refusal};
  }
  // A joining stream holds back the lower ranks, so its own period does not extend the join.
  const bool has_joined = delivery_time >= buffer_.get_rank_time();
  const TimePoint timeout =
      std::max(delivery_time, buffer_.get_rank_time()) +
      settings_.extend_timeout(has_frame ? kStarvationTimeout : kJoinTimeout, has_joined ? buffer_.get_period() : 0us);
  // Only a camera's long period puts `timeout` after that of promise 2.
  const TimePoint gate_timeout = gate_.get_stream_timeout(buffer_.get_stream());
  if (gate_timeout < timeout) return {.time = gate_timeout, .refusal = describe_capture_interval()};
  return {.time = timeout, .refusal = refusal};
}

}  // namespace viewcast
