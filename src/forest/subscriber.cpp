#include "forest/subscriber.h"

#include <cmath>

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kAnswerTimeout = 150ms;   // Beyond the round trip.
constexpr Duration kPendingTimeout = 800ms;  // For a parent that is itself joining.

constexpr float kTransitPriceFactor = 100;
constexpr float kRelayStandingCost = 0.5F;

uint32_t get_lowest_child_level(const TreeNode& node) {
  uint32_t level = kMaxLevel;
  for (const ChildRequest& child : node.child_requests) {
    if (child.is_admitted() || child.verdict == Verdict::kUnanswered) level = std::min(level, child.request.level);
  }
  return level;
}

bool has_level_between(const TreeNode& node, uint32_t parent_level) {
  return parent_level + 1 < get_lowest_child_level(node);
}

// A level above the parent's that keeps the children, if there is one.
uint32_t choose_level(const TreeNode& node, uint32_t parent_level) {
  const uint32_t step =
      has_level_between(node, parent_level) ? (get_lowest_child_level(node) - parent_level) / 2 : kLevelStep;
  return parent_level + std::min(step, kLevelStep);
}

StreamState get_refusal_state(Verdict verdict) {
  if (verdict == Verdict::kOffline) return StreamState::kOffline;
  return verdict == Verdict::kNoCapacity || verdict == Verdict::kNoUpstream ? StreamState::kNoBandwidth
                                                                            : StreamState::kUnreachable;
}

void add_rejection(TreeNode& node, SiteId parent, float price, TimePoint expiry_time) {
  std::erase_if(node.rejections, [&](const Rejection& rejection) { return rejection.parent == parent; });
  node.rejections.push_back({parent, price, expiry_time});
}

void record_refusal(const SiteState& site, TreeNode& node, const Subscription& subscription, TimePoint now) {
  const bool has_price = get_refusal_state(subscription.answer.verdict) == StreamState::kNoBandwidth;
  add_rejection(node, subscription.parent,
                has_price ? std::min(subscription.answer.price, kInfinitePrice / 2) : kInfinitePrice,
                now + (has_price && !site.neighbors.at(subscription.parent).is_preferred ? kUnpricedRefusalMemory
                                                                                         : kRefusalMemory));
  if (!subscription.answer.referrals.empty()) node.referrals = subscription.answer.referrals;
}

void decay_flap_count(TreeNode& node, TimePoint now) {
  node.flap_count *=
      static_cast<float>(std::exp2(-to_seconds(now - std::exchange(node.flap_time, now)) / to_seconds(kFlapHalfLife)));
}

// A node that changes parent again and again becomes dearer to move, which ends any cycle of displacements.
float get_flap_factor(const TreeNode& node) {
  return std::pow(kFlapFactor, std::clamp(std::ceil(node.flap_count) - kFreeFlapCount, 0.F, 16.F));
}

void update_request(const TreeNode& node, Subscription& subscription) {
  Request& request = subscription.request;
  request.value = std::min(node.value, subscription.max_bid);
  request.bid = request.value;
  if (subscription.is_granted()) {
    request.bid = std::min(request.value, node.fallback_price);
  }
  request.target_delay = node.target_delay;
  request.deadline_delay = node.deadline_delay;
}

void unsubscribe(TreeNode& node) {
  node.subscription.reset();
  node.next_subscription.reset();
}

}  // namespace

