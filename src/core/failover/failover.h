// The exchange between the gateways of one site: election state, heartbeats, replication and the graceful stop.
//
// The active gateway replicates its Forest and its path estimates to every standby. A stopping active gateway waits for
// a standby that has caught up, freezes its Forest, sends it as the final replica, and drains: it forwards the frames
// that still reach it while its peers move to the successor.
#pragma once

#include <set>

#include "core/failover/election.h"
#include "core/failover/reachability_monitor.h"
#include "core/failover/uplink_limit_divider.h"
#include "core/failover/uplink_sharing.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/gateway_status.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

class Failover {
 public:
  Failover(GatewayContext& context, NeighborTable& neighbors);

  void add_peer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  // Call it when the configuration has changed.
  void apply_config(TimePoint now);
  void set_cpu_quota_period(Duration period) { election_.set_cpu_quota_period(period); }
  // An overloaded gateway has no CPU time for the heartbeats of a split brain.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }
  // The notices that tell the siblings that this gateway is busy. Empty unless they have changed since the last call.
  std::optional<std::vector<LivenessNotice>> poll_liveness_notices(TimePoint now);
  void request_stop(TimePoint now);
  // The Forest changed in a way that a successor must know.
  void mark_forest_changed() { is_forest_changed_ = true; }

  // Returns the role that this gateway should have.
  GatewayRole advance_election(TimePoint now);
  // Call it after the Forest has advanced.
  void replicate_state(TimePoint now);
  void report_uplink_usage(TimePoint now) { uplink_sharing_.report_usage(now, siblings_); }
  // Gives the new Forest and the Transport what the predecessor replicated.
  void restore_state(TimePoint now);

  [[nodiscard]] TimePoint get_next_time() const { return poll_time_; }
  [[nodiscard]] bool is_stopping() const { return stop_request_time_.has_value(); }
  // Whether the final replica has been sent, so that the Forest must not change.
  [[nodiscard]] bool has_handed_over() const { return has_handed_over_; }
  [[nodiscard]] bool is_drained(TimePoint now) const { return now >= drain_end_time_; }
  // True once, when the site's last gateway starts to drain.
  bool take_site_departure() { return std::exchange(is_site_leaving_, false); }
  [[nodiscard]] TimePoint get_predecessor_time() const { return election_.get_predecessor_time(); }
  [[nodiscard]] bool was_predecessor_isolated() const { return election_.was_predecessor_isolated(); }
  // Whether this gateway is active and reaches no other site, while a sibling may be active and reach one.
  [[nodiscard]] bool is_isolated_claimant(TimePoint now) const {
    return election_.is_split_brain() && reachability_monitor_.is_isolated(now);
  }
  [[nodiscard]] ReachedClientCounts count_reached_clients() const;
  [[nodiscard]] bool is_sibling_active(PeerId peer) const;
  [[nodiscard]] bool is_active_sibling_deferring_browsers() const;
  // The sites to which the active sibling has working paths.
  [[nodiscard]] const std::vector<ReplicatedPath>& get_replicated_paths() const { return path_replica_.paths; }
  [[nodiscard]] std::vector<SiblingStatus> get_sibling_statuses() const;
  [[nodiscard]] Duration get_client_heartbeat_interval() const { return client_heartbeat_interval_; }

 private:
  void announce_state(TimePoint now, PeerId peer);
  void send_forest_replica(TimePoint now, bool is_final);
  void keep_own_state(TimePoint now);
  void update_handshake_limit();
  void update_client_heartbeats();
  void report_client_reachability(TimePoint now);
  void advance_stop(TimePoint now);
  [[nodiscard]] bool is_caught_up(TimePoint now) const;

  GatewayContext& context_;
  NeighborTable& neighbors_;
  Election election_;
  ReachabilityMonitor reachability_monitor_;
  UplinkSharing uplink_sharing_;
  UplinkLimitDivider limit_divider_;
  SiblingState announced_state_;
  std::set<PeerId> siblings_;
  TimePoint poll_time_ = kDistantPast;
  Duration client_heartbeat_interval_ = get_heartbeat_interval({});

  bool is_forest_changed_ = false;
  TimePoint forest_send_time_ = kDistantPast;
  IntervalTimer path_timer_;
  ForestReplica forest_replica_;
  PathReplica path_replica_;
  TimePoint replica_receive_time_ = kDistantPast;
  TimePoint first_replica_time_ = kNever;

  std::optional<TimePoint> stop_request_time_;
  TimePoint drain_end_time_ = kNever;
  std::vector<LivenessNotice> liveness_notices_;
  IntervalTimer liveness_timer_{1s};  // A session may move to another address.
  bool is_overloaded_ = false;
  bool has_handed_over_ = false;
  bool is_site_leaving_ = false;
};

}  // namespace viewcast
