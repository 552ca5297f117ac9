// Decides what each peer may be sent. Every path on which a frame or a track's message leaves the gateway asks
// may_send.
//
// A viewer gets only the sites that its credential names, until that expires. While the own site is off the air, only
// viewers inside the studio get its sources. A viewer is outside until its address is proved to be inside:
// - the address is in site.local_networks; or
// - it is a loopback address or, without that setting, a private one or one beside a gateway's, and the least round
//   trip is that of a LAN. The round trip reveals a VPN or a tunnel, whose addresses are private too.
#pragma once

#include <map>

#include "core/gateway/air_switch.h"
#include "core/wire/viewer_origin.h"

namespace viewcast {

class AccessControl {
 public:
  // Wi-Fi takes 1 to 5 ms at best, and a path through two access lines rarely less than this.
  static constexpr Duration kMaxLanRoundTripTime = 10ms;
  // A gateway's disk may be old. After a start, outside viewers therefore wait for another site's copy of the air
  // state, for as long as a site may take to notice the restart and dial again.
  static constexpr Duration kAirStateTimeout = 5s;

  AccessControl(GatewayContext& context, const AirSwitch& air_switch) : context_(context), air_switch_(air_switch) {}

  void add_viewer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer) { viewers_.erase(peer); }
  void receive_origin(TimePoint now, PeerId peer, ByteSpan bytes);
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
  [[nodiscard]] bool is_permitted(PeerId viewer, SiteId source) const;
  [[nodiscard]] bool is_outside(PeerId viewer) const;

 private:
  struct Viewer {
    std::vector<SiteId> permitted_sites;  // Empty for all.
    std::optional<ViewerOrigin> origin;
    std::optional<std::array<uint8_t, 16>> inside_ip;  // A session that moves to another address is outside again.
    std::optional<TimePoint> move_time;
    bool is_expired = false;
    bool was_outside = false;  // At the previous update_viewer.
  };

  void update_viewer(TimePoint now, PeerId peer, Viewer& viewer);
  [[nodiscard]] Duration get_round_trip_time(TimePoint now, PeerId peer, const Viewer& viewer) const;
  [[nodiscard]] const SocketAddress& get_address(PeerId peer, const Viewer& viewer) const;
  [[nodiscard]] bool is_inside(const SocketAddress& address, Duration min_round_trip_time) const;

  GatewayContext& context_;
  const AirSwitch& air_switch_;
  std::map<PeerId, Viewer> viewers_;
  std::chrono::sys_seconds wall_time_ = std::chrono::sys_seconds::max();
  TimePoint air_state_timeout_time_ = kNever;
  bool awaits_air_state_ = true;
  bool is_changed_ = false;
  IntervalTimer poll_timer_{50ms};
};

}  // namespace viewcast
