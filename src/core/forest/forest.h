// One site's part in building a delivery tree per track. Only the active gateway has a Forest.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "core/base/frame_info.h"
#include "core/forest/forest_types.h"

namespace viewcast {

class Forest {
 public:
  Forest(const ForestConfig& config, ForestListener& listener);
  ~Forest();

  // Inputs only record; the next advance acts on them.

  // Replaces the demand. Streams of the own site belong in it too.
  void set_views(TimePoint now, std::vector<ViewDemand> views);
  // Replaces the demand of the edges. `demands` is in ascending order of tracks.
  void set_edge_demands(std::vector<EdgeTrackDemand> demands);
  // Call it when the report changes; repeating one is cheap. Descriptors are measured from record_frame.
  void set_camera_report(TimePoint now, uint16_t camera_index, const CameraReport& report);
  // Call these two about every 20 ms for paths that carry frames, and at least every 500 ms for the others.
  void set_site_capacity(BitRate uplink_capacity, BitRate downlink_capacity);
  void set_neighbor_path(TimePoint now, SiteId neighbor, const NeighborPath& path);
  // False while the gateway sends no frames, so that no other site chooses it as a relay.
  void set_uplink_offered(bool is_offered);
  // While throttled, the Forest updates and advertises less often, and moves no track that flows. `allowance` is added
  // to the timeouts of requests and frames.
  void set_cpu_shortage(bool is_throttled, Duration allowance);
  // What a viewer takes off a remote frame's deadline for clock error, beyond FrameInfo::clock_error. `margin` holds
  // for the sources that source_margins lacks.
  void set_clock_margins(Duration margin, const std::map<SiteId, Duration>& source_margins);
  [[nodiscard]] Duration get_clock_margin(SiteId source) const;
  // By how much the clocks may have raised the delay of each source's route. Only the details of refusals use it.
  void set_delay_errors(std::map<SiteId, Duration> errors);
  // By how much the delay of the source's route may be wrong in either direction.
  [[nodiscard]] Duration get_delay_uncertainty(SiteId source) const;
  // Replaces ForestConfig::deadline.
  void set_deadline(Duration deadline);
  // The session to the neighbour's active gateway is new: all state is sent again. Grants and requests stay.
  void reset_neighbor_session(TimePoint now, SiteId neighbor);
  [[nodiscard]] bool has_neighbor(SiteId site) const;
  // The neighbour has no connected active gateway.
  void remove_neighbor(SiteId neighbor);
  // Returns false if the message is malformed.
  bool receive_message(TimePoint now, SiteId neighbor, Topic topic, ByteSpan message);
  // A frame is complete. `sender` is this site for a frame from one of its cameras.
  void record_frame(TimePoint now, SiteId sender, const FrameInfo& info);

  // Cheap when nothing is due. Returns the time of the next call.
  TimePoint advance(TimePoint now);

  // Call it once for each frame that begins to arrive, with the route that it carries. Returns its routed edges.
  // While is_resuming, sites get the track by other edges too, so they need no key frame to enter its tree.
  std::vector<ChildEdge> route_frame(TimePoint now, const FrameInfo& info, ByteSpan route, bool is_resuming = false);
  // The edges that every frame of the track takes besides those.
  [[nodiscard]] std::span<const ChildEdge> get_granted_children(TrackId track) const;
  // The granted edges, and at the source the routed ones that the next key frame would take.
  [[nodiscard]] std::span<const ChildEdge> get_children(TrackId track) const;
  // The children, and an edge for each site whose request this site refuses, for whatever reason.
  [[nodiscard]] std::vector<ChildEdge> list_requested_edges(TrackId track) const;
  [[nodiscard]] bool has_edge_demand(TrackId track) const;
  [[nodiscard]] StreamState get_track_state(TrackId track) const;
  [[nodiscard]] RefusalDetail get_refusal_detail(TrackId track) const;
  // Of the fastest path from `source`; 0 without one.
  [[nodiscard]] Duration get_route_delay(SiteId source) const;
  // The only relay on that route, or SiteId::kNone if the route is direct or longer.
  [[nodiscard]] SiteId get_route_relay(SiteId source) const;
  // The part of get_route_delay that is too recent to exclude a standing queue.
  [[nodiscard]] Duration get_route_delay_increase(SiteId source) const;
  // By how much the coarse clocks of the route's sites may have raised get_route_delay.
  [[nodiscard]] Duration get_route_delay_error(SiteId source) const;
  // The source's descriptors, from layer 0; also while the stream is refused. Empty until the source has described it.
  // Both results are valid until the next call of a function that is not const.
  [[nodiscard]] std::span<const TrackDescriptor> get_layers(StreamId stream) const;
  // Appends the streams whose frames the gateway of `site` receives, according to its catalog.
  void append_published_streams(SiteId site, std::vector<StreamId>& streams) const;
  [[nodiscard]] const TrackDescriptor* find_descriptor(TrackId track) const;
  // Whether the source has a route to this site, and its catalog states that its gateway receives the camera's frames.
  [[nodiscard]] bool has_recent_source_frames(StreamId stream) const;
  // SiteId::kNone without a parent.
  [[nodiscard]] SiteId get_parent(TrackId track) const;
  // Empty without a quote of get_parent.
  [[nodiscard]] std::optional<QuotedBottleneck> find_parent_bottleneck(TrackId track) const;
  // At the source: the price of the capacity that one more key frame takes on the known edges of the track's tree, in
  // frames times 1 / rank.
  [[nodiscard]] float get_keyframe_cost(TrackId track) const;
  // Whether `site` is known to get no frame of an own track although it requests it.
  [[nodiscard]] bool is_awaiting_admission(TrackId track, SiteId site) const;
  // Whether frames flow or are about to, in either direction. Such a path needs fast heartbeats and probing.
  [[nodiscard]] bool is_neighbor_in_use(SiteId neighbor) const;
  // Whether the neighbour is in the bounded set that gets this site's adverts. Such a path needs probing.
  [[nodiscard]] bool is_neighbor_preferred(SiteId neighbor) const;
  [[nodiscard]] std::vector<TreeNodeStatus> get_tree_nodes() const;

  // The state that a standby needs in order to take over.
  [[nodiscard]] ByteVector save_snapshot() const;
  // Call it on a new Forest. Neighbours in the snapshot that get no set_neighbor_path soon are removed. Returns false
  // if the snapshot is malformed or of another version.
  bool load_snapshot(TimePoint now, ByteSpan snapshot);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast
