// Sends frames along the Forest's edges to other sites. A frame is passed on from its first packet.
//
// A site requests a layer only once its source describes it, which is a round trip too late for the layer's first
// frames. These therefore follow the edges of layer 0, with spare capacity.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "core/forwarding/resumption_edges.h"
#include "core/forwarding/standby_copies.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

class ChildForwarder {
 public:
  ChildForwarder(GatewayContext& context, const NeighborTable& neighbors) : context_(context), neighbors_(neighbors) {}

  // Frames published before `time` were forwarded by this gateway's predecessor. Cameras and parents resend them for
  // the sake of this site's viewers.
  void set_forwarding_start(TimePoint time) { forwarding_start_time_ = time; }
  // The predecessor's last frames reached no child. A child's own request for a key frame would take a round trip.
  void set_chains_broken(bool are_chains_broken) { are_chains_broken_ = are_chains_broken; }

  void forward_frame(TimePoint now, const FramePointer& frame);
  void start_edge(TimePoint now, TrackId track, const ChildEdge& edge, Duration max_cached_age);
  void stop_edge(TrackId track, SiteId child);
  // Sends the cached frames of every edge to `child` whose newest byte arrived after resend_time.
  void resend_frames(TimePoint now, SiteId child, TimePoint resend_time);
  // Drops the frames that are queued for a gateway that no longer serves its site.
  void cancel_frames(PeerId peer);

 private:
  struct RoutedFrame {
    TimePoint send_time;
    std::weak_ptr<Frame> frame;
    ChildEdge edge;
  };

  // Until when each layer of a stream counts as new.
  using NewLayerEndTimes = std::array<TimePoint, kMaxLayerCount>;

  void await_keyframes(TimePoint now);
  void record_undescribed_layers(TimePoint now, StreamId stream);
  void forward_new_layer(TimePoint now, const FramePointer& frame);
  void send_frame(TimePoint now, const FramePointer& frame, const ChildEdge& edge);
  [[nodiscard]] bool is_forwarded_here(const Frame& frame) const;

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  std::deque<RoutedFrame> routed_frames_;  // Those of the last deadline, for resend_frames.
  std::map<StreamId, NewLayerEndTimes> new_layer_end_times_;
  ResumptionEdges resumption_edges_;
  StandbyCopies standby_copies_{context_, neighbors_};
  TimePoint forwarding_start_time_ = kDistantPast;
  bool are_chains_broken_ = false;  // Until the first frame, by when the Forest has its edges.
};

}  // namespace viewcast
