#include "core/failover/failover.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kChangedForestInterval = 20ms;
constexpr Duration kUnchangedForestInterval = 250ms;
constexpr Duration kPathReplicaInterval = 250ms;
// Neighbours have given up on the grants in an older replica.
constexpr Duration kMaxReplicaAge = 2s;
// A standby counts as caught up after this long, even if some of its paths are not ready.
constexpr Duration kMaxCatchUpTime = 2s;
constexpr Duration kMaxHandoverWait = 1s;
// Covers a round trip to the farthest parent, which sends here until it learns of the successor.
constexpr Duration kDrainMargin = 400ms;
constexpr Duration kMaxDrainTime = 950ms;
// A standby that starts in a large space opens hundreds of sessions, while frames fill the uplink.
constexpr double kStandbyHandshakeShare = 0.15;
constexpr BitRate kMinStandbyHandshakeRate = BitRate::from_mbps(1);
// Handshakes do not pass the pacer. A session that opens behind their standing queue takes half of it for clock offset.
constexpr double kActiveHandshakeShare = 0.4;

}  // namespace

Failover::Failover(GatewayContext& context, NeighborTable& neighbors)
    : context_(context),
      neighbors_(neighbors),
      election_(context.config.gateway_index, context.config.site_gateways.size()),
      reachability_monitor_(context, neighbors),
      uplink_sharing_(context),
      limit_divider_(context, neighbors, election_),
      path_timer_(kPathReplicaInterval) {
  update_handshake_limit();
}

void Failover::add_peer(TimePoint now, PeerId peer) {
  reachability_monitor_.add_peer(now, peer);
  const Peer& entry = context_.peers.at(peer);
  if (entry.is_client()) context_.transport.set_heartbeat_interval(peer, client_heartbeat_interval_);
  if (entry.kind != PeerKind::kSibling) return;
  siblings_.insert(peer);
  liveness_timer_.expire_now();
  announce_state(now, peer);
  is_forest_changed_ = true;
  path_timer_.expire_now();
}

void Failover::remove_peer(PeerId peer) {
  reachability_monitor_.remove_peer(peer);
  if (siblings_.erase(peer) == 0) return;
  election_.remove_sibling(peer);
  poll_time_ = kDistantPast;
}

void Failover::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  if (topic == Topic::kSiblingState) {
    const auto state = context_.parse_message<SiblingState>(bytes);
    if (!state) return;
    election_.set_sibling_state(now, peer, context_.peers.at(peer).identity.index, *state);
    poll_time_ = kDistantPast;
  } else if (topic == Topic::kForestReplica) {
    auto replica = context_.parse_message<ForestReplica>(bytes);
    // A gateway that resumes after a pause may still replicate its outdated term.
    if (!replica || (replica->term < forest_replica_.term && now < replica_receive_time_ + kMaxReplicaAge)) return;
    forest_replica_ = std::move(*replica);
    replica_receive_time_ = now;
    first_replica_time_ = std::min(first_replica_time_, now);
    if (!forest_replica_.is_final) return;
    election_.accept_handover(peer, forest_replica_.term);
    poll_time_ = kDistantPast;
  } else if (topic == Topic::kUplinkUsage) {
    uplink_sharing_.receive_usage(now, bytes);
  } else if (auto replica = context_.parse_message<PathReplica>(bytes)) {
    path_replica_ = std::move(*replica);
  }
}

void Failover::request_stop(TimePoint now) {
  if (stop_request_time_) return;
  stop_request_time_ = now;
  election_.set_stopping();
  poll_time_ = kDistantPast;
}

GatewayRole Failover::advance_election(TimePoint now) {
  if (now < poll_time_) return announced_state_.role;
  for (const PeerId peer : siblings_) {
    election_.set_last_receive_time(peer, context_.failure_detector.get_sibling_evidence_time(peer));
  }
  election_.set_caught_up(is_caught_up(now));
  election_.set_browsers_deferred(now < context_.browser_deferral_end_time);
  if (context_.config.site_gateways.size() > 1) {
    reachability_monitor_.advance(now, election_.get_active_reachability(), election_.has_only_declining_candidates());
    election_.set_takeover_declined(reachability_monitor_.declines_takeover());
    neighbors_.announce_declined_takeover(now, reachability_monitor_.declines_takeover());
    election_.set_reachability(reachability_monitor_.get_reachability(), reachability_monitor_.is_replacement_due());
  }
  limit_divider_.advance(now);
  election_.record_lost_claimant(neighbors_.get_lost_claimant_term());
  poll_time_ = election_.advance(now, context_.failure_detector.get_receive_delay());
  if (election_.get_state() != announced_state_) {
    if (context_.is_serving() && election_.get_state().role.term > context_.role.term) keep_own_state(now);
    announced_state_ = election_.get_state();
    update_handshake_limit();
    for (const PeerId peer : siblings_) announce_state(now, peer);
  }
  update_client_heartbeats();
  report_client_reachability(now);
  if (stop_request_time_ && drain_end_time_ == kNever) advance_stop(now);
  return announced_state_.role;
}

