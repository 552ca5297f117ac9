// Decides from current evidence which viewers are inside the studio. In doubt, a viewer is outside.
//
// With site.local_networks, the viewer's address alone decides. Without it, a viewer needs all of:
// - a credential without a guest's limits;
// - a loopback or private address, or one in the subnet of a gateway;
// - LanEvidence from that address. The round trip reveals a VPN or a tunnel, whose addresses are private too.
//
// On a busy Wi-Fi few round trips are that short, but the minimum delays of the two directions still are. That is too
// little for privacy, since it relies on the viewer's clock. It is enough to spare the uplink if the path is also
// faster than the uplink, or the address is in a gateway's subnet. A near tunnel has the same delays, and neither of
// these.
#pragma once

#include <map>

#include "core/base/lan_evidence.h"
#include "core/gateway_context/gateway_context.h"

namespace viewcast {

class ViewerLocator {
 public:
  explicit ViewerLocator(GatewayContext& context) : context_(context) {}

  void add_viewer(TimePoint now, PeerId peer);
  void add_in_process_viewer(PeerId peer, bool is_inside) {
    fixed_locations_[peer] = is_inside ? Location::kInside : Location::kOutside;
  }
  void remove_peer(PeerId peer);
  // Returns whether any result of is_outside or uses_uplink has changed since the previous call.
  bool poll_changes(TimePoint now);

  // Whether `viewer` may receive what is off the air.
  [[nodiscard]] bool is_inside(PeerId viewer) const { return get_location(viewer) == Location::kInside; }
  // Whether `viewer` is refused and listed as an outside one. While the round trips of a probably near viewer
  // are measured, at first or after an outage, neither this nor is_inside holds.
  [[nodiscard]] bool is_outside(PeerId viewer) const { return get_location(viewer) == Location::kOutside; }
  // Whether the frames for `viewer` are charged to the site's uplink. It implies is_outside.
  [[nodiscard]] bool uses_uplink(PeerId viewer) const;

 private:
  enum class Location : uint8_t { kUndecided, kInside, kOutside };

  struct Viewer {
    TimePoint undecided_end_time;
    std::array<uint8_t, 16> ip{};  // `evidence` and `location` apply only to this address.
    LanEvidence evidence;
    Location location = Location::kUndecided;
    TimePoint lan_delay_time = kDistantPast;  // When the minimum delays were last those of a LAN.
    bool uses_uplink = false;
    TimePoint next_probe_time = kDistantPast;
    Duration probe_interval{};
  };

  void update_viewer(TimePoint now, PeerId peer, Viewer& viewer);
  void start_due_probe(TimePoint now, PeerId peer, Viewer& viewer);
  void finish_probes(TimePoint now);
  [[nodiscard]] Location get_location(PeerId peer) const;
  [[nodiscard]] const SocketAddress& get_address(PeerId peer) const;

  GatewayContext& context_;
  std::map<PeerId, Viewer> viewers_;
  std::map<PeerId, Location> fixed_locations_;
  std::map<PeerId, TimePoint> probe_send_times_;  // Of the probes in flight.
  bool is_changed_ = false;
  IntervalTimer poll_timer_{50ms};
};

}  // namespace viewcast
