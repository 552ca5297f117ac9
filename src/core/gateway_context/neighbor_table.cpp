#include "core/gateway_context/neighbor_table.h"

#include <algorithm>
#include <ranges>

#include "core/base/error.h"

#include "core/clock/peer_clock.h"

namespace viewcast {
namespace {

constexpr Duration kFastPollInterval = 20ms;
constexpr Duration kIdlePollInterval = 400ms;

// Fast heartbeats outlast the use of a link, because the peer learns of its end a one-way delay later.
constexpr Duration kFastHeartbeatLinger = 500ms;
// A failed path is tried often, so that its return is noticed soon, until its session times out.
constexpr Duration kFailedHeartbeatInterval = 100ms;

// Terms restart with a site's last gateway, so a claim yields to any claim that arrived this long after it fell silent.
constexpr Duration kSupersedeMargin = 150ms;
// Two gateways report the arrival or the loss of one client less than this far apart.
constexpr Duration kClientCountConfirmationTime = 220ms;
// Every takeover is contested. Its claim is passed on only after this time, so that it does not delay the recovery.
constexpr Duration kMinContestDuration = 1s;
constexpr size_t kMaxContestedClaimCount = 64;

// Mirrored messages only save a round trip in a crash, so those beyond this share of the uplink are left out.
constexpr double kMirrorUplinkShare = 0.005;
constexpr Duration kMirrorBurstTime = 2s;
constexpr double kMirrorWireSize = 250;  // A typical delta, with its headers.

bool has_higher_client_count(const PathHealth& health, const PathHealth& other) {
  return health.unreached_client_kind_count == other.unreached_client_kind_count && other.reached_client_count &&
         health.reached_client_count > other.reached_client_count;
}

// Ignores the client counts, which may have changed since `claims` was sent.
bool contains_claim(const std::optional<std::vector<ContestedClaim>>& claims, const ContestedClaim& claim) {
  return claims && std::ranges::any_of(*claims, [&](const ContestedClaim& other) {
           return other.site == claim.site && other.gateway_index == claim.gateway_index && other.term == claim.term;
         });
}

// Whether the clients that hear both gateways follow `rival`, and it has cameras and no fewer clients of either kind.
bool supersedes_claim(const ContestedClaim& rival, const ContestedClaim& claim) {
  return rival.gateway_index != claim.gateway_index &&
         outranks_claim({.term = rival.term}, rival.gateway_index, {.term = claim.term}, claim.gateway_index) &&
         rival.camera_count >= std::max(claim.camera_count, 1U) && rival.viewer_count >= claim.viewer_count;
}

}  // namespace

NeighborTable::NeighborTable(GatewayContext& context, NeighborListener& listener)
    : context_(context), listener_(listener), poll_timer_(kFastPollInterval) {}

void NeighborTable::add_session(TimePoint now, PeerId peer) {
  const Peer& entry = context_.peers.at(peer);
  neighbors_[entry.site].sessions[peer] = {.gateway_index = entry.identity.index, .claim_time = now};
  context_.transport.set_heartbeat_interval(peer, kStandbyLinkHeartbeatInterval);
}

void NeighborTable::remove_session(TimePoint now, PeerId peer) {
  const SiteId site = context_.peers.at(peer).site;
  Neighbor& neighbor = neighbors_.at(site);
  neighbor.sessions.erase(peer);
  update_link(now, site, neighbor);
  if (neighbor.sessions.empty()) neighbors_.erase(site);
}

void NeighborTable::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  if (is_forest_topic(topic)) {
    auto envelope = context_.parse_message<ForestEnvelope>(bytes);
    if (envelope) receive_envelope(now, peer, topic, std::move(*envelope));
    return;
  }
  const SiteId site = context_.peers.at(peer).site;
  Neighbor& neighbor = neighbors_.at(site);
  Session& session = neighbor.sessions.at(peer);
  if (topic == Topic::kGatewayRole) {
    session.role = context_.parse_message<GatewayRole>(bytes).value_or(session.role);
    session.claim_time = now;
    session.rival_term = 0;
    session.advantage_start_time = kNever;
    if (neighbor.link.peer != peer) context_.transport.set_heartbeat_interval(peer, kStandbyLinkHeartbeatInterval);
  } else if (const auto health = context_.parse_message<PathHealth>(bytes)) {
    session.peer_health = *health;
    session.health_time = now;
    session.contest_start_time = health->reached_camera_count ? std::min(session.contest_start_time, now) : kNever;
    if (health->is_receiving) session.is_failure_reported = false;
    lost_rival_term_ = std::max(lost_rival_term_, health->lost_rival_term);
  }
  update_link(now, site, neighbor);
}

