#include "core/wire/refusal_detail.h"

#include <algorithm>
#include <cmath>

#include "core/base/frame_info.h"

namespace viewcast {

RefusalDetail::RefusalDetail(RefusalCause new_cause, SiteId new_site, SiteId new_peer_site, Duration new_delay,
                             Duration new_delay_limit, BitRate new_capacity)
    : cause(new_cause),
      site(new_site),
      peer_site(new_peer_site),
      delay(new_delay),
      delay_limit(std::max(new_delay_limit, Duration())),
      capacity(new_capacity) {}

RefusalDetail RefusalDetail::make_uplink_full(SiteId site, BitRate capacity) {
  return {RefusalCause::kUplinkFull, site, SiteId::kNone, {}, {}, capacity};
}

RefusalDetail RefusalDetail::make_link_full(SiteId sender, SiteId receiver, BitRate capacity) {
  return {RefusalCause::kLinkFull, sender, receiver, {}, {}, capacity};
}

RefusalDetail RefusalDetail::make_downlink_full(SiteId site, BitRate capacity) {
  return {RefusalCause::kDownlinkFull, site, SiteId::kNone, {}, {}, capacity};
}

RefusalDetail RefusalDetail::make_last_hop_full(SiteId viewer_site, BitRate capacity) {
  return {RefusalCause::kLastHopFull, viewer_site, SiteId::kNone, {}, {}, capacity};
}

RefusalDetail RefusalDetail::make_slow_transfer(RefusalDetail bottleneck, Duration delay, Duration delay_limit) {
  bottleneck.delay = delay;
  bottleneck.delay_limit = delay_limit;
  return bottleneck;
}

RefusalDetail RefusalDetail::make_outside_share_full(SiteId viewer_site, BitRate uplink_capacity) {
  return {RefusalCause::kOutsideShareFull, viewer_site, SiteId::kNone, {}, {}, uplink_capacity};
}

RefusalDetail RefusalDetail::make_cpu_full(SiteId site) {
  return {RefusalCause::kCpuFull, site};
}

RefusalDetail RefusalDetail::make_site_down(SiteId site) {
  return {RefusalCause::kSiteDown, site};
}

RefusalDetail RefusalDetail::make_path_too_long(SiteId source, SiteId receiver, Duration delay, Duration delay_limit) {
  return {RefusalCause::kPathTooLong, source, receiver, delay, delay_limit};
}

RefusalDetail RefusalDetail::make_slow_camera(SiteId source, Duration delay, Duration delay_limit) {
  return {RefusalCause::kSlowCamera, source, SiteId::kNone, delay, delay_limit};
}

RefusalDetail RefusalDetail::make_excess_delay(SiteId source, SiteId receiver, Duration publish_delay,
                                               Duration path_delay, Duration deadline) {
  return publish_delay > path_delay ? make_slow_camera(source, publish_delay, deadline - path_delay)
                                    : make_path_too_long(source, receiver, path_delay, deadline - publish_delay);
}

RefusalDetail RefusalDetail::make_path_lossy(SiteId sender, SiteId receiver, uint8_t loss_percent) {
  RefusalDetail detail(RefusalCause::kPathLossy, sender, receiver);
  detail.loss_percent = loss_percent;
  return detail;
}

RefusalDetail RefusalDetail::make_late_frames(SiteId source, SiteId receiver, Duration delay, Duration delay_limit) {
  return {RefusalCause::kLateFrames, source, receiver, delay, delay_limit};
}

RefusalDetail RefusalDetail::make_missed_instants(SiteId source, SiteId receiver, Duration delay) {
  return {RefusalCause::kMissedInstants, source, receiver, delay};
}

RefusalDetail RefusalDetail::make_frame_missing(SiteId source, SiteId receiver, Duration duration) {
  return {RefusalCause::kFrameMissing, source, receiver, duration};
}

RefusalDetail RefusalDetail::make_no_frames(SiteId source, SiteId receiver, Duration duration) {
  return {RefusalCause::kNoFrames, source, receiver, duration};
}

RefusalDetail RefusalDetail::make_camera_offline(SiteId source) {
  return {RefusalCause::kCameraOffline, source};
}

RefusalDetail RefusalDetail::make_camera_stalled(SiteId source) {
  return {RefusalCause::kCameraStalled, source};
}

RefusalDetail RefusalDetail::make_off_air(SiteId source) {
  return {RefusalCause::kOffAir, source};
}

RefusalDetail RefusalDetail::make_not_permitted(SiteId source) {
  return {RefusalCause::kNotPermitted, source};
}

RefusalDetail RefusalDetail::make_clock_error(SiteId source, Duration error) {
  return {RefusalCause::kClockError, source, SiteId::kNone, error > kMaxClockError / 2 ? Duration() : error};
}

RefusalDetail RefusalDetail::make_phase_gap(SiteId source, SiteId other_source, Duration gap) {
  return {RefusalCause::kPhaseGap, source, other_source, gap};
}

RefusalDetail RefusalDetail::make_between_captures(SiteId source, Duration period) {
  return {RefusalCause::kBetweenCaptures, source, SiteId::kNone, period};
}

RefusalDetail RefusalDetail::make_keyframe_wait(SiteId source) {
  return {RefusalCause::kKeyframeWait, source};
}

RefusalDetail RefusalDetail::make_layer_limit() {
  return {RefusalCause::kLayerLimit, SiteId::kNone};
}

bool RefusalDetail::is_equivalent(const RefusalDetail& other) const {
  constexpr Duration kSteadyDelayResolution = 4ms;
  if (is_delay_cause(cause) && std::chrono::abs(delay - other.delay) >= kSteadyDelayResolution) return false;
  const auto is_close = [](double first, double second) { return std::abs(first - second) <= std::abs(first) / 8; };
  return has_same_cause(other) && is_close(to_seconds(delay), to_seconds(other.delay)) &&
         is_close(to_seconds(delay_limit), to_seconds(other.delay_limit)) &&
         is_close(capacity.to_bps(), other.capacity.to_bps()) && is_close(loss_percent, other.loss_percent);
}

const char* get_cause_name(RefusalCause cause) {
  switch (cause) {
    case RefusalCause::kNone:
      return "none";
    case RefusalCause::kUplinkFull:
      return "uplink_full";
    case RefusalCause::kLinkFull:
      return "link_full";
    case RefusalCause::kDownlinkFull:
      return "downlink_full";
    case RefusalCause::kLastHopFull:
      return "last_hop_full";
    case RefusalCause::kSiteDown:
      return "site_down";
    case RefusalCause::kPathTooLong:
      return "path_too_long";
    case RefusalCause::kSlowCamera:
      return "slow_camera";
    case RefusalCause::kPathLossy:
      return "path_lossy";
    case RefusalCause::kClockError:
      return "clock_error";
    case RefusalCause::kCameraOffline:
      return "camera_offline";
    case RefusalCause::kPhaseGap:
      return "phase_gap";
    case RefusalCause::kOffAir:
      return "off_air";
    case RefusalCause::kNoFrames:
      return "no_frames";
    case RefusalCause::kLateFrames:
      return "late_frames";
    case RefusalCause::kKeyframeWait:
      return "keyframe_wait";
    case RefusalCause::kLayerLimit:
      return "layer_limit";
    case RefusalCause::kNotPermitted:
      return "not_permitted";
    case RefusalCause::kBetweenCaptures:
      return "between_captures";
    case RefusalCause::kFrameMissing:
      return "frame_missing";
    case RefusalCause::kMissedInstants:
      return "missed_instants";
    case RefusalCause::kCameraStalled:
      return "camera_stalled";
    case RefusalCause::kOutsideShareFull:
      return "outside_share_full";
    case RefusalCause::kCpuFull:
      return "cpu_full";
  }
  return "unknown";
}

}  // namespace viewcast
