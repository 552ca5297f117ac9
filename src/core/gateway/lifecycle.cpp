#include "core/gateway/lifecycle.h"

#include <ranges>

#include "core/base/error.h"

namespace viewcast {

void Lifecycle::advance(TimePoint now) {
  if (is_stopped_) return;
  if (!start_time_) {
    start_time_ = now;
    parts_.grid.start_grid(now);
  }
  // The barrier's result is that of the previous call, after which the Transport has ended the revoked sessions.
  if (!context_.is_open_to_clients && parts_.grid.is_confirmed() && !parts_.start_barrier.awaits_revocations()) {
    open_to_clients(now);
  }
  parts_.air_switch.advance(now, context_.is_open_to_clients ? ProcessPhase::kRunning : ProcessPhase::kStarting,
                            parts_.start_barrier.get_contact_status());
  parts_.start_barrier.advance(now, parts_.failover.is_stopping());
  if (context_.is_open_to_clients && parts_.start_barrier.has_successor()) close_to_clients(now);
  const GatewayRole role = parts_.failover.advance_election(now);
  context_.is_draining = parts_.failover.has_handed_over();
  if (role != context_.role) change_role(now, role);
  // A draining gateway measures no reachability, so it keeps its last result.
  const bool is_isolated_claimant =
      context_.is_draining ? is_isolated_claimant_ : parts_.failover.is_isolated_claimant(now);
  const ReachedClientCounts previous_counts = isolated_counts_;
  if (!context_.is_draining)
    isolated_counts_ = is_isolated_claimant ? parts_.failover.count_reached_clients() : ReachedClientCounts();
  if (std::exchange(is_isolated_claimant_, is_isolated_claimant) != is_isolated_claimant ||
      isolated_counts_ != previous_counts)
    send_role_to_clients(now);
  const bool is_sibling_deferring = parts_.failover.is_active_sibling_deferring_browsers();
  if (std::exchange(is_sibling_deferring_, is_sibling_deferring) != is_sibling_deferring &&
      context_.peers.contains(BrowserService::kInsidePeer))
    send_role(now, BrowserService::kInsidePeer);
  check_invariants();
  if (parts_.failover.is_drained(now)) return stop_gateway(now);
  if (parts_.failover.take_site_departure()) parts_.membership.leave_space(now);
}

void Lifecycle::send_role_to_clients(TimePoint now) {
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.is_client()) send_role(now, peer);
  }
}

void Lifecycle::open_to_clients(TimePoint now) {
  context_.is_open_to_clients = true;
  send_role_to_clients(now);
  parts_.viewers.reset_service(now);
}

// The clients reconnect, get no role, and therefore follow the site's other gateways.
void Lifecycle::close_to_clients(TimePoint now) {
  std::vector<PeerId> clients;
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.is_client()) clients.push_back(peer);
  }
  for (const PeerId peer : clients) context_.transport.disconnect_peer(now, peer);
  context_.is_open_to_clients = false;
}

void Lifecycle::send_role(TimePoint now, PeerId peer) {
  const Peer& entry = context_.peers.at(peer);
  if (entry.kind == PeerKind::kRemoteGateway) context_.send_state(now, peer, Topic::kGatewayRole, context_.role);
  if (!entry.is_client() || !context_.is_open_to_clients) return;
  ClientGatewayRole claim{.role = context_.role,
                          .isolated_counts = isolated_counts_,
                          .is_sibling_deferring = is_sibling_deferring_ && peer == BrowserService::kInsidePeer};
  // Only the clients may receive from both active gateways. With term 0, they follow this one only if they receive from
  // no other.
  if (is_isolated_claimant_) claim.isolated_term = std::exchange(claim.role.term, 0);
  context_.send_state(now, peer, Topic::kGatewayRole, claim);
}

void Lifecycle::change_role(TimePoint now, const GatewayRole& role) {
  // Forest messages are bound to terms, so each Forest needs a new one.
  VIEWCAST_ASSERT(role.is_active ? role.term > context_.role.term : role.term == context_.role.term);
  context_.role = role;
  for (const PeerId peer : std::views::keys(context_.peers)) send_role(now, peer);
  if (context_.is_draining) return;
  context_.forest.reset();
  if (role.is_active) start_forest(now);
  parts_.neighbors.reset_links(now);
  parts_.viewers.reset_service(now);
}

void Lifecycle::start_forest(TimePoint now) {
  context_.forest = std::make_unique<Forest>(
      ForestConfig{.site = context_.site,
                   .deadline = context_.config.deadline,
                   .frame_period = context_.frame_period,
                   .policy = context_.config.policy,
                   .baseline_factory = context_.config.baseline_factory,
                   .seed = random_.draw_bits(),
                   .first_offline_time = start_time_.value_or(now) + CameraService::kConnectionTime},
      forest_listener_);
  parts_.failover.restore_state(now);
  // A crash loses frames, so only a handover leaves the viewers' decode chains intact.
  std::set<TrackId> continued_tracks;
  for (const TreeNodeStatus& node : context_.forest->get_tree_nodes()) {
    if (context_.role.is_handover && !is_refusal(node.state)) continued_tracks.insert(node.track);
  }
  parts_.monitor.continue_chains(std::move(continued_tracks));
  parts_.children.set_chains_broken(parts_.failover.was_predecessor_isolated());
  parts_.cameras.report_cameras(now);
  const TimePoint predecessor_time = parts_.failover.get_predecessor_time();
  if (predecessor_time != kDistantPast) ++takeover_count_;
  // Frames from the predecessor's last frame periods may have been in its queues.
  parts_.children.set_forwarding_start(context_.role.is_handover ? kDistantPast
                                                                 : predecessor_time - (2 * context_.frame_period));
}

void Lifecycle::stop_gateway(TimePoint now) {
  is_stopped_ = true;
  context_.forest.reset();
  parts_.dial_planner.stop_dialing();
  const auto peers = std::views::keys(context_.peers);
  for (const PeerId peer : std::vector<PeerId>(peers.begin(), peers.end())) {
    context_.transport.disconnect_peer(now, peer);
  }
}

void Lifecycle::check_invariants() const {
  VIEWCAST_ASSERT((context_.forest != nullptr) == (context_.role.is_active || context_.is_draining));
  VIEWCAST_ASSERT(!context_.is_draining || parts_.failover.is_stopping());
  VIEWCAST_ASSERT(context_.forest != nullptr || parts_.neighbors.get_link_count() == 0);
}

}  // namespace viewcast