void Subscriber::update_subscriptions(TimePoint now) {
  now_ = now;
  std::vector<TreeNode*> nodes;
  for (auto& [stream, node] : site_.nodes) {
    if (site_.is_source(node)) continue;
    if (node.value > 0) {
      nodes.push_back(&node);
    } else {
      unsubscribe(node);
      node.state = StreamState::kJoining;
    }
  }
  const auto is_incumbent = [](const TreeNode& node) { return node.subscription && !node.subscription->is_refused(); };
  std::ranges::stable_sort(nodes, std::greater(), [&](const TreeNode* node) {
    return node->value * (is_incumbent(*node) ? kIncumbentFactor : 1);
  });

  const double wire_overhead = site_.get_mean_wire_overhead();
  BitRate downlink_rate;
  BitRate real_rate;
  float lowest_value = 0;
  for (TreeNode* node : nodes) {
    const BitRate wire_rate = site_.get_rate(*node) * wire_overhead;
    const double utilization = (is_incumbent(*node) ? kKeepUtilization : kAdmitUtilization) *
                               (node->is_speculative() ? kSpeculativeDownlinkShare : kDownlinkShare);
    if (downlink_rate + wire_rate > site_.downlink_capacity * utilization) {
      unsubscribe(*node);
      node->state = StreamState::kNoBandwidth;
      node->upstream_price = lowest_value * kIncumbentFactor;
      continue;
    }
    update_node(*node);
    if (!is_incumbent(*node)) continue;
    downlink_rate += wire_rate;
    if (node->is_speculative()) continue;
    real_rate += wire_rate * (node->next_subscription ? 2 : 1);
    lowest_value = node->value;
  }
  downlink_utilization_ =
      (real_rate + (site_.typical_rate * wire_overhead)) / std::max(site_.downlink_capacity, BitRate::from_bps(1));
  site_.downlink_price =
      downlink_utilization_ > kAdmitUtilization * kDownlinkShare ? lowest_value * kIncumbentFactor : 0;
}

void Subscriber::update_node(TreeNode& node) {
  std::erase_if(node.rejections, [&](const Rejection& rejection) { return rejection.expiry_time <= now_; });
  node.for_each_subscription([&](Subscription& subscription) { resolve_level_conflict(node, subscription); });
  finish_move(node);
  if (site_.traits.topology == Topology::kPlanned) {
    follow_plan(node);
  } else if (!node.subscription || node.subscription->is_refused() || has_failed(node, *node.subscription)) {
    node.fallback_price = kInfinitePrice;
    if (!node.next_subscription) join(node);
  } else if (node.subscription->is_granted()) {
    const bool is_flowing = node.meter.get_arrival_time() >= node.subscription->verdict_time;
    if (is_flowing) node.state = StreamState::kFlowing;
    if (is_flowing && site_.traits.is_optimizing) review_parent(node, *node.subscription);
    if (is_refusal(node.state)) node.state = StreamState::kJoining;
  } else if (node.state == StreamState::kFlowing || node.subscription->answer.verdict == Verdict::kPending) {
    node.state = StreamState::kJoining;
  }
  node.for_each_subscription([&](Subscription& subscription) { update_request(node, subscription); });
  update_holding(node);
}

void Subscriber::follow_plan(TreeNode& node) {
  const auto entry = site_.planned_parents.find(node.stream);
  if (entry == site_.planned_parents.end() || !site_.neighbors.contains(entry->second)) {
    unsubscribe(node);
    node.state = entry == site_.planned_parents.end() ? StreamState::kJoining : StreamState::kNoBandwidth;
    return;
  }
  std::optional<Subscription>& subscription = node.next_subscription ? node.next_subscription : node.subscription;
  if (!subscription || subscription->parent != entry->second ||
      subscription->answer.verdict == Verdict::kLevelConflict) {
    Candidate parent{.site = entry->second};
    for (const Holder& holder : site_.get_holders(node.stream)) {
      if (holder.site == parent.site) parent.holding = holder.holding;
    }
    if (subscription && subscription->parent == parent.site) parent.holding = subscription->answer.holding;
    (node.is_upstream_granted() ? node.next_subscription : node.subscription) = make_subscription(node, parent);
  }
  if (!node.subscription) return;
  const bool is_flowing =
      node.subscription->is_granted() && node.meter.get_arrival_time() >= node.subscription->verdict_time;
  node.state = is_flowing ? StreamState::kFlowing : StreamState::kJoining;
  if (node.subscription->is_refused()) node.state = get_refusal_state(node.subscription->answer.verdict);
}

