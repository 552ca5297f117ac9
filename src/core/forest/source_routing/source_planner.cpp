#include "core/forest/source_routing/source_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/forest/source_routing/refused_requests.h"

namespace viewcast {
namespace {

// The share of its value that a new receiver must give up, which is the only hysteresis of admission. It stands for
// the time for which a new copy takes capacity without being shown: longer if it waits for a key frame.
constexpr float kJoinCostShare = 0.35F;
constexpr float kInterCodedJoinCostShare = 0.4F;
// A request that has waited long is likely to last, which spreads that cost over more time.
constexpr float kMinJoinCostShare = 0.2F;
constexpr Duration kJoinCostHalfLife = 2000ms;
// Sources plan on reports that are one to three ticks old. If each reviewed every copy in every plan, all would take
// the same spare capacity and then all leave it. A new request and a changed rate are reviewed at once.
constexpr double kHeldReviewShare = 0.3;
constexpr double kRefusedReviewShare = 0.4;
constexpr double kRateJumpFactor = 1.2;
// A refused request fits only some of the capacity that its bid frees.
constexpr float kBidShare = 0.28F;
constexpr float kBidGain = 0.1F;  // For each plan.
// Explaining a refusal takes a search, so the explanation stands this long.
constexpr Duration kRefusalLifetime = 1s;

float get_join_cost_share(const TrackDescriptor& descriptor, Duration wait_time) {
  const float first_share = descriptor.is_inter_coded ? kInterCodedJoinCostShare : kJoinCostShare;
  const double decay = std::exp2(-to_seconds(wait_time) / to_seconds(kJoinCostHalfLife));
  return std::lerp(kMinJoinCostShare, first_share, static_cast<float>(decay));
}

// The part of `planned` that is still connected to the source.
SiteTree restore_site_tree(const SpaceModel& model, const PlannedTree& planned) {
  SiteTree tree;
  for (SiteTree previous(1); std::exchange(previous, tree) != tree;) {
    for (const PlannedEdge& edge : planned.edges) {
      const std::optional parent = model.find_site_index(edge.parent);
      const std::optional child = model.find_site_index(edge.child);
      if (parent && child && tree.contains(*parent) && model.get_load().has_link(*parent, *child))
        tree.set_parent(*child, *parent);
    }
  }
  return tree;
}

TreeReport make_tree_report(TrackId id, const TreeCopies& copies) {
  TreeReport report{id.camera_index, id.layer};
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
                                const std::map<SiteId, LayerPeering>& peerings) {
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
    const TrackDescriptor& descriptor = *catalog.find_descriptor(id);
    RoutedTrack& track = tracks.emplace_back(make_routed_track(static_cast<uint16_t>(tracks.size()), descriptor));
    track.needs_previous_track = requests.contains(make_track_id(id.get_stream(), id.layer - 1));
    prepare_track(now, model, id, descriptor, track_requests, track);
  }
  TreeSearch search(model.get_load(), tracks, random_);
  search.improve_trees();
  update_refusals(now, model, catalog, search, tracks, requests);

  std::map<TrackId, PlannedTree> trees;
  tree_reports_.clear();
  for (size_t index = 0; const auto& [id, track_requests] : requests) {
    const RoutedTrack& track = tracks[index++];
    if (track.tree == SiteTree()) continue;
    trees[id] = make_planned_tree(model, id, track.tree, track_requests);
    trees[id].cost = search.get_copies(track).get_uplink_cost();
    const BitRate rate = to_bit_rate(track.rate);
    trees[id].rate = trees_.contains(id) ? (trees_.at(id).rate + rate) / 2 : rate;
    tree_reports_.push_back(make_tree_report(id, search.get_copies(track)));
  }
  trees_ = std::move(trees);
}

void SourcePlanner::update_refusals(TimePoint now, const SpaceModel& model, const Catalog& catalog, TreeSearch& search,
                                    std::span<const RoutedTrack> tracks, const std::map<TrackId, Requests>& requests) {
  const Refusals previous_refusals = std::exchange(refusals_, {});
  PerSite<float> bids{};
  for (size_t index = 0; const auto& [id, track_requests] : requests) {
    const RoutedTrack& track = tracks[index++];
    std::vector<SiteIndex> bidders;
    for (SiteIndex site = 0; site < model.get_load().get_site_count(); ++site) {
      if (track.values[site] <= 0) continue;
      const std::pair key(id, model.get_site_id(site));
      if (track.needs_previous_track && !tracks[track.index - 1].tree.contains(site)) {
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
  if (planned != trees_.end()) track.tree = restore_site_tree(model, planned->second);
  const bool has_rate_jumped = planned != trees_.end() && descriptor.rate > planned->second.rate * kRateJumpFactor;
  for (SiteIndex site = 1; site < model.get_load().get_site_count(); ++site) {
    const PlannedEdge* edge = find_edge(id, model.get_site_id(site));
    const bool is_held = edge != nullptr && edge->value.get_value() > 0;
    const auto refusal = refusals_.find({id, model.get_site_id(site)});
    const bool is_refused = refusal != refusals_.end();
    const float join_cost_share =
        get_join_cost_share(descriptor, is_refused ? now - refusal->second.start_time : Duration());
    track.values[site] = requests[site].value.get_value();
    track.join_costs[site] = is_held ? 0 : track.values[site] * join_cost_share;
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

void SourcePlanner::restore_trees(std::vector<PlannedTree> trees) {
  for (PlannedTree& tree : trees) {
    if (const TrackId track = tree.track; track.site == site_) trees_[track] = std::move(tree);
  }
}

std::vector<RouteHop> SourcePlanner::route_frame(const FrameInfo& info) {
  const auto entry = trees_.find(info.track);
  if (entry == trees_.end()) return {};
  for (PlannedEdge& edge : entry->second.edges)
    edge.has_keyframe = edge.has_keyframe || (info.is_keyframe && edge.value.get_value() > 0);
  return entry->second.make_route(info.size, info.is_keyframe);
}

const PlannedEdge* SourcePlanner::find_edge(TrackId track, SiteId child) const {
  const auto entry = trees_.find(track);
  return entry == trees_.end() ? nullptr : entry->second.find_edge(child);
}

std::vector<LayerRefusal> SourcePlanner::list_refusals(SiteId receiver) const {
  std::vector<LayerRefusal> refusals;
  for (const auto& [key, refusal] : refusals_) {
    if (key.second == receiver) refusals.push_back({key.first.camera_index, key.first.layer, refusal.status});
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
