#include "core/forest/candidates.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/forest/objective.h"
#include "core/forest/routes.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr int kMaxTreeDepth = 16;
// Of a capacity: the headroom that a Resource gives up for a standing request, and the rounding of a PriceCurve.
constexpr double kNearFitShare = (2 * kHeadroomShare) + 0.005;
constexpr Duration kQuoteHalfLife = 3s;

class CandidateSearch {
 public:
  CandidateSearch(const SiteState& site, TimePoint now, const TreeNode& node)
      : site_(site), now_(now), node_(node), holders_(site.get_holders(node.track)) {}

  std::vector<Candidate> find_candidates() {
    const ParentRequest* request = node_.subscription.get_request();
    for (const Holder& holder : holders_) {
      // Adverts may be stale, so this only avoids futile requests. Levels are what prevents loops.
      if (has_ancestor(holder, [&](SiteId site) { return site == site_.config.site || is_child(site); })) continue;
      Candidate* candidate = add_candidate(holder.site, holder.advert.position);
      if (candidate == nullptr) continue;
      candidate->overhead_cost += holder.advert.deficit.get_value();
      candidate->frees_source_copy =
          is_child_of_full_source() && site_.neighbors.at(holder.site).can_pool_copies(node_.descriptor.rate);
      candidate->descends_from_parent =
          request != nullptr && has_ancestor(holder, [&](SiteId site) { return site == request->parent; });
    }
    if (node_.is_fallback) return std::move(candidates_);
    const Duration publish_delay = node_.descriptor.publish_delay;
    const Candidate* source =
        add_candidate(node_.track.site, {.path_delay = publish_delay, .arrival_delay = publish_delay});
    if (source != nullptr && !may_be_held()) {
      const std::optional<Quote>& quote = site_.neighbors.at(source->site).quote;
      if (quote && !quote->is_link_fuller) first_copy_min_bid_ = source->min_bid;
    }
    const std::optional<AdvisedParent>& planned = node_.search.planned_parent;
    const SiteId planned_site = planned ? planned->site : SiteId::kNone;
    if (planned && planned_site != node_.track.site && find_holder(planned_site) == nullptr && !is_child(planned_site))
      add_candidate(planned_site, planned->position);
    for (const Referral& referral : node_.search.referrals) {
      const Neighbor* neighbor = site_.find_neighbor(referral.site);
      if (neighbor != nullptr && referral.site != planned_site && !neighbor->is_preferred &&
          find_holder(referral.site) == nullptr && !is_child(referral.site)) {
        if (Candidate* candidate = add_candidate(referral.site, referral.position)) candidate->firm_min_bid.reset();
      }
    }
    if (const bool is_allowed = is_transit_allowed(); is_allowed || is_child_of_full_source()) {
      for (const SiteId id : site_.preferred_neighbors) {
        if (id != planned_site) add_transit_candidate(id);
      }
      if (!is_allowed)
        std::erase_if(candidates_, [](const Candidate& each) { return each.is_transit && !each.frees_source_copy; });
    }
    site_.policy->adjust_candidates(node_, candidates_);
    return std::move(candidates_);
  }

 private:
  // A route does not tell whether key frames would cross it in time, so an inter-coded upper layer tries one only if it
  // does not flow and can afford neither the source nor a holder, or if that frees a copy at the source.
  [[nodiscard]] bool is_transit_allowed() const {
    if (node_.demand.is_speculative) return false;
    if (!node_.waits_for_keyframes()) return true;
    return node_.subscription.get_state() != SubscriptionState::kFlowing &&
           std::ranges::none_of(candidates_, [&](const Candidate& candidate) {
             return candidate.min_bid < get_full_bid(node_, candidate.position);
           });
  }

  [[nodiscard]] bool is_child_of_full_source() const {
    if (node_.demand.is_speculative || node_.subscription.get_state() != SubscriptionState::kFlowing ||
        node_.subscription.get_request()->parent != node_.track.site)
      return false;
    const std::optional<Quote>& quote = site_.neighbors.at(node_.track.site).quote;
    return quote && !quote->is_link_fuller && quote->uplink_price.get_value() > 0;
  }

  // Requires a granted request.
  [[nodiscard]] bool is_waiting_relay(SiteId id) const {
    return std::ranges::count(node_.subscription.get_request()->answer.referrals, id, &Referral::site) > 0;
  }

