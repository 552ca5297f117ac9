#include "core/failover/reachability_monitor.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 20ms;
// A viewer may be blank for 1 s. Moving the farthest parent to the successor takes up to 450 ms of that, which leaves
// kClientTimeout, kConfirmationTime and a few polls.
constexpr Duration kClientTimeout = 200ms;
constexpr Duration kConfirmationTime = 220ms;
constexpr Duration kClientPingInterval = 40ms;
constexpr Duration kSitePingInterval = 80ms;
constexpr Duration kSiteTimeout = kSitePingInterval * 5 / 2;
// When a fault of the whole site ends, the replies to the two gateways are at most a ping interval and a few polls
// apart.
constexpr Duration kSiteConfirmationTime = 2 * kSitePingInterval;
constexpr Duration kNearestSearchInterval = 1s;
// A standby's heartbeat to another site is acknowledged by that site's next one. Each takes up to 1.2 s and a delay.
constexpr Duration kIdleSiteTimeout = 3200ms;
// A client's sessions to two gateways may open this far apart, if handshake packets are lost or rate-limited.
constexpr Duration kMaxConnectionSkew = 2s;
// Outlasts the other site's takeover, and the redial of its active gateway after an outage.
constexpr Duration kStandbyPathConfirmationTime = 4s;
constexpr Duration kStandbyReplyTimeout = 1s;
// Of a large audience.
constexpr size_t kPingedViewerCount = 8;
// A standby's heartbeat, the viewer's next one, and the loss of either.
constexpr Duration kUnpingedViewerTimeout = 4 * kClientHeartbeatInterval;
// The first entry of Reachability::sites if the gateway reaches an edge.
constexpr SiteId kAnyEdge = SiteId::kNone;

bool reaches_edge(const Reachability& reachability) {
  return !reachability.sites.empty() && reachability.sites.front() == kAnyEdge;
}

std::span<const SiteId> get_gateway_sites(const Reachability& reachability) {
  return std::span(reachability.sites).subspan(reaches_edge(reachability) ? 1 : 0);
}

bool are_similar_counts(uint64_t first_count, uint64_t second_count) {
  const auto [min_count, max_count] = std::minmax(first_count, second_count);
  return min_count >= kLargeAudienceSize || min_count * 4 > max_count * 3;
}

void count_client(Reachability& reachability, bool is_camera) {
  ++(is_camera ? reachability.camera_count : reachability.viewer_count);
}

}  // namespace

bool is_better_reachability(const Reachability& reachability, const Reachability& other) {
  const auto get_order = [](const Reachability& value) {
    const int kind_count =
        (value.reaches_other_sites ? 1 : 0) + (value.camera_count > 0 ? 1 : 0) + (value.viewer_count > 0 ? 1 : 0);
    return std::tuple(kind_count, value.reaches_other_sites, uint64_t{value.camera_count} + value.viewer_count);
  };
  return get_order(reachability) > get_order(other);
}

void ReachabilityMonitor::Evidence::record_acknowledgement(TimePoint now, TimePoint acknowledged_send_time) {
  if (acknowledged_send_time > send_time) *this = {.send_time = acknowledged_send_time, .acknowledgement_time = now};
}

ReachabilityMonitor::ReachabilityMonitor(GatewayContext& context, const NeighborTable& neighbors)
    : context_(context),
      neighbors_(neighbors),
      missing_sites_(context, neighbors),
      poll_timer_(kPollInterval),
      site_timer_(kSitePingInterval),
      nearest_search_timer_(kNearestSearchInterval),
      nearest_ping_timer_(kSitePingInterval),
      knows_other_site_(!std::ranges::all_of(context.config.peers, &PeerSiteConfig::is_sibling)) {}

void ReachabilityMonitor::add_peer(TimePoint now, PeerId peer) {
  const Peer& entry = context_.peers.at(peer);
  if (entry.is_edge()) {
    edges_[peer] = {.connect_time = now};
  } else if (entry.is_client()) {
    clients_[peer] = {.is_camera = entry.kind == PeerKind::kCamera,
                      .is_guest = entry.identity.limits != ViewerLimits{},
                      .connect_time = now};
    if (clients_[peer].is_counted_viewer()) ++viewer_count_;
  }
  if (entry.kind == PeerKind::kRemoteGateway) {
    remote_gateways_.push_back(peer);
    reconnect_time_ = std::min(reconnect_time_, now);
  }
  knows_other_site_ |= !remote_gateways_.empty();
}

