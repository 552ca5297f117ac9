#include "core/forest/source_routing/source_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/forest/source_routing/refused_requests.h"

namespace viewcast {
namespace {

// The share of its value that a new receiver must give up. It stands for
// the time for which a new copy takes capacity without being shown: longer if it waits for a key frame.
constexpr float kJoinCostShare = 0.35F;
constexpr float kInterCodedJoinCostShare = 0.3F;
// A request that has waited long is likely to last, which spreads that cost over more time.
constexpr float kMinJoinCostShare = 0.2F;
constexpr Duration kJoinCostHalfLife = 2000ms;
// A site that shows the track counts this share more, because its viewers would see the picture blur. A site that still
// waits for its key frame therefore gives way first.
constexpr float kDropCostShare = 0.5F;
// Sources plan on reports that are one to three ticks old. If each reviewed every copy in every plan, all would take
// the same spare capacity and then all leave it. A new request and a changed rate are reviewed at once.
constexpr double kHeldReviewShare = 0.15;
constexpr double kRefusedReviewShare = 0.4;
constexpr double kRateJumpFactor = 1.2;
// A refused request fits only some of the capacity that its bid frees.
constexpr float kBidShare = 0.42F;
constexpr float kBidGain = 0.1F;  // For each plan.
// Explaining a refusal takes a search, so the explanation stands this long.
constexpr Duration kRefusalLifetime = 1s;

float get_join_cost_share(const TrackDescriptor& descriptor, Duration wait_time) {
  const float first_share = descriptor.is_inter_coded ? kInterCodedJoinCostShare : kJoinCostShare;
  const double decay = std::exp2(-to_seconds(wait_time) / to_seconds(kJoinCostHalfLife));
  return std::lerp(kMinJoinCostShare, first_share, static_cast<float>(decay));
}

TrackDescriptor scale_descriptor(TrackDescriptor descriptor, double factor) {
  descriptor.rate = descriptor.rate * factor;
  descriptor.burst_size = static_cast<uint32_t>(std::min<double>(descriptor.burst_size * factor, kMaxFrameSize));
  return descriptor;
}

// The part of `planned` that is still connected to the source.
SiteTree restore_site_tree(const SpaceModel& model, const PlannedTree& planned, bool includes_evicted) {
  std::vector<PlannedEdge> edges = planned.edges;
  if (includes_evicted) std::ranges::copy(planned.evicted_edges, std::back_inserter(edges));
  SiteTree tree;
  for (SiteTree previous(1); std::exchange(previous, tree) != tree;) {
    for (const PlannedEdge& edge : edges) {
      const std::optional parent = model.find_site_index(edge.parent);
      const std::optional child = model.find_site_index(edge.child);
      if (parent && child && tree.contains(*parent) && model.get_load().has_link(*parent, *child))
        tree.set_parent(*child, *parent);
    }
  }
  return tree;
}

// Each site that can decode the next frame keeps its previous path, from where that leaves `tree`.
void add_evicted_edges(const SpaceModel& model, const PlannedTree& previous, const RoutedTrack& track,
                       PlannedTree& tree) {
  const auto is_requesting = [&](SiteId id) { return track.values[model.find_site_index(id).value_or(0)] > 0; };
  for (SiteIndex site = 1; site < model.get_load().get_site_count(); ++site) {
    const PlannedEdge* edge = previous.find_edge_including_evicted(model.get_site_id(site));
    if (edge == nullptr || !edge->has_keyframe || !is_requesting(edge->child)) continue;
    for (; edge != nullptr && tree.find_edge_including_evicted(edge->child) == nullptr;
         edge = previous.find_edge_including_evicted(edge->parent))
      tree.evicted_edges.emplace_back(*edge).has_keyframe &= is_requesting(edge->child);
  }
}

TreeReport make_tree_report(TrackId id, const RoutedTrack& track, const TreeCopies& copies) {
  TreeReport report{
      .camera_index = id.camera_index, .layer = id.layer, .delta_kilobytes = CoarseNumber(track.frame_size / 1000)};
  for (SiteIndex site = 0; site < kMaxRoutedSiteCount; ++site) {
    if (const RoutedCopy* copy = copies.find_copy(site)) {
      report.copies.push_back({copy->sender, site, static_cast<uint16_t>(std::max(copy->slack_ms, 0.F)),
                               CoarseNumber(copy->value), CoarseNumber(copy->urgent_value)});
    }
  }
  return report;
}

}  // namespace

void SourcePlanner::update_plan(TimePoint now, SpaceModel& model, const Catalog& catalog,
                                const std::map<SiteId, LayerPeering>& peerings,
                                const FrameSizeEstimates& size_estimates) {
  std::map<TrackId, Requests> requests;
  for (const auto& [receiver, peering] : peerings) {
    const std::optional index = model.find_site_index(receiver);
    for (const LayerRequest& request : peering.requests) {
      const TrackId id = get_track(site_, request);
      if (index && id.layer > 0 && catalog.find_descriptor(id) != nullptr) requests[id][*index] = request;
    }
  }
  std::vector<RoutedTrack> tracks;
  for (const auto& [id, track_requests] : requests) {
    const FrameSizeEstimate size = get_size_estimate(size_estimates, id);
    const TrackDescriptor descriptor = scale_descriptor(*catalog.find_descriptor(id), size.growth_factor);
    RoutedTrack& track = tracks.emplace_back(
        make_routed_track(static_cast<uint16_t>(tracks.size()), descriptor, size.delta_size * size.growth_factor));
    track.unconfirmed_rate = track.rate * (1 - (1 / size.growth_factor));
    if (const auto lower = requests.find(make_track_id(id.get_stream(), id.layer - 1)); lower != requests.end()) {
      std::ranges::transform(lower->second, track.needs_previous_track.begin(),
                             [](const LayerRequest& request) { return request.value.get_value() > 0; });
    }
    prepare_track(now, model, id, descriptor, track_requests, track);
  }
  TreeSearch search(model.get_load(), tracks, random_);
  search.improve_trees();
  const Refusals previous_refusals = std::exchange(refusals_, {});
  update_uplink_bids(model, add_refusals(now, model, catalog, search, tracks, requests, previous_refusals,
                                         /*is_for_edges=*/false));
  search.add_edge_requests();
  add_refusals(now, model, catalog, search, tracks, requests, previous_refusals, /*is_for_edges=*/true);

  const bool has_grown =
      std::ranges::any_of(size_estimates, [](const auto& entry) { return entry.second.growth_factor > 1; });
  std::map<TrackId, PlannedTree> trees;
  tree_reports_.clear();
  for (size_t index = 0; const auto& [id, track_requests] : requests) {
    const RoutedTrack& track = tracks[index++];
    PlannedTree tree = make_planned_tree(model, id, track.tree, track_requests);
    if (has_grown && trees_.contains(id)) add_evicted_edges(model, trees_.at(id), track, tree);
    for (const PlannedEdge& edge : tree.evicted_edges) {
      if (const auto entry = refusals_.find({id, edge.child}); entry != refusals_.end() && edge.has_keyframe)
        entry->second.is_provisional = now - entry->second.start_time < 2 * catalog.find_descriptor(id)->period;
    }
    if (tree.edges.empty() && tree.evicted_edges.empty()) continue;
    trees[id] = std::move(tree);
    trees[id].cost = search.get_copies(track).get_uplink_cost();
    const BitRate rate = to_bit_rate(track.rate);
    trees[id].rate = trees_.contains(id) ? (trees_.at(id).rate + rate) / 2 : rate;
    if (!trees[id].edges.empty()) tree_reports_.push_back(make_tree_report(id, track, search.get_copies(track)));
  }
  trees_ = std::move(trees);
}

PerSite<float> SourcePlanner::add_refusals(TimePoint now, const SpaceModel& model, const Catalog& catalog,
                                           TreeSearch& search, std::span<const RoutedTrack> tracks,
                                           const std::map<TrackId, Requests>& requests,
                                           const Refusals& previous_refusals, bool is_for_edges) {
  PerSite<float> bids{};
  for (size_t index = 0; const auto& [id, track_requests] : requests) {
    const RoutedTrack& track = tracks[index++];
    std::vector<SiteIndex> bidders;
    for (SiteIndex site = 0; site < model.get_load().get_site_count(); ++site) {
      if (track.values[site] <= 0 || (track.values[site] < kMaxEdgeValue) != is_for_edges) continue;
      const std::pair key(id, model.get_site_id(site));
      if (track.needs_previous_track[site] && !tracks[track.index - 1].tree.contains(site)) {
        const auto lower = refusals_.find({make_track_id(id.get_stream(), id.layer - 1), key.second});
        if (lower != refusals_.end()) refusals_[key] = {track_requests[site], lower->second.status, now};
        continue;
      }
      if (track.tree.contains(site)) continue;
      const auto previous = previous_refusals.find(key);
      const bool is_explained =
          previous != previous_refusals.end() && now - previous->second.explanation_time < kRefusalLifetime;
      const std::optional status =
          is_explained ? previous->second.status
                       : explain_refusal(model, search, track, site, catalog.find_descriptor(id)->publish_delay,
                                         track_requests[site].deadline_ms * 1ms);
      if (!status) continue;
      refusals_[key] = {track_requests[site], *status,
                        previous != previous_refusals.end() ? previous->second.start_time : now,
                        is_explained ? previous->second.explanation_time : now};
      if (status->detail.cause == RefusalCause::kUplinkFull && status->detail.delay == Duration())
        bidders.push_back(site);
    }
    raise_uplink_bids(model.get_load(), track, bidders, bids);
  }
  return bids;
}

void SourcePlanner::update_uplink_bids(const SpaceModel& model, const PerSite<float>& bids) {
  std::map<SiteId, float> uplink_bids;
  for (SiteIndex site = 0; site < model.get_load().get_site_count(); ++site) {
    const SiteId id = model.get_site_id(site);
    const float bid = kBidShare * bids[site] / static_cast<float>(to_bit_rate(1).to_mbps());
    uplink_bids[id] = std::lerp(get_uplink_bid(id), bid, kBidGain);
  }
  uplink_bids_ = std::move(uplink_bids);
}

void SourcePlanner::prepare_track(TimePoint now, const SpaceModel& model, TrackId id, const TrackDescriptor& descriptor,
                                  const Requests& requests, RoutedTrack& track) {
  const auto planned = trees_.find(id);
  // One large frame was no step in the rate, so the sites that it has evicted return.
  const bool has_rate_fallen = planned != trees_.end() && descriptor.rate * kRateJumpFactor < planned->second.rate;
  if (planned != trees_.end()) track.tree = restore_site_tree(model, planned->second, has_rate_fallen);
  const bool has_rate_jumped = exceeds_planned_rate(id, descriptor.rate);
  for (SiteIndex site = 1; site < model.get_load().get_site_count(); ++site) {
    const PlannedEdge* edge = track.tree.contains(site) ? find_edge(id, model.get_site_id(site)) : nullptr;
    const bool is_held = edge != nullptr && edge->value.get_value() > 0;
    const auto refusal = refusals_.find({id, model.get_site_id(site)});
    const bool is_refused = refusal != refusals_.end();
    const float join_cost_share =
        get_join_cost_share(descriptor, is_refused ? now - refusal->second.start_time : Duration());
    track.values[site] = requests[site].value.get_value();
    const float drop_cost_share = is_held && edge->has_keyframe ? kDropCostShare : 0;
    track.join_costs[site] = track.values[site] * (is_held ? -drop_cost_share : join_cost_share);
    track.is_reviewed[site] = track.tree.contains(site) ? has_rate_jumped || random_.draw_uniform() < kHeldReviewShare
                                                        : !is_refused || random_.draw_uniform() < kRefusedReviewShare;
    track.budgets_ms[site] = static_cast<float>(requests[site].deadline_ms - to_milliseconds(descriptor.publish_delay));
  }
}

PlannedTree SourcePlanner::make_planned_tree(const SpaceModel& model, TrackId id, const SiteTree& tree,
                                             const Requests& requests) const {
  PlannedTree planned{id};
  for (SiteIndex site = 1; site < model.get_load().get_site_count(); ++site) {
    if (!tree.contains(site)) continue;
    const SiteNetwork& parent = model.get_load().get_site(tree.get_parent(site));
    const PlannedEdge* previous = find_edge(id, model.get_site_id(site));
    const LayerRequest& request = requests[site];
    planned.edges.push_back(
        {.parent = model.get_site_id(tree.get_parent(site)),
         .child = model.get_site_id(site),
         .value = request.value,
         .deadline_ms = request.deadline_ms,
         .delay_ms = static_cast<uint16_t>(parent.delays_ms[site]),
         .capacity_mbps = CoarseNumber(to_bit_rate(std::min(parent.uplink.rate, parent.links[site].rate)).to_mbps()),
         .has_keyframe = previous != nullptr && previous->has_keyframe && request.value.get_value() > 0});
  }
  return planned;
}

bool SourcePlanner::exceeds_planned_rate(TrackId track, BitRate rate) const {
  const auto entry = trees_.find(track);
  return entry != trees_.end() && rate > entry->second.rate * kRateJumpFactor;
}

void SourcePlanner::restore_trees(std::vector<PlannedTree> trees) {
  for (PlannedTree& tree : trees) {
    if (const TrackId track = tree.track; track.site == site_) trees_[track] = std::move(tree);
  }
}

std::vector<RouteHop> SourcePlanner::route_frame(const FrameInfo& info, bool is_resuming) {
  const auto entry = trees_.find(info.track);
  if (entry == trees_.end()) return {};
  if (info.is_keyframe) entry->second.evicted_edges.clear();
  for (PlannedEdge& edge : entry->second.edges)
    edge.has_keyframe = edge.has_keyframe || ((info.is_keyframe || is_resuming) && edge.value.get_value() > 0);
  return entry->second.make_route(info.size, info.is_keyframe);
}

const PlannedEdge* SourcePlanner::find_edge(TrackId track, SiteId child) const {
  const auto entry = trees_.find(track);
  return entry == trees_.end() ? nullptr : entry->second.find_edge_including_evicted(child);
}

std::vector<LayerRefusal> SourcePlanner::list_refusals(SiteId receiver) const {
  std::vector<LayerRefusal> refusals;
  for (const auto& [key, refusal] : refusals_) {
    if (key.second == receiver && !refusal.is_provisional)
      refusals.push_back({key.first.camera_index, key.first.layer, refusal.status});
  }
  return refusals;
}

std::vector<ChildEdge> SourcePlanner::list_refused_edges(TrackId track) const {
  std::vector<ChildEdge> edges;
  for (auto entry = refusals_.lower_bound({track, SiteId::kNone});
       entry != refusals_.end() && entry->first.first == track; ++entry) {
    const LayerRequest& request = entry->second.request;
    edges.push_back(
        {entry->first.second, request.value.get_value(), request.deadline_ms * 1ms, request.deadline_ms * 1ms});
  }
  return edges;
}

}  // namespace viewcast
