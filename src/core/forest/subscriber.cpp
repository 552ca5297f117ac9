#include "core/forest/subscriber.h"

#include "core/forest/demand.h"
#include "core/forest/diagnosis.h"
#include "core/forest/join.h"
#include "core/forest/objective.h"
#include "core/forest/parent_requests.h"
#include "core/forest/repacker.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

// Incoming packets are taken to have the overhead of outgoing ones.
double get_mean_wire_overhead(const SiteState& site) {
  double total = 0;
  for (const SiteId id : site.preferred_neighbors) total += site.neighbors.at(id).path.wire_overhead;
  return site.preferred_neighbors.empty() ? 1 : total / static_cast<double>(site.preferred_neighbors.size());
}

// A track that parents have refused takes no capacity from others until one grants it.
bool is_grant_unlikely(const SiteState& site, const TreeNode& node) {
  const TrackStatus& status = node.subscription.get_status();
  if (node.subscription.get_state() == SubscriptionState::kRefused) return true;
  if (node.subscription.is_granted() ||
      (status.detail.cause == RefusalCause::kDownlinkFull && status.detail.site == site.config.site))
    return false;
  return is_refusal(status.state) || node.search.attempt_count > 1;
}

void release_node(const SiteState& site, TimePoint now, TreeNode& node) {
  node.subscription.release();
  node.subscription.clear_status();
  if (const TrackStatus* refusal = find_lower_refusal(site, node)) {
    node.subscription.report_refusal(now, *refusal);
    // One outage failed both layers, so the lower layer's return shows that it has ended for this layer too.
    if (refusal->state != StreamState::kNoBandwidth) node.search.backoffs.clear();
  }
  refresh_requests(site, node);
}

void refuse_at_downlink(const SiteState& site, TimePoint now, TreeNode& node, const Claim& claim) {
  const TrackStatus full_downlink{StreamState::kNoBandwidth, RefusalDetail::make_downlink_full(
                                                                 site.config.site, round_rate(site.downlink_capacity))};
  node.subscription.release();
  node.subscription.report_refusal(now, find_path_fault(site, node).value_or(full_downlink));
  node.search.min_bid =
      claim.rate > claim.full_budget->capacity ? kInfiniteCost : site.downlink.get_price() * node.get_rate_mbps();
}

void attach_node(SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node) {
  if (node.subscription.get_replacement() != nullptr) return;
  const uint32_t previous_id = issuer.get_newest_id();
  switch (node.subscription.get_state()) {
    case SubscriptionState::kIdle:
    case SubscriptionState::kRefused:
    case SubscriptionState::kFailed:
      join_tree(site, issuer, now, node);
      break;
    case SubscriptionState::kFlowing:
      if (!site.is_throttled) review_parent(site, issuer, now, node);
      if (node.subscription.get_replacement() != nullptr) site.optional_downlink_rate -= node.descriptor.rate;
      break;
    case SubscriptionState::kRequested:
    case SubscriptionState::kGranted:
      break;
  }
  if (issuer.get_newest_id() == previous_id) return;
  // The next nodes of this update must not count on the same quoted capacity.
  node.subscription.for_each_request([&](const ParentRequest& request) {
    if (request.request.id == issuer.get_newest_id() && !request.is_refused())
      site.neighbors.at(request.parent).unquoted_rate += node.descriptor.rate;
  });
}

}  // namespace

void update_subscriptions(SiteState& site, RequestIssuer& issuer, TimePoint now) {
  const double wire_overhead = get_mean_wire_overhead(site);
  Budget* const budget = site.downlink.reset_budget(site.downlink_capacity * kDownlinkShare);
  Budget optional_budget = make_budget(site.downlink_capacity * kOptionalDownlinkShare);
  std::vector<TreeNode*> nodes;
  std::vector<Claim> claims;
  for (auto& [track, node] : site.nodes) {
    if (site.is_source(node)) continue;
    node.request_start_time = node.surplus > 0 ? std::min(node.request_start_time, now) : kNever;
    if (node.surplus <= 0) {
      release_node(site, now, node);
      continue;
    }
    settle_requests(site, issuer, now, node);
    const Subscription& subscription = node.subscription;
    const BitRate wire_rate = node.descriptor.rate * wire_overhead;
    const bool is_optional = node.demand.is_speculative || node.demand.value < kMaxEdgeValue;
    claims.push_back({.index = nodes.size(),
                      .density = get_density(node.surplus, node.descriptor.rate),
                      .rate = wire_rate,
                      .budgets = {budget, is_optional && !node.is_base_layer() ? &optional_budget : nullptr},
                      .was_admitted = subscription.is_active(),
                      .is_tentative = is_grant_unlikely(site, node)});
    nodes.push_back(&node);
    if (subscription.is_active() && claims.back().budgets[1] == nullptr) {
      optional_budget.admitted_rate += wire_rate * (subscription.get_replacement() != nullptr ? 2 : 1);
    }
  }
  site.optional_downlink_rate = optional_budget.get_spare_rate() / wire_overhead;
  admit_claims(claims);
  for (const Claim& claim : claims) {
    TreeNode& node = *nodes[claim.index];
    site.downlink.record_claim(claim);
    // A track that no parent could carry keeps that reason.
    const bool exceeds_every_path =
        node.subscription.get_state() == SubscriptionState::kRefused && node.search.min_bid >= kInfiniteCost;
    if (claim.full_budget == nullptr || exceeds_every_path) {
      attach_node(site, issuer, now, node);
    } else {
      refuse_at_downlink(site, now, node, claim);
    }
    refresh_requests(site, node);
  }
  site.downlink.finish_round(now);
}

}  // namespace viewcast
