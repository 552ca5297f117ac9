// The fast path: finds a parent for a node that has none, or whose parent has refused or failed.
//
// The node requests the track from the cheapest candidate whose min_bid it can exceed. If there is none, its request
// stands at one candidate, which grants it as soon as it can.
#pragma once

#include "core/forest/request_issuer.h"
#include "core/forest/site_state.h"

namespace viewcast {

void join_tree(const SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node);

}  // namespace viewcast
