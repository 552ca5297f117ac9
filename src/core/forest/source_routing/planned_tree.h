// The tree that a source has planned for one of its tracks, and the route that each frame takes along it.
//
// A site that enters the tree of an inter-coded track can decode nothing before the next key frame, so the frames until
// then leave it out.
//
// One large frame may be no step in the rate. The sites that it evicts therefore get their frames on idle capacity,
// until the next frame shows whether they can return.
#pragma once

#include "core/forest/source_routing/frame_route.h"

namespace viewcast {

struct PlannedEdge {
  SiteId parent = SiteId::kNone;
  SiteId child = SiteId::kNone;
  CoarseNumber value;        // To the child's own viewers; 0 if it only relays.
  uint16_t deadline_ms = 0;  // Of those viewers.
  uint16_t delay_ms = 0;
  CoarseNumber capacity_mbps;  // Of the parent's uplink or the link, whichever is less.
  bool has_keyframe = false;   // The child's viewers have been sent a key frame, and every frame since.

  static auto tie_fields(auto& self) {
    return std::tie(self.parent, self.child, self.value, self.deadline_ms, self.delay_ms, self.capacity_mbps,
                    self.has_keyframe);
  }
};

struct PlannedTree {
  TrackId track;
  std::vector<PlannedEdge> edges;
  // To the sites that a large frame has evicted since the last key frame.
  std::vector<PlannedEdge> evicted_edges;
  BitRate rate;    // For which the tree was planned, smoothed.
  float cost = 0;  // The price of the uplinks that it uses.

  [[nodiscard]] const PlannedEdge* find_edge(SiteId child) const;
  [[nodiscard]] const PlannedEdge* find_edge_including_evicted(SiteId child) const;
  // Whether each site has one parent at most, and the source none.
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] std::vector<RouteHop> make_route(uint32_t frame_size, bool is_keyframe) const;

  static auto tie_fields(auto& self) { return std::tie(self.track, self.edges, self.rate); }
};

}  // namespace viewcast
