// The sites that could be a node's parent, and what each would cost.
//
// A candidate is a neighbour that advertises the track, the source, a holder named in a refusal, or a neighbour with
// a route to the source that would join on this site's behalf.
#pragma once

#include "core/forest/site_state.h"

namespace viewcast {

struct Candidate {
  SiteId site = SiteId::kNone;
  TreePosition parent_position;
  TreePosition position;  // Expected for this site.
  Duration round_trip_time{};
  float min_bid = 0;  // The value that the copy would displace.
  // The same if no displaced copy could move to another parent; unknown without a quote, and for a transit.
  std::optional<float> firm_min_bid;
  float overhead_cost = 0;  // The objective's other running costs.
  float speed_cost = 0;     // The part of them that get_speed_cost adds.
  bool is_transit = false;
  bool descends_from_parent = false;  // From the node's present one.
  bool is_near_fit = false;           // Only the headroom of its uplink or link may keep the copy out.
  // The node's parent is the source, whose uplink is full, and the candidate's uplink is idle. As a transit, it could
  // also serve another site that the source serves or refuses.
  bool frees_source_copy = false;
  BitRate spare_relay_rate;  // Of a transit, if that is enough to pool several requests.
};

// The candidates that meet the node's deadline and are not in its subtree. It includes the present parent.
std::vector<Candidate> find_candidates(const SiteState& site, TimePoint now, const TreeNode& node);

}  // namespace viewcast
