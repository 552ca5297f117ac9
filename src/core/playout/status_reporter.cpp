#include "core/playout/status_reporter.h"

#include <algorithm>

#include "core/base/error.h"

namespace viewcast {
namespace {

// The shortest time for which a refusal stands, unless the gateway states another reason.
constexpr Duration kReasonHoldTime = 1s;
// Healthy clocks take up to this much from the deadline.
constexpr Duration kMaxUsualClockError = 15ms;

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
  clock_failure_time_ = now - timing.capture_time + kMaxUsualClockError <= settings_.deadline ? now : kDistantPast;
  clock_error_ = timing.capture_time - timing.earliest_time;
}

void StatusReporter::record_delivery() {
  VIEWCAST_ASSERT(is_granted());
  consecutive_absence_count_ = 0;
}

void StatusReporter::record_absence(TimePoint now) {
  std::shift_left(absence_times_.begin(), absence_times_.end(), 1);
  absence_times_.back() = now;
  ++consecutive_absence_count_;
}

void StatusReporter::set_sync_failure(TimePoint now, const Refusal& failure) {
  constexpr int kMaxCount = 1000;
  if (is_refused() && failure.reason == get_refusal().reason && failure.detail.has_same_cause(get_refusal().detail)) {
    confirmation_time_ = now;
  }
  sync_failure_ = failure;
  sync_failure_count_ = failure.reason == RefusalReason::kNone ? 0 : std::min(sync_failure_count_ + 1, kMaxCount);
}

ViewerEvent StatusReporter::report_status(TimePoint now, const Refusal& status) {
  status_ = status;
  status_time_ = now;
  return {.type = ViewerEvent::Type::kStreamStatus,
          .stream = buffer_.get_stream(),
          .reason = status.reason,
          .detail = status.detail};
}

bool StatusReporter::is_reason_superseded(RefusalReason reason) const {
  if (reason == get_refusal().reason || is_refusal(get_gateway_state())) return false;
  return reason == RefusalReason::kUnsynchronized ||
         (reason == RefusalReason::kKeyframe && get_refusal().reason == RefusalReason::kOffline);
}

bool StatusReporter::can_be_absent(TimePoint now) const {
  if (now - absence_times_.front() <= kAbsenceWindow) return false;
  return now - buffer_.get_delivery_time() <= kAbsenceHoldTime && consecutive_absence_count_ < kMaxConsecutiveAbsences;
}

Refusal StatusReporter::diagnose_absence(TimePoint now) const {
  if (is_refusal(get_gateway_state()) || buffer_.is_excluded()) return diagnose_path(now);
  if (buffer_.is_flowing(now)) {
    if (sync_failure_.reason != RefusalReason::kNone) return sync_failure_;
    if (buffer_.awaits_keyframe()) return {.reason = RefusalReason::kKeyframe};
  }
  return buffer_.is_ranked() && !buffer_.is_joining(now) ? diagnose_path(now) : Refusal{};
}

Refusal StatusReporter::diagnose_path(TimePoint now) const {
  const StreamState state = get_gateway_state();
  if (state == StreamState::kNoBandwidth || state == StreamState::kRejoining) {
    return {.reason = RefusalReason::kBandwidth, .detail = gateway_detail_};
  }
  if (state == StreamState::kOffline) {
    if (gateway_detail_.cause != RefusalCause::kNone) return {RefusalReason::kOffline, gateway_detail_};
    return {.reason = RefusalReason::kOffline, .detail = RefusalDetail::make_camera_offline(buffer_.get_stream().site)};
  }
  const bool has_gateway_detail = gateway_detail_.cause != RefusalCause::kNone &&
                                  gateway_detail_.cause != RefusalCause::kNoFrames &&
                                  (is_refusal(state) || gateway_detail_.cause == RefusalCause::kSiteDown);
  return {.reason = RefusalReason::kUnreachable, .detail = has_gateway_detail ? gateway_detail_ : diagnose_delay(now)};
}

RefusalDetail StatusReporter::diagnose_delay(TimePoint now) const {
  const SiteId site = buffer_.get_stream().site;
  if (now < clock_failure_time_ + kReasonHoldTime + buffer_.get_timeout_extension()) {
    return RefusalDetail::make_clock_error(site, clock_error_);
  }
  const Duration publish_delay = buffer_.get_base_track().get_descriptor().publish_delay;
  if (buffer_.is_excluded() || publish_delay >= settings_.deadline / 2) {
    return RefusalDetail::make_slow_camera(site, publish_delay, {});
  }
  return RefusalDetail::make_no_frames(site, settings_.options.local_site,
                                       now - std::max(buffer_.get_delivery_time(), buffer_.get_rank_time()));
}

FrameDropCause StatusReporter::diagnose_drop() const {
  if (!buffer_.is_ranked()) return FrameDropCause::kUnranked;
  if (!buffer_.is_head_decodable()) return FrameDropCause::kUndecodable;
  return sync_failure_.reason == RefusalReason::kNone ? FrameDropCause::kRankOrder : FrameDropCause::kUnsynchronized;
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
    const bool is_same_reason = refusal.reason == get_refusal().reason;
    const bool has_new_cause =
        refusal.detail.cause != RefusalCause::kNone && !refusal.detail.has_same_cause(get_refusal().detail);
    if (has_frame || (is_same_reason && !has_new_cause)) return {};
    if (is_gateway_reason_known)
      return {.time = is_same_reason ? status_time_ + kReasonHoldTime : now, .refusal = refusal};
    // Frames have arrived since, and shown another cause.
    if (clock_failure_time_ > confirmation_time_ && refusal.detail.cause == RefusalCause::kClockError) {
      return {.time = status_time_ + kReasonHoldTime, .refusal = refusal};
    }
    return {.time = std::max(status_time_, confirmation_time_) + buffer_.get_timeout_extension() + kReasonHoldTime,
            .refusal = refusal};
  }
  const TimePoint delivery_time = buffer_.get_delivery_time();
  if (is_gateway_reason_known && !has_frame && (is_refusal(state) || delivery_time >= buffer_.get_rank_time())) {
    return {.time = delivery_time + kAbsenceHoldTime, .refusal = refusal};
  }
  // A joining stream holds back the lower ranks, so its own period does not extend the join.
  const TimePoint wait_start_time = delivery_time >= buffer_.get_rank_time()
                                        ? delivery_time + buffer_.get_timeout_extension()
                                        : buffer_.get_rank_time() + get_timeout_extension(settings_.tick_period);
  return {.time = wait_start_time + (has_frame ? kStarvationTimeout : kJoinTimeout), .refusal = refusal};
}

}  // namespace viewcast
