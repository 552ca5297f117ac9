#include "core/gateway_context/conflicting_claims.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

// Every takeover starts with two conflicting claims. Its claim is passed on only after this time, so that it does not
// delay the recovery.
constexpr Duration kMinConflictDuration = 1s;
constexpr size_t kMaxConflictingClaimCount = 64;

// Ignores the client counts, which may have changed since `claims` was sent.
bool contains_claim(const std::optional<std::vector<ConflictingClaim>>& claims, const ConflictingClaim& claim) {
  return claims && std::ranges::any_of(*claims, [&](const ConflictingClaim& other) {
           return other.site == claim.site && other.gateway_index == claim.gateway_index && other.term == claim.term;
         });
}

// Whether the clients that receive from both gateways follow `claimant`, and it has cameras and no fewer clients of
// either kind.
bool supersedes_claim(const ConflictingClaim& claimant, const ConflictingClaim& claim) {
  return claimant.gateway_index != claim.gateway_index &&
         outranks_claim({.term = claimant.term}, claimant.gateway_index, {.term = claim.term}, claim.gateway_index) &&
         claimant.camera_count >= std::max(claim.camera_count, 1U) && claimant.viewer_count >= claim.viewer_count;
}

std::optional<ConflictingClaim> get_conflicting_claim(SiteId site, const RemoteSession& session) {
  const PathHealth& health = session.peer_health;
  if (!session.role.is_active || !health.reached_camera_count || !health.reached_client_count) return std::nullopt;
  return ConflictingClaim{.site = site,
                          .gateway_index = session.gateway_index,
                          .term = session.role.term,
                          .camera_count = *health.reached_camera_count,
                          .viewer_count = *health.reached_client_count - *health.reached_camera_count};
}

}  // namespace

std::optional<std::vector<ConflictingClaim>> ConflictingClaims::list_conflicting_claims(SiteId receiver) const {
  if (claims_.empty() || get_link_peer(neighbors_, receiver) == PeerId::kNone) return std::nullopt;
  std::vector<ConflictingClaim> claims;
  for (const auto& [site, claim] : claims_) {
    if (site != receiver && claims.size() < kMaxConflictingClaimCount) claims.push_back(claim);
  }
  return claims.empty() ? std::nullopt : std::optional(std::move(claims));
}

std::optional<std::vector<ConflictingClaim>> ConflictingClaims::list_superseded_claims(
    PeerId receiver_peer, const RemoteSession& receiver) const {
  if (!receiver.peer_health.conflicting_claims) return std::nullopt;
  std::vector<ConflictingClaim> claims;
  for (const ConflictingClaim& claim :
       *receiver.peer_health.conflicting_claims | std::views::take(kMaxConflictingClaimCount)) {
    const PeerId peer = get_link_peer(neighbors_, claim.site);
    if (peer == PeerId::kNone || !neighbors_.at(claim.site).sessions.contains(peer)) continue;
    const std::optional claimant = get_conflicting_claim(claim.site, neighbors_.at(claim.site).sessions.at(peer));
    // Terms restart with a site's last gateway, so a second active gateway counts only once it has sent a packet after
    // the claim.
    const bool is_alive = context_.transport.get_last_receive_time(peer) > receiver.health_time ||
                          contains_claim(receiver.own_health.superseded_claims, claim);
    if (!claimant || !is_alive || !supersedes_claim(*claimant, claim)) continue;
    // The receiver closes its link, which carries tracks and its own streams, so this site must relay them in time.
    // A third of the deadline is reserved for encoding and for the transfers.
    const Duration relayed_delay = context_.transport.get_path_status(peer).inbound_delay +
                                   context_.transport.get_path_status(receiver_peer).one_way_delay;
    if (relayed_delay < context_.config.deadline * 2 / 3) claims.push_back(claim);
  }
  return claims.empty() ? std::nullopt : std::optional(std::move(claims));
}

bool ConflictingClaims::check_claim(TimePoint now, SiteId site, const RemoteSession& session) {
  const std::optional claim = get_conflicting_claim(site, session);
  if (!claim || now < session.conflict_start_time + kMinConflictDuration) return true;
  claims_[site] = *claim;
  return std::ranges::none_of(std::views::values(neighbors_), [&](const RemoteSite& relay) {
    const auto entry = relay.sessions.find(relay.link.peer);
    return entry != relay.sessions.end() && contains_claim(entry->second.peer_health.superseded_claims, *claim);
  });
}

}  // namespace viewcast
