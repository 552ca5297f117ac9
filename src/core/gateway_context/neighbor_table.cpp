#include "core/gateway_context/neighbor_table.h"

#include <algorithm>
#include <ranges>

#include "core/base/error.h"
#include "core/clock/peer_clock.h"
#include "core/gateway_context/remote_gateway_selection.h"

namespace viewcast {
namespace {

constexpr Duration kFastPollInterval = 20ms;
constexpr Duration kIdlePollInterval = 400ms;

// Fast heartbeats outlast the use of a link, because the peer learns of its end a one-way delay later.
constexpr Duration kFastHeartbeatLinger = 500ms;
// A failed path is tried often, so that its return is noticed soon, until its session times out.
constexpr Duration kFailedHeartbeatInterval = 100ms;

// Mirrored messages only save a round trip in a crash, so those beyond this share of the uplink are left out.
constexpr double kMirrorUplinkShare = 0.005;
constexpr Duration kMirrorBurstTime = 2s;
constexpr double kMirrorWireSize = 250;  // A typical delta, with its headers.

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
  RemoteSite& neighbor = neighbors_.at(site);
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
  RemoteSite& neighbor = neighbors_.at(site);
  RemoteSession& session = neighbor.sessions.at(peer);
  if (topic == Topic::kGatewayRole) {
    session.role = context_.parse_message<GatewayRole>(bytes).value_or(session.role);
    session.claim_time = now;
    session.conflict_term = 0;
    session.advantage_start_time = kNever;
    if (neighbor.link.peer != peer) context_.transport.set_heartbeat_interval(peer, kStandbyLinkHeartbeatInterval);
  } else if (const auto health = context_.parse_message<PathHealth>(bytes)) {
    session.peer_health = *health;
    session.health_time = now;
    session.conflict_start_time = health->reached_camera_count ? std::min(session.conflict_start_time, now) : kNever;
    if (health->is_receiving) session.is_failure_reported = false;
    lost_claimant_term_ = std::max(lost_claimant_term_, health->lost_claimant_term);
  }
  update_link(now, site, neighbor);
}

void NeighborTable::receive_envelope(TimePoint now, PeerId peer, Topic topic, ForestEnvelope envelope) {
  const SiteId site = context_.peers.at(peer).site;
  RemoteSite& neighbor = neighbors_.at(site);
  RemoteSession& session = neighbor.sessions.at(peer);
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
  claims_.clear_claims();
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
      context_.transport.get_admissible_downlink_capacity());
  for (auto& [site, neighbor] : neighbors_) {
    if (neighbor.link.peer != PeerId::kNone) update_link_activity(now, site, neighbor);
    // Without a link, polling is what notices that the peer is reachable again.
    const bool is_fast = neighbor.link.peer == PeerId::kNone || neighbor.link.fast_start_time != kNever;
    if (!is_fast && now < neighbor.next_poll_time) continue;
    neighbor.next_poll_time = now + kIdlePollInterval;
    update_link(now, site, neighbor);
    if (neighbor.link.peer != PeerId::kNone) report_path(now, site, neighbor);
  }
}

// Returns whether both sides receive each other's packets and have room for a link, and tells the peer of any change on
// this side.
bool NeighborTable::check_path_health(TimePoint now, SiteId site, RemoteSite& neighbor, PeerId peer) {
  RemoteSession& session = neighbor.sessions.at(peer);
  const SiteLink& link = neighbor.link;
  Duration timeout = session.own_health.is_receiving ? kIdleLinkTimeout : kFastLinkTimeout;
  if (link.peer == peer && now > link.fast_start_time + kFastLinkTimeout && now < link.fast_end_time)
    timeout = check_other_gateways(context_, now, neighbor) ? kReplacementTimeout : kFastLinkTimeout;
  const PathHealth& peer_health = session.peer_health;
  const bool is_below_link_limit = link.peer != PeerId::kNone ||
                                   link_count_ < context_.config.planned_link_count + kMaxExtraLinkCount ||
                                   is_site_dialed(site);
  const PathHealth health{.is_receiving = !context_.failure_detector.is_silent(now, peer, timeout),
                          .is_full = !is_below_link_limit && !peer_health.needs_link,
                          .needs_link = peer_health.is_full && has_few_links(),
                          .lost_claimant_term = session.conflict_term,
                          .unreached_client_kind_count = unreached_client_kind_count_,
                          .reached_client_count = reached_client_count_,
                          .reached_camera_count = reached_camera_count_,
                          .conflicting_claims = claims_.list_conflicting_claims(site),
                          .superseded_claims = claims_.list_superseded_claims(peer, session),
                          .is_cpu_full = context_.is_cpu_full()};
  if (std::exchange(session.own_health, health) != health) context_.send_state(now, peer, Topic::kPathHealth, health);
  return health.is_receiving && !health.is_full && peer_health.is_receiving && !peer_health.is_full;
}

