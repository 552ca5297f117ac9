#include "core/forest/uplink_auction.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/error.h"
#include "core/forest/demand.h"
#include "core/forest/objective.h"

namespace viewcast {
namespace {

Verdict get_upstream_verdict(const SiteState& site, const TreeNode& node) {
  const StreamState state = site.get_status(node).state;
  if (is_refusal(state)) return Verdict::kRefused;
  if (!site.is_uplink_offered && !site.is_source(node)) return Verdict::kPending;
  return state == StreamState::kFlowing || node.subscription.is_granted() ? Verdict::kGranted : Verdict::kPending;
}

// The density to exceed in order to obtain `rate`.
float get_marginal_density(std::span<const Supply> supplies, BitRate rate) {
  for (const Supply& supply : supplies) {
    rate -= supply.rate;
    if (rate <= BitRate()) return supply.density;
  }
  return kInfiniteCost;
}

// `budget` is the site's uplink, its link to `child`, or null.
RefusalDetail describe_full_budget(const SiteState& site, const Budget* budget, SiteId child) {
  if (budget == nullptr) return {};
  const BitRate capacity = round_rate(budget->capacity);
  return budget == &site.uplink.get_budget() ? RefusalDetail::make_uplink_full(site.config.site, capacity)
                                             : RefusalDetail::make_link_full(site.config.site, child, capacity);
}

}  // namespace

void UplinkAuction::admit_requests(TimePoint now) {
  copies_.clear();
  claims_.clear();
  link_budgets_.clear();
  pooled_bids_.update_bids(site_, now);
  Budget* const uplink_budget = site_.uplink.reset_budget(site_.uplink_capacity);
  for (auto& [track, node] : site_.nodes) collect_claims(node, uplink_budget);
  const auto yielding_claims = std::ranges::stable_partition(claims_, [this](const Claim& claim) {
    return !site_.yields_to_routed_copies(copies_[claim.index].request->request.demand);
  });
  admit_claims({claims_.begin(), yielding_claims.begin()});
  if (!yielding_claims.empty()) admit_yielding_claims(yielding_claims, *uplink_budget);
  for (const Claim& claim : claims_) apply_result(now, claim);
  site_.uplink.finish_round(now);
  for (const SiteId child : std::views::keys(link_budgets_)) site_.neighbors.at(child).link.finish_round(now);
  collect_supplies();
  for (const Claim& claim : claims_) copies_[claim.index].request->cost = get_answer_cost(claim);
}

// Refuses the requests that no capacity could satisfy, and makes a claim for each other one.
void UplinkAuction::collect_claims(TreeNode& node, Budget* uplink_budget) {
  const size_t first_index = claims_.size();
  const Verdict upstream_verdict = get_upstream_verdict(site_, node);
  for (ChildRequest& child : node.child_requests) {
    Neighbor& neighbor = site_.neighbors.at(child.child);
    const Request& request = child.request;
    const bool is_conflict = node.subscription.get_request() != nullptr && request.level <= node.position.level;
    if (is_conflict || (upstream_verdict != Verdict::kRefused &&
                        !can_meet_deadline(node.position, neighbor, request.demand.deadline_delay))) {
      child = {.child = child.child,
               .request = request,
               .verdict = is_conflict ? Verdict::kLevelConflict : Verdict::kTooLate};
      continue;
    }
    Budget*& link_budget = link_budgets_[child.child];
    if (link_budget == nullptr) link_budget = neighbor.link.reset_budget(neighbor.path.capacity);
    claims_.push_back({.index = copies_.size(),
                       .density = get_density(request.bid, node.descriptor.rate),
                       .rate = node.descriptor.rate * neighbor.path.wire_overhead,
                       .budgets = {uplink_budget, link_budget},
                       .was_admitted = child.is_carried,
                       .is_tentative = upstream_verdict == Verdict::kRefused ||
                                       (upstream_verdict == Verdict::kPending && !child.is_carried),
                       .is_optional = request.is_speed_move});
    copies_.push_back({&node, &child, &neighbor});
  }
  const std::span claims = std::span(claims_).subspan(first_index);
  if (!claims.empty()) raise_first_copy(node, claims);
  for (Claim& claim : claims) {
    if (claim.was_admitted) claim.density *= 1 + copies_[claim.index].request->request.grant_bonus.get_value();
  }
}

void UplinkAuction::raise_first_copy(const TreeNode& node, std::span<Claim> claims) {
  Claim& first_copy = *std::ranges::max_element(claims, {}, [&](const Claim& claim) {
    const ChildRequest& child = *copies_[claim.index].request;
    return std::pair(claim.was_admitted, child.request.upstream_bid - (claim.was_admitted ? 0 : child.cost));
  });
  const ChildRequest& first_child = *copies_[first_copy.index].request;
  first_copy.density =
      get_density(std::max(first_child.request.upstream_bid, pooled_bids_.get_bid(node.track)), node.descriptor.rate);
}

// The routed copies count only here, because the prices and quotes are for copies that are served before them.
void UplinkAuction::admit_yielding_claims(std::span<Claim> claims, Budget& uplink_budget) {
  // Routed copies are planned without these claims, and need idle time for their key frames.
  constexpr double kRoutedRateFactor = 1.08;
  const auto add_routed_rates = [&](double sign) {
    for (const auto& [id, neighbor] : site_.neighbors) {
      const BitRate rate = neighbor.routing.viewer_rate * (sign * kRoutedRateFactor * neighbor.path.wire_overhead);
      uplink_budget.admitted_rate += rate;
      if (link_budgets_.contains(id)) link_budgets_.at(id)->admitted_rate += rate;
    }
  };
  add_routed_rates(1);
  admit_claims(claims);
  add_routed_rates(-1);
  std::ranges::stable_sort(claims_, std::greater(), &Claim::density);
}

void UplinkAuction::apply_result(TimePoint now, const Claim& claim) {
  const auto& [node, request, neighbor] = copies_[claim.index];
  request->has_waited = request->has_waited || request->full_resource.cause != RefusalCause::kNone;
  request->full_resource = describe_full_budget(site_, claim.full_budget, request->child);
  request->verdict = claim.full_budget == nullptr ? get_upstream_verdict(site_, *node) : Verdict::kRefused;
  if (!request->is_carried) request->grant_time = now;
  request->is_carried = claim.full_budget == nullptr && !claim.is_tentative;
  VIEWCAST_ASSERT(request->is_carried ? request->is_admitted() : request->verdict != Verdict::kGranted);
  if (site_.yields_to_routed_copies(request->request.demand)) return;  // Its refusal is no sign of a full auction.
  site_.uplink.record_claim(claim);
  neighbor->link.record_claim(claim);
}

void UplinkAuction::collect_supplies() {
  const auto make_supplies = [](const Budget& budget) {
    return Supplies{{{0, budget.get_spare_rate()}}, {{0, budget.get_spare_rate()}}};
  };
  uplink_supplies_ = make_supplies(site_.uplink.get_budget());
  link_supplies_.clear();
  for (const auto& [child, budget] : link_budgets_) link_supplies_[child] = make_supplies(*budget);
  speculative_rate_ = {};
  for (const Claim& claim : std::views::reverse(claims_)) {
    const auto& [node, request, neighbor] = copies_[claim.index];
    if (!request->is_carried) continue;
    const SubtreeDemand& demand = request->request.demand;
    if (demand.is_speculative) speculative_rate_ += claim.rate;
    for (Supplies* supplies : {&uplink_supplies_, &link_supplies_.at(request->child)}) {
      supplies->by_bid.push_back({claim.density, claim.rate});
      supplies->by_value.push_back(
          {std::max(claim.density, get_density(demand.value, node->descriptor.rate)), claim.rate});
    }
  }
  std::ranges::stable_sort(uplink_supplies_.by_value, {}, &Supply::density);
  for (Supplies& supplies : std::views::values(link_supplies_))
    std::ranges::stable_sort(supplies.by_value, {}, &Supply::density);
}

float UplinkAuction::get_answer_cost(const Claim& claim) const {
  const auto& [node, request, neighbor] = copies_[claim.index];
  if (claim.full_budget != nullptr) {
    const float density = std::max(get_marginal_density(uplink_supplies_.by_bid, claim.rate),
                                   get_marginal_density(link_supplies_.at(request->child).by_bid, claim.rate));
    // The factor undoes the rounding of Answer::cost, so that the child does not repeat the same bid.
    return std::max(request->request.bid * CoarseNumber::kMaxRoundingFactor, density * node->get_rate_mbps());
  }
  const float upstream_cost = request->verdict == Verdict::kRefused
                                  ? node->search.min_bid
                                  : get_deficit(*node, node->surplus - get_child_surplus(site_, *node, *request));
  return get_capacity_cost(site_, *node, request->child) + upstream_cost;
}

Quote UplinkAuction::make_quote(SiteId neighbor_id) const {
  const Neighbor& neighbor = site_.neighbors.at(neighbor_id);
  const NeighborPath& path = neighbor.path;
  const std::vector<Supply> idle_link{{0, make_budget(path.capacity).get_spare_rate()}};
  const auto link = link_supplies_.find(neighbor_id);
  const std::vector<Supply>& link_bids = link == link_supplies_.end() ? idle_link : link->second.by_bid;
  const std::vector<Supply>& link_values = link == link_supplies_.end() ? idle_link : link->second.by_value;
  const CoarseNumber capacity_mbps((std::min(path.capacity, site_.uplink_capacity) / path.wire_overhead).to_mbps());
  const BitRate wire_capacity = BitRate::from_mbps(capacity_mbps.get_value()) * path.wire_overhead;
  const BitRate spare_rate = site_.uplink.get_budget().get_spare_rate();
  const BitRate noise_rate = site_.uplink_capacity / 20;
  const BitRate unused_rate = spare_rate + speculative_rate_ < noise_rate ? BitRate() : spare_rate + speculative_rate_;
  return {.capacity_mbps = capacity_mbps,
          .prices = PriceCurve(uplink_supplies_.by_bid, link_bids, wire_capacity),
          .firm_prices = PriceCurve(uplink_supplies_.by_value, link_values, wire_capacity),
          .uplink_price = CoarseNumber(site_.uplink.get_price()),
          .spare_uplink_mbps = CoarseNumber((unused_rate / path.wire_overhead).to_mbps()),
          .is_link_fuller = link_bids.front().rate + noise_rate < spare_rate,
          .repair_delay = std::chrono::round<std::chrono::milliseconds>(path.repair_delay),
          .uplink_capacity = round_rate(site_.uplink_capacity),
          .link_capacity = round_rate(path.capacity),
          .loss_percent = static_cast<uint8_t>(100 * path.loss_ratio)};
}

}  // namespace viewcast
