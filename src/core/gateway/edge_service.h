// The gateway as the origin of an audience: it feeds edges, and keeps them from costing the studios anything.
//
// A site with cameras feeds one edge, so that each track leaves it once for the audience; further edges attach below
// that one. Edges use the uplink that the Forest leaves idle, and kEdgeUplinkShare of it for layer 0. Their requests
// cause a key frame only for a track that has had none for a while.
#pragma once

#include <map>
#include <set>

#include "core/edge_feed/edge_feed.h"
#include "core/forwarding/camera_service.h"
#include "core/gateway/viewer_service.h"
#include "core/keyframes/keyframe_router.h"

namespace viewcast {

class EdgeService : private FeedSource {
 public:
  EdgeService(GatewayContext& context, const CameraService& cameras, const ViewerService& viewers,
              const TrackMonitor& monitor, KeyframeRouter& keyframes);

  void add_edge(PeerId peer) { feed_.add_child(peer, context_.peers.at(peer).identity); }
  void remove_peer(PeerId peer) { feed_.remove_child(peer); }
  // Returns false for a message that another part takes. An edge shares only some of a viewer's topics.
  bool receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  void forward_frame(TimePoint now, const FramePointer& frame) { feed_.forward_frame(now, frame); }
  void mark_statuses_changed() { feed_.mark_statuses_changed(); }

  // Call these before and after the Forest advances. The second returns the time of the next call.
  void update_demand(TimePoint now);
  TimePoint update_edges(TimePoint now);

  [[nodiscard]] std::vector<EdgeLoad> list_loads() const { return feed_.list_loads(/*is_origin=*/true); }
  [[nodiscard]] std::vector<EdgeReceiverStatus> list_receivers(
      const std::map<PeerId, std::set<DataTrackId>>& subscriptions) const;

 private:
  [[nodiscard]] StreamStatus get_stream_status(TimePoint now, PeerId child, StreamId stream) const override;
  [[nodiscard]] std::vector<std::string> list_site_names(const std::vector<StreamStatus>& statuses) const override;
  [[nodiscard]] bool may_send(PeerId child, const FrameInfo& info) const override;
  [[nodiscard]] FeedUplink measure_uplink() const override;

  void receive_keyframe_request(TimePoint now, PeerId peer, const KeyframeRequest& request);
  [[nodiscard]] bool receives_other_site(TimePoint now) const;

  GatewayContext& context_;
  const CameraService& cameras_;
  const ViewerService& viewers_;
  const TrackMonitor& monitor_;
  KeyframeRouter& keyframes_;
  // When a spectator of whole frames last requested each upper layer. It can start only at a key frame of all layers,
  // so the one key frame of an interval must be such a frame, whichever spectator's request causes it.
  std::map<TrackId, TimePoint> joint_request_times_;
  EdgeFeed feed_;
  uint64_t demand_term_ = 0;  // Of the Forest that has the demand.
  bool is_isolated_ = false;
  IntervalTimer isolation_timer_{100ms};
};

}  // namespace viewcast