void Failover::apply_config(TimePoint now) {
  limit_divider_.apply_rates(now);
  update_handshake_limit();
}

void Failover::update_handshake_limit() {
  const BitRate uplink_capacity = context_.config.uplink_capacity;
  const BitRate active_rate = uplink_capacity * kActiveHandshakeShare;
  const BitRate standby_rate =
      std::clamp(kMinStandbyHandshakeRate, uplink_capacity * kStandbyHandshakeShare, active_rate / 2);
  const BitRate rate = announced_state_.role.is_active ? active_rate : standby_rate;
  context_.transport.set_handshake_limit(
      HandshakeLimit{.rate = rate, .exempt_addresses = context_.config.site_gateways});
}

void Failover::update_client_heartbeats() {
  const Duration interval = election_.is_split_brain() && !is_overloaded_
                                ? kSplitBrainHeartbeatInterval
                                : get_heartbeat_interval(announced_state_.role);
  if (std::exchange(client_heartbeat_interval_, interval) == interval) return;
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.is_client()) context_.transport.set_heartbeat_interval(peer, interval);
  }
}

void Failover::report_client_reachability(TimePoint now) {
  const std::optional<Reachability>& reachability = reachability_monitor_.get_reachability();
  if (!election_.is_split_brain() || !reachability) return neighbors_.set_client_reachability(0, std::nullopt);
  neighbors_.set_client_reachability(reachability_monitor_.count_unreached_client_kinds(now), reachability);
}

std::optional<std::vector<LivenessNotice>> Failover::poll_liveness_notices(TimePoint now) {
  if (!liveness_timer_.poll_expiry(now)) return std::nullopt;
  std::vector<LivenessNotice> notices;
  notices.reserve(siblings_.size());
  for (const PeerId peer : siblings_)
    notices.push_back(context_.transport.get_session_table().make_liveness_notice(peer));
  if (notices == liveness_notices_) return std::nullopt;
  return liveness_notices_ = std::move(notices);
}

void Failover::announce_state(TimePoint now, PeerId peer) {
  context_.transport.set_heartbeat_interval(
      peer, announced_state_.role.is_active ? Election::kActiveHeartbeatInterval : Election::kStandbyHeartbeatInterval);
  context_.send_state(now, peer, Topic::kSiblingState, announced_state_);
}

bool Failover::is_caught_up(TimePoint now) const {
  if (announced_state_.role.is_active || now > replica_receive_time_ + kMaxReplicaAge) return false;
  return announced_state_.is_caught_up || now > first_replica_time_ + kMaxCatchUpTime ||
         std::ranges::all_of(path_replica_.paths, [this](const ReplicatedPath& path) {
           return neighbors_.find_active_gateway(path.site) != PeerId::kNone;
         });
}

void Failover::advance_stop(TimePoint now) {
  if (!context_.is_serving()) {
    drain_end_time_ = now;
    return;
  }
  const auto siblings = std::views::values(election_.get_siblings());
  const bool has_candidate = std::ranges::any_of(siblings, &Election::Sibling::is_candidate);
  const bool has_successor = std::ranges::any_of(
      siblings, [](const Election::Sibling& sibling) { return sibling.is_candidate() && sibling.state.is_caught_up; });
  if (has_candidate && !has_successor && now < *stop_request_time_ + kMaxHandoverWait) return;
  is_site_leaving_ = !has_candidate;
  send_forest_replica(now, true);
  has_handed_over_ = true;
  // The uplink will look idle from here, while the successor fills it.
  neighbors_.stop_probing();
  drain_end_time_ = now + std::min(context_.config.deadline + kDrainMargin, kMaxDrainTime);
}