void ReachabilityMonitor::remove_peer(PeerId peer) {
  if (const auto client = clients_.extract(peer); client && client.mapped().is_counted_viewer()) --viewer_count_;
  edges_.erase(peer);
  if (std::erase(remote_gateways_, peer) > 0 && remote_gateways_.empty()) reconnect_time_ = kNever;
  if (peer == nearest_gateway_) nearest_gateway_ = PeerId::kNone;
  if (peer == second_nearest_gateway_) second_nearest_gateway_ = PeerId::kNone;
}

void ReachabilityMonitor::advance(TimePoint now, const std::optional<Reachability>& active_reachability,
                                  bool has_declining_standbys) {
  has_declining_standbys_ = has_declining_standbys;
  is_replacement_due_ = false;
  if (!poll_timer_.poll_expiry(now)) return;
  ping_nearest_gateway(now);
  missing_sites_.advance(now, active_reachability ? get_gateway_sites(*active_reachability) : std::span<const SiteId>(),
                         remote_gateways_);
  declines_takeover_ = check_missing_clients(now, active_reachability);
  compare_reachability(now, active_reachability);
  if (!reachability_ || reachability_->camera_count > 0) camera_reach_time_ = now;
  if (!reachability_ || reachability_->viewer_count > 0) viewer_reach_time_ = now;
  if (!reachability_ || reachability_->reaches_other_sites) site_reach_time_ = now;
  if (!context_.is_serving()) return reachability_.reset();
  // A new active gateway's first packets to other sites are still on their way.
  if (!reachability_) site_evidence_.acknowledgement_time = now;
  reachability_ = measure_clients(now);
  reachability_->reaches_other_sites = check_other_sites(now);
  std::ranges::copy(neighbors_.get_reached_sites(now), std::back_inserter(reachability_->sites));
  if (reachability_->reaches_other_sites) return;
  isolation_time_ = now;
  if (has_declining_standbys_ &&
      std::ranges::none_of(remote_gateways_, [&](PeerId peer) { return has_recent_reply(now, peer, kSiteTimeout); }))
    wait_start_time_ = now;
}

bool ReachabilityMonitor::is_isolated(TimePoint now) const {
  return knows_other_site_ && reachability_ && !reachability_->reaches_other_sites &&
         now >= site_reach_time_ + kConfirmationTime;
}

uint8_t ReachabilityMonitor::count_unreached_client_kinds(TimePoint now) const {
  const TimePoint oldest_time = now - (2 * kClientPingInterval);
  return (camera_reach_time_ < oldest_time ? 1 : 0) + (viewer_reach_time_ < oldest_time ? 1 : 0);
}

