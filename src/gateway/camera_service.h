// The cameras of the own site: their sessions, and how well they keep to the capture grid.
#pragma once

#include <map>
#include <set>

#include "gateway/gateway_context.h"
#include "gateway/gateway_status.h"

namespace viewcast {

class CameraService {
 public:
  explicit CameraService(GatewayContext& context);

  void add_camera(TimePoint now, PeerId peer);
  void remove_camera(TimePoint now, PeerId peer);
  // Tells a new Forest which cameras are connected.
  void report_cameras(TimePoint now);
  // Frames may be missing because an unheard sibling is active and has them, or because cameras have not been told the
  // role yet. A camera that is heard is then not known to be offline, and its connection is renewed at the Forest.
  void advance(TimePoint now, bool may_miss_frames);
  // `grid_offset` is the capture time less the nearest tick.
  void record_frame(TimePoint now, const FrameInfo& info, Duration grid_offset);
  void send_keyframe_request(TimePoint now, const KeyframeRequest& request);

  // Leaves CameraStatus::rate 0.
  [[nodiscard]] std::vector<CameraStatus> get_statuses(TimePoint now) const;

 private:
  struct Camera {
    // A restarted camera has a second session until its first one times out.
    std::set<PeerId> sessions;
    TimePoint last_frame_time = kDistantPast;
    CameraStatus status;
  };

  GatewayContext& context_;
  std::map<uint16_t, Camera> cameras_;
  IntervalTimer renewal_timer_;
};

}  // namespace viewcast