void Failover::replicate_state(TimePoint now) {
  if (siblings_.empty() || !context_.is_serving()) return;
  // An isolated gateway closes its links, and its successor needs their last estimates.
  const std::optional<Reachability>& reachability = reachability_monitor_.get_reachability();
  if ((!reachability || reachability->reaches_other_sites) && path_timer_.poll_expiry(now)) {
    const PathReplica replica{.site_seed = context_.transport.get_site_seed(), .paths = neighbors_.save_paths()};
    for (const PeerId peer : siblings_) context_.send_state(now, peer, Topic::kPathReplica, replica, false);
  }
  if (now >= forest_send_time_ + (is_forest_changed_ && !context_.throttle.is_on() ? kChangedForestInterval
                                                                                   : kUnchangedForestInterval)) {
    send_forest_replica(now, false);
  }
}

void Failover::send_forest_replica(TimePoint now, bool is_final) {
  is_forest_changed_ = false;
  forest_send_time_ = now;
  ByteVector bytes = encode_message(
      ForestReplica{.term = context_.role.term, .is_final = is_final, .snapshot = context_.forest->save_snapshot()});
  // Without a replica the successor starts empty, and its neighbours' state rebuilds the trees.
  if (bytes.size() > kMaxStateSize)
    bytes = encode_message(ForestReplica{.term = context_.role.term, .is_final = is_final});
  for (const PeerId peer : siblings_) context_.transport.set_state(now, peer, Topic::kForestReplica, bytes, false);
}

// A gateway that renews its claim continues its own Forest, unless its failed successor has replicated a later one.
void Failover::keep_own_state(TimePoint now) {
  if (forest_replica_.term > context_.role.term && now <= replica_receive_time_ + kMaxReplicaAge) return;
  forest_replica_ = {.term = context_.role.term, .snapshot = context_.forest->save_snapshot()};
  path_replica_ = {};
  replica_receive_time_ = now;
}

void Failover::restore_state(TimePoint now) {
  if (now > replica_receive_time_ + kMaxReplicaAge) return;
  if (forest_replica_.version != kReplicaVersion) {
    ++context_.rejections.incompatible_replica_count;
  } else if (!forest_replica_.snapshot.empty() && !context_.forest->load_snapshot(now, forest_replica_.snapshot)) {
    ++context_.rejections.malformed_message_count;
  }
  const SiteSeed& seed = path_replica_.site_seed;
  if (seed.uplink_rate > BitRate() && seed.downlink_rate > BitRate()) context_.transport.seed_site(now, seed);
  neighbors_.load_paths(path_replica_.paths);
  neighbors_.continue_term(forest_replica_.term, replica_receive_time_ - kChangedForestInterval);
}

ReachedClientCounts Failover::count_reached_clients() const {
  const std::optional<Reachability>& reachability = reachability_monitor_.get_reachability();
  if (!reachability) return {};
  const int kind_count = (reachability->camera_count > 0 ? 1 : 0) + (reachability->viewer_count > 0 ? 1 : 0);
  return {static_cast<uint8_t>(kind_count), reachability->camera_count + reachability->viewer_count};
}

bool Failover::is_sibling_active(PeerId peer) const {
  const auto entry = election_.get_siblings().find(peer);
  return entry != election_.get_siblings().end() && entry->second.is_serving();
}

bool Failover::is_active_sibling_deferring_browsers() const {
  return std::ranges::any_of(std::views::values(election_.get_siblings()), [](const Election::Sibling& sibling) {
    return sibling.is_serving() && sibling.state.defers_browsers;
  });
}

std::vector<SiblingStatus> Failover::get_sibling_statuses() const {
  std::vector<SiblingStatus> statuses;
  for (size_t index = 0; index < context_.config.site_gateways.size(); ++index) {
    if (index == context_.config.gateway_index) continue;
    SiblingStatus& status = statuses.emplace_back(SiblingStatus{.gateway_index = static_cast<uint16_t>(index)});
    for (const Election::Sibling& sibling : std::views::values(election_.get_siblings())) {
      status.is_alive |= sibling.gateway_index == index && sibling.is_alive();
      status.is_active |= sibling.gateway_index == index && sibling.is_serving();
    }
  }
  return statuses;
}

}  // namespace viewcast