// Asks again above the parent's level, unless that happened a moment ago: the parent may then be a descendant.
void Subscriber::resolve_level_conflict(TreeNode& node, Subscription& subscription) {
  const uint32_t parent_level = subscription.answer.holding.level;
  if (subscription.answer.verdict != Verdict::kLevelConflict || subscription.is_level_raised) return;
  if (subscription.max_bid < kInfinitePrice && !has_level_between(node, parent_level)) return;
  subscription.is_level_raised = true;
  subscription.request.level = choose_level(node, parent_level);
  subscription.request.id = ++site_.newest_request_id;
  subscription.expected_holding = subscription.answer.holding;
  subscription.answer = {};
  subscription.request_time = now_;
}

// Replaces the subscription by the next one once that is granted, or is the only hope; or abandons the next one.
void Subscriber::finish_move(TreeNode& node) {
  if (!node.next_subscription) return;
  Subscription& next = *node.next_subscription;
  if (next.is_refused() && site_.traits.topology != Topology::kPlanned) {
    record_refusal(site_, node, next, now_);
  } else if (!next.is_refused() && has_failed(node, next)) {
    add_rejection(node, next.parent, kInfinitePrice, now_ + kFailureMemory);
  } else if (!next.is_joining() || !node.is_upstream_granted()) {
    next.max_bid = kInfinitePrice;
    node.subscription = std::move(next);
    node.fallback_price = kInfinitePrice;
    node.meter.restart();
  } else {
    return;
  }
  node.next_subscription.reset();
}

bool Subscriber::has_failed(const TreeNode& node, const Subscription& subscription) const {
  const Neighbor& parent = site_.neighbors.at(subscription.parent);
  const Duration round_trip_time = 2 * parent.path.one_way_delay;
  if (is_silent(parent, now_)) return true;
  if (subscription.answer.verdict == Verdict::kUnanswered) {
    return now_ - subscription.request_time > round_trip_time + kAnswerTimeout;
  }
  if (subscription.answer.verdict == Verdict::kPending) return now_ - subscription.verdict_time > kPendingTimeout;
  const TimePoint progress_time = std::max(node.meter.get_arrival_time(), subscription.verdict_time);
  const bool is_current = node.subscription && &subscription == &*node.subscription;
  return now_ - progress_time > kAnswerTimeout + 3 * site_.config.frame_period ||
         (is_current && node.meter.get_loss_ratio() > kMaxLossRatio);
}

void Subscriber::join(TreeNode& node) {
  const bool has_news =
      node.value > node.search_value || (node.subscription && node.subscription->verdict_time > node.search_time);
  if (!has_news && is_refusal(node.state) && now_ - node.search_time < kSearchInterval) return;
  if (node.subscription && node.subscription->is_refused()) {
    if (node.subscription->answer.verdict == Verdict::kOffline &&
        !is_silent(site_.neighbors.at(node.subscription->parent), now_)) {
      node.state = StreamState::kOffline;
      return;
    }
    record_refusal(site_, node, *node.subscription, now_);
    const Verdict verdict = node.subscription->answer.verdict;
    if (verdict == Verdict::kTooLate || verdict == Verdict::kLevelConflict) node.subscription.reset();
  } else if (node.subscription) {
    add_rejection(node, node.subscription->parent, kInfinitePrice, now_ + kFailureMemory);
  }

  const bool is_refused_again = node.attempt_count > 0 && node.subscription && node.subscription->is_refused() &&
                                get_refusal_state(node.subscription->answer.verdict) == StreamState::kNoBandwidth &&
                                node.meter.get_arrival_time() < node.subscription->request_time;
  const bool was_speculative = node.reported_state == StreamState::kJoining;
  const std::vector<Candidate> candidates = find_candidates(site_, now_, node);
  const Candidate* best = nullptr;
  float best_cost = kInfinitePrice;
  for (const Candidate& candidate : candidates) {
    if (candidate.price.bid >= node.value || (node.subscription && node.subscription->parent == candidate.site))
      continue;
    const float join_cost = kJoinCostPerSecond * node.value * static_cast<float>(to_seconds(candidate.round_trip_time));
    const float cost = site_.traits.is_optimizing
                           ? candidate.price.bid + candidate.overhead_cost + join_cost
                           : (candidate.price.bid > 0 ? 1.F : 0.F) + static_cast<float>(site_.random.draw_uniform());
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(&candidate, cost);
  }
  if (node.value > node.attempt_value * kIncumbentFactor) node.attempt_count = 0;
  if (best != nullptr && node.attempt_count > 0 && now_ < node.retry_time) best = nullptr;
  if (best != nullptr) {
    // Each failed attempt doubles the wait for the next one, so that waiting sites do not rush from parent to parent.
    const double scale = (std::exp2(std::min(node.attempt_count++, 16U)) - 1) * site_.random.draw_uniform(0.5, 1.5) /
                         std::max(node.value, 0.25F);
    node.retry_time = now_ + std::min(kMaxRetryInterval, std::chrono::round<Duration>(kRetryInterval * scale));
    node.attempt_value = node.value;
  }
  if (best == nullptr) {
    node.search_time = now_;
    node.search_value = node.value;
    wait_for_capacity(node, candidates);
  } else if (node.is_upstream_granted() && site_.traits.is_optimizing) {
    node.next_subscription = make_subscription(node, *best);
  } else {
    node.subscription = make_subscription(node, *best);
    node.meter.restart();
    if (node.state == StreamState::kFlowing || was_speculative) node.state = StreamState::kJoining;
    if (is_refused_again) node.state = StreamState::kNoBandwidth;
  }
}