void NeighborTable::receive_envelope(TimePoint now, PeerId peer, Topic topic, ForestEnvelope envelope) {
  const SiteId site = context_.peers.at(peer).site;
  Neighbor& neighbor = neighbors_.at(site);
  Session& session = neighbor.sessions.at(peer);
  session.envelope_time = now;
  const ForestEnvelope& stored = session.forest_messages[topic] = std::move(envelope);
  if (neighbor.link.peer == peer) {
    deliver_envelope(now, site, topic, stored);
  } else {
    update_link(now, site, neighbor);
  }
}

void NeighborTable::deliver_envelope(TimePoint now, SiteId site, Topic topic, const ForestEnvelope& envelope) {
  const bool is_own = envelope.receiver_term == context_.role.term || envelope.receiver_term == predecessor_term_;
  if (envelope.sender_term != neighbors_.at(site).link.term || !is_own || !context_.is_serving()) return;
  if (!context_.forest->receive_message(now, site, topic, envelope.message)) {
    ++context_.rejections.malformed_message_count;
  }
}

void NeighborTable::reset_links(TimePoint now) {
  if (!context_.forest) predecessor_term_.reset();
  contested_claims_.clear();
  context_.cpu_full_sites.clear();
  for (auto& [site, neighbor] : neighbors_) {
    close_link(neighbor, false);
    update_link(now, site, neighbor);
  }
  poll_timer_.expire_now();
}

void NeighborTable::stop_probing() {
  for (const SiteId site : get_linked_sites()) context_.transport.set_probing(get_link_peer(site), false);
}

void NeighborTable::set_client_reachability(uint8_t unreached_kind_count,
                                            const std::optional<Reachability>& reachability) {
  unreached_client_kind_count_ = unreached_kind_count;
  reached_client_count_ = reached_camera_count_ = std::nullopt;
  if (!reachability) return;
  reached_client_count_ = reachability->camera_count + reachability->viewer_count;
  reached_camera_count_ = reachability->camera_count;
}

void NeighborTable::advance(TimePoint now) {
  if (!context_.is_serving() || !poll_timer_.poll_expiry(now)) return;
  context_.forest->set_uplink_offered(context_.is_open_to_clients && context_.shedder.is_relaying_allowed());
  context_.forest->set_cpu_shortage(context_.throttle.is_on(), context_.failure_detector.get_allowance());
  context_.forest->set_site_capacity(
      std::max(context_.transport.get_uplink_capacity() *
                       (1 - context_.outside_viewer_share - context_.browser_uplink_share) -
                   context_.edge_reserved_rate,
               BitRate()),
      context_.transport.get_downlink_capacity());
  for (auto& [site, neighbor] : neighbors_) {
    if (neighbor.link.peer != PeerId::kNone) update_link_activity(now, site, neighbor);
    // Without a link, polling is what notices that the peer is heard again.
    const bool is_fast = neighbor.link.peer == PeerId::kNone || neighbor.link.fast_start_time != kNever;
    if (!is_fast && now < neighbor.next_poll_time) continue;
    neighbor.next_poll_time = now + kIdlePollInterval;
    update_link(now, site, neighbor);
    if (neighbor.link.peer != PeerId::kNone) report_path(now, site, neighbor);
  }
}

PeerId NeighborTable::select_active_gateway(const Neighbor& neighbor) const {
  TimePoint newest_claim_time = kDistantPast;
  for (const Session& session : std::views::values(neighbor.sessions)) {
    if (session.role.is_active) newest_claim_time = std::max(newest_claim_time, session.claim_time);
  }
  PeerId best_peer = PeerId::kNone;
  const Session* best = nullptr;
  for (const auto& [peer, session] : neighbor.sessions) {
    if (!session.role.is_active) continue;
    if (context_.transport.get_last_receive_time(peer) + kSupersedeMargin < newest_claim_time) continue;
    // Of two sessions with one identity and term, the later one is the restarted process.
    if (best != nullptr && outranks_claim(best->role, best->gateway_index, session.role, session.gateway_index))
      continue;
    best_peer = peer;
    best = &session;
  }
  return best_peer;
}

