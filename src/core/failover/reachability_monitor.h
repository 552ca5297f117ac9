// Finds out whether a standby reaches more of the site's cameras, viewers and other sites than the active gateway.
//
// Only an acknowledged packet is evidence, so a path that fails in one direction is noticed too. The active gateway
// pings the peers that have fallen silent, and announces what it reaches. A standby whose sessions suggest that it
// reaches more starts a comparison: it pings too, and counts only replies to those pings. It takes over once it has
// been better without interruption for the confirmation time. Where even the nearest other site is far away, both
// gateways ping it all the time, so that a comparison does not wait for a round trip. The active gateway then pings the
// second nearest site too, so that it does not count as isolated when it loses only the nearest.
//
// Another site is reached only through its active gateway, since a standby carries no frames. If only the path between
// two active gateways fails, one takeover repairs it, and two at once might select another failed path. The site with
// the higher id therefore accepts the replies of the other site's standbys until that site has had time for its
// takeover. A standby declines the takeover if it would lose all cameras or all viewers. If those of the site with the
// lower id do, that site waits instead. Only a gateway that a remote standby replies to waits, since no takeover at the
// other site helps otherwise. The wait starts again when a gateway replaces an isolated sibling, and after an outage if
// its standbys decline. If the active gateway still reaches a third site, the MissingSiteMonitor decides
// between equal gateways.
// If only the path between two standbys works, no single takeover helps. A standby whose active sibling reaches no site
// therefore also takes over once a remote standby has replied for seconds, but only once until it reaches a site again.
//
// Of a large audience, only a few viewers are pinged. They show whether any viewer is reached. The others count as long
// as they acknowledge heartbeats. Two counts are equal if they differ by less than a quarter, or if both are large: a
// busy gateway reads replies later than its idle standby, and an overloaded one accepts fewer sessions.
//
// Guests do not count, because one could force takeovers by choosing its gateway. Whether any edge is reached decides
// only between gateways that are otherwise equal. One edge suffices, since it can feed the others.
//
// A peer that is gone answers neither gateway, and one that returns answers both within the confirmation time. And
// reachability is totally ordered, so two gateways with different faults do not replace each other in turn.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/failover/missing_site_monitor.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

// By how many of the three kinds of peer are reached, then by the other sites, then by the number of clients.
bool is_better_reachability(const Reachability& reachability, const Reachability& other);

class ReachabilityMonitor {
 public:
  ReachabilityMonitor(GatewayContext& context, const NeighborTable& neighbors);

  void add_peer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  // `active_reachability` is what the active sibling has announced, if this gateway is a standby.
  // `has_declining_standbys` is whether all other standbys of the site decline a takeover.
  void advance(TimePoint now, const std::optional<Reachability>& active_reachability, bool has_declining_standbys);

  // Empty unless this gateway serves the site.
  [[nodiscard]] const std::optional<Reachability>& get_reachability() const { return reachability_; }
  [[nodiscard]] bool is_replacement_due() const { return is_replacement_due_; }
  // See PathHealth. False while the sibling reaches several sites, where the MissingSiteMonitor decides.
  [[nodiscard]] bool declines_takeover() const { return declines_takeover_; }
  // Whether this gateway serves the site, knows of other sites, and has reached none for the confirmation time.
  [[nodiscard]] bool is_isolated(TimePoint now) const;
  // Of cameras and viewers, how many kinds this gateway has not reached for a few ping intervals of its service.
  [[nodiscard]] uint8_t count_unreached_client_kinds(TimePoint now) const;

 private:
  struct Evidence {
    TimePoint send_time = kDistantPast;             // Of the newest acknowledged packet.
    TimePoint acknowledgement_time = kDistantPast;  // When send_time last rose.

    void record_acknowledgement(TimePoint now, TimePoint acknowledged_send_time);
  };
  struct Client {
    bool is_camera = false;
    bool is_guest = false;
    TimePoint connect_time;
    Evidence evidence;
    TimePoint ping_time = kDistantPast;

    [[nodiscard]] bool is_counted_viewer() const { return !is_camera && !is_guest; }
  };

  void compare_reachability(TimePoint now, const std::optional<Reachability>& active_reachability);
  [[nodiscard]] Reachability estimate_upper_bound(TimePoint now) const;
  bool check_missing_clients(TimePoint now, const std::optional<Reachability>& active_reachability);
  [[nodiscard]] bool has_recent_reply(TimePoint now, PeerId peer, Duration timeout) const;
  [[nodiscard]] Duration get_remote_takeover_time(PeerId peer) const;
  [[nodiscard]] bool has_acknowledged_heartbeat(TimePoint now) const;
  [[nodiscard]] bool is_site_representative(TimePoint now, PeerId peer) const;
  [[nodiscard]] bool has_recent_client_packet(TimePoint now, PeerId peer) const;
  [[nodiscard]] bool has_large_audience() const { return viewer_count_ >= kLargeAudienceSize; }
  // A standby must be better without it, since it would be as late once it is active.
  [[nodiscard]] Duration get_allowance() const {
    return context_.is_serving() ? context_.failure_detector.get_allowance() : 0us;
  }
  [[nodiscard]] bool reaches_all_sites(TimePoint now, std::span<const SiteId> sites) const;
  Reachability measure_clients(TimePoint now);
  bool check_edges(TimePoint now);
  bool check_client(TimePoint now, PeerId peer, Client& client);
  bool check_other_sites(TimePoint now);
  [[nodiscard]] bool has_standby_path(TimePoint now) const;
  void ping_nearest_gateway(TimePoint now);
  void select_nearest_gateway(TimePoint now);
  void record_site_acknowledgement(TimePoint now, TimePoint send_time);

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  MissingSiteMonitor missing_sites_;
  IntervalTimer poll_timer_;
  IntervalTimer site_timer_;
  IntervalTimer nearest_search_timer_;
  IntervalTimer nearest_ping_timer_;
  PeerId nearest_gateway_ = PeerId::kNone;
  PeerId second_nearest_gateway_ = PeerId::kNone;  // Of the next site, if a ping on demand would be answered too late.
  Duration nearest_round_trip_time_{};
  // When this gateway last replaced an isolated sibling, or was in an outage while its standbys declined.
  TimePoint wait_start_time_ = kDistantPast;
  // When the first remote session opened after all had ended. The active sibling's redial may succeed later.
  TimePoint reconnect_time_ = kDistantPast;
  TimePoint comparison_start_time_ = kDistantPast;
  std::map<PeerId, Client> clients_;
  std::map<PeerId, Client> edges_;
  size_t viewer_count_ = 0;  // Of clients_, without guests.
  std::vector<PeerId> remote_gateways_;
  Evidence site_evidence_;  // Over all of remote_gateways_.
  std::optional<Reachability> reachability_;
  // When this gateway last reached a camera, a viewer or another site, or did not serve the site.
  TimePoint camera_reach_time_ = kDistantPast;
  TimePoint viewer_reach_time_ = kDistantPast;
  TimePoint site_reach_time_ = kDistantPast;
  TimePoint isolation_time_ = kDistantPast;      // When this gateway was last active and reached no other site.
  TimePoint standby_reply_start_time_ = kNever;  // Since when remote standbys have replied, and no site has.
  TimePoint missing_kind_start_time_ = kNever;   // Since when this standby has lacked cameras or viewers.
  bool declines_takeover_ = false;
  bool has_declining_standbys_ = false;
  bool knows_other_site_;
  bool is_comparing_ = false;
  TimePoint better_since_time_ = kNever;
  bool is_replacement_due_ = false;
};

}  // namespace viewcast