void Subscriber::wait_for_capacity(TreeNode& node, const std::vector<Candidate>& candidates) {
  if (node.subscription && !node.subscription->is_refused()) {
    // The parent has failed, and may recover. A lossy one is still better than none.
    const bool is_flowing = now_ - node.meter.get_arrival_time() < kAnswerTimeout + 3 * site_.config.frame_period;
    node.state = is_flowing && node.is_upstream_granted() ? StreamState::kFlowing : StreamState::kUnreachable;
    if (node.state == StreamState::kFlowing || candidates.empty()) return;
  }
  // Requests that stand at one relay with spare capacity add up, and together may outbid what none could alone. At any
  // other site that does not hold the stream, a request stands only as a last resort.
  const auto get_cost = [&](const Candidate& candidate) {
    if (candidate.relay_spare_count > site_.spare_uplink_count)
      return (kRelayStandingCost + candidate.overhead_cost) / static_cast<float>(candidate.relay_spare_count) /
             kTransitPriceFactor;
    return (candidate.price.bid + candidate.overhead_cost) * (candidate.is_transit ? kTransitPriceFactor : 1);
  };
  const auto cheapest = std::ranges::min_element(candidates, {}, get_cost);
  if (cheapest == candidates.end()) {
    node.state = node.subscription ? get_refusal_state(node.subscription->answer.verdict) : StreamState::kUnreachable;
    return;
  }
  node.state = StreamState::kNoBandwidth;
  node.upstream_price =
      std::ranges::min(candidates, {}, [](const Candidate& each) { return each.price.bid; }).price.bid;
  if (node.is_speculative()) {
    unsubscribe(node);
    return;
  }
  if (node.subscription) {
    const auto standing = std::ranges::find(candidates, node.subscription->parent, &Candidate::site);
    if (standing != candidates.end() && (get_cost(*standing) < get_cost(*cheapest) * kIncumbentFactor ||
                                         now_ - node.subscription->request_time < kStandingTime)) {
      return;
    }
  }
  node.subscription = make_subscription(node, *cheapest);
  node.subscription->answer = {.verdict = Verdict::kNoCapacity, .price = cheapest->price.bid};  // As expected.
  node.meter.restart();
}

