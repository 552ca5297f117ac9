// Makes a node's requests, judges their answers, and chooses the levels that keep trees free of loops.
//
// A node's level is the highest level in its requests, and a parent grants only requests above its own level. Levels
// therefore rise strictly along granted requests, and no loop can form, however stale any message is.
#pragma once

#include "core/forest/candidates.h"
#include "core/forest/request_issuer.h"

namespace viewcast {

// Whether the node can attach below parent_level and keep its children.
bool has_level_between(const TreeNode& node, uint32_t parent_level);
// A level above parent_level; one that keeps the children, if there is one.
uint32_t choose_level(const TreeNode& node, uint32_t parent_level);

ParentRequest make_parent_request(const SiteState& site, RequestIssuer& issuer, TimePoint now, const TreeNode& node,
                                  const Candidate& candidate);

// Whether no frame has arrived for several periods, counting from start_time at the earliest.
bool is_stalled(TimePoint now, const TreeNode& node, TimePoint start_time = kDistantPast);
// Records up to which bid the parent refuses, or that it failed.
void back_off_from_parent(const SiteState& site, TimePoint now, TreeNode& node, const ParentRequest& request);

// Applies answers and timeouts: asks again after a level conflict, completes or abandons a move, and detects a failure.
void settle_requests(const SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node);
// Brings the node's bids and position up to date with its demand and its parent.
void refresh_requests(const SiteState& site, TreeNode& node);

}  // namespace viewcast
