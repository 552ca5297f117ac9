#include "core/forest/source_routing/refused_requests.h"

#include <algorithm>

#include "core/forest/source_routing/shortest_paths.h"

namespace viewcast {
namespace {

Duration to_duration(float duration_ms) {
  return std::chrono::ceil<std::chrono::milliseconds>(
      from_milliseconds(std::min<double>(duration_ms, to_milliseconds(kMaxTrackDelay))));
}

// The queue in which the copy for `site` costs the most. The search goes up the path until a queue explains half of the
// site's value, since an edge that exists already costs something only if `site` shortens its slack.
RefusalDetail find_bottleneck(const SpaceModel& model, const RoutedTrack& track, const SiteTree& tree, SiteIndex site) {
  const SpaceLoad& load = model.get_load();
  const TreeCopies copies(load, track, tree);
  std::tuple<float, QueueKind, SiteIndex> worst(-1, QueueKind::kUplink, site);
  for (SiteIndex node = site; node != tree.get_root(); node = tree.get_parent(node)) {
    for (const QueueKind kind : kQueueKinds)
      worst = std::max(worst, {load.estimate_queue_cost(*copies.find_copy(node), kind), kind, node});
    if (track.tree.contains(tree.get_parent(node)) && std::get<float>(worst) >= track.values[site] / 2) break;
  }
  const auto [cost, kind, receiver] = worst;
  const SiteIndex sender = tree.get_parent(receiver);
  const auto get_capacity = [](const QueueCapacity& queue) { return round_rate(to_bit_rate(queue.rate)); };
  if (kind == QueueKind::kUplink)
    return RefusalDetail::make_uplink_full(model.get_site_id(sender), get_capacity(load.get_site(sender).uplink));
  if (kind == QueueKind::kLink) {
    return RefusalDetail::make_link_full(model.get_site_id(sender), model.get_site_id(receiver),
                                         get_capacity(load.get_site(sender).links[receiver]));
  }
  return RefusalDetail::make_downlink_full(model.get_site_id(receiver), get_capacity(load.get_site(receiver).downlink));
}

// From site 0, through any number of relays.
float get_min_delay_ms(const SpaceLoad& load, SiteIndex site) {
  const auto get_delay_ms = [&](SiteIndex sender, SiteIndex receiver) {
    return load.get_site(sender).delays_ms[receiver];
  };
  return find_shortest_paths(load, 0, get_delay_ms).costs[site];
}

}  // namespace

std::optional<TrackStatus> explain_refusal(const SpaceModel& model, TreeSearch& search, const RoutedTrack& track,
                                           SiteIndex site, Duration publish_delay, Duration deadline) {
  const SpaceLoad& load = model.get_load();
  const std::optional step = search.find_best_step(track, site);
  if (!step) {
    if (!load.has_link(0, site)) return std::nullopt;  // The site cannot be told.
    return TrackStatus{StreamState::kUnreachable,
                       RefusalDetail::make_excess_delay(model.get_site_id(0), model.get_site_id(site), publish_delay,
                                                        to_duration(get_min_delay_ms(load, site)), deadline)};
  }
  if (step->gain > 0) return std::nullopt;
  const RefusalDetail bottleneck = find_bottleneck(model, track, step->tree, site);
  const Duration keyframe_delay =
      publish_delay + to_duration(get_path_delay_ms(load, step->tree, site)) +
      std::max(bottleneck.capacity, kMinTrackRate).get_transfer_time(track.frame_size + track.keyframe_excess);
  return TrackStatus{
      StreamState::kNoBandwidth,
      keyframe_delay > deadline ? RefusalDetail::make_slow_transfer(bottleneck, keyframe_delay, deadline) : bottleneck};
}

void raise_uplink_bids(const SpaceLoad& load, const RoutedTrack& track, std::span<const SiteIndex> refused_sites,
                       PerSite<float>& bids) {
  const float market_price = load.get_mean_uplink_price();
  float pooled_surplus = 0;
  for (const SiteIndex site : refused_sites) {
    const float bid = (track.values[site] - track.join_costs[site]) / track.rate;
    pooled_surplus += std::max(bid - market_price, 0.F);
    for (SiteIndex holder = 0; holder < load.get_site_count(); ++holder) {
      if (!track.tree.contains(holder) || !load.has_link(holder, site)) continue;
      SiteTree tree = track.tree;
      tree.set_parent(site, holder);
      const float transfer_ms = (track.frame_size + track.keyframe_excess) / load.get_site(holder).links[site].rate;
      if (get_path_delay_ms(load, tree, site) + transfer_ms < track.budgets_ms[site])
        bids[holder] = std::max(bids[holder], bid);
    }
  }
  // The first copy of a track serves all of the sites, each of the others for the price of one further copy.
  if (track.tree == SiteTree() && pooled_surplus > 0) bids[0] = std::max(bids[0], pooled_surplus + market_price);
}

}  // namespace viewcast