// Prices the best other parent, and starts a move if that one is clearly better.
void Subscriber::review_parent(TreeNode& node, Subscription& subscription) {
  if (node.next_subscription || now_ < node.review_time || now_ - subscription.verdict_time < kSettleTime) return;
  node.review_time = now_ + kReviewInterval;
  if (!std::exchange(subscription.is_settled, true)) {
    decay_flap_count(node, now_);
    ++node.flap_count;
  }
  subscription.is_level_raised = false;
  node.attempt_count = 0;
  subscription.request.level =
      std::max(subscription.request.level, choose_level(node, subscription.answer.holding.level));
  node.fallback_price = kInfinitePrice;
  if (node.is_speculative()) return;

  const std::vector<Candidate> candidates = find_candidates(site_, now_, node);
  const Candidate* best = nullptr;
  decay_flap_count(node, now_);
  const float move_cost = (kMoveCost + (kMoveCostPerValue * node.value)) * get_flap_factor(node);
  float best_cost = get_staying_cost(site_, node, subscription) - (kRepackGain * get_flap_factor(node));
  for (const Candidate& candidate : candidates) {
    if (candidate.site == subscription.parent || !has_level_between(node, candidate.holding.level)) continue;
    if (candidate.arrival_delay <= node.target_delay) {
      node.fallback_price = std::min(node.fallback_price, candidate.price.value + move_cost);
    }
    // A displaced copy is interrupted even if it finds another parent, which a mere gain in delay does not justify.
    const float price = candidate.price.value < kInfinitePrice ? candidate.price.value : candidate.price.bid;
    const float cost = price + candidate.overhead_cost;
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(&candidate, cost);
  }
  if (best == nullptr || now_ < repack_time_ || downlink_utilization_ > kMoveDownlinkShare) return;
  repack_time_ = now_ + kRepackInterval;
  node.next_subscription = make_subscription(node, *best);
  node.next_subscription->max_bid = std::max(best->price.bid * kIncumbentFactor, 2 * kMaxSpeculativeValue);
  // The old parent keeps sending until it learns of the new one's grant.
  const Duration overlap = best->round_trip_time + site_.neighbors.at(subscription.parent).path.one_way_delay;
  Duration& max_cached_age = node.next_subscription->request.max_cached_age;
  max_cached_age = std::max(max_cached_age - overlap, Duration());
}

Subscription Subscriber::make_subscription(const TreeNode& node, const Candidate& candidate) {
  Neighbor& parent = site_.neighbors.at(candidate.site);
  ++parent.unpriced_request_count;
  // A stream that flowed a moment ago continues after its last frame. A new one starts with the newest frame.
  const Duration period = site_.config.frame_period;
  const Duration last_frame_age = now_ + parent.path.one_way_delay - node.meter.get_capture_time();
  const bool is_repair = now_ - node.meter.get_arrival_time() < site_.config.deadline;
  return {.parent = candidate.site,
          .request = {.stream = node.stream,
                      .id = ++site_.newest_request_id,
                      .level = choose_level(node, candidate.holding.level),
                      .max_cached_age =
                          is_repair ? last_frame_age - period / 2
                                    : candidate.holding.arrival_delay +
                                          std::chrono::round<Duration>(
                                              period *
                                              (downlink_utilization_ > kBackfillDownlinkShare ? 0 : kBackfillPeriods))},
          .expected_holding = candidate.holding,
          .request_time = now_,
          .verdict_time = now_};
}

void Subscriber::update_holding(TreeNode& node) const {
  if (!node.subscription) {
    node.holding = {};
    return;
  }
  const Subscription& subscription = *node.subscription;
  const Holding& parent_holding =
      subscription.is_granted() ? subscription.answer.holding : subscription.expected_holding;
  const Duration hop_delay = get_hop_delay(site_.neighbors.at(subscription.parent));
  const Duration path_delay = parent_holding.path_delay + hop_delay;
  if (std::chrono::abs(path_delay - node.holding.path_delay) > 3ms) node.holding.path_delay = path_delay;
  node.holding.arrival_delay = node.meter.has_delay() && node.state == StreamState::kFlowing
                                   ? node.meter.get_delay()
                                   : node.holding.path_delay + parent_holding.arrival_delay - parent_holding.path_delay;
  node.holding.level = 0;
  node.for_each_subscription(
      [&](const Subscription& each) { node.holding.level = std::max(node.holding.level, each.request.level); });
  if (subscription.answer.rate > BitRate()) node.rate = subscription.answer.rate;
}

}  // namespace viewcast