  // Whether another child of the source has a link to `relay` that meets this node's deadline.
  [[nodiscard]] bool can_serve_sibling(const Neighbor& relay, const Candidate& candidate) const {
    return std::ranges::any_of(holders_, [&](const Holder& holder) {
      const auto route = relay.routes.find(holder.site);
      if (holder.advert.parent != node_.track.site || route == relay.routes.end() || route->second.hop_count > 1)
        return false;
      TreePosition position = candidate.position;
      position.arrival_delay += route->second.delay - relay.path.inbound_delay;
      return is_timely(node_, position);
    });
  }

  // No advert tells what a site holds that is no neighbour.
  [[nodiscard]] bool may_be_held() const { return !holders_.empty() || site_.routes.size() > site_.neighbors.size(); }

  [[nodiscard]] const Holder* find_holder(SiteId site) const {
    const auto holder = std::ranges::find(holders_, site, &Holder::site);
    return holder == holders_.end() ? nullptr : &*holder;
  }

  [[nodiscard]] bool is_child(SiteId site) const {
    return std::ranges::find(node_.child_requests, site, &ChildRequest::child) != node_.child_requests.end();
  }

  // Counts the holder itself, and is true for a cycle.
  [[nodiscard]] bool has_ancestor(const Holder& holder, const auto& is_match) const {
    if (is_match(holder.site)) return true;
    const Holder* ancestor = &holder;
    for (int depth = 0; ancestor != nullptr && depth < kMaxTreeDepth; ++depth) {
      if (is_match(ancestor->advert.parent)) return true;
      ancestor = find_holder(ancestor->advert.parent);
    }
    return ancestor != nullptr;
  }

  // Without a quote, the last known price counts until it has decayed to that of any unknown site.
  [[nodiscard]] float estimate_uplink_price(const Neighbor* neighbor) const {
    const float unknown_price = site_.market_price * kUnknownPriceFactor;
    if (neighbor == nullptr) return unknown_price;
    if (neighbor->quote) return neighbor->quote->uplink_price.get_value();
    const double age = to_seconds(now_ - neighbor->last_quote_time) / to_seconds(kQuoteHalfLife);
    return std::max(unknown_price, neighbor->last_uplink_price * static_cast<float>(std::exp2(-age)));
  }

  [[nodiscard]] float estimate_route_bid(const Route& route) const {
    const float price =
        route.price ? route.price->get_value() : estimate_uplink_price(site_.find_neighbor(route.source));
    return price * node_.get_rate_mbps();
  }

  // What `relay` must bid for the track: on its route from the source, or at a holder that was named in a refusal and
  // that has a link to `relay` but none to this site.
  [[nodiscard]] float estimate_upstream_bid(const Neighbor& relay, const Route& source_route) const {
    float bid = std::max(estimate_route_bid(source_route), first_copy_min_bid_);
    const ParentRequest* request = node_.subscription.get_request();
    if (request == nullptr || request->is_granted()) return bid;
    for (const Referral& referral : request->answer.referrals) {
      const auto route = relay.routes.find(referral.site);
      if (site_.neighbors.contains(referral.site) || route == relay.routes.end() || route->second.hop_count > 1)
        continue;
      TreePosition position = referral.position;
      position.path_delay += route->second.delay;
      position.arrival_delay += route->second.delay;
      if (is_timely(node_, predict_position(site_, node_.descriptor, relay, position)))
        bid = std::min(bid, estimate_route_bid(route->second));
    }
    return bid;
  }

