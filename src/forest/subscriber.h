// The child's side: which parent each needed stream comes from.
//
// A node without a working parent requests the stream from the cheapest candidate whose price its value exceeds. If
// there is none, its request stands at the cheapest candidate, which grants it as soon as it can. A flowing node bids
// only what its best other parent would cost, so that a newcomer with no other choice displaces it, and it moves, make
// before break, when another parent is clearly better.
//
// A node's level is the highest level in its requests, and a parent grants only requests above its own level. Levels
// therefore rise strictly along granted requests, and no loop can form, however stale any message is.
#pragma once

#include "forest/candidates.h"
#include "forest/site_state.h"

namespace viewcast {

class Subscriber {
 public:
  explicit Subscriber(SiteState& site) : site_(site) {}

  // Updates the subscriptions, state and holding of every node of a remote stream, from the most valuable one down,
  // as far as the downlink carries them.
  void update_subscriptions(TimePoint now);

 private:
  void update_node(TreeNode& node);
  void resolve_level_conflict(TreeNode& node, Subscription& subscription);
  void finish_move(TreeNode& node);
  [[nodiscard]] bool has_failed(const TreeNode& node, const Subscription& subscription) const;
  void follow_plan(TreeNode& node);
  void join(TreeNode& node);
  void wait_for_capacity(TreeNode& node, const std::vector<Candidate>& candidates);
  void review_parent(TreeNode& node, Subscription& subscription);
  [[nodiscard]] Subscription make_subscription(const TreeNode& node, const Candidate& candidate);
  void update_holding(TreeNode& node) const;

  SiteState& site_;
  TimePoint now_;
  TimePoint repack_time_ = kDistantPast;
  double downlink_utilization_ = 0;  // By streams that are not speculative, with one more stream.
};

}  // namespace viewcast
