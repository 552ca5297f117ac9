#include "core/forest/objective.h"

#include <algorithm>
#include <cmath>

#include "core/forest/routes.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

double get_burst_excess(const TrackDescriptor& descriptor) {
  return descriptor.is_inter_coded
             ? std::max(descriptor.burst_size - descriptor.rate.get_byte_count(descriptor.period), 0.0)
             : 0;
}

// 0 if the track does not fit `capacity`, which is then a matter of bandwidth.
Duration get_transfer_time(const TrackDescriptor& descriptor, double byte_count, BitRate capacity) {
  return capacity > descriptor.rate ? std::min(capacity.get_transfer_time(byte_count), kMaxTrackDelay) : Duration();
}

Duration get_frame_time(const TrackDescriptor& descriptor, BitRate capacity) {
  return get_transfer_time(descriptor, descriptor.rate.get_byte_count(descriptor.period), capacity);
}

BitRate get_payload_capacity(const SiteState& site, const Neighbor& neighbor) {
  return std::min(neighbor.path.capacity, site.uplink_capacity) / neighbor.path.wire_overhead;
}

// What the copy would wait on the uplink of `parent`, at the utilization that its quote states.
Duration predict_uplink_wait(const TreeNode& node, const Neighbor& parent, bool is_source, bool is_carried) {
  double utilization = 0.5;
  if (parent.quote) {
    const BitRate spare_rate =
        parent.get_spare_uplink_rate() - parent.unquoted_rate - (is_carried ? BitRate() : node.descriptor.rate);
    const BitRate capacity = std::max(parent.quote->uplink_capacity / parent.path.wire_overhead, kMinTrackRate);
    utilization = std::clamp(1 - (spare_rate / capacity), 0.0, 1.0);
  }
  const double wait_s =
      to_seconds(node.descriptor.period) * utilization * (is_source ? kSourceWaitPeriods : kRelayWaitPeriods);
  if (node.is_base_layer()) return from_seconds(wait_s * kBaseLayerWaitShare);
  const double congestion = std::max(utilization - kCongestedUtilization, 0.0) / (1 - kCongestedUtilization);
  return from_seconds(wait_s + (to_seconds(kCongestionDelay) * congestion * congestion));
}

}  // namespace

TreePosition predict_position(const SiteState& site, const TrackDescriptor& descriptor, const Neighbor& parent,
                              const TreePosition& parent_position) {
  // Without a quote, the parent's uplink is taken to be like this site's.
  const BitRate capacity =
      parent.quote ? BitRate::from_mbps(parent.quote->capacity_mbps.get_value()) : site.uplink_capacity;
  const Duration hop_delay = parent.path.inbound_delay + get_frame_time(descriptor, capacity) +
                             (parent.quote ? parent.quote->repair_delay : Duration());
  const Duration queue_delay = std::max(parent_position.arrival_delay - parent_position.path_delay, Duration());
  const Duration path_delay = std::min(parent_position.path_delay + hop_delay, kMaxTrackDelay);
  return {.level = parent_position.level,
          .path_delay = path_delay,
          .arrival_delay = path_delay + std::chrono::round<Duration>(queue_delay * kResidualQueueShare),
          .burst_delay = std::max(parent_position.burst_delay,
                                  get_transfer_time(descriptor, get_burst_excess(descriptor), capacity))};
}

TreePosition predict_transit_position(const SiteState& site, const TreeNode& node, TreePosition route_position) {
  const Neighbor* source = site.find_neighbor(node.track.site);
  if (source == nullptr || !source->quote) return route_position;
  const Duration frame_time = get_frame_time(node.descriptor, source->quote->get_capacity());
  if (frame_time < node.descriptor.period / 4) return route_position;
  route_position.path_delay += frame_time;
  route_position.arrival_delay = route_position.path_delay;
  return route_position;
}

Duration predict_hop_delay(const SiteState& site, const TrackDescriptor& descriptor, const Neighbor& child) {
  return child.path.one_way_delay + get_frame_time(descriptor, get_payload_capacity(site, child)) +
         child.path.repair_delay;
}

bool is_timely(const TreeNode& node, const TreePosition& position) {
  return position.arrival_delay + position.burst_delay <= node.demand.deadline_delay;
}

bool can_meet_deadline(const TreePosition& position, const Neighbor& child, Duration deadline_delay) {
  return position.path_delay + child.path.one_way_delay <= deadline_delay;
}

float get_late_share(Duration slack, Duration deviation) {
  return static_cast<float>(std::exp(-std::max(to_seconds(slack), 0.0) / to_seconds(deviation)));
}

float get_lateness_cost(const TreeNode& node, const TreePosition& position) {
  double cost = 0;
  for (const Consumer& consumer : node.consumers) {
    const Duration slack = consumer.deadline_delay - position.arrival_delay - position.burst_delay;
    cost += consumer.value * get_late_share(slack, kDelayDeviation);
  }
  return static_cast<float>(cost);
}

