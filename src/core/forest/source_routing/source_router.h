// Delivers upper layers on trees that their source plans and each frame carries.
//
// A site requests a layer from its source, and reports its queues and its own trees to every neighbour. Once a tick,
// each source improves its trees against those reports (tree_search.h).
//
// The auction keeps layer 0, since it reaches a nearby holder sooner. It keeps all tracks of a source that is no
// neighbour or sends no report, and of a space of more than kMaxRoutedSiteCount sites. It also keeps a space whose
// upper layers are all intra-coded: their moves lose no frame anyway, and the auction fills uplinks further.
#pragma once

#include "core/forest/site_state.h"
#include "core/forest/source_routing/source_planner.h"

namespace viewcast {

class SourceRouter {
 public:
  SourceRouter(const SiteState& site, ForestListener& listener)
      : site_(site), listener_(listener), planner_(site.config.site, site.config.seed) {}

  // Returns false if the message is malformed.
  bool receive_message(SiteId neighbor, Topic topic, ByteSpan message);
  // Everything is sent to `neighbor` again. Its report expires unless the new session repeats it, since the gateway
  // that has taken over may be of an earlier version.
  void reset_neighbor(TimePoint now, SiteId neighbor);
  void remove_neighbor(SiteId neighbor);
  // A frame of another site is complete.
  void record_frame(TimePoint now, const FrameInfo& info, bool is_typical);
  // The edges of a frame that has begun to arrive, with `route` if it comes from another site.
  std::vector<ChildEdge> route_frame(TimePoint now, const FrameInfo& info, ByteSpan route, bool is_resuming);
  // Reads the nodes' routed_consumers, plans if that is due, and sends what has changed. Returns whether it planned.
  bool advance(TimePoint now);

  // kNever while no site requests a routed track, since the Forest's periodic update then suffices.
  [[nodiscard]] TimePoint get_plan_time() const { return peerings_.empty() ? kNever : plan_time_; }
  [[nodiscard]] NeighborRouting describe_neighbor(SiteId neighbor) const;
  // Whether this site sends a routed copy, or is asked for one, that serves more than edges.
  [[nodiscard]] bool routes_for_viewers() const;
  // Null unless this site requests the track from its source.
  [[nodiscard]] const TrackStatus* find_status(TrackId track) const;
  // Whether `site` requests an own track, and the plan does not serve it.
  [[nodiscard]] bool is_awaiting_admission(TrackId track, SiteId site) const;
  // The edges that the next key frame of an own track would take.
  [[nodiscard]] std::vector<ChildEdge> list_keyframe_edges(const TreeNode& node) const;
  [[nodiscard]] std::vector<ChildEdge> list_refused_edges(TrackId track) const {
    return planner_.list_refused_edges(track);
  }
  [[nodiscard]] float get_tree_cost(TrackId track) const { return planner_.get_tree_cost(track); }
  // Adds this site's position in each routed tree, as its source last reported it.
  void describe_trees(std::map<TrackId, TreeNodeStatus>& nodes) const;

  [[nodiscard]] std::vector<PlannedTree> save_trees() const;
  void restore_trees(TimePoint now, std::vector<PlannedTree> trees);

 private:
  struct Reception {
    LayerRequest request;
    TimePoint refusal_time;  // When the track was requested, or last refused.
    ArrivalMeter meter;
    TrackStatus status;
  };
  struct Channel {
    ByteVector sent_report;
    std::optional<LayerPeering> sent_peering;
    NeighborRouting routing;
  };

  [[nodiscard]] bool is_enabled() const;
  [[nodiscard]] bool is_awaiting_neighbors(TimePoint now) const;
  void update_receptions(TimePoint now);
  [[nodiscard]] TrackStatus derive_status(TimePoint now, const TreeNode& node, Reception& reception) const;
  void update_plan(TimePoint now);
  void update_neighbors();
  void send_reports(TimePoint now);
  void send_peerings(TimePoint now);

  const SiteState& site_;
  ForestListener& listener_;
  std::map<SiteId, LoadReport> reports_;  // Of the neighbours that take part, and of this site.
  std::map<SiteId, TimePoint> report_expiry_times_;
  std::map<SiteId, LayerPeering> peerings_;
  std::map<SiteId, Channel> channels_;
  std::map<TrackId, Reception> receptions_;
  SpaceModel model_;
  SourcePlanner planner_;
  FrameSizeEstimator size_estimator_{site_.cameras};
  TimePoint growth_plan_time_ = kDistantPast;  // Of the newest plan that a large frame has caused.
  TimePoint tick_time_ = kDistantPast;         // When the first frame of the site's newest tick arrived.
  TimePoint plan_time_ = kDistantPast;
  TimePoint restore_time_ = kDistantPast;
  TimePoint report_time_ = kDistantPast;
  TimePoint peering_time_ = kDistantPast;
};

}  // namespace viewcast