void NeighborTable::watch_rivals(TimePoint now, Neighbor& neighbor) {
  const PeerId followed_peer = select_active_gateway(neighbor);
  if (followed_peer == PeerId::kNone) return;
  Session& followed = neighbor.sessions.at(followed_peer);
  const Link& link = neighbor.link;
  const bool is_fast =
      link.peer == followed_peer && now > link.fast_start_time + kLinkMoveTimeout && now < link.fast_end_time;
  const bool is_ping_due = now >= neighbor.next_ping_time;
  for (auto& [peer, rival] : neighbor.sessions) {
    if (peer == followed_peer || !rival.role.is_active) continue;
    rival.rival_term = std::max({rival.rival_term, rival.role.term, followed.role.term});
    const TimePoint receive_time = context_.transport.get_last_receive_time(peer);
    if (receive_time < followed.claim_time || context_.failure_detector.is_silent(now, peer, kIdleLinkTimeout))
      continue;
    const TimePoint silence_start_time = context_.transport.get_last_receive_time(followed_peer);
    if (receive_time > silence_start_time + (is_fast ? kLinkMoveTimeout : kIdleLinkTimeout)) rival.claim_time = now;
    rival.advantage_start_time = has_higher_client_count(rival.peer_health, followed.peer_health)
                                     ? std::min(rival.advantage_start_time, now)
                                     : kNever;
    const TimePoint confirmation_time = rival.advantage_start_time + kClientCountConfirmationTime;
    if (now < confirmation_time) neighbor.next_poll_time = std::min(neighbor.next_poll_time, confirmation_time);
    const bool reaches_more_clients = now >= confirmation_time || rival.peer_health.unreached_client_kind_count <
                                                                      followed.peer_health.unreached_client_kind_count;
    // Reported once for each failure, since two sites that each lack a different rival would raise the terms forever.
    const bool is_only_receiver = !followed.peer_health.is_receiving && rival.peer_health.is_receiving &&
                                  context_.transport.get_acknowledged_send_time(peer) >
                                      context_.transport.get_acknowledged_send_time(followed_peer) + kLinkMoveTimeout &&
                                  !std::exchange(followed.is_failure_reported, true);
    if ((reaches_more_clients || is_only_receiver) &&
        std::exchange(rival.own_health.lost_rival_term, rival.rival_term) != rival.rival_term)
      context_.send_state(now, peer, Topic::kPathHealth, rival.own_health);
    // The pings also keep the rival's own link up, so that it is ready to serve.
    if (is_ping_due && link.fast_start_time != kNever) ping_gateway(now, neighbor, peer);
  }
}

// Returns whether another gateway of the site is heard while the link's peer is silent, and pings them to find out.
bool NeighborTable::check_other_gateways(TimePoint now, Neighbor& neighbor) {
  const TimePoint overdue_time = context_.transport.get_last_receive_time(neighbor.link.peer) + kSupersedeMargin;
  if (now < overdue_time) return false;
  const bool is_ping_due = now >= neighbor.next_ping_time;
  for (const PeerId peer : std::views::keys(neighbor.sessions)) {
    if (context_.transport.get_last_receive_time(peer) > overdue_time) return true;
    if (is_ping_due && peer != neighbor.link.peer) ping_gateway(now, neighbor, peer);
  }
  return false;
}

void NeighborTable::ping_gateway(TimePoint now, Neighbor& neighbor, PeerId peer) {
  context_.transport.request_acknowledgement(now, peer);
  neighbor.next_ping_time = now + kFastHeartbeatInterval;
}

