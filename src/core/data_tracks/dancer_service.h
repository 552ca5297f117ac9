// Collects the newest message of each site's data track "dancers", for the viewers that use the gateway's layout.
#pragma once

#include <map>
#include <set>

#include "core/gateway_context/gateway_context.h"
#include "core/wire/dancer_messages.h"
#include "core/wire/data_messages.h"

namespace viewcast {

class DancerService {
 public:
  explicit DancerService(GatewayContext& context) : context_(context) {}

  // Takes a value of Topic::kLayoutRequest.
  void receive_layout_request(PeerId peer, ByteSpan bytes);
  void remove_peer(PeerId peer) { viewers_.erase(peer); }
  [[nodiscard]] bool needs_track(const DataTrackId& track) const {
    return !viewers_.empty() && track.name == kDancerTrackName;
  }
  // Ignores other tracks. The packet's capture_time is on this gateway's clock.
  void receive_packet(const DataPacket& packet);
  void advance(TimePoint now);

 private:
  // Each update makes every viewer rank again. A dancer moves about a body's width in this time.
  static constexpr Duration kUpdateInterval = 100ms;
  // After this long without a message, a site has the dancers of its layout again.
  static constexpr Duration kPositionTimeout = 3s;

  struct Site {
    TimePoint capture_time = kDistantPast;
    bool is_private = false;
    DancerPositions positions;
    bool is_stage_relative = false;
  };

  GatewayContext& context_;
  std::set<PeerId> viewers_;
  std::map<SiteId, Site> sites_;
  bool has_received_positions_ = false;
  IntervalTimer update_timer_{kUpdateInterval};
};

}  // namespace viewcast
