// Decides what each peer may be sent. Every path on which a frame or a track's message leaves the gateway asks
// may_send.
//
// A viewer gets only the sites that its credential names, until that expires. While the own site is off the air, only
// viewers inside the studio get its sources.
#pragma once

#include <map>

#include "core/privacy/air_switch.h"
#include "core/privacy/start_barrier.h"
#include "core/privacy/viewer_locator.h"

namespace viewcast {

class AccessControl {
 public:
  AccessControl(GatewayContext& context, const AirSwitch& air_switch, const StartBarrier& start_barrier)
      : context_(context), air_switch_(air_switch), start_barrier_(start_barrier), locator_(context) {}

  void add_viewer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  void receive_origin(TimePoint now, PeerId peer, ByteSpan bytes) { locator_.receive_origin(now, peer, bytes); }
  void receive_lookahead(PeerId camera, ByteSpan bytes);
  // Until the first call, every credential with an expiry counts as expired.
  void set_wall_time(std::chrono::sys_seconds time) { wall_time_ = time; }
  // Returns whether a viewer's location or permission has changed since the previous call.
  bool poll_changes(TimePoint now);

  // In these functions, an empty camera_index stands for the audio and data tracks.
  [[nodiscard]] bool may_send(PeerId peer, SiteId source, std::optional<uint16_t> camera_index,
                              TimePoint earliest_capture_time) const;
  [[nodiscard]] bool may_send(PeerId peer, const FrameInfo& info) const {
    return may_send(peer, info.track.site, info.track.camera_index, info.capture_time - info.clock_error);
  }
  [[nodiscard]] bool may_accept(PeerId peer, SiteId source, std::optional<uint16_t> camera_index) const {
    return air_switch_.may_enter_site(peer, source, camera_index);
  }
  [[nodiscard]] bool is_off_air(std::optional<uint16_t> camera_index) const {
    return air_switch_.get_state().is_off_air(camera_index);
  }
  // Whether outside viewers are refused the own site's sources, even those that are on the air.
  [[nodiscard]] bool refuses_outside_viewers() const { return air_switch_.refuses_outside_viewers(); }
  [[nodiscard]] bool is_permitted(PeerId viewer, SiteId source) const;
  [[nodiscard]] bool is_outside(PeerId viewer) const { return locator_.is_outside(viewer); }

 private:
  struct Viewer {
    std::vector<SiteId> permitted_sites;  // Empty for all.
    bool is_expired = false;
  };

  void update_expiry(PeerId peer, Viewer& viewer);
  [[nodiscard]] Duration get_lookahead(std::optional<uint16_t> camera_index) const;

  GatewayContext& context_;
  const AirSwitch& air_switch_;
  const StartBarrier& start_barrier_;
  ViewerLocator locator_;
  std::map<PeerId, Viewer> viewers_;
  std::map<PeerId, Duration> lookaheads_;  // Of the cameras that have declared one.
  std::chrono::sys_seconds wall_time_ = std::chrono::sys_seconds::max();
  bool is_changed_ = false;
  IntervalTimer poll_timer_{50ms};
};

}  // namespace viewcast
