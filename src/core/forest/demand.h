// What a track is worth to this site and its subtree, and by when its frames must be here.
#pragma once

#include "core/forest/site_state.h"

namespace viewcast {

// Sets the node's consumers, demand and surplus from its viewers and children.
void update_demand(const SiteState& site, TimePoint now, TreeNode& node);

// The refusal of a lower layer of the node's stream, which leaves the site's viewers no use for this one.
const TrackStatus* find_lower_refusal(const SiteState& site, const TreeNode& node);

// What the capacity of the copy to `child` would earn otherwise.
float get_capacity_cost(const SiteState& site, const TreeNode& node, SiteId child);
// What `child` adds to the node's surplus.
float get_child_surplus(const SiteState& site, const TreeNode& node, const ChildRequest& child);
// By how much this site's own copy costs more than `surplus`.
float get_deficit(const TreeNode& node, float surplus);

// At the source: the cost of the capacity that the edges of the track's tree use, as far as adverts tell.
float get_tree_cost(const SiteState& site, const TreeNode& node);
// Adds sites that are expected to join below the node to the result of update_demand.
void add_expected_consumer(const SiteState& site, TreeNode& node, const Consumer& consumer);

}  // namespace viewcast
