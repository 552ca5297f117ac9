// The slow path: reviews the parent of each flowing node.
//
// A node that has another parent to go to bids only what rejoining there would cost, so a newcomer with no other choice
// displaces it. It moves by itself, make before break, when that raises the objective by more than the cost of a move.
#pragma once

#include "core/forest/request_issuer.h"
#include "core/forest/site_state.h"

namespace viewcast {

void review_parent(const SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node);

}  // namespace viewcast
