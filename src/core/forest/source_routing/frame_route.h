// The tree that a frame carries. A relay needs no state to forward it, so the tree can differ from frame to frame.
#pragma once

#include <span>

#include "core/forest/forest_types.h"
#include "core/forest/price_curve.h"

namespace viewcast {

// One site below the frame's holder. A route lists them in preorder. The other fields are those of its ChildEdge.
struct RouteHop {
  SiteId site = SiteId::kNone;
  uint8_t descendant_count = 0;
  CoarseNumber value;
  uint16_t deadline_ms = 0;
  uint16_t target_ms = 0;
  bool is_speculative = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.site, self.descendant_count, self.value, self.deadline_ms, self.target_ms,
                    self.is_speculative);
  }
};

// The holder's edges, each with the route below its child.
std::vector<ChildEdge> split_route(std::span<const RouteHop> route);
// Empty if `bytes` is malformed, or names a site twice.
std::vector<RouteHop> decode_route(ByteSpan bytes);

}  // namespace viewcast