// Returns whether both sides hear each other and have room for a link, and tells the peer of any change on this side.
bool NeighborTable::check_path_health(TimePoint now, SiteId site, Neighbor& neighbor, PeerId peer) {
  Session& session = neighbor.sessions.at(peer);
  const Link& link = neighbor.link;
  Duration timeout = session.own_health.is_receiving ? kIdleLinkTimeout : kFastLinkTimeout;
  if (link.peer == peer && now > link.fast_start_time + kFastLinkTimeout && now < link.fast_end_time)
    timeout = check_other_gateways(now, neighbor) ? kReplacementTimeout : kFastLinkTimeout;
  const PathHealth& peer_health = session.peer_health;
  const bool is_below_link_limit = link.peer != PeerId::kNone ||
                                   link_count_ < context_.config.planned_link_count + kMaxExtraLinkCount ||
                                   is_site_dialed(site);
  const PathHealth health{.is_receiving = !context_.failure_detector.is_silent(now, peer, timeout),
                          .is_full = !is_below_link_limit && !peer_health.needs_link,
                          .needs_link = peer_health.is_full && has_few_links(),
                          .lost_rival_term = session.rival_term,
                          .unreached_client_kind_count = unreached_client_kind_count_,
                          .reached_client_count = reached_client_count_,
                          .reached_camera_count = reached_camera_count_,
                          .contested_claims = list_contested_claims(site),
                          .superseded_claims = list_superseded_claims(peer, session),
                          .is_cpu_full = context_.is_cpu_full()};
  if (std::exchange(session.own_health, health) != health) context_.send_state(now, peer, Topic::kPathHealth, health);
  return health.is_receiving && !health.is_full && peer_health.is_receiving && !peer_health.is_full;
}

std::optional<ContestedClaim> NeighborTable::get_contested_claim(SiteId site, const Session& session) {
  const PathHealth& health = session.peer_health;
  if (!session.role.is_active || !health.reached_camera_count || !health.reached_client_count) return std::nullopt;
  return ContestedClaim{.site = site,
                        .gateway_index = session.gateway_index,
                        .term = session.role.term,
                        .camera_count = *health.reached_camera_count,
                        .viewer_count = *health.reached_client_count - *health.reached_camera_count};
}

std::optional<std::vector<ContestedClaim>> NeighborTable::list_contested_claims(SiteId receiver) const {
  if (contested_claims_.empty() || get_link_peer(receiver) == PeerId::kNone) return std::nullopt;
  std::vector<ContestedClaim> claims;
  for (const auto& [site, claim] : contested_claims_) {
    if (site != receiver && claims.size() < kMaxContestedClaimCount) claims.push_back(claim);
  }
  return claims.empty() ? std::nullopt : std::optional(std::move(claims));
}

std::optional<std::vector<ContestedClaim>> NeighborTable::list_superseded_claims(PeerId receiver_peer,
                                                                                 const Session& receiver) const {
  if (!receiver.peer_health.contested_claims) return std::nullopt;
  std::vector<ContestedClaim> claims;
  for (const ContestedClaim& claim :
       *receiver.peer_health.contested_claims | std::views::take(kMaxContestedClaimCount)) {
    const PeerId peer = get_link_peer(claim.site);
    if (peer == PeerId::kNone || !neighbors_.at(claim.site).sessions.contains(peer)) continue;
    const std::optional rival = get_contested_claim(claim.site, neighbors_.at(claim.site).sessions.at(peer));
    // Terms restart with a site's last gateway, so a rival counts only once it has been heard after the claim.
    const bool is_alive = context_.transport.get_last_receive_time(peer) > receiver.health_time ||
                          contains_claim(receiver.own_health.superseded_claims, claim);
    if (!rival || !is_alive || !supersedes_claim(*rival, claim)) continue;
    // The receiver closes its link, which carries tracks and its own streams, so this site must relay them in time.
    // A third of the deadline is reserved for encoding and for the transfers.
    const Duration relayed_delay = context_.transport.get_path_status(peer).inbound_delay +
                                   context_.transport.get_path_status(receiver_peer).one_way_delay;
    if (relayed_delay < context_.config.deadline * 2 / 3) claims.push_back(claim);
  }
  return claims.empty() ? std::nullopt : std::optional(std::move(claims));
}

// Records the claim of `session` if it is contested. Returns false if a linked site reports it as superseded.
bool NeighborTable::check_claim(TimePoint now, SiteId site, const Session& session) {
  const std::optional claim = get_contested_claim(site, session);
  if (!claim || now < session.contest_start_time + kMinContestDuration) return true;
  contested_claims_[site] = *claim;
  return std::ranges::none_of(std::views::values(neighbors_), [&](const Neighbor& relay) {
    const auto entry = relay.sessions.find(relay.link.peer);
    return entry != relay.sessions.end() && contains_claim(entry->second.peer_health.superseded_claims, *claim);
  });
}

// check_path_health resets follows_sibling for selected_peer. A standby has it unset, ready for its takeover.
void NeighborTable::notify_unselected_gateways(TimePoint now, Neighbor& neighbor, PeerId selected_peer) {
  for (auto& [peer, session] : neighbor.sessions) {
    const bool follows_sibling = session.role.is_active && selected_peer != PeerId::kNone;
    if (peer != selected_peer && std::exchange(session.own_health.follows_sibling, follows_sibling) != follows_sibling)
      context_.send_state(now, peer, Topic::kPathHealth, session.own_health, false);
  }
}

