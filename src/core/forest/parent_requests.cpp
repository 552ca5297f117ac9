#include "core/forest/parent_requests.h"

#include <algorithm>
#include <utility>

#include "core/forest/diagnosis.h"
#include "core/forest/objective.h"
#include "core/forest/routes.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kAnswerTimeout = 150ms;   // Beyond the round trip.
constexpr Duration kPendingTimeout = 800ms;  // For a parent that is itself joining.
// A full parent withholds the frames that its child cannot decode, and the source may delay the key frame.
constexpr Duration kKeyframeTimeout = 600ms;
constexpr double kMaxLossRatio = 0.3;
constexpr size_t kMaxUnrepairedGapCount = 2;  // Each costs an inter-coded layer its frames up to the next key frame.
constexpr Duration kRefusalBackoff = 400ms;
constexpr Duration kFailureBackoff = 2s;  // Also after a refusal, if no quote will tell that the price has fallen.

uint32_t get_lowest_child_level(const TreeNode& node) {
  uint32_t level = kMaxLevel;
  for (const ChildRequest& child : node.child_requests) {
    if (child.is_admitted() || child.verdict == Verdict::kUnanswered) level = std::min(level, child.request.level);
  }
  return level;
}

// A new track starts a little before the newest frame, because viewers play out later than most parents hold it.
Duration get_backfill_age(const SiteState& site, const TreeNode& node, const Candidate& candidate) {
  const double period_count = site.optional_downlink_rate < node.descriptor.rate ? 0 : kBackfillPeriodCount;
  return candidate.parent_position.arrival_delay + std::chrono::round<Duration>(node.descriptor.period * period_count);
}

// Asks again above the parent's level, unless that happened a moment ago: the parent may then be a descendant.
void resolve_level_conflict(RequestIssuer& issuer, TimePoint now, TreeNode& node, const ParentRequest& request) {
  const uint32_t parent_level = request.answer.position.level;
  if (request.answer.verdict != Verdict::kLevelConflict || request.is_level_raised) return;
  if (request.max_bid < kInfiniteCost && !has_level_between(node, parent_level)) return;
  node.subscription.repeat_request(now, request.parent, issuer.allocate_id(), choose_level(node, parent_level));
}

// Whether a request that is not refused has timed out, or its frames do not arrive.
bool has_failed(const SiteState& site, TimePoint now, const TreeNode& node, const ParentRequest& request) {
  const Neighbor& parent = site.neighbors.at(request.parent);
  if (is_silent(parent, now)) return true;
  now -= site.timeout_allowance;
  if (request.answer.verdict == Verdict::kUnanswered)
    return now - request.request_time > parent.path.get_round_trip_time() + kAnswerTimeout;
  if (request.answer.verdict == Verdict::kPending) return now - request.verdict_time > kPendingTimeout;
  const bool is_first_frame_due = node.subscription.get_meter().get_arrival_time() < request.verdict_time;
  if (is_first_frame_due &&
      predict_position(site, node.descriptor, parent, request.answer.position).path_delay > node.demand.deadline_delay)
    return true;
  return is_stalled(now, node, std::max(request.verdict_time, request.request_time));
}

bool has_excess_loss(TimePoint now, const TreeNode& node) {
  const ArrivalMeter& meter = node.subscription.get_meter();
  return meter.get_loss_ratio() > kMaxLossRatio ||
         (node.waits_for_keyframes() && meter.count_unrepaired_gaps(now) > kMaxUnrepairedGapCount);
}

void settle_move(const SiteState& site, TimePoint now, TreeNode& node, const ParentRequest& replacement) {
  if (replacement.is_refused() || has_failed(site, now, node, replacement)) {
    back_off_from_parent(site, now, node, replacement);
    node.subscription.cancel_move();
    node.changes.record_change(now);
  } else if (replacement.is_granted() || !node.subscription.is_granted()) {
    node.subscription.complete_move();
    node.review = {};
  }
}

void update_delay(Duration& delay, Duration new_delay) {
  if (std::chrono::abs(new_delay - delay) >= kDelayResolution)
    delay = std::clamp(new_delay, Duration(), kMaxTrackDelay);
}

}  // namespace

bool has_level_between(const TreeNode& node, uint32_t parent_level) {
  return parent_level + 1 < get_lowest_child_level(node);
}

uint32_t choose_level(const TreeNode& node, uint32_t parent_level) {
  const uint32_t step =
      has_level_between(node, parent_level) ? (get_lowest_child_level(node) - parent_level) / 2 : kLevelStep;
  return std::min(parent_level + std::min(step, kLevelStep), kMaxLevel);
}

