#include "core/forest/repacker.h"

#include <algorithm>
#include <utility>

#include "core/forest/objective.h"
#include "core/forest/parent_requests.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kSettleTime = 300ms;  // Until quotes and adverts reflect a new copy.
constexpr Duration kReviewInterval = 100ms;
// A move for speed is certain at this gain for a whole stream, and less likely in proportion below it.
constexpr float kCertainSpeedGain = 1.25F;
constexpr float kMinSpeedMoveProbability = 0.08F;  // For each review.
// For a whole stream. A move for speed displaces only prefetches, and ends after a few changes of parent.
constexpr float kMaxSpeedMoveBid = 4 * kPrefetchShare;
constexpr float kMaxSpeedMoveExcessCount = 2;
// One outage raises the loss ratio above this for less time.
constexpr double kMinSteadyLossRatio = 0.02;
constexpr Duration kMinSteadyLossTime = 2s;
constexpr Duration kLateRelayTimeout = 30s;

// Comparable with Candidate::overhead_cost, less its speed_cost.
float get_present_cost(const SiteState& site, const TreeNode& node, const ParentRequest& request,
                       const TreePosition& position) {
  const Neighbor& parent = site.neighbors.at(request.parent);
  // Candidates have only predicted delays, so the measured one counts only once it is about to miss the deadline.
  TreePosition measured_position = position;
  if (node.position.arrival_delay + (2 * kDelayResolution) > node.demand.deadline_delay)
    measured_position.arrival_delay = node.position.arrival_delay;
  return get_deviation_cost(node, request.parent) + get_lateness_cost(node, measured_position) +
         get_latency_cost(node, position) + get_scarcity_cost(node, parent, true);
}

// After a displacement, the next frame comes from the new parent's cache a round trip later than it would have.
float get_rejoin_cost(const SiteState& site, const TreeNode& node, const Candidate& candidate) {
  const Duration lateness = node.position.arrival_delay + candidate.round_trip_time - node.demand.target_delay;
  const Duration keyframe_wait = node.descriptor.is_inter_coded ? kKeyframeWait : Duration();
  return get_move_cost(node) + (get_flicker_cost_share(node) * node.demand.value) +
         get_interruption_cost(site, node, std::max(lateness, Duration()) + kMinInterruption + keyframe_wait);
}

void record_fallback(const SiteState& site, TreeNode& node, const Candidate& candidate) {
  // In a large space many sites count on the same spare capacity, so one displacement would start a cascade.
  if (site.is_large_space() || !candidate.firm_min_bid || candidate.position.arrival_delay > node.demand.target_delay)
    return;
  const float bid = (*candidate.firm_min_bid * (1 + kHoldBonus)) + get_rejoin_cost(site, node, candidate);
  // Layer 0 is too small to be worth an interruption, so it only moves by itself.
  if (!node.is_base_layer()) node.review.fallback_bid = std::min(node.review.fallback_bid, bid);
  if (!candidate.descends_from_parent)
    node.review.upstream_fallback_bid = std::min(node.review.upstream_fallback_bid, bid);
}

// Whether `candidate` sends the parent a copy for this node alone, whose uplink capacity a move would merely take over.
bool is_bypass(const SiteState& site, const TreeNode& node, const ParentRequest& request, const Candidate& candidate) {
  const std::optional<Quote>& quote = site.neighbors.at(candidate.site).quote;
  const bool has_refused = std::ranges::count(node.search.backoffs, candidate.site, &ParentBackoff::parent) > 0;
  return request.answer.is_sole_consumer && quote && !quote->is_link_fuller && !has_refused &&
         std::ranges::any_of(site.get_holders(node.track), [&](const Holder& holder) {
           return holder.site == request.parent && holder.advert.parent == candidate.site;
         });
}

// Whether the source would send one copy to `candidate` instead of one each to this site and another.
bool merges_copies(const Candidate& candidate) {
  return candidate.is_transit && candidate.frees_source_copy;
}

bool detect_steady_loss(TimePoint now, TreeNode& node) {
  LossHistory& losses = node.losses;
  const bool has_loss = node.subscription.get_meter().get_loss_ratio() > kMinSteadyLossRatio;
  losses.start_time = has_loss ? std::min(losses.start_time, now) : kNever;
  if (now - losses.start_time < kMinSteadyLossTime) return false;
  losses.lossy_parent = node.subscription.get_request()->parent;
  return true;
}

// A relay's predicted delay stays as it was, so only the measured one can keep the node from returning there.
void record_late_relay(TimePoint now, TreeNode& node, SiteId parent) {
  if (parent == node.track.site || node.position.arrival_delay <= node.demand.deadline_delay) return;
  node.losses.late_relay = parent;
  node.losses.late_time = now;
}

bool was_late_relay(TimePoint now, const TreeNode& node, SiteId site) {
  return site == node.losses.late_relay && now < node.losses.late_time + kLateRelayTimeout;
}

