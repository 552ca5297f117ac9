#include "core/forest/edge_consumers.h"

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

// A held track keeps its place in the budget unless another one weighs this much more.
constexpr float kBudgetHoldFactor = 1.5F;
constexpr float kBudgetValue = 0.25F;
// Of kMaxEdgeValue. The rest allows for the bonuses of a granted copy.
constexpr float kBaseValueShare = 0.5F;
constexpr float kUpperValueShare = 0.1F;
// Of the highest weight. A lower value would round to 0 in messages.
constexpr float kMinWeightShare = 0.02F;

// The tracks of layer 0 that fit the budget of their source.
std::vector<TrackId> select_budget_tracks(const SiteState& site, std::span<const EdgeTrackDemand> demands) {
  std::vector<std::pair<float, const TreeNode*>> candidates;
  for (const EdgeTrackDemand& demand : demands) {
    const TreeNode* node = site.find_node(demand.track);
    if (demand.track.layer > 0 || node == nullptr || node->descriptor.rate <= BitRate()) continue;
    const bool is_held = node->subscription.is_granted() && node->surplus >= kBudgetValue;
    candidates.emplace_back(demand.weight * (is_held ? kBudgetHoldFactor : 1), node);
  }
  std::ranges::stable_sort(candidates, std::greater(), &std::pair<float, const TreeNode*>::first);
  std::map<SiteId, BitRate> used_rates;
  std::vector<TrackId> tracks;
  for (const auto& [weight, node] : candidates) {
    const Neighbor* source = site.find_neighbor(node->track.site);
    if (source == nullptr) continue;
    BitRate& used_rate = used_rates[node->track.site];
    used_rate += node->descriptor.rate;
    if (used_rate <= source->last_uplink_capacity * kEdgeUplinkShare) tracks.push_back(node->track);
  }
  return tracks;
}

}  // namespace

void add_edge_consumers(SiteState& site) {
  const std::vector<EdgeTrackDemand>& demands = site.edge_demands;
  if (demands.empty()) return;
  const float max_weight = std::ranges::max(demands, {}, &EdgeTrackDemand::weight).weight;
  const std::vector<TrackId> budget_tracks = select_budget_tracks(site, demands);
  for (const auto& [track, weight] : demands) {
    if (track.layer >= std::max<size_t>(site.catalog.get_layers(track.get_stream()).size(), 1)) continue;
    TreeNode& node = site.get_or_add_node(track);
    const Duration deadline_delay = site.get_arrival_limit(site.config.deadline, track.site);
    float value = kMaxEdgeValue * (track.layer == 0 ? kBaseValueShare : kUpperValueShare) *
                  std::max(weight / max_weight, kMinWeightShare);
    if (node.subscription.is_granted()) value *= 1.5F;
    if (std::ranges::count(budget_tracks, track) > 0) value = kBudgetValue;
    const Neighbor* source = site.find_neighbor(track.site);
    if (track.layer > 0 && source != nullptr && source->routing.is_routing) {
      if (node.routed_consumer.value <= 0) node.routed_consumer.deadline_delay = deadline_delay;
      node.routed_consumer.value += value;
    } else {
      node.local_consumers.push_back(
          {.value = value, .deadline_delay = deadline_delay, .preferred_delay = deadline_delay});
    }
  }
}

}  // namespace viewcast
