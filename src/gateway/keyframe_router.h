// Brings key-frame requests to their cameras, which limit the rate of key frames.
//
// A request names the newest frame that its sender has seen, so any hop that has seen a later key frame drops it. A
// gateway passes on one request per stream and round trip, straight to the source, or to its parent if it has no link
// to the source. It does not wait for a parent: the request travels while the join does, and the key frame then finds
// the path ready.
#pragma once

#include <map>

#include "gateway/camera_service.h"
#include "gateway/neighbor_table.h"
#include "gateway/stream_monitor.h"

namespace viewcast {

class KeyframeRouter {
 public:
  KeyframeRouter(GatewayContext& context, const NeighborTable& neighbors, const StreamMonitor& monitor,
                 CameraService& cameras)
      : context_(context), neighbors_(neighbors), monitor_(monitor), cameras_(cameras) {}

  // For a viewer of this site. Without a newest_frame_number, that of this gateway counts.
  void request_for_viewer(TimePoint now, KeyframeRequest request);
  // From another site.
  void receive_request(TimePoint now, ByteSpan bytes);
  // Call it for each frame as soon as it starts to arrive.
  void record_frame(const FrameInfo& info);

 private:
  void route_request(TimePoint now, const KeyframeRequest& request);

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  const StreamMonitor& monitor_;
  CameraService& cameras_;
  // For each stream with a request in flight, the time by which its key frame should have arrived.
  std::map<StreamId, TimePoint> answer_deadlines_;
};

}  // namespace viewcast
