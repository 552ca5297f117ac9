#include "core/forest/demand.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "core/forest/objective.h"
#include "core/forest/routes.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

// Keeps the sums of a whole tree within the range of a message.
constexpr float kMaxValue = kInfiniteCost / 2;

// Of an admitted child's bid, so that the track stays needed while the price lags behind the auction.
constexpr float kMinSurplusShare = 1.F / 16;

Duration round_delay(Duration delay) {
  return std::clamp(delay, Duration(), kMaxTrackDelay) / kDelayResolution * kDelayResolution;
}

// By when a frame must leave for `child` in order to meet its target.
Duration get_departure_delay(const SiteState& site, const ChildRequest& child) {
  return child.request.demand.target_delay - site.neighbors.at(child.child).path.one_way_delay;
}

// How long a frame waits on the uplink for copy_count copies of the same frame that leave earlier.
Duration get_fan_out_delay(const SiteState& site, const TreeNode& node, int64_t copy_count) {
  const BitRate track_capacity = std::max(site.uplink_capacity * kTrackUplinkShare, kMinTrackRate);
  const double period_share = node.descriptor.rate * static_cast<double>(copy_count) / track_capacity;
  return std::chrono::round<Duration>(node.descriptor.period * std::min(period_share, 1.0));
}

void add_child(const SiteState& site, TreeNode& node, const ChildRequest& child, Duration fan_out_delay) {
  const Neighbor& neighbor = site.neighbors.at(child.child);
  const SubtreeDemand& demand = child.request.demand;
  const float surplus = get_child_surplus(site, node, child);
  const Duration deadline_delay = demand.deadline_delay - neighbor.path.one_way_delay;
  node.surplus += surplus;
  node.demand.deadline_delay = std::max(node.demand.deadline_delay, deadline_delay);
  if (child.verdict == Verdict::kLevelConflict || demand.is_speculative) {
    node.consumers.push_back(
        {.value = surplus, .deadline_delay = deadline_delay, .is_speculative = demand.is_speculative});
    return;
  }
  const Duration hop_delay = predict_hop_delay(site, node.descriptor, neighbor) + fan_out_delay;
  if (demand.target_value > 0) node.consumers.push_back({demand.target_value, demand.target_delay - hop_delay});
  node.consumers.push_back({std::max(demand.value - demand.target_value, 0.F), demand.deadline_delay - hop_delay,
                            demand.latency_cost_per_second, demand.preferred_delay - hop_delay});
}

void add_children(const SiteState& site, TreeNode& node) {
  std::vector<Duration> departure_delays;
  departure_delays.reserve(node.child_requests.size());
  for (const ChildRequest& child : node.child_requests) {
    if (child.is_carried) departure_delays.push_back(get_departure_delay(site, child));
  }
  std::ranges::sort(departure_delays);
  for (const ChildRequest& child : node.child_requests) {
    if (child.full_resource.cause != RefusalCause::kNone) continue;
    const auto position = std::ranges::lower_bound(departure_delays, get_departure_delay(site, child));
    add_child(site, node, child, get_fan_out_delay(site, node, position - departure_delays.begin()));
  }
}

