// The cause of a refusal: an observation, with its measurements.
//
// Each cause has one factory function, whose parameters are its evidence. Only the observer calls it. Relays, the
// viewer's gateway and the viewer pass the result on unchanged. A part without an observation of the last
// kObservationLifetime calls make_no_frames, the generic cause.
#pragma once

#include <tuple>

#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

// An observation that is not renewed for this long expires.
inline constexpr Duration kObservationLifetime = 1s;

// The values equal those of viewcast_cause.
enum class RefusalCause : uint8_t {
  kNone,
  kUplinkFull,
  kLinkFull,
  kDownlinkFull,
  kLastHopFull,
  kSiteDown,
  kPathTooLong,
  kSlowCamera,
  kPathLossy,
  kClockError,
  kCameraOffline,
  kPhaseGap,
  kOffAir,
  kNoFrames,
  kLateFrames,
  kKeyframeWait,
  kLayerLimit,
  kNotPermitted,
  kBetweenCaptures,
  kFrameMissing,
  kMissedInstants,
  kCameraStalled,
  kOutsideShareFull,
  kCpuFull,
};
inline constexpr RefusalCause kLastRefusalCause = RefusalCause::kCpuFull;

constexpr bool is_capacity_cause(RefusalCause cause) {
  return (cause >= RefusalCause::kUplinkFull && cause <= RefusalCause::kLastHopFull) ||
         cause == RefusalCause::kOutsideShareFull || cause == RefusalCause::kCpuFull;
}

// Whether the cause is a steady delay, which no capacity can remove.
constexpr bool is_delay_cause(RefusalCause cause) {
  return cause == RefusalCause::kPathTooLong || cause == RefusalCause::kSlowCamera;
}

// Whether the stream's next frame is expected, so that a renderer keeps its last one.
constexpr bool is_transient_cause(RefusalCause cause) {
  return cause == RefusalCause::kBetweenCaptures || cause == RefusalCause::kFrameMissing;
}

// Whether a studio or the space's operator chose the refusal, so that it is no fault.
constexpr bool is_intended_refusal(RefusalCause cause) {
  return cause == RefusalCause::kOffAir || cause == RefusalCause::kNotPermitted;
}

// A field that its cause does not use is 0 or kNone.
struct RefusalDetail {
  RefusalCause cause = RefusalCause::kNone;
  SiteId site = SiteId::kNone;
  SiteId peer_site = SiteId::kNone;
  uint8_t loss_percent = 0;
  Duration delay{};
  Duration delay_limit{};  // What `delay` exceeds.
  BitRate capacity;        // On the wire, as estimated.

  RefusalDetail() = default;

  // Streams of a higher value leave too little of `capacity`.
  static RefusalDetail make_uplink_full(SiteId site, BitRate capacity);
  static RefusalDetail make_link_full(SiteId sender, SiteId receiver, BitRate capacity);
  static RefusalDetail make_downlink_full(SiteId site, BitRate capacity);
  static RefusalDetail make_last_hop_full(SiteId viewer_site, BitRate capacity);
  // The same for a burst: at the capacity of `bottleneck`, which is one of the four above, the track's largest frame
  // would be complete `delay` after its capture.
  static RefusalDetail make_slow_transfer(RefusalDetail bottleneck, Duration delay, Duration delay_limit);
  // The viewer counts as outside its studio, and such viewers have used their share of uplink_capacity.
  static RefusalDetail make_outside_share_full(SiteId viewer_site, BitRate uplink_capacity);
  // The gateway or edge at `site` has no CPU time left to send the layer.
  static RefusalDetail make_cpu_full(SiteId site);

  // No gateway of `site` is reachable, and no neighbour has a route from it.
  static RefusalDetail make_site_down(SiteId site);
  // The fastest path takes at least `delay` at any capacity.
  static RefusalDetail make_path_too_long(SiteId source, SiteId receiver, Duration delay, Duration delay_limit);
  // The camera's frames need `delay` from capture to its gateway.
  static RefusalDetail make_slow_camera(SiteId source, Duration delay, Duration delay_limit);
  // publish_delay and path_delay together exceed `deadline`. Returns whichever of the two causes above is the larger.
  static RefusalDetail make_excess_delay(SiteId source, SiteId receiver, Duration publish_delay, Duration path_delay,
                                         Duration deadline);
  // Frames are missing, and the sender measures that the link loses loss_percent of its packets.
  static RefusalDetail make_path_lossy(SiteId sender, SiteId receiver, uint8_t loss_percent);
  // A frame was complete at `receiver` at most `delay` after capture, and nothing shows where it lost the time. `delay`
  // includes the clock error, because only that bound is proved.
  static RefusalDetail make_late_frames(SiteId source, SiteId receiver, Duration delay, Duration delay_limit);
  // The same for a frame that met the deadline, but whose instant could not wait for it.
  static RefusalDetail make_missed_instants(SiteId source, SiteId receiver, Duration delay);
  // The next instant has no frame of a stream that was delivered `duration` ago.
  static RefusalDetail make_frame_missing(SiteId source, SiteId receiver, Duration duration);
  // `receiver` has had no usable frame for `duration`, counted from the last one or else from the request.
  static RefusalDetail make_no_frames(SiteId source, SiteId receiver, Duration duration);

  static RefusalDetail make_camera_offline(SiteId source);
  // The camera is connected, but publishes no frames. They may still be in its pipeline.
  static RefusalDetail make_camera_stalled(SiteId source);
  static RefusalDetail make_off_air(SiteId source);
  // The viewer's credential excludes `source`, or has expired.
  static RefusalDetail make_not_permitted(SiteId source);
  // The capture times of `source` are uncertain by `error`, so that the deadline or the window cannot be proved.
  // An `error` near kMaxClockError stands for no bound at all, and becomes a `delay` of 0.
  static RefusalDetail make_clock_error(SiteId source, Duration error);
  // The camera captures `gap` away from a delivered one at other_source.
  static RefusalDetail make_phase_gap(SiteId source, SiteId other_source, Duration gap);
  // The camera is healthy, but captures only once per `period`, so some instants have no frame of it.
  static RefusalDetail make_between_captures(SiteId source, Duration period);

  // Only for a missing upper layer: it is granted and inter-coded, and its next key frame has not arrived.
  static RefusalDetail make_keyframe_wait(SiteId source);
  // Only for a missing upper layer: the viewer does not request it, for the dancer's distance or the application's
  // limit.
  static RefusalDetail make_layer_limit();

  // Whether `other` has the same cause at the same sites, whatever its figures.
  [[nodiscard]] bool has_same_cause(const RefusalDetail& other) const {
    return cause == other.cause && site == other.site && peer_site == other.peer_site;
  }
  // Whether its figures are also within an eighth of these, and a steady delay within 4 ms, so that it is not
  // worth a message.
  [[nodiscard]] bool is_equivalent(const RefusalDetail& other) const;

  bool operator==(const RefusalDetail&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.cause, self.site, self.peer_site, self.delay, self.delay_limit, self.capacity,
                    self.loss_percent);
  }

 private:
  RefusalDetail(RefusalCause new_cause, SiteId new_site, SiteId new_peer_site = SiteId::kNone, Duration new_delay = {},
                Duration new_delay_limit = {}, BitRate new_capacity = {});
};

// "uplink_full", "site_down" and so on; "unknown" for a value of a later version.
const char* get_cause_name(RefusalCause cause);

}  // namespace viewcast
