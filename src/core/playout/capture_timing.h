// When a frame was captured, and how far apart two frames were captured. docs/time.md explains the model.
//
// A capture time is an interval. It is *verified* if it holds on any routes: the intersection of what the time
// references prove and what the packets prove. Only where a site has no time source is it the estimate that the hops
// have translated, widened by the 20 ms of end-to-end asymmetry that the promises then allow.
//
// Two frames are compared on every clock on which both have a verified interval, so that the errors of the later steps
// cancel: that of their cameras' gateway, reference time, that of the viewer's gateway, and the viewer's own.
#pragma once

#include <optional>

#include "core/base/frame_info.h"
#include "core/wire/frame_envelope.h"
#include "core/wire/time_reference.h"

namespace viewcast {

struct CaptureTiming {
  // On the viewer's clock: the best estimate, and the interval that contains the true capture time.
  TimePoint capture_time;
  TimePoint earliest_time;
  TimePoint latest_time;
  bool is_deadline_verified = false;  // Whether that interval and gateway_interval are.

  // For the functions below.
  TimePoint arrival_time;
  Duration return_delay{};  // As in DataPacket.
  SiteId site = SiteId::kNone;
  bool is_local = false;
  CaptureStamp site_stamp;     // On the clock of the publisher's gateway.
  CaptureStamp gateway_stamp;  // On the clock of the viewer's gateway, translated hop by hop.
  CaptureStamp viewer_stamp;   // The same on the viewer's clock.
  TimeInterval gateway_interval;
  std::optional<TimeInterval> reference_interval;
};

// For a frame that is complete at `now`. The clock errors in `info` must be valid, and info.sender_stamp.clock_id must
// be the PeerId under which `references` knows the sending gateway. If both sites have a time source and nothing proves
// the capture time, its interval is kMaxClockError wide, so the frame meets no deadline.
CaptureTiming make_capture_timing(TimePoint now, SiteId viewer_site, const FrameInfo& info,
                                  const FrameEnvelope& envelope, const GatewayReferences& references);
// The same for a message of an audio or data track, with the two stamps of its DataPacket. Version 0.2.0 neither writes
// nor relays site_stamp. The estimate then stands unless both references are within kMaxVerifyingReferenceError.
CaptureTiming make_message_timing(TimePoint now, SiteId viewer_site, const FrameInfo& info,
                                  const std::optional<CaptureStamp>& site_stamp,
                                  const std::optional<ReferenceStamp>& stamp, const GatewayReferences& references);

// The most by which timing.capture_time is wrong. Unlike an unverified interval, it assumes no limit on asymmetry.
Duration compute_max_capture_error(const CaptureTiming& timing);

struct CaptureSpread {
  Duration estimate{};  // The second capture time less the first.
  Duration bound{};     // What a window must hold. It equals worst_case if is_verified.
  Duration worst_case{};
  bool is_verified = false;

  [[nodiscard]] bool fits_window(Duration window) const { return bound <= window; }
  // Whether the second frame was captured after the first, even in the worst case.
  [[nodiscard]] bool is_ascending() const { return estimate > worst_case / 2; }
};

CaptureSpread measure_spread(const CaptureTiming& first, const CaptureTiming& second);

}  // namespace viewcast
