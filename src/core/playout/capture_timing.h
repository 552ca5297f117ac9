// When a frame was captured, and how far apart two frames were captured. docs/time.md explains the model.
//
// A capture time is an interval that holds on any routes: the intersection of what the time references prove and what
// the packets prove. The time that the hops have translated proves nothing about a frame of another site.
//
// Two frames are compared on every clock on which both have an interval, so that the errors of the later steps cancel:
// that of their cameras' gateway, reference time, that of the viewer's gateway, and the viewer's own.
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

  // For the functions below.
  SiteId site = SiteId::kNone;
  bool is_local = false;
  CaptureStamp site_stamp;     // On the clock of the publisher's gateway.
  CaptureStamp gateway_stamp;  // On the clock of the viewer's gateway, translated hop by hop.
  CaptureStamp viewer_stamp;   // The same on the viewer's clock.
  TimeInterval gateway_interval;
  std::optional<TimeInterval> reference_interval;
};

// For a frame that is complete at `now`. The clock errors in `info` must be valid, and info.sender_stamp.clock_id must
// be the PeerId under which `references` knows the sending gateway. If nothing proves the capture time, its interval is
// kMaxClockError wide, so the frame meets no deadline. A message of an audio or data track has the same stamps.
CaptureTiming make_capture_timing(TimePoint now, SiteId viewer_site, const FrameInfo& info,
                                  const FrameEnvelope& envelope, const GatewayReferences& references);

// The most by which timing.capture_time is wrong.
Duration compute_max_capture_error(const CaptureTiming& timing);

struct CaptureSpread {
  Duration estimate{};    // The second capture time less the first.
  Duration worst_case{};  // The proved limit of their distance.

  [[nodiscard]] bool fits_window(Duration window) const { return worst_case <= window; }
  // Whether the second frame was captured after the first, even in the worst case.
  [[nodiscard]] bool is_ascending() const { return estimate > worst_case / 2; }
};

CaptureSpread measure_spread(const CaptureTiming& first, const CaptureTiming& second);

}  // namespace viewcast