void ReachabilityMonitor::compare_reachability(TimePoint now, const std::optional<Reachability>& active_reachability) {
  const auto is_better_than = [&](Reachability own, const Reachability& other) {
    if (has_large_audience() && are_similar_counts(own.viewer_count, other.viewer_count))
      own.viewer_count = other.viewer_count;
    const bool adds_edge = reaches_edge(own) && !reaches_edge(other) && reaches_all_sites(now, other.sites);
    return missing_sites_.reaches_more_sites() || adds_edge ? !is_better_reachability(other, own)
                                                            : is_better_reachability(own, other);
  };
  const bool may_be_better = active_reachability && is_better_than(estimate_upper_bound(now), *active_reachability);
  if (may_be_better && !is_comparing_) {
    // Heartbeats go on acknowledging packets that were sent before a fault.
    comparison_start_time_ = now;
    site_timer_.expire_now();
    for (Client& client : std::views::values(clients_)) client.evidence = {.send_time = now - 1us};
    for (Client& edge : std::views::values(edges_)) edge.evidence = {.send_time = now - 1us};
  }
  is_comparing_ = may_be_better;
  if (!may_be_better) {
    better_since_time_ = standby_reply_start_time_ = kNever;
    return;
  }
  Reachability measured = measure_clients(now);
  // An advantage in clients does not wait for the round trip to another site.
  measured.reaches_other_sites = active_reachability->reaches_other_sites
                                     ? has_acknowledged_heartbeat(now)
                                     : check_other_sites(now) && now - kMaxConnectionSkew >= reconnect_time_;
  const bool has_only_standby_path =
      !measured.reaches_other_sites && !active_reachability->reaches_other_sites && has_standby_path(now);
  standby_reply_start_time_ = has_only_standby_path ? std::min(standby_reply_start_time_, now) : kNever;
  const bool is_better = now >= standby_reply_start_time_ + kStandbyPathConfirmationTime
                             ? !is_better_reachability(*active_reachability, measured)
                             : is_better_than(measured, *active_reachability);
  better_since_time_ = is_better ? std::min(better_since_time_, now) : kNever;
  is_replacement_due_ =
      now >= better_since_time_ + (measured.reaches_other_sites && !active_reachability->reaches_other_sites
                                       ? kSiteConfirmationTime
                                       : kConfirmationTime);
  if (is_replacement_due_ && !active_reachability->reaches_other_sites) wait_start_time_ = now;
}

// Returns whether this standby declines a takeover: it receives from no client at all, or has lacked the active
// gateway's cameras or its viewers for longer than a stall or a handshake explains.
bool ReachabilityMonitor::check_missing_clients(TimePoint now, const std::optional<Reachability>& active_reachability) {
  if (!active_reachability) {
    missing_kind_start_time_ = kNever;
    return false;
  }
  Reachability reached;
  bool has_any_client_packet = false;
  for (const auto& [peer, client] : clients_) {
    if (!has_recent_client_packet(now, peer)) continue;
    has_any_client_packet = true;
    if (!client.is_guest) count_client(reached, client.is_camera);
  }
  const bool lacks_cameras = active_reachability->camera_count > 0 && reached.camera_count == 0;
  const bool lacks_viewers = active_reachability->viewer_count > 0 && reached.viewer_count == 0;
  missing_kind_start_time_ = lacks_cameras || lacks_viewers ? std::min(missing_kind_start_time_, now) : kNever;
  return get_gateway_sites(*active_reachability).size() <= 1 &&
         ((lacks_cameras && lacks_viewers && !has_any_client_packet) ||
          now >= missing_kind_start_time_ + kMaxConnectionSkew);
}

bool ReachabilityMonitor::has_recent_reply(TimePoint now, PeerId peer, Duration timeout) const {
  return context_.transport.get_acknowledged_send_time(peer) >
         now - context_.transport.get_path_status(peer).round_trip_time - timeout;
}

// Together with this site's own timeouts, this outlasts a takeover at the site of `peer` and its announcement.
Duration ReachabilityMonitor::get_remote_takeover_time(PeerId peer) const {
  return (2 * context_.transport.get_path_status(peer).round_trip_time) + kSiteTimeout + (3 * kSitePingInterval);
}

bool ReachabilityMonitor::has_acknowledged_heartbeat(TimePoint now) const {
  return std::ranges::any_of(remote_gateways_, [&](PeerId peer) {
    return neighbors_.is_gateway_active(peer) &&
           context_.transport.get_acknowledged_send_time(peer) > std::max(now - kIdleSiteTimeout, isolation_time_);
  });
}

// Whether a reply of the remote gateway `peer` counts as reaching its site.
bool ReachabilityMonitor::is_site_representative(TimePoint now, PeerId peer) const {
  if (neighbors_.is_gateway_active(peer)) return true;
  const SiteId site = context_.peers.at(peer).site;
  const bool is_remote_site_first =
      context_.site < site ? has_declining_standbys_ : !neighbors_.is_takeover_declined(peer);
  if (!context_.is_serving() || !is_remote_site_first) return false;
  // After an outage or simultaneous takeovers, the other site's active gateway may be silent or unknown.
  if (now < wait_start_time_ + get_remote_takeover_time(peer)) return true;
  const PeerId active_peer = neighbors_.find_active_gateway(site);
  return active_peer != PeerId::kNone &&
         now < context_.transport.get_acknowledged_send_time(active_peer) + get_remote_takeover_time(active_peer);
}

