// Brings key-frame requests to their cameras.
//
// Each gateway keeps the viewers and sites that wait for a key frame of a track, until one begins to arrive. It
// sends their summed weight once per round trip, straight to the source, or to its parent if it has no link to the
// source. It does so as soon as it has asked a parent for the track, so the key frame finds the path ready.
//
// The source knows first that a child needs a key frame: when it grants a new copy, and when it drops a frame. It then
// waits on the child's behalf. Its KeyframeScheduler decides when the camera is asked.
#pragma once

#include <map>
#include <set>

#include "core/base/leaky_bucket.h"
#include "core/forwarding/camera_service.h"
#include "core/forwarding/track_monitor.h"
#include "core/forwarding/viewer_forwarder.h"
#include "core/gateway_context/neighbor_table.h"
#include "core/keyframes/keyframe_scheduler.h"
#include "core/wire/keyframe_request.h"

namespace viewcast {

class KeyframeRouter {
 public:
  KeyframeRouter(GatewayContext& context, const NeighborTable& neighbors, const TrackMonitor& monitor,
                 const ViewerForwarder& viewers, CameraService& cameras)
      : context_(context),
        neighbors_(neighbors),
        monitor_(monitor),
        viewers_(viewers),
        scheduler_(context, neighbors, cameras),
        schedule_timer_(context.frame_period / 2) {}

  // On behalf of each viewer that gets the frame's track.
  void request_for_subscribers(TimePoint now, const FrameInfo& undecodable);
  // `peer` is a viewer, or a gateway of another site.
  void receive_request(TimePoint now, PeerId peer, ByteSpan bytes);
  // `site` gets no frame of `track` before a key frame, which costs `weight` per frame. Repeat it for each such frame.
  void add_waiting_site(TimePoint now, TrackId track, SiteId site, float weight);
  // Spectators below the edge `peer` wait for a key frame of `track`, which costs `weight` per frame.
  void add_waiting_edge(TimePoint now, PeerId peer, TrackId track, float weight, KeyframeRequestKind kind);
  // Call it for each frame as soon as it starts to arrive.
  void record_frame(const FrameInfo& info);
  // Call it after the Forest advances.
  void advance(TimePoint now);

 private:
  struct Waiter {
    KeyframeRequest request;
    TimePoint start_time;
    TimePoint expiry_time;
    bool is_in_tree = false;  // The peer is a site to which the next key frame will be sent.
  };
  // The key frames of one own track that have answered one peer.
  struct Answers {
    LeakyBucket count;
    // Until then, the peer's requests have left before the newest key frame could reach it.
    TimePoint in_flight_end_time = kDistantPast;
  };
  struct PendingTrack {
    std::map<PeerId, Waiter> waiters;
    TimePoint repeat_time = kDistantPast;  // By which the key frame for the last request should have arrived.
  };

  void request_for_viewer(TimePoint now, PeerId viewer, KeyframeRequest request);
  void request_for_prediction(TimePoint now, PeerId viewer, KeyframeRequest request);
  [[nodiscard]] std::optional<uint32_t> find_newest_frame_number(TrackId track) const;
  // Whether frame_number is the newest key frame of each inter-coded layer below `track`.
  [[nodiscard]] bool is_keyframe_of_lower_layers(TrackId track, uint32_t frame_number) const;
  bool refresh_waiter(TimePoint now, PeerId peer, Waiter& waiter) const;
  // Returns null if the request is ignored.
  Waiter* add_waiter(TimePoint now, PeerId peer, const KeyframeRequest& request, Duration lifetime);
  [[nodiscard]] bool is_keyframe_in_flight(TimePoint now, PeerId peer, const KeyframeRequest& request) const;
  [[nodiscard]] KeyframeDemand sum_demand(TimePoint now, TrackId track, const PendingTrack& pending) const;
  void add_waiting_children(TimePoint now, TrackId track);
  void request_from_upstream(TimePoint now, TrackId track, PendingTrack& pending);
  [[nodiscard]] Duration get_repeat_interval(PeerId peer) const;

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  const TrackMonitor& monitor_;
  const ViewerForwarder& viewers_;
  std::map<TrackId, PendingTrack> pending_tracks_;
  std::set<TrackId> own_inter_coded_tracks_;
  KeyframeScheduler scheduler_;
  IntervalTimer schedule_timer_;
  std::map<std::pair<TrackId, PeerId>, Answers> answered_requests_;
};

}  // namespace viewcast
