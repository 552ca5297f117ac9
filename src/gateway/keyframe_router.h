// Brings demands for key frames to their cameras.
//
// A demand names the capture time after which any key frame will do, so a key frame that is already on its way
// satisfies it without a request. A site sends at most one demand per stream and round trip, straight to the source,
// or to its parent if it has no link to the source. The source merges all demands, and asks its camera at most once
// per kMinRequestInterval.
#pragma once

#include <map>

#include "gateway/camera_service.h"
#include "gateway/neighbor_table.h"
#include "gateway/stream_monitor.h"

namespace viewcast {

class KeyframeRouter {
 public:
  static constexpr Duration kMinRequestInterval = 250ms;

  KeyframeRouter(GatewayContext& context, const NeighborTable& neighbors, const StreamMonitor& monitor,
                 CameraService& cameras);

  // For a viewer of this site that cannot decode the frames that have arrived so far.
  void demand_keyframe(TimePoint now, StreamId stream);
  void receive_demand(TimePoint now, PeerId peer, ByteSpan bytes);
  // Call it for each frame as soon as it starts to arrive.
  void record_frame(const FrameInfo& info);
  void advance(TimePoint now);

 private:
  struct StreamEntry {
    TimePoint keyframe_capture_time = kDistantPast;
    TimePoint captured_after = kDistantPast;  // The demand is open while this is not before keyframe_capture_time.
    TimePoint demand_time = kDistantPast;
    TimePoint next_send_time = kDistantPast;
  };

  void add_demand(TimePoint now, const KeyframeDemand& demand);
  void ask_camera(TimePoint now, StreamId stream, StreamEntry& entry);
  void forward_demand(TimePoint now, const KeyframeDemand& demand, StreamEntry& entry);

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  const StreamMonitor& monitor_;
  CameraService& cameras_;
  std::map<StreamId, StreamEntry> entries_;
  IntervalTimer poll_timer_;
};

}  // namespace viewcast