// A request has two deadlines, which keep the consumers' weighted mean, and one preferred delay, which is the earliest
// of any viewer. A deadline that no path meets sets no target.
void summarize_consumers(TreeNode& node, Duration min_delay) {
  SubtreeDemand& demand = node.demand;
  demand.deadline_delay = std::chrono::floor<std::chrono::milliseconds>(demand.deadline_delay);
  demand.target_delay = demand.deadline_delay;
  demand.is_speculative = std::ranges::all_of(node.consumers, &Consumer::is_speculative);
  double value = 0;
  double urgency = 0;
  double latency_cost = 0;
  Duration preferred_delay = kMaxTrackDelay;
  for (const Consumer& consumer : node.consumers) {
    value += consumer.value;
    if (consumer.is_speculative || consumer.deadline_delay < min_delay) continue;
    demand.target_delay = std::min(demand.target_delay, consumer.deadline_delay);
    urgency += consumer.value * to_seconds(demand.deadline_delay - consumer.deadline_delay);
    latency_cost += consumer.latency_cost_per_second;
    if (consumer.latency_cost_per_second > 0) preferred_delay = std::min(preferred_delay, consumer.preferred_delay);
  }
  demand.value = std::min(static_cast<float>(value), kMaxValue);
  if (demand.target_delay < demand.deadline_delay) {
    demand.target_delay = round_delay(demand.target_delay);
    demand.target_value =
        CoarseNumber(urgency / to_seconds(std::max<Duration>(demand.deadline_delay - demand.target_delay, 1ms)))
            .get_value();
  }
  demand.latency_cost_per_second = std::min(static_cast<float>(latency_cost), kMaxValue);
  demand.preferred_delay = latency_cost > 0 ? round_delay(preferred_delay) : demand.target_delay;
}

// Routed tracks cannot outbid an auctioned copy, so a prefetch that is worth less than they are ends by itself.
bool is_below_routed_price(const SiteState& site, const TreeNode& node) {
  const ParentRequest* request = node.subscription.get_request();
  if (request == nullptr) return false;
  float value = 0;
  for (const Consumer& consumer : node.consumers) value += consumer.value;
  return value * (1 + kHoldBonus) < site.neighbors.at(request->parent).routing.price * node.get_rate_mbps();
}

// A source does not plan with the copies that the auction makes. The auction therefore serves the routed viewers too
// where this site needs such a copy anyway, and where the source refuses them while a neighbour has one. It keeps
// them afterwards, since a return to the source would break their chain. A copy that only a child needed is not kept,
// because the auction would then spread from site to site. Edges get no such copy, since it would displace routed ones.
void add_routed_consumer(const SiteState& site, TreeNode& node) {
  const bool was_serving = std::exchange(node.serves_routed_consumer, false);
  node.is_fallback = false;
  if (node.routed_consumer.value <= 0) return;
  const TreeNode* lower = site.find_node(make_track_id(node.track.get_stream(), node.track.layer - 1));
  if (lower == nullptr || is_refusal(lower->reported_status.state)) return;
  const bool has_auctioned_viewer = !std::ranges::all_of(node.consumers, &Consumer::is_speculative);
  const bool is_auctioned =
      has_auctioned_viewer || std::ranges::any_of(node.child_requests, [](const ChildRequest& child) {
        return !child.request.demand.is_speculative;
      });
  node.consumers.push_back(node.routed_consumer);
  const bool is_useful = node.subscription.is_granted()
                             ? was_serving && !is_below_routed_price(site, node)
                             : is_refusal(node.routed_state) && !site.get_holders(node.track).empty() &&
                                   node.routed_consumer.value >= kMaxEdgeValue;
  node.is_fallback = !is_auctioned && is_useful;
  node.serves_routed_consumer = has_auctioned_viewer || is_useful;
  if (!is_auctioned && !is_useful) node.consumers.pop_back();
}

// A relay may hold an upper layer without the one below, and no viewer could return to that.
bool may_linger(const SiteState& site, TimePoint now, const TreeNode& node) {
  return node.subscription.is_granted() && now - node.demand_time < kLingerTime &&
         (node.track.layer == 0 ||
          site.find_node(make_track_id(node.track.get_stream(), node.track.layer - 1)) != nullptr);
}

}  // namespace