void NeighborTable::update_link(TimePoint now, SiteId site, Neighbor& neighbor) {
  if (!context_.forest) return;
  watch_rivals(now, neighbor);
  const PeerId peer = select_active_gateway(neighbor);
  notify_unselected_gateways(now, neighbor, peer);
  contested_claims_.erase(site);
  context_.cpu_full_sites.erase(site);
  if (peer != PeerId::kNone && neighbor.sessions.at(peer).peer_health.is_cpu_full &&
      !context_.failure_detector.is_silent(now, peer, kIdleSilenceTimeout))
    context_.cpu_full_sites.insert(site);
  if (peer == PeerId::kNone || !check_path_health(now, site, neighbor, peer) ||
      !check_claim(now, site, neighbor.sessions.at(peer))) {
    // The successor's claim may trail the news that its predecessor stepped down. Until then the link stays.
    const auto current = neighbor.sessions.find(neighbor.link.peer);
    if (peer == PeerId::kNone && current != neighbor.sessions.end() &&
        now < current->second.claim_time + kFastLinkTimeout) {
      return;
    }
    if (neighbor.link.peer != PeerId::kNone) {
      context_.forest->remove_neighbor(site);
      neighbor.link_close_time = now;
    }
    close_link(neighbor, false);
  } else if (peer != neighbor.link.peer || neighbor.sessions.at(peer).role.term != neighbor.link.term) {
    open_link(now, site, neighbor, peer);
  }
}

void NeighborTable::open_link(TimePoint now, SiteId site, Neighbor& neighbor, PeerId peer) {
  const Session& session = neighbor.sessions.at(peer);
  VIEWCAST_ASSERT(context_.forest != nullptr && session.role.is_active);
  const Duration round_trip_time = context_.transport.get_path_status(peer).round_trip_time;
  const bool had_link = neighbor.link.peer != PeerId::kNone;
  const bool is_handover = had_link && session.role.is_handover;
  TimePoint resend_time = is_handover ? kNever : kDistantPast;
  if (!is_handover && neighbor.sessions.contains(neighbor.link.peer)) {
    // The frame period allows for the time that a frame spent in queues.
    resend_time =
        context_.transport.get_last_receive_time(neighbor.link.peer) - round_trip_time - context_.frame_period;
  }
  close_link(neighbor, is_handover);

  ++link_count_;
  neighbor.link = {.peer = peer, .term = session.role.term, .grace_end_time = now + round_trip_time};
  context_.transport.set_heartbeat_interval(peer, kIdleHeartbeatInterval);
  if (const auto seed = path_seeds_.find(site); seed != path_seeds_.end())
    context_.transport.seed_path(now, peer, seed->second);
  report_path(now, site, neighbor);
  context_.forest->reset_neighbor_session(now, site);
  for (const auto& [topic, envelope] : session.forest_messages) deliver_envelope(now, site, topic, envelope);
  update_link_activity(now, site, neighbor);
  listener_.on_link_up(now, site, peer, resend_time);
}

void NeighborTable::close_link(Neighbor& neighbor, bool is_peer_draining) {
  const PeerId peer = std::exchange(neighbor.link, {}).peer;
  if (peer == PeerId::kNone) return;
  VIEWCAST_ASSERT(link_count_ > 0);
  --link_count_;
  if (neighbor.sessions.contains(peer)) {
    context_.transport.set_probing(peer, false);
    const Session& session = neighbor.sessions.at(peer);
    const bool has_failed = context_.forest && session.role.is_active && !session.peer_health.is_full;
    context_.transport.set_heartbeat_interval(peer,
                                              has_failed ? kFailedHeartbeatInterval : kStandbyLinkHeartbeatInterval);
  }
  listener_.on_link_down(peer, neighbor.sessions.contains(peer) && !is_peer_draining);
}

