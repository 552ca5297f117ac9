// Selects the frames that a parent also sends to a child site's standby.
//
// A join takes a round trip. If the child's active gateway crashes just before the first frame arrives, its successor
// waits for another round trip, and a viewer that has changed its view is blank for both. The standby therefore gets
// the two frames around the start of a long join of a top rank, and shows one of them at its takeover. Each of the two
// gaps is then at most one round trip and the election timeout. See journal/standby-copies.md.
#pragma once

#include <map>

#include "core/base/leaky_bucket.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

class StandbyCopies {
 public:
  StandbyCopies(const GatewayContext& context, const NeighborTable& neighbors)
      : context_(context), neighbors_(neighbors) {}

  void start_edge(TimePoint now, TrackId track, const ChildEdge& edge);
  // The standby of `child` that is to get a copy of the frame, or PeerId::kNone. The copy is charged to the budget.
  PeerId take_recipient(TimePoint now, const Frame& frame, SiteId child);

 private:
  struct Join {
    TimePoint start_time;
    PeerId standby = PeerId::kNone;
  };

  [[nodiscard]] PeerId find_standby(SiteId site) const;

  const GatewayContext& context_;
  const NeighborTable& neighbors_;
  std::map<std::pair<TrackId, SiteId>, Join> joins_;  // The edges whose frames are being copied.
  LeakyBucket budget_;
};

}  // namespace viewcast
