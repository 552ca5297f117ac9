// The edges that a track's frames keep for a while after a pause of its camera.
//
// Sites cannot tell a pause from a failed parent, so they end their requests, and renew them at least a round trip
// after the first new frame. The frames until then would be lost, and an inter-coded chain with them. A source such as
// a replay cannot restart that chain with a key frame.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/base/frame_info.h"
#include "core/forest/forest_types.h"

namespace viewcast {

class ResumptionEdges {
 public:
  // Call it for each frame, before record_edges. After a pause, the edges of the last frame before it apply to the
  // frames of `duration`, not counting further pauses. They are speculative, since other tracks may have been admitted.
  std::vector<ChildEdge> route_frame(const FrameInfo& info, Duration duration);
  // `edges` are those that sites have requested for the frame. `period` is that of its track, or 0 if it is unknown.
  void record_edges(TimePoint now, const FrameInfo& info, Duration period, std::span<const ChildEdge> edges);
  void remove_track(TrackId track) { tracks_.erase(track); }

 private:
  struct ResumedEdge {
    ChildEdge edge;
    uint32_t frame_number = 0;  // Of the last frame before the pause.
  };

  struct Track {
    // Of the newest frame.
    uint32_t frame_number = 0;
    TimePoint capture_time = kDistantPast;
    std::vector<ChildEdge> edges;

    Duration period{};
    std::map<SiteId, ResumedEdge> resumed_edges;  // By child.
  };

  std::map<TrackId, Track> tracks_;
};

}  // namespace viewcast
