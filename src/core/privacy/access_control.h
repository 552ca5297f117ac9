// Decides what each peer may be sent. Every path on which a frame or a track's message leaves the gateway asks
// may_send.
//
// A viewer gets only the sites that its credential names, until that expires. Guests and edges get no page track.
// The own site's sources also follow may_deliver.
#pragma once

#include <map>

#include "core/privacy/air_switch.h"
#include "core/privacy/viewer_locator.h"

namespace viewcast {

struct DataPacket;
struct DataTrackId;

class AccessControl {
 public:
  AccessControl(GatewayContext& context, const AirSwitch& air_switch)
      : context_(context), air_switch_(air_switch), locator_(context) {}

  void add_viewer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  // It stands for browsers, and may get every site.
  void add_in_process_viewer(PeerId peer, bool is_inside) {
    viewers_.try_emplace(peer);
    locator_.add_in_process_viewer(peer, is_inside);
  }
  // Until the first call, every credential with an expiry counts as expired.
  void set_wall_time(std::chrono::sys_seconds time) { wall_time_ = time; }
  // Returns whether a viewer's location or permission has changed since the previous call.
  bool poll_changes(TimePoint now);

  // In these functions, an empty camera_index stands for the audio and data tracks. is_private is the publisher's mark.
  [[nodiscard]] bool may_send(PeerId peer, SiteId source, std::optional<uint16_t> camera_index,
                              TimePoint earliest_capture_time, bool is_private) const;
  [[nodiscard]] bool may_send(PeerId peer, const FrameInfo& info) const {
    return may_send(peer, info.track.site, info.track.camera_index, info.capture_time - info.clock_error,
                    info.is_private);
  }
  [[nodiscard]] bool may_send(PeerId peer, const DataPacket& packet) const;
  // Whether `peer` will never get this packet of the own site. While the viewer's location or the air state is unknown,
  // neither this nor may_send holds, and the subscriber repeats its request.
  [[nodiscard]] bool is_withheld(PeerId peer, const DataPacket& packet) const;
  // Every received frame and packet, live or repaired, passes one of these two. They set the mark that a publisher
  // omits if it has missed an `off`, and on which a recorder inside the studio relies. import_packet also translates
  // the capture time from the clock of `peer`.
  void import_frame(Frame& frame) const;
  void import_packet(PeerId peer, DataPacket& packet) const;
  // The mark for a message that the gateway publishes itself.
  [[nodiscard]] bool is_track_data_private(TimePoint earliest_capture_time) const {
    return air_switch_.get_replica().is_private(std::nullopt, earliest_capture_time);
  }
  [[nodiscard]] bool is_off_air(std::optional<uint16_t> camera_index) const {
    return air_switch_.get_state().is_off_air(camera_index);
  }
  // These two are for the own site's sources: see AirSwitch::get_withheld_sources.
  [[nodiscard]] bool is_camera_withheld(uint16_t camera_index) const;
  [[nodiscard]] bool is_track_withheld(const std::string& track_name) const;
  // The cameras that are off the air or withheld while the tracks are on the air, or the reverse.
  [[nodiscard]] std::vector<uint16_t> list_camera_exceptions() const;
  [[nodiscard]] bool is_permitted(PeerId viewer, SiteId source) const;
  [[nodiscard]] bool is_permitted(PeerId viewer, const DataTrackId& track) const;
  [[nodiscard]] bool is_outside(PeerId viewer) const { return locator_.is_outside(viewer); }
  [[nodiscard]] bool uses_uplink(PeerId viewer) const { return locator_.uses_uplink(viewer); }

 private:
  struct Viewer {
    std::vector<SiteId> permitted_sites;  // Empty for all.
    bool receives_page_tracks = true;
    bool is_expired = false;
  };

  void update_expiry(PeerId peer, Viewer& viewer);
  // For the own site's sources. False while the gateway awaits the air state.
  [[nodiscard]] bool needs_private_mark(std::optional<uint16_t> camera_index, TimePoint earliest_capture_time) const;

  GatewayContext& context_;
  const AirSwitch& air_switch_;
  ViewerLocator locator_;
  std::map<PeerId, Viewer> viewers_;
  std::chrono::sys_seconds wall_time_ = std::chrono::sys_seconds::max();
  bool is_changed_ = false;
  IntervalTimer poll_timer_{50ms};
};

}  // namespace viewcast