ParentRequest make_parent_request(const SiteState& site, RequestIssuer& issuer, TimePoint now, const TreeNode& node,
                                  const Candidate& candidate) {
  const Neighbor& parent = site.neighbors.at(candidate.site);
  issuer.charge_request(now, site.uplink_capacity);
  // A track that flowed a moment ago continues after its last frame.
  const ArrivalMeter& meter = node.subscription.get_meter();
  const bool is_continuation = now - meter.get_arrival_time() < site.config.deadline;
  const Duration max_cached_age =
      is_continuation ? now + parent.path.one_way_delay - meter.get_capture_time() - (node.descriptor.period / 2)
                      : get_backfill_age(site, node, candidate);
  return {.parent = candidate.site,
          .request = {.track = node.track,
                      .id = issuer.allocate_id(),
                      .level = choose_level(node, candidate.parent_position.level),
                      .max_cached_age = std::clamp(max_cached_age, Duration(), kMaxTrackDelay),
                      .is_continuation = is_continuation},
          .answer = {.position = candidate.parent_position},
          .request_time = now,
          .verdict_time = now};
}

bool is_stalled(TimePoint now, const TreeNode& node, TimePoint start_time) {
  if (node.descriptor.is_intermittent) return false;
  const Duration timeout =
      kAnswerTimeout + (3 * node.descriptor.period) + (node.descriptor.is_inter_coded ? kKeyframeTimeout : 0ms);
  return now - std::max(node.subscription.get_meter().get_arrival_time(), start_time) > timeout;
}

void back_off_from_parent(const SiteState& site, TimePoint now, TreeNode& node, const ParentRequest& request) {
  const bool is_upstream_cause = request.answer.status && request.answer.status->detail.site != request.parent;
  // After a collapse of the link from the source, a long backoff would leave the link to a lower rank.
  const bool is_congested_source = request.parent == node.track.site && request.is_granted();
  const bool is_brief = (request.is_refused() || is_congested_source) &&
                        site.neighbors.at(request.parent).is_preferred && !is_upstream_cause;
  ParentBackoff backoff{.parent = request.parent,
                        .expiry_time = now + (is_brief ? kRefusalBackoff : kFailureBackoff),
                        .refusal = explain_failed_request(site, node, request)};
  if (request.is_refused_as(StreamState::kNoBandwidth)) {
    backoff.min_bid = std::min(request.answer.cost.get_value(), kInfiniteCost / 2);
    if (request.request.is_speed_move) backoff.refusal.reset();  // Such a refusal does not mean that a line is full.
  }
  std::erase_if(node.search.backoffs, [&](const ParentBackoff& other) { return other.parent == request.parent; });
  node.search.backoffs.push_back(backoff);
  if (!request.is_granted() && !request.answer.referrals.empty()) node.search.referrals = request.answer.referrals;
}

void settle_requests(const SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node) {
  Subscription& subscription = node.subscription;
  std::erase_if(node.search.backoffs, [&](const ParentBackoff& backoff) { return backoff.expiry_time <= now; });
  subscription.for_each_request(
      [&](const ParentRequest& request) { resolve_level_conflict(issuer, now, node, request); });
  if (const ParentRequest* replacement = subscription.get_replacement()) settle_move(site, now, node, *replacement);
  if (subscription.is_granted()) node.changes.record_grant(subscription.get_request()->verdict_time);
  if (node.descriptor.is_intermittent) subscription.clear_loss();
  subscription.set_failed(subscription.is_active() && (has_failed(site, now, node, *subscription.get_request()) ||
                                                       (subscription.is_granted() && has_excess_loss(now, node))));
}

void refresh_requests(const SiteState& site, TreeNode& node) {
  Subscription& subscription = node.subscription;
  const ParentRequest* request = subscription.get_request();
  if (request == nullptr) {
    node.position = {};
    return;
  }
  const bool is_flowing = subscription.get_state() == SubscriptionState::kFlowing;
  if (subscription.get_status().state != StreamState::kFlowing) node.review = {};
  const TreePosition position =
      predict_position(site, node.descriptor, site.neighbors.at(request->parent), request->answer.position);
  const float full_bid = get_full_bid(node, position);
  subscription.set_bids(node.demand, {std::min(full_bid, kInfiniteCost), node.review.fallback_bid,
                                      node.review.upstream_fallback_bid, get_hold_bonus(site, node)});

  node.position.level = 0;
  subscription.for_each_request(
      [&](const ParentRequest& each) { node.position.level = std::max(node.position.level, each.request.level); });
  const std::optional measured_delay = is_flowing ? subscription.get_meter().get_delay() : std::nullopt;
  update_delay(node.position.path_delay, position.path_delay);
  update_delay(node.position.arrival_delay, measured_delay.value_or(position.arrival_delay));
  update_delay(node.position.burst_delay, position.burst_delay);
}

}  // namespace viewcast