bool may_move_for_speed(const TreeNode& node, const Candidate& candidate, float displaced_value) {
  return displaced_value <= kMaxSpeedMoveBid * node.rate_share && candidate.site != node.losses.lossy_parent &&
         node.changes.count_excess_changes() <= kMaxSpeedMoveExcessCount;
}

// All children read the same quotes. If they moved at once, they would overload the faster parent and all return.
bool draw_speed_move(RequestIssuer& issuer, const TreeNode& node, float gain) {
  const float probability = gain / (kCertainSpeedGain * std::max(node.descriptor.utility, node.rate_share));
  return issuer.draw_retry_jitter() < std::max(probability, kMinSpeedMoveProbability);
}

ParentRequest make_move_request(const SiteState& site, RequestIssuer& issuer, TimePoint now, const TreeNode& node,
                                const Candidate& parent, bool is_speed_move) {
  ParentRequest move = make_parent_request(site, issuer, now, node, parent);
  move.request.is_speed_move = is_speed_move;
  // The transit needs its copy before the source is rid of this one, so the move also bids for the other site.
  if (merges_copies(parent)) move.bid_factor = 2;
  // The old parent keeps sending until it learns of the new one's grant. It then cancels its queued frame, so a parent
  // that has room starts one frame earlier.
  const Duration overlap = parent.round_trip_time +
                           site.neighbors.at(node.subscription.get_request()->parent).path.one_way_delay -
                           (is_speed_move ? node.descriptor.period : 0us);
  move.request.max_cached_age = std::clamp(move.request.max_cached_age - overlap, Duration(), kMaxTrackDelay);
  return move;
}

}  // namespace

void review_parent(const SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node) {
  const ParentRequest& request = *node.subscription.get_request();
  ParentReview& review = node.review;
  if (now - review.time < kReviewInterval || now - request.verdict_time < kSettleTime) return;
  review = {.time = now};
  node.subscription.raise_level(choose_level(node, request.answer.position.level));
  node.search.attempt_count = 0;
  if (node.demand.is_speculative) return;

  const Neighbor& parent = site.neighbors.at(request.parent);
  const TreePosition position = predict_position(site, node.descriptor, parent, request.answer.position);
  const float speed_cost = get_speed_cost(site, node, parent, position, true);
  const float present_cost = get_present_cost(site, node, request, position);
  const float loss_cost = node.demand.value * static_cast<float>(node.subscription.get_meter().get_loss_ratio());
  const float saving = present_cost + loss_cost + request.answer.cost.get_value() - get_move_cost(node);
  const bool is_lossy = detect_steady_loss(now, node);
  record_late_relay(now, node, request.parent);
  const std::vector<Candidate> candidates = find_candidates(site, now, node);
  const Candidate* best = nullptr;
  float best_cost = saving;
  float speed_gain = 0;  // The part of the best candidate's gain.
  for (const Candidate& candidate : candidates) {
    if (candidate.site == request.parent || !has_level_between(node, candidate.parent_position.level) ||
        was_late_relay(now, node, candidate.site))
      continue;
    record_fallback(site, node, candidate);
    // A displaced copy is interrupted even if it finds another parent, so a move counts its whole value.
    const float displaced_value = merges_copies(candidate) || is_bypass(site, node, request, candidate)
                                      ? 0
                                      : candidate.firm_min_bid.value_or(candidate.min_bid);
    // A key frame costs once, while the stream that the source refuses would stay refused.
    const float move_discount = candidate.frees_source_copy && node.waits_for_keyframes()
                                    ? get_move_cost(node) * (1 - (kMoveCost / kInterCodedMoveCost))
                                    : 0;
    float speed_saving = speed_cost - candidate.speed_cost;
    if (speed_saving > 0 ? !may_move_for_speed(node, candidate, displaced_value) : is_lossy) speed_saving = 0;
    const float cost =
        displaced_value + (candidate.overhead_cost - candidate.speed_cost) - speed_saving - move_discount;
    if (cost < best_cost) std::tie(best, best_cost, speed_gain) = std::tuple(&candidate, cost, speed_saving);
  }
  if (best == nullptr || !issuer.has_budget(now) || site.optional_downlink_rate < node.descriptor.rate) return;
  const float gain = saving - best_cost;
  // A nearly full parent's scarcity cost alone exceeds the move cost, for all its children at once. It therefore
  // exempts a move neither from the draw nor from the new parent's limit. A price or lost frames exempt it from the
  // limit.
  const bool is_mostly_for_speed = speed_gain >= gain - speed_gain;
  if (is_mostly_for_speed && !draw_speed_move(issuer, node, gain)) return;
  const bool is_speed_move = speed_gain > 0 && gain <= speed_gain + get_scarcity_cost(node, parent, true);
  const float max_bid = std::max(saving - (best->overhead_cost - best->speed_cost),
                                 speed_gain > 0 ? kMaxSpeedMoveBid * node.rate_share : 0);
  ParentRequest move = make_move_request(site, issuer, now, node, *best, is_speed_move);
  move.max_bid = best->frees_source_copy || is_bypass(site, node, request, *best) ? node.surplus : max_bid;
  node.subscription.begin_move(std::move(move));
}

}  // namespace viewcast
