// Exchanges the capture grid, its window and the rigs with other gateways, and hands the ticks to the site's cameras
// and viewers.
//
// A phase is sent when it has moved by more than kPhaseTolerance on the sender's clock, so two clocks 100 ppm apart
// cost one message in about 3 s. Clients get no timing until the gateway has met the space's grid or given up waiting
// for it: cameras keep their previous ticks meanwhile, and a site's restart causes no jump.
//
// The table of all sites' rigs spreads by gossip: each publication takes it to the next few links in rotation. In a
// space of up to eight sites with rigs, those are all links.
#pragma once

#include <map>

#include "core/clock/capture_grid.h"
#include "core/clock/rig_window.h"
#include "core/failover/failover.h"
#include "core/forwarding/camera_service.h"
#include "core/gateway/time_service.h"
#include "core/gateway_context/gateway_context.h"
#include "core/wire/grid_messages.h"

namespace viewcast {

class GridService {
 public:
  GridService(GatewayContext& context, const Failover& failover, const TimeService& time);

  // Creates the gateway's own grid. Precedes every other call that takes a time.
  void start_grid(TimePoint now);
  // A recipient is a sibling, a client, or the peer of a link that is up.
  void add_recipient(TimePoint now, PeerId peer);
  void remove_recipient(PeerId peer);
  void remove_peer(PeerId peer);
  void receive_phase(TimePoint now, PeerId peer, ByteSpan bytes);
  // Sends the configuration's deadline to the clients at the next advance.
  void mark_timing_changed() { is_grid_changed_ = true; }
  void advance(TimePoint now);
  // Advertises the site's rigs, and moves the window if they or others need it. Precedes advance.
  void follow_rigs(TimePoint now, const CameraService& cameras);

  // Whether another site or a running sibling has sent a packet, or the wait for them has ended.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  [[nodiscard]] Duration get_tick_offset(TimePoint time) const {
    return time - window_.get_ticks(get_points(time)).find_nearest_tick(time);
  }
  // The largest distance to the ticks of a gateway by which this one steers.
  [[nodiscard]] Duration get_phase_error() const { return phase_error_; }

 private:
  [[nodiscard]] TickSchedule get_points(TimePoint now) const;
  [[nodiscard]] GridPhase translate_phase(TimePoint now, PeerId peer, GridPhase phase) const;
  void steer_grid(TimePoint now);
  [[nodiscard]] size_t count_links() const;
  [[nodiscard]] size_t get_gossip_link_count() const;
  enum class Audience : uint8_t { kGossipLinks, kAllLinks };  // Siblings and clients belong to both.
  void publish_phase(TimePoint now, Audience audience, bool is_urgent);
  void send_phase(TimePoint now, PeerId peer, bool is_urgent, bool has_rigs = true);

  GatewayContext& context_;
  const Failover& failover_;
  const TimeService& time_;
  CaptureGrid grid_;
  RigWindow window_;
  std::set<PeerId> recipients_;
  std::map<PeerId, GridPhase> peer_phases_;  // On each peer's clock, without rigs.
  size_t gossip_offset_;
  TimePoint published_tick_time_;
  Duration phase_error_{};
  TimePoint confirmation_deadline_ = kNever;
  bool is_confirmed_;
  bool is_grid_changed_ = false;
  bool has_renewed_rigs_ = false;
  IntervalTimer rig_timer_{CaptureGrid::kSteerInterval};
  IntervalTimer steer_timer_{CaptureGrid::kSteerInterval};
};

}  // namespace viewcast