void NeighborTable::update_link_activity(TimePoint now, SiteId site, Neighbor& neighbor) {
  Link& link = neighbor.link;
  const bool is_in_use = context_.forest->is_neighbor_in_use(site);
  if (is_in_use) {
    if (link.fast_start_time == kNever) {
      link.fast_start_time = now + context_.transport.get_path_status(link.peer).round_trip_time;
      context_.transport.set_heartbeat_interval(link.peer, kFastHeartbeatInterval);
    }
    link.fast_end_time = now + (2 * kFastPollInterval);
  } else if (link.fast_start_time != kNever && now > link.fast_end_time + kFastHeartbeatLinger) {
    link.fast_start_time = kNever;
    context_.transport.set_heartbeat_interval(link.peer, kIdleHeartbeatInterval);
  }
  const bool is_probing = !context_.throttle.is_on() && !context_.shedder.is_shedding() &&
                          (is_in_use || context_.forest->is_neighbor_preferred(site));
  if (std::exchange(link.is_probing, is_probing) != is_probing) context_.transport.set_probing(link.peer, is_probing);
}

void NeighborTable::report_path(TimePoint now, SiteId site, Neighbor& neighbor) {
  const Link& link = neighbor.link;
  const PathStatus path = context_.transport.get_path_status(link.peer);
  if (link.is_probing) path_seeds_[site] = path.seed;
  context_.forest->set_neighbor_path(
      now, site,
      {.one_way_delay = path.one_way_delay,
       .repair_delay = path.repair_delay,
       .capacity = path.capacity,
       .wire_overhead = path.wire_overhead,
       .last_receive_time = std::max(
           path.last_receive_time,
           std::min(now,
                    std::max(link.grace_end_time, path.last_receive_time + context_.failure_detector.get_allowance()))),
       .inbound_delay = path.inbound_delay,
       .loss_ratio = path.loss_ratio,
       .last_packet_time = path.last_receive_time,
       .is_following_sibling = neighbor.sessions.at(link.peer).peer_health.follows_sibling});
  // The Forest learns of an idle link's timeout without waiting for the next periodic poll.
  if (const TimePoint timeout_time = path.last_receive_time + kIdleSilenceTimeout; now < timeout_time)
    neighbor.next_poll_time = std::min(neighbor.next_poll_time, timeout_time);
}

void NeighborTable::send_forest_state(TimePoint now, SiteId site, Topic topic, ByteSpan value, bool is_urgent) {
  const PeerId peer = get_link_peer(site);
  if (peer == PeerId::kNone) return;
  const ForestEnvelope envelope{.sender_term = context_.role.term,
                                .receiver_term = neighbors_.at(site).link.term,
                                .message = {value.begin(), value.end()}};
  context_.send_state(now, peer, topic, envelope, is_urgent);
  if (!is_urgent || topic != Topic::kForestPeering || context_.throttle.is_on() ||
      mirror_budget_.get_backlog(now) > kMirrorBurstTime)
    return;
  const BitRate mirror_rate = context_.config.uplink_capacity * kMirrorUplinkShare;
  for (const PeerId standby : std::views::keys(neighbors_.at(site).sessions)) {
    if (standby == peer) continue;
    context_.send_state(now, standby, topic, envelope, false);
    mirror_budget_.add_cost(now, mirror_rate.get_transfer_time(kMirrorWireSize));
  }
}

void NeighborTable::set_dialed_sites(TimePoint now, std::set<SiteId> sites) {
  for (const SiteId site : std::exchange(dialed_sites_, std::move(sites))) {
    if (!is_site_dialed(site)) disconnect_site(now, site);
  }
}

void NeighborTable::disconnect_site(TimePoint now, SiteId site) {
  const auto entry = neighbors_.find(site);
  if (entry == neighbors_.end()) return;
  const auto session_peers = std::views::keys(entry->second.sessions);
  for (const PeerId peer : std::vector<PeerId>(session_peers.begin(), session_peers.end())) {
    context_.transport.disconnect_peer(now, peer);
  }
}

PeerId NeighborTable::get_link_peer(SiteId site) const {
  const auto entry = neighbors_.find(site);
  return entry == neighbors_.end() ? PeerId::kNone : entry->second.link.peer;
}

PeerId NeighborTable::find_active_gateway(SiteId site) const {
  const auto entry = neighbors_.find(site);
  return entry == neighbors_.end() ? PeerId::kNone : select_active_gateway(entry->second);
}

bool NeighborTable::is_gateway_active(PeerId peer) const {
  return neighbors_.at(context_.peers.at(peer).site).sessions.at(peer).role.is_active;
}

