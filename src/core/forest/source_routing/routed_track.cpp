#include "core/forest/source_routing/routed_track.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr float kHopDelayMs = 9;  // The queue that a sender's pacing keeps in the network.
// A receiver's share in a copy's urgent_value falls to 0 at this much more slack than the copy's.
constexpr float kUrgentSpanMs = 40;
// Of a receiver's value. Among trees of equal cost, it selects the fastest.
constexpr float kLatencyCostPerMs = 0.0003F;
constexpr float kMaxLatencyCost = 0.2F;
// Of a receiver's value, per squared loss ratio of a link. The limit keeps a lossy path better than none.
constexpr float kLossCostFactor = 1.5F;
constexpr float kMaxLossCost = 0.35F;

float get_link_loss_cost(const SpaceLoad& load, SiteIndex sender, SiteIndex receiver) {
  const float loss_ratio = load.get_site(sender).loss_ratios[receiver];
  return kLossCostFactor * loss_ratio * loss_ratio;
}

}  // namespace

float get_path_loss_cost(const SpaceLoad& load, const SiteTree& tree, SiteIndex site) {
  float cost = 0;
  for (; site != tree.get_root(); site = tree.get_parent(site))
    cost += get_link_loss_cost(load, tree.get_parent(site), site);
  return std::min(cost, kMaxLossCost);
}

float get_link_cost(const SpaceLoad& load, const RoutedTrack& track, SiteIndex sender, SiteIndex receiver) {
  const SiteNetwork& network = load.get_site(sender);
  const float transfer_ms = (track.frame_size + track.keyframe_excess) / network.links[receiver].rate;
  return (kLatencyCostPerMs * (network.delays_ms[receiver] + kHopDelayMs + transfer_ms)) +
         get_link_loss_cost(load, sender, receiver);
}

float get_path_delay_ms(const SpaceLoad& load, const SiteTree& tree, SiteIndex site) {
  float delay_ms = 0;
  for (; site != tree.get_root(); site = tree.get_parent(site)) {
    const SiteIndex parent = tree.get_parent(site);
    delay_ms += load.get_site(parent).delays_ms[site] + kHopDelayMs;
  }
  return delay_ms;
}

TreeCopies::TreeCopies(const SpaceLoad& load, const RoutedTrack& track, const SiteTree& tree) {
  const SiteIndex root = tree.get_root();
  PerSite<std::pair<float, SiteIndex>> slacks_ms;
  size_t receiver_count = 0;
  for (SiteIndex site = 0; site < load.get_site_count(); ++site) {
    if (!tree.contains(site) || track.values[site] <= 0) continue;
    const float delay_ms = get_path_delay_ms(load, tree, site);
    slacks_ms[receiver_count++] = {track.budgets_ms[site] - delay_ms, site};
    const float cost_share =
        std::min(kLatencyCostPerMs * delay_ms, kMaxLatencyCost) + get_path_loss_cost(load, tree, site);
    value_ += (track.values[site] * (1 - cost_share)) - track.join_costs[site];
  }
  const std::span receivers = std::span(slacks_ms).first(receiver_count);
  std::ranges::sort(receivers);
  for (const auto& [slack_ms, site] : receivers) {
    for (SiteIndex node = site; node != root; node = tree.get_parent(node)) {
      RoutedCopy& copy = copies_[node];
      if (copy.rate <= 0) {
        copy = {.slack_ms = slack_ms,
                .rate = track.rate,
                .unconfirmed_rate = track.unconfirmed_rate,
                .frame_size = track.frame_size,
                .keyframe_excess = track.keyframe_excess,
                .track_index = track.index,
                .source = root,
                .sender = tree.get_parent(node),
                .receiver = node};
        uplink_cost_ += load.get_site(copy.sender).uplink_price * track.rate;
      }
      copy.value += track.values[site];
      copy.urgent_value += track.values[site] * std::max(1 - ((slack_ms - copy.slack_ms) / kUrgentSpanMs), 0.F);
    }
  }
}

}  // namespace viewcast
