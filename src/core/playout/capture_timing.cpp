#include "core/playout/capture_timing.h"

#include <algorithm>

namespace viewcast {
namespace {

// Per hop inside a site: rounding, and 200 ppm of unknown skew over the default deadline.
constexpr Duration kLocalHopMargin = 62us;

TimeInterval get_interval(const CaptureStamp& stamp, Duration margin) {
  return TimeInterval::from_middle(stamp.capture_time.time_since_epoch(), stamp.clock_error + margin);
}

TimeInterval get_viewer_interval(const CaptureTiming& timing) {
  return {timing.earliest_time.time_since_epoch(), timing.latest_time.time_since_epoch()};
}

CaptureTiming collect_stamps(SiteId viewer_site, const FrameInfo& info, const FrameEnvelope& envelope) {
  CaptureTiming timing{.capture_time = info.capture_time,
                       .site = info.track.site,
                       .is_local = info.track.site == viewer_site,
                       .site_stamp = envelope.site_stamp,
                       .gateway_stamp = info.sender_stamp,
                       .viewer_stamp = {.capture_time = info.capture_time, .clock_error = info.clock_error}};
  if (const auto& stamp = envelope.reference_stamp) {
    timing.reference_interval =
        TimeInterval::from_middle(stamp->capture_time, stamp->reference_error + stamp->hop_error + kLocalHopMargin);
  }
  return timing;
}

// Every hop inside a site states a true bound, so the translated stamps are the proof.
void prove_local_timing(CaptureTiming& timing) {
  const TimeInterval interval = get_interval(timing.viewer_stamp, 2 * kLocalHopMargin);
  timing.earliest_time = TimePoint(interval.minimum);
  timing.latest_time = TimePoint(interval.maximum);
  timing.gateway_interval = get_interval(timing.gateway_stamp, 2 * kLocalHopMargin);
}

bool are_verifying(const std::optional<ReferenceStamp>& stamp, const TimeReference* reference) {
  return stamp && stamp->reference_error <= kMaxVerifyingReferenceError && reference != nullptr &&
         reference->is_verifying();
}

void prove_remote_timing(TimePoint now, const std::optional<ReferenceStamp>& stamp, const GatewayReferences& references,
                         CaptureTiming& timing) {
  const CaptureStamp& gateway = timing.gateway_stamp;
  const PeerId gateway_id{gateway.clock_id};
  const TimeReference* reference = references.find_reference(gateway_id);
  const PeerClockBound* peer_clock = references.find_peer_clock(gateway_id, timing.site_stamp.clock_id);
  const auto last_hop =
      TimeInterval::from_middle(timing.viewer_stamp.capture_time - gateway.capture_time,
                                std::max(0us, timing.viewer_stamp.clock_error - gateway.clock_error) + kLocalHopMargin);
  // A resent message of a track may be older than kMaxClockError.
  const TimePoint min_time = std::min(now - kMaxClockError, timing.viewer_stamp.capture_time - (kMaxClockError / 2));
  // No frame arrives before its capture.
  TimeInterval proved = TimeInterval{min_time.time_since_epoch(), now.time_since_epoch()} - last_hop;
  std::optional<TimeInterval> by_packets;
  if (peer_clock != nullptr) {
    by_packets = peer_clock->translate_stamp(timing.site_stamp);
    proved = proved.intersect(*by_packets);
  }
  // The estimate is the middle that the capture grid follows too. Unlike the hops' estimate, it is the same on any
  // route.
  std::optional<TimeInterval> estimated = by_packets;
  if (timing.reference_interval && reference != nullptr) {
    const TimeInterval by_references =
        *timing.reference_interval -
        TimeInterval::from_middle(reference->get_offset(gateway.capture_time), reference->error);
    if (by_references.overlaps(proved)) {
      proved = proved.intersect(by_references);
      estimated = by_packets && !are_verifying(stamp, reference) ? by_packets->intersect(by_references) : by_references;
      // The error of the viewer's own reference is the same for all sources, so one correction keeps them in one tick.
      const std::optional<Duration> correction = references.find_reference_correction(gateway_id);
      if (correction && stamp && stamp->reference_error <= kMaxVerifyingReferenceError)
        estimated = by_references + TimeInterval::from_middle(*correction, 0us);
    } else {
      timing.reference_interval.reset();  // One of the two references is wrong.
    }
  }
  if (estimated) timing.capture_time = TimePoint((*estimated + last_hop).get_middle());
  timing.gateway_interval = proved;
  timing.earliest_time = TimePoint((proved + last_hop).minimum);
  timing.latest_time = TimePoint((proved + last_hop).maximum);
  timing.capture_time = std::clamp(timing.capture_time, timing.earliest_time, timing.latest_time);
}

bool is_same_clock(const CaptureStamp& first, const CaptureStamp& second) {
  return first.clock_id != 0 && first.clock_id == second.clock_id;
}

// Contains the second capture time less the first.
TimeInterval prove_difference(const CaptureTiming& first, const CaptureTiming& second) {
  if (first.site == second.site && is_same_clock(first.site_stamp, second.site_stamp)) {
    return get_interval(second.site_stamp, kLocalHopMargin) - get_interval(first.site_stamp, kLocalHopMargin);
  }
  const TimeInterval difference = is_same_clock(first.gateway_stamp, second.gateway_stamp)
                                      ? second.gateway_interval - first.gateway_interval
                                      : get_viewer_interval(second) - get_viewer_interval(first);
  if (!first.reference_interval || !second.reference_interval || (first.is_local && second.is_local)) return difference;
  const TimeInterval by_references = *second.reference_interval - *first.reference_interval;
  return by_references.intersect(difference);
}

}  // namespace

CaptureTiming make_capture_timing(TimePoint now, SiteId viewer_site, const FrameInfo& info,
                                  const FrameEnvelope& envelope, const GatewayReferences& references) {
  CaptureTiming timing = collect_stamps(viewer_site, info, envelope);
  if (timing.is_local) {
    prove_local_timing(timing);
  } else {
    prove_remote_timing(now, envelope.reference_stamp, references, timing);
  }
  return timing;
}

// No true delay is negative, so the estimate is too early by at most the delay that it implies for the message, and too
// late by at most the one that it implies for the reverse route.
Duration compute_max_capture_error(const CaptureTiming& timing) {
  return std::max(timing.capture_time - timing.earliest_time, timing.latest_time - timing.capture_time);
}

CaptureSpread measure_spread(const CaptureTiming& first, const CaptureTiming& second) {
  const TimeInterval difference = prove_difference(first, second);
  return {.estimate = difference.get_middle(),
          .worst_case = std::chrono::abs(difference.get_middle()) + difference.get_error()};
}

}  // namespace viewcast