float get_latency_cost(const TreeNode& node, const TreePosition& position) {
  double cost = 0;
  for (const Consumer& consumer : node.consumers) {
    cost +=
        consumer.latency_cost_per_second * std::max(to_seconds(position.arrival_delay - consumer.preferred_delay), 0.0);
  }
  return static_cast<float>(cost);
}

float get_speed_cost(const SiteState& site, const TreeNode& node, const Neighbor& parent, TreePosition position,
                     bool is_carried) {
  if (site.is_large_space()) return 0;  // Most parents send no quotes there, and too many children read each one.
  // A move risks a chain, and a queue's delay depends on key frames.
  if (std::ranges::any_of(site.catalog.get_layers(node.track.get_stream()), &TrackDescriptor::is_inter_coded)) return 0;
  position.arrival_delay += predict_uplink_wait(node, parent, /*is_source=*/position.level == 0, is_carried);
  const Duration min_delay = get_min_delay(site, node.track.site, node.descriptor).value_or(position.arrival_delay);
  const auto detour_s = static_cast<float>(std::max(to_seconds(position.arrival_delay - min_delay), 0.0));
  const float cost = (kSpeedLatencyFactor * get_latency_cost(node, position)) +
                     (kDetourCostPerSecond * detour_s * std::max(node.descriptor.utility, node.rate_share));
  const float stream_price = std::max(site.market_price, site.routed_price) * node.get_rate_mbps() / node.rate_share;
  const float scarcity = stream_price / kScarceStreamPrice;
  return cost / (1 + (scarcity * scarcity));
}

float get_scarcity_cost(const TreeNode& node, const Neighbor& parent, bool is_carried) {
  const BitRate rate = std::max(node.descriptor.rate, kMinTrackRate);
  const BitRate spare_rate = parent.get_spare_uplink_rate() - parent.unquoted_rate + (is_carried ? rate : BitRate());
  return (kScarcityCost * node.rate_share * static_cast<float>(rate / std::max(spare_rate * node.rate_share, rate))) +
         (parent.routing.price * node.get_rate_mbps());
}

float get_deviation_cost(const TreeNode& node, SiteId parent) {
  const std::optional<AdvisedParent>& planned = node.search.planned_parent;
  return planned && planned->site != parent ? planned->deviation_cost : 0;
}

float get_interruption_cost(const SiteState& site, const TreeNode& node, Duration duration) {
  return node.demand.value * static_cast<float>(to_seconds(duration)) *
         (kMinChangesPerSecond + site.turnover_per_second);
}

float get_flicker_cost_share(const TreeNode& node) {
  return node.track.layer > 0 && !node.descriptor.is_inter_coded ? kFlickerCostShare : 0;
}

float get_hold_bonus(const SiteState& site, const TreeNode& node) {
  const bool would_wait = node.waits_for_keyframes() && site.turnover_per_second > 0;
  const float keyframe_bonus = would_wait ? static_cast<float>(to_seconds(kKeyframeWait)) * kMinChangesPerSecond : 0;
  return kHoldBonus + keyframe_bonus + get_flicker_cost_share(node) +
         (static_cast<float>(to_seconds(kStartTime)) * site.turnover_per_second);
}

float get_move_cost(const TreeNode& node) {
  return (node.waits_for_keyframes() ? kInterCodedMoveCost : kMoveCost) *
         std::max(node.descriptor.utility, node.rate_share) * std::exp2(node.changes.count_excess_changes());
}

float get_damping_factor(const TreeNode& node) {
  return std::pow(1 + (2 * kHoldBonus), node.changes.count_excess_changes());
}

float get_full_bid(const TreeNode& node, const TreePosition& position) {
  // A base keeps its value whatever its path, and with it its rank. A whole stream in a planned tree does not, because
  // late copies at the leaves would take the capacity of the timely ones.
  const bool is_planned = node.search.planned_parent && !node.is_base_layer() && position.level > 0;
  const float lost_share = (node.track.layer > 0 || is_planned) && node.demand.value > 0
                               ? kLatenessBidShare * get_lateness_cost(node, position) / node.demand.value
                               : 0;
  const float surplus = node.surplus * (1 - std::min(lost_share, kLatenessBidShare));
  const float relay_cost = node.is_pure_relay() && !node.demand.is_speculative ? kRelayCost * node.rate_share : 0;
  // The source's own copy is no detour, and bids there must keep their rank order exactly.
  const float latency_cost = position.level == 0 ? 0 : get_latency_cost(node, position);
  return surplus - std::min(latency_cost + relay_cost, surplus * kMaxLatencyShare);
}

}  // namespace viewcast
