// What the source knows about the sizes of its tracks' next frames, beyond their descriptors.
//
// A descriptor follows a step in the rate after two frames. By then a fourfold step has queued eight ticks of load, and
// most chains of the source break. The first large frame already shows the step. The site's cameras film the same
// dancers, so those that have not published that tick yet are expected to grow as much.
#pragma once

#include <map>

#include "core/forest/local_camera.h"

namespace viewcast {

// A track without an entry has the default estimate.
using FrameSizeEstimates = std::map<TrackId, FrameSizeEstimate>;
FrameSizeEstimate get_size_estimate(const FrameSizeEstimates& estimates, TrackId track);

class FrameSizeEstimator {
 public:
  explicit FrameSizeEstimator(const std::map<uint16_t, LocalCamera>& cameras) : cameras_(cameras) {}

  // Call it when a frame of the site starts to arrive.
  FrameSizeEstimate record_frame(const FrameInfo& info);
  [[nodiscard]] FrameSizeEstimates estimate_sizes(Duration frame_period) const;

 private:
  [[nodiscard]] FrameSizeEstimate estimate_size(const FrameInfo& newest_frame) const;

  const std::map<uint16_t, LocalCamera>& cameras_;
  std::map<TrackId, FrameInfo> newest_frames_;
};

}  // namespace viewcast