bool ReachabilityMonitor::has_recent_client_packet(TimePoint now, PeerId peer) const {
  return now - context_.transport.get_last_receive_time(peer) < kClientHeartbeatInterval * 5 / 2;
}

bool ReachabilityMonitor::reaches_all_sites(TimePoint now, std::span<const SiteId> sites) const {
  return std::ranges::all_of(sites, [&](SiteId site) {
    const PeerId peer = neighbors_.find_active_gateway(site);
    return peer != PeerId::kNone && context_.transport.get_acknowledged_send_time(peer) > now - kIdleSiteTimeout;
  });
}

Reachability ReachabilityMonitor::estimate_upper_bound(TimePoint now) const {
  Reachability bound{.reaches_other_sites = !remote_gateways_.empty()};
  const auto has_recent_packet = [&](const auto& edge) {
    return has_recent_client_packet(now, edge.first) && now >= edge.second.connect_time + kMaxConnectionSkew;
  };
  if (std::ranges::any_of(edges_, has_recent_packet)) bound.sites = {kAnyEdge};
  for (const auto& [peer, client] : clients_) {
    if (!client.is_guest && has_recent_client_packet(now, peer) && now >= client.connect_time + kMaxConnectionSkew)
      count_client(bound, client.is_camera);
  }
  return bound;
}

Reachability ReachabilityMonitor::measure_clients(TimePoint now) {
  Reachability reachability;
  size_t pinged_viewer_count = 0;
  uint32_t unpinged_viewer_count = 0;
  bool has_recent_acknowledgement = false;
  for (auto& [peer, client] : clients_) {
    if (client.is_guest || (is_comparing_ && now < client.connect_time + kMaxConnectionSkew)) continue;
    if (!client.is_camera && has_large_audience() && pinged_viewer_count == kPingedViewerCount) {
      const TimePoint send_time = context_.transport.get_acknowledged_send_time(peer);
      has_recent_acknowledgement |= !is_comparing_ && now < send_time + kClientTimeout + get_allowance();
      if (now < send_time + kUnpingedViewerTimeout + get_allowance()) ++unpinged_viewer_count;
      continue;
    }
    const bool is_reached = check_client(now, peer, client);
    if (is_reached) count_client(reachability, client.is_camera);
    // A viewer that has left gives its part to the next one.
    if (!client.is_camera && (is_reached || has_recent_client_packet(now, peer))) ++pinged_viewer_count;
  }
  if (reachability.viewer_count > 0 || has_recent_acknowledgement) reachability.viewer_count += unpinged_viewer_count;
  if (check_edges(now)) reachability.sites = {kAnyEdge};
  return reachability;
}

// Returns whether any edge is reached. The edges after the first that is are not pinged.
bool ReachabilityMonitor::check_edges(TimePoint now) {
  for (auto& [peer, edge] : edges_) {
    if (is_comparing_ && now < edge.connect_time + kMaxConnectionSkew) continue;
    if (check_client(now, peer, edge)) return true;
  }
  return false;
}

// Returns whether the client is reached, and pings it so that the reply arrives before it would not be.
bool ReachabilityMonitor::check_client(TimePoint now, PeerId peer, Client& client) {
  client.evidence.record_acknowledgement(now, context_.transport.get_acknowledged_send_time(peer));
  // A standby needs replies twice as often, so that it is rarely the better one by chance on a lossy path.
  const Duration timeout = is_comparing_ ? kClientTimeout / 2 : kClientTimeout;
  const TimePoint expiry_time = client.evidence.acknowledgement_time + timeout;
  const Duration round_trip_time = context_.transport.get_path_status(peer).round_trip_time;
  if (now >= std::max(expiry_time - round_trip_time - kClientPingInterval, client.ping_time + kClientPingInterval)) {
    client.ping_time = now;
    context_.transport.request_acknowledgement(now, peer);
  }
  return now < expiry_time + get_allowance();
}

