// The source's side: decides which requesting sites get each of its tracks, on which tree, and why the others do not.
#pragma once

#include "core/base/frame_info.h"
#include "core/forest/source_routing/frame_size_estimator.h"
#include "core/forest/source_routing/planned_tree.h"
#include "core/forest/source_routing/space_model.h"
#include "core/forest/source_routing/tree_search.h"

namespace viewcast {

class SourcePlanner {
 public:
  SourcePlanner(SiteId site, uint64_t seed) : site_(site), random_(seed) {}

  // Continues from the previous plan. `model` gets the copies of the new one.
  void update_plan(TimePoint now, SpaceModel& model, const Catalog& catalog,
                   const std::map<SiteId, LayerPeering>& peerings, const FrameSizeEstimates& size_estimates = {});
  // Whether the tree of `track` was planned for much less than `rate`.
  [[nodiscard]] bool exceeds_planned_rate(TrackId track, BitRate rate) const;
  // Continues a predecessor's plan. Each tree is valid.
  void restore_trees(std::vector<PlannedTree> trees);

  // Call it once for each frame of the site, in the order of capture. For is_resuming, see Forest::route_frame.
  std::vector<RouteHop> route_frame(const FrameInfo& info, bool is_resuming = false);

  [[nodiscard]] const std::map<TrackId, PlannedTree>& get_trees() const { return trees_; }
  [[nodiscard]] const PlannedEdge* find_edge(TrackId track, SiteId child) const;
  // Their site indexes are those of the model.
  [[nodiscard]] const std::vector<TreeReport>& get_tree_reports() const { return tree_reports_; }
  [[nodiscard]] std::vector<LayerRefusal> list_refusals(SiteId receiver) const;
  // A direct edge to each site that is refused `track`.
  [[nodiscard]] std::vector<ChildEdge> list_refused_edges(TrackId track) const;
  // The price of the uplinks that the tree of `track` uses.
  [[nodiscard]] float get_tree_cost(TrackId track) const { return trees_.contains(track) ? trees_.at(track).cost : 0; }
  // See LoadReport::uplink_bids.
  [[nodiscard]] float get_uplink_bid(SiteId site) const {
    return uplink_bids_.contains(site) ? uplink_bids_.at(site) : 0;
  }

 private:
  using Requests = PerSite<LayerRequest>;
  struct Refusal {
    LayerRequest request;
    TrackStatus status;
    TimePoint start_time;
    TimePoint explanation_time = kDistantPast;
    // The site is evicted but still sent its frames. If it were told, its viewers would not wait for them.
    bool is_provisional = false;
  };
  using Refusals = std::map<std::pair<TrackId, SiteId>, Refusal>;

  // Explains the refusals of the requests for edges, or of the others. Returns their bids for each uplink.
  PerSite<float> add_refusals(TimePoint now, const SpaceModel& model, const Catalog& catalog, TreeSearch& search,
                              std::span<const RoutedTrack> tracks, const std::map<TrackId, Requests>& requests,
                              const Refusals& previous_refusals, bool is_for_edges);
  void update_uplink_bids(const SpaceModel& model, const PerSite<float>& bids);
  void prepare_track(TimePoint now, const SpaceModel& model, TrackId id, const TrackDescriptor& descriptor,
                     const Requests& requests, RoutedTrack& track);
  [[nodiscard]] PlannedTree make_planned_tree(const SpaceModel& model, TrackId id, const SiteTree& tree,
                                              const Requests& requests) const;

  SiteId site_;
  Random random_;
  std::map<TrackId, PlannedTree> trees_;
  std::vector<TreeReport> tree_reports_;
  Refusals refusals_;
  std::map<SiteId, float> uplink_bids_;
};

}  // namespace viewcast