  void add_transit_candidate(SiteId id) {
    const SiteId source = node_.track.site;
    const Neighbor& neighbor = site_.neighbors.at(id);
    const auto entry = neighbor.routes.find(source);
    if (entry == neighbor.routes.end() || id == source || find_holder(id) != nullptr || is_child(id)) return;
    const Route& route = entry->second;
    // A site that joins for others moves toward the source, so that such requests cannot go round in a circle.
    // Delays have hysteresis, so that of the route's own last hop need not be the shorter one.
    const auto own_route = site_.routes.find(source);
    if (!node_.child_requests.empty() && own_route != site_.routes.end() && id != own_route->second.last_hop &&
        route.delay >= own_route->second.route.delay)
      return;
    const Duration delay = node_.descriptor.publish_delay + route.delay;
    Candidate* candidate = add_candidate(id, {kLevelStep * route.hop_count, delay, delay});
    if (candidate == nullptr) return;
    if (candidate->min_bid < node_.surplus && neighbor.can_pool_copies(node_.descriptor.rate)) {
      if (may_be_held()) candidate->spare_relay_rate = neighbor.get_spare_uplink_rate();
      candidate->frees_source_copy = route.hop_count == 1 && is_child_of_full_source() &&
                                     (is_waiting_relay(id) || can_serve_sibling(neighbor, *candidate));
    }
    // Otherwise any transit would seem faster than the present parent, and a flowing copy would move for ever.
    if (node_.subscription.get_state() == SubscriptionState::kFlowing) {
      const TreePosition position = predict_position(
          site_, node_.descriptor, neighbor, predict_transit_position(site_, node_, candidate->parent_position));
      const float speed_cost = get_speed_cost(site_, node_, neighbor, position, false);
      candidate->overhead_cost += speed_cost - std::exchange(candidate->speed_cost, speed_cost);
    }
    candidate->is_transit = true;
    candidate->min_bid = candidate->firm_min_bid.value_or(candidate->min_bid) + estimate_upstream_bid(neighbor, route);
    const bool is_optional = site_.is_large_space() && (!holders_.empty() || site_.neighbors.contains(source));
    candidate->min_bid *= is_optional ? kOptionalTransitPriceFactor : kTransitPriceFactor;
    candidate->firm_min_bid.reset();
    candidate->overhead_cost += kRelayCost * node_.rate_share * static_cast<float>(route.hop_count);
    candidate->round_trip_time += 2 * route.delay;
  }

  void set_min_bids(Candidate& candidate, const Neighbor& neighbor) const {
    if (!neighbor.quote) {
      candidate.min_bid = estimate_uplink_price(&neighbor) * node_.get_rate_mbps();
      return;
    }
    const double share = (neighbor.unquoted_rate + node_.descriptor.rate) / neighbor.quote->get_capacity();
    candidate.min_bid = neighbor.quote->prices.get_price(share) * node_.get_rate_mbps();
    candidate.firm_min_bid = neighbor.quote->firm_prices.get_price(share) * node_.get_rate_mbps();
    if (CoarseNumber(node_.get_rate_mbps()) > neighbor.quote->capacity_mbps) candidate.min_bid = kInfiniteCost;
    candidate.is_near_fit = candidate.min_bid > 0 && candidate.min_bid < kInfiniteCost &&
                            neighbor.quote->prices.get_price(std::max(share - kNearFitShare, share / 2)) <= 0;
  }

  Candidate* add_candidate(SiteId id, const TreePosition& parent_position) {
    const Neighbor* neighbor = site_.find_neighbor(id);
    if (neighbor == nullptr || is_silent(*neighbor, now_)) return nullptr;
    Candidate candidate{.site = id,
                        .parent_position = parent_position,
                        .position = predict_position(site_, node_.descriptor, *neighbor, parent_position),
                        .round_trip_time = neighbor->path.get_round_trip_time()};
    if (!is_timely(node_, candidate.position)) return nullptr;
    set_min_bids(candidate, *neighbor);
    // The auction's copies are served before routed ones, so those that no promise needs must be worth as much.
    if (node_.demand.is_speculative || (node_.track.layer > 0 && node_.routed_state != StreamState::kFlowing))
      candidate.min_bid = std::max(candidate.min_bid, neighbor->routing.price * node_.get_rate_mbps());
    for (const ParentBackoff& backoff : node_.search.backoffs) {
      if (backoff.parent != id) continue;
      if (backoff.min_bid >= kInfiniteCost) return nullptr;
      candidate.min_bid = std::max(candidate.min_bid, backoff.min_bid);
    }
    if (candidate.firm_min_bid) candidate.firm_min_bid = std::max(*candidate.firm_min_bid, candidate.min_bid);
    candidate.speed_cost = get_speed_cost(site_, node_, *neighbor, candidate.position, false);
    candidate.overhead_cost = candidate.speed_cost + get_deviation_cost(node_, id) +
                              get_lateness_cost(node_, candidate.position) +
                              get_latency_cost(node_, candidate.position) + get_scarcity_cost(node_, *neighbor, false);
    return &candidates_.emplace_back(candidate);
  }

  const SiteState& site_;
  TimePoint now_;
  const TreeNode& node_;
  std::span<const Holder> holders_;
  std::vector<Candidate> candidates_;
  float first_copy_min_bid_ = 0;  // At the source's uplink, which every route passes while no site holds the track.
};

}  // namespace

std::vector<Candidate> find_candidates(const SiteState& site, TimePoint now, const TreeNode& node) {
  return CandidateSearch(site, now, node).find_candidates();
}

}  // namespace viewcast