// Whether only remote standbys reply to the comparison's pings; on a congested line, active gateways reply as late as
// they do. False if this gateway has been active and isolated since it last reached a site, so that siblings do not
// replace each other in turn.
bool ReachabilityMonitor::has_standby_path(TimePoint now) const {
  auto replying_peers = remote_gateways_ | std::views::filter([&](PeerId peer) {
                          return has_recent_reply(now, peer, kStandbyReplyTimeout);
                        });
  return site_evidence_.send_time >= isolation_time_ && !replying_peers.empty() &&
         std::ranges::none_of(replying_peers, [this](PeerId peer) { return neighbors_.is_gateway_active(peer); });
}

void ReachabilityMonitor::ping_nearest_gateway(TimePoint now) {
  if (nearest_gateway_ != PeerId::kNone && !is_site_representative(now, nearest_gateway_))
    nearest_search_timer_.expire_now();
  if (nearest_search_timer_.poll_expiry(now)) select_nearest_gateway(now);
  if (nearest_gateway_ == PeerId::kNone) return;
  record_site_acknowledgement(now, context_.transport.get_acknowledged_send_time(nearest_gateway_));
  // From a nearby site, the reply to a ping on demand arrives before the timeout.
  const bool is_needed = nearest_round_trip_time_ > kSitePingInterval ||
                         (reachability_ && now >= site_evidence_.acknowledgement_time + kSitePingInterval);
  if (!is_needed || !nearest_ping_timer_.poll_expiry(now)) return;
  context_.transport.request_acknowledgement(now, nearest_gateway_);
  if (reachability_ && nearest_round_trip_time_ > kSitePingInterval && second_nearest_gateway_ != PeerId::kNone)
    context_.transport.request_acknowledgement(now, second_nearest_gateway_);
}

void ReachabilityMonitor::select_nearest_gateway(TimePoint now) {
  const auto find_nearest_gateway = [&](SiteId excluded_site) {
    std::pair<Duration, PeerId> nearest(kIdleSiteTimeout, PeerId::kNone);
    for (const PeerId peer : remote_gateways_) {
      if (context_.peers.at(peer).site == excluded_site || !is_site_representative(now, peer) ||
          now > context_.transport.get_acknowledged_send_time(peer) + kIdleSiteTimeout)
        continue;
      nearest = std::min(nearest, {context_.transport.get_path_status(peer).round_trip_time, peer});
    }
    return nearest;
  };
  std::tie(nearest_round_trip_time_, nearest_gateway_) = find_nearest_gateway(SiteId::kNone);
  if (nearest_gateway_ == PeerId::kNone) return;
  const auto [round_trip_time, peer] = find_nearest_gateway(context_.peers.at(nearest_gateway_).site);
  second_nearest_gateway_ = round_trip_time > kSiteConfirmationTime ? peer : PeerId::kNone;
}

// A distant site's acknowledgement counts from when the nearest site would have sent it, so that it hides no fault.
void ReachabilityMonitor::record_site_acknowledgement(TimePoint now, TimePoint send_time) {
  site_evidence_.record_acknowledgement(std::min(now, send_time + nearest_round_trip_time_ + kSitePingInterval),
                                        send_time);
}

bool ReachabilityMonitor::check_other_sites(TimePoint now) {
  const auto is_reached = [&] { return now < site_evidence_.acknowledgement_time + kSiteTimeout; };
  const bool is_ping_due = site_timer_.poll_expiry(now);
  if (!is_ping_due && is_reached()) return true;
  Transport& transport = context_.transport;
  for (const PeerId peer : remote_gateways_) {
    const TimePoint send_time = transport.get_acknowledged_send_time(peer);
    if (send_time >= comparison_start_time_ && is_site_representative(now, peer))
      record_site_acknowledgement(now, send_time);
  }
  if (is_ping_due && (is_comparing_ || !is_reached())) {
    for (const PeerId peer : remote_gateways_) transport.request_acknowledgement(now, peer);
  }
  return now < site_evidence_.acknowledgement_time + kSiteTimeout + get_allowance();
}

}  // namespace viewcast