void NeighborTable::update_link(TimePoint now, SiteId site, RemoteSite& neighbor) {
  if (!context_.forest) return;
  detect_split_brain(context_, now, neighbor);
  const PeerId peer = select_active_gateway(context_, neighbor);
  notify_unselected_gateways(context_, now, neighbor, peer);
  claims_.remove_claim(site);
  context_.cpu_full_sites.erase(site);
  if (peer != PeerId::kNone && neighbor.sessions.at(peer).peer_health.is_cpu_full &&
      !context_.failure_detector.is_silent(now, peer, kIdleSilenceTimeout))
    context_.cpu_full_sites.insert(site);
  if (peer == PeerId::kNone || !check_path_health(now, site, neighbor, peer) ||
      !claims_.check_claim(now, site, neighbor.sessions.at(peer))) {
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

void NeighborTable::open_link(TimePoint now, SiteId site, RemoteSite& neighbor, PeerId peer) {
  const RemoteSession& session = neighbor.sessions.at(peer);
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

void NeighborTable::close_link(RemoteSite& neighbor, bool is_peer_draining) {
  const PeerId peer = std::exchange(neighbor.link, {}).peer;
  if (peer == PeerId::kNone) return;
  VIEWCAST_ASSERT(link_count_ > 0);
  --link_count_;
  if (neighbor.sessions.contains(peer)) {
    context_.transport.set_probing(peer, false);
    const RemoteSession& session = neighbor.sessions.at(peer);
    const bool has_failed = context_.forest && session.role.is_active && !session.peer_health.is_full;
    context_.transport.set_heartbeat_interval(peer,
                                              has_failed ? kFailedHeartbeatInterval : kStandbyLinkHeartbeatInterval);
  }
  listener_.on_link_down(peer, neighbor.sessions.contains(peer) && !is_peer_draining);
}

void NeighborTable::update_link_activity(TimePoint now, SiteId site, RemoteSite& neighbor) {
  SiteLink& link = neighbor.link;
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

void NeighborTable::report_path(TimePoint now, SiteId site, RemoteSite& neighbor) {
  const SiteLink& link = neighbor.link;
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

PeerId NeighborTable::find_active_gateway(SiteId site) const {
  const auto entry = neighbors_.find(site);
  return entry == neighbors_.end() ? PeerId::kNone : select_active_gateway(context_, entry->second);
}

bool NeighborTable::is_gateway_active(PeerId peer) const {
  return neighbors_.at(context_.peers.at(peer).site).sessions.at(peer).role.is_active;
}

void NeighborTable::announce_declined_takeover(TimePoint now, bool declines_takeover) {
  if (!std::exchange(declines_takeover_, declines_takeover) && !declines_takeover) return;
  for (RemoteSite& neighbor : std::views::values(neighbors_)) {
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
  const RemoteSite& neighbor = entry->second;
  const PeerId peer = context_.forest ? neighbor.link.peer : select_active_gateway(context_, neighbor);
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
      const PeerId peer = select_active_gateway(context_, neighbor);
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
  for (RemoteSite& neighbor : std::views::values(neighbors_)) {
    for (RemoteSession& session : std::views::values(neighbor.sessions)) {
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