void update_demand(const SiteState& site, TimePoint now, TreeNode& node) {
  const bool was_speculative = node.demand.is_speculative;
  node.consumers.clear();
  if (find_lower_refusal(site, node) == nullptr) node.consumers = node.local_consumers;
  add_routed_consumer(site, node);
  if (node.consumers.empty() && may_linger(site, now, node)) {
    node.consumers.push_back({.value = kPrefetchShare / 10 * node.rate_share,
                              .deadline_delay = site.get_arrival_limit(site.config.deadline),
                              .is_speculative = true});
  }
  // A viewer that turns to an inter-coded track needs a key frame anyway, and the layers above it wait for that too.
  const auto lower_layers =
      site.catalog.get_layers(node.track.get_stream()) | std::views::take(node.track.layer) | std::views::drop(1);
  if ((node.descriptor.is_inter_coded && !node.is_base_layer()) ||
      std::ranges::any_of(lower_layers, &TrackDescriptor::is_inter_coded) || is_below_routed_price(site, node)) {
    std::erase_if(node.consumers, [](const Consumer& consumer) { return consumer.is_speculative; });
  }
  node.surplus = 0;
  node.demand = {};
  for (const Consumer& consumer : node.consumers) {
    node.surplus += consumer.value;
    node.demand.deadline_delay = std::max(node.demand.deadline_delay, consumer.deadline_delay);
  }
  add_children(site, node);
  node.surplus = std::min(node.surplus, kMaxValue);
  summarize_consumers(node, get_min_delay(site, node.track.site, node.descriptor).value_or(Duration()));
  if (node.demand.is_speculative) return;
  if (!node.is_pure_relay()) node.demand_time = now;
  // That a prefetch was refused says nothing about a viewer's request.
  if (was_speculative && !node.subscription.is_granted()) node.subscription.clear_status();
}

void add_expected_consumer(const SiteState& site, TreeNode& node, const Consumer& consumer) {
  node.consumers.push_back(consumer);
  node.surplus = std::min(node.surplus + consumer.value, kMaxValue);
  node.demand = {.deadline_delay = std::max(node.demand.deadline_delay, consumer.deadline_delay)};
  summarize_consumers(node, get_min_delay(site, node.track.site, node.descriptor).value_or(Duration()));
}

const TrackStatus* find_lower_refusal(const SiteState& site, const TreeNode& node) {
  if (node.track.layer == 0) return nullptr;
  const TreeNode* lower = site.find_node(make_track_id(node.track.get_stream(), node.track.layer - 1));
  return lower != nullptr && is_refusal(site.get_status(*lower).state) ? &site.get_status(*lower) : nullptr;
}

float get_capacity_cost(const SiteState& site, const TreeNode& node, SiteId child) {
  return std::max(site.uplink.get_price(), site.neighbors.at(child).link.get_price()) * node.get_rate_mbps();
}

float get_child_surplus(const SiteState& site, const TreeNode& node, const ChildRequest& child) {
  float bid = child.request.upstream_bid;
  // A child in conflict may be this site's own ancestor, whose bid already includes this site's.
  if (child.verdict == Verdict::kLevelConflict) bid = std::min(bid, node.descriptor.utility);
  return std::max(bid - get_capacity_cost(site, node, child.child), bid * kMinSurplusShare);
}

float get_deficit(const TreeNode& node, float surplus) {
  const ParentRequest* request = node.subscription.get_request();
  if (request == nullptr || !request->is_granted()) return 0;
  return std::max(request->answer.cost.get_value() + (kRelayCost * node.rate_share) - surplus, 0.F);
}

float get_tree_cost(const SiteState& site, const TreeNode& node) {
  float cost = 0;
  for (const ChildRequest& child : node.child_requests) {
    if (child.is_carried && !child.request.demand.is_speculative) cost += get_capacity_cost(site, node, child.child);
  }
  for (const Holder& holder : site.get_holders(node.track)) {
    const Neighbor* parent = site.find_neighbor(holder.advert.parent);
    if (parent != nullptr && parent->quote) cost += parent->quote->uplink_price.get_value() * node.get_rate_mbps();
  }
  // Below the value of a prefetch, capacity is spare.
  return cost > kPrefetchShare * node.rate_share ? cost : 0;
}

}  // namespace viewcast
