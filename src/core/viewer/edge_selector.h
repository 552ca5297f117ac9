// A native viewer's choice among the edges with which it has sessions. It has no clock, socket or thread.
//
// It selects the nearest edge that has room, and draws among equally near ones. It stays there until that edge fails,
// drains or loses its parent. It moves only to an edge that has answered since, so an outage of its own line, or of a
// whole site, does not make it try one silent edge after another.
#pragma once

#include <map>

#include "core/base/random.h"
#include "core/viewer/viewer_core.h"

namespace viewcast {

class EdgeSelector {
 public:
  explicit EdgeSelector(uint64_t seed) : random_(seed) {}

  void add_edge(PeerId edge, Duration round_trip_time);
  void remove_edge(PeerId edge);
  // Takes a value of Topic::kEdgeOffer. A malformed one counts as no room.
  void receive_offer(TimePoint now, PeerId edge, ByteSpan message);
  // Sends each change of the selection through `channel`. Returns the time of the next call.
  TimePoint advance(TimePoint now, GatewayChannel& channel);

  // PeerId::kNone until an edge has made an offer.
  [[nodiscard]] PeerId get_selected_edge() const { return selected_edge_; }
  // Whether there are edges, and each has stated that it has no room, drains or has no parent.
  [[nodiscard]] bool are_all_edges_unavailable() const;

 private:
  struct Edge {
    Duration round_trip_time{};
    uint64_t tie_break = 0;
    std::optional<bool> is_available;  // Empty until its first offer.
  };

  Random random_;
  std::map<PeerId, Edge> edges_;
  PeerId selected_edge_ = PeerId::kNone;
  uint64_t term_ = 0;
  TimePoint first_selection_time_ = kNever;
};

}  // namespace viewcast
