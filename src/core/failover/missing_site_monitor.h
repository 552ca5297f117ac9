// Finds out whether a standby reaches every site that its active sibling reaches, and at least one more.
//
// Such a takeover adds a link between active gateways and removes none, so a space settles after finitely many. Both
// ends of a failed path may have such a standby, and two takeovers at once might select another failed path. The site
// with the higher id therefore waits longer.
#pragma once

#include <map>
#include <span>

#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

class MissingSiteMonitor {
 public:
  static constexpr Duration kPingInterval = 200ms;

  MissingSiteMonitor(GatewayContext& context, const NeighborTable& neighbors)
      : context_(context), neighbors_(neighbors) {}

  // `sibling_sites` is the active sibling's Reachability::sites. If it is empty, nothing is compared.
  void advance(TimePoint now, std::span<const SiteId> sibling_sites, std::span<const PeerId> remote_gateways);
  [[nodiscard]] bool reaches_more_sites() const { return reaches_more_sites_; }

 private:
  // Of the active gateway of a site that the sibling does not reach.
  struct Probe {
    TimePoint start_time;
    TimePoint reply_start_time = kNever;  // Since when it has replied without interruption.
  };

  // Pings `peer`, and returns whether it has acknowledged a recent packet that was sent at start_time or later.
  bool check_gateway(TimePoint now, PeerId peer, TimePoint start_time);
  [[nodiscard]] Duration get_confirmation_time(PeerId peer, std::span<const PeerId> remote_gateways) const;

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  IntervalTimer ping_timer_{kPingInterval};
  std::map<PeerId, Probe> probes_;
  std::map<SiteId, TimePoint> sibling_reach_times_;  // Of the sites to which the sibling still has sessions.
  bool reaches_more_sites_ = false;
};

}  // namespace viewcast