void NeighborTable::announce_declined_takeover(TimePoint now, bool declines_takeover) {
  if (!std::exchange(declines_takeover_, declines_takeover) && !declines_takeover) return;
  for (Neighbor& neighbor : std::views::values(neighbors_)) {
    for (auto& [peer, session] : neighbor.sessions) {
      if (std::exchange(session.own_health.declines_takeover, declines_takeover) != declines_takeover)
        context_.send_state(now, peer, Topic::kPathHealth, session.own_health);
    }
  }
}

bool NeighborTable::is_takeover_declined(PeerId peer) const {
  return neighbors_.at(context_.peers.at(peer).site).sessions.at(peer).peer_health.declines_takeover;
}

std::optional<LinkStatus> NeighborTable::get_link_status(TimePoint now, SiteId site) const {
  const auto entry = neighbors_.find(site);
  if (entry == neighbors_.end()) return std::nullopt;
  const Neighbor& neighbor = entry->second;
  const PeerId peer = context_.forest ? neighbor.link.peer : select_active_gateway(neighbor);
  if (peer == PeerId::kNone) return std::nullopt;
  const PathStatus path = context_.transport.get_path_status(peer);
  // An idle link stays open until kIdleLinkTimeout, but after two missed heartbeats it no longer shows that the site is
  // up.
  if (context_.forest && context_.failure_detector.is_silent(now, peer, kIdleHeartbeatInterval + kIdleSilenceTimeout))
    return std::nullopt;
  const PeerClock* clock = context_.transport.find_peer_clock(peer);
  return LinkStatus{.gateway_index = neighbor.sessions.at(peer).gateway_index,
                    .address = path.address,
                    .one_way_delay = path.one_way_delay,
                    .queue_delay = path.queue_delay,
                    .capacity = path.capacity,
                    .loss_ratio = static_cast<float>(path.loss_ratio),
                    .clock_error = clock != nullptr ? clock->get_absolute_error_bound(now) : kMaxClockError,
                    .is_in_use = neighbor.link.fast_start_time != kNever,
                    .loss_counts = path.loss_counts};
}

bool NeighborTable::is_following_sibling(SiteId site) const {
  const PeerId peer = find_active_gateway(site);
  return peer != PeerId::kNone && neighbors_.at(site).sessions.at(peer).peer_health.follows_sibling;
}

std::vector<SiteId> NeighborTable::get_connected_sites() const {
  const auto sites = std::views::keys(neighbors_);
  return {sites.begin(), sites.end()};
}

std::vector<SiteId> NeighborTable::get_linked_sites() const {
  std::vector<SiteId> sites;
  for (const auto& [site, neighbor] : neighbors_) {
    if (neighbor.link.peer != PeerId::kNone) sites.push_back(site);
  }
  return sites;
}

std::vector<SiteId> NeighborTable::get_reached_sites(TimePoint now) const {
  std::vector<SiteId> sites;
  for (const auto& [site, neighbor] : neighbors_) {
    if (neighbor.link.peer == PeerId::kNone) {
      const PeerId peer = select_active_gateway(neighbor);
      const TimePoint oldest_time =
          std::max(neighbor.link_close_time, now - kIdleLinkTimeout - context_.failure_detector.get_allowance());
      if (peer == PeerId::kNone || context_.transport.get_acknowledged_send_time(peer) < oldest_time) continue;
    }
    sites.push_back(site);
  }
  return sites;
}

std::vector<ReplicatedPath> NeighborTable::save_paths() const {
  std::vector<ReplicatedPath> paths;
  for (const SiteId site : get_linked_sites()) {
    const auto seed = path_seeds_.find(site);
    paths.push_back({.site = site, .seed = seed == path_seeds_.end() ? std::nullopt : std::optional(seed->second)});
  }
  return paths;
}

void NeighborTable::continue_term(uint64_t term, TimePoint start_time) {
  predecessor_term_ = term;
  for (Neighbor& neighbor : std::views::values(neighbors_)) {
    for (Session& session : std::views::values(neighbor.sessions)) {
      // The replica has newer bids than these, since only urgent changes are mirrored.
      if (session.envelope_time < start_time) session.forest_messages.clear();
    }
  }
}

void NeighborTable::load_paths(const std::vector<ReplicatedPath>& paths) {
  for (const ReplicatedPath& path : paths) {
    if (path.seed && (neighbors_.contains(path.site) || path_seeds_.contains(path.site)))
      path_seeds_[path.site] = *path.seed;
  }
}

}  // namespace viewcast
