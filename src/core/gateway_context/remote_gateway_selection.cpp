#include "core/gateway_context/remote_gateway_selection.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

// Terms restart with a site's last gateway, so a claim yields to any claim that arrived this long after it fell silent.
constexpr Duration kSupersedeMargin = 150ms;
// Two gateways report the arrival or the loss of one client less than this far apart.
constexpr Duration kClientCountConfirmationTime = 220ms;

bool has_higher_client_count(const PathHealth& health, const PathHealth& other) {
  return health.unreached_client_kind_count == other.unreached_client_kind_count && other.reached_client_count &&
         health.reached_client_count > other.reached_client_count;
}

void ping_gateway(GatewayContext& context, TimePoint now, RemoteSite& neighbor, PeerId peer) {
  context.transport.request_acknowledgement(now, peer);
  neighbor.next_ping_time = now + kFastHeartbeatInterval;
}

}  // namespace

PeerId select_active_gateway(const GatewayContext& context, const RemoteSite& neighbor) {
  TimePoint newest_claim_time = kDistantPast;
  for (const RemoteSession& session : std::views::values(neighbor.sessions)) {
    if (session.role.is_active) newest_claim_time = std::max(newest_claim_time, session.claim_time);
  }
  PeerId best_peer = PeerId::kNone;
  const RemoteSession* best = nullptr;
  for (const auto& [peer, session] : neighbor.sessions) {
    if (!session.role.is_active) continue;
    if (context.transport.get_last_receive_time(peer) + kSupersedeMargin < newest_claim_time) continue;
    // Of two sessions with one identity and term, the later one is the restarted process.
    if (best != nullptr && outranks_claim(best->role, best->gateway_index, session.role, session.gateway_index))
      continue;
    best_peer = peer;
    best = &session;
  }
  return best_peer;
}

void detect_split_brain(GatewayContext& context, TimePoint now, RemoteSite& neighbor) {
  const PeerId followed_peer = select_active_gateway(context, neighbor);
  if (followed_peer == PeerId::kNone) return;
  RemoteSession& followed = neighbor.sessions.at(followed_peer);
  const SiteLink& link = neighbor.link;
  const bool is_fast =
      link.peer == followed_peer && now > link.fast_start_time + kLinkMoveTimeout && now < link.fast_end_time;
  const bool is_ping_due = now >= neighbor.next_ping_time;
  for (auto& [peer, claimant] : neighbor.sessions) {
    if (peer == followed_peer || !claimant.role.is_active) continue;
    claimant.conflict_term = std::max({claimant.conflict_term, claimant.role.term, followed.role.term});
    const TimePoint receive_time = context.transport.get_last_receive_time(peer);
    if (receive_time < followed.claim_time || context.failure_detector.is_silent(now, peer, kIdleLinkTimeout)) continue;
    const TimePoint silence_start_time = context.transport.get_last_receive_time(followed_peer);
    if (receive_time > silence_start_time + (is_fast ? kLinkMoveTimeout : kIdleLinkTimeout)) claimant.claim_time = now;
    claimant.advantage_start_time = has_higher_client_count(claimant.peer_health, followed.peer_health)
                                        ? std::min(claimant.advantage_start_time, now)
                                        : kNever;
    const TimePoint confirmation_time = claimant.advantage_start_time + kClientCountConfirmationTime;
    if (now < confirmation_time) neighbor.next_poll_time = std::min(neighbor.next_poll_time, confirmation_time);
    const bool reaches_more_clients = now >= confirmation_time || claimant.peer_health.unreached_client_kind_count <
                                                                      followed.peer_health.unreached_client_kind_count;
    // Reported once for each failure, since two sites that each lack a different claimant would raise the terms
    // forever.
    const bool is_only_receiver = !followed.peer_health.is_receiving && claimant.peer_health.is_receiving &&
                                  context.transport.get_acknowledged_send_time(peer) >
                                      context.transport.get_acknowledged_send_time(followed_peer) + kLinkMoveTimeout &&
                                  !std::exchange(followed.is_failure_reported, true);
    if ((reaches_more_clients || is_only_receiver) &&
        std::exchange(claimant.own_health.lost_claimant_term, claimant.conflict_term) != claimant.conflict_term)
      context.send_state(now, peer, Topic::kPathHealth, claimant.own_health);
    // The pings also keep the claimant's own link up, so that it is ready to serve.
    if (is_ping_due && link.fast_start_time != kNever) ping_gateway(context, now, neighbor, peer);
  }
}

bool check_other_gateways(GatewayContext& context, TimePoint now, RemoteSite& neighbor) {
  const TimePoint overdue_time = context.transport.get_last_receive_time(neighbor.link.peer) + kSupersedeMargin;
  if (now < overdue_time) return false;
  const bool is_ping_due = now >= neighbor.next_ping_time;
  for (const PeerId peer : std::views::keys(neighbor.sessions)) {
    if (context.transport.get_last_receive_time(peer) > overdue_time) return true;
    if (is_ping_due && peer != neighbor.link.peer) ping_gateway(context, now, neighbor, peer);
  }
  return false;
}

// check_path_health resets follows_sibling for selected_peer. A standby has it unset, ready for its takeover.
void notify_unselected_gateways(GatewayContext& context, TimePoint now, RemoteSite& neighbor, PeerId selected_peer) {
  for (auto& [peer, session] : neighbor.sessions) {
    const bool follows_sibling = session.role.is_active && selected_peer != PeerId::kNone;
    if (peer != selected_peer && std::exchange(session.own_health.follows_sibling, follows_sibling) != follows_sibling)
      context.send_state(now, peer, Topic::kPathHealth, session.own_health, false);
  }
}

}  // namespace viewcast
