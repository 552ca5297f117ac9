// What a gateway knows of another site's gateways.
#pragma once

#include <map>

#include "core/gateway_context/gateway_context.h"

namespace viewcast {

// Whether gateway `index`, claiming `role`, wins against another claim of the same site.
constexpr bool outranks_claim(const GatewayRole& role, uint16_t index, const GatewayRole& other_role,
                              uint16_t other_index) {
  return role.term != other_role.term ? role.term > other_role.term : index < other_index;
}

struct RemoteSession {
  uint16_t gateway_index = 0;
  GatewayRole role;
  TimePoint claim_time;        // When `role` arrived, or outlasted the gateway that was followed in its stead.
  uint64_t conflict_term = 0;  // Unless 0, another claim was followed during this one. It is the higher of their terms.
  TimePoint advantage_start_time = kNever;  // Since when this claimant reaches more clients than the followed gateway.
  PathHealth peer_health;
  TimePoint health_time = kDistantPast;    // When peer_health arrived.
  TimePoint conflict_start_time = kNever;  // Since when peer_health has had reached_camera_count.
  bool is_failure_reported = false;        // To a claimant, since peer_health.is_receiving became false.
  PathHealth own_health;
  std::map<Topic, ForestEnvelope> forest_messages;
  TimePoint envelope_time = kDistantPast;  // When the newest of them arrived.
};

struct SiteLink {
  PeerId peer = PeerId::kNone;
  uint64_t term = 0;
  TimePoint grace_end_time;  // The peer cannot have reacted to the link before this time.
  TimePoint fast_start_time = kNever;
  TimePoint fast_end_time = kDistantPast;
  bool is_probing = false;
};

struct RemoteSite {
  std::map<PeerId, RemoteSession> sessions;
  SiteLink link;
  TimePoint link_close_time = kDistantPast;
  TimePoint next_poll_time = kDistantPast;
  TimePoint next_ping_time = kDistantPast;  // Of the gateways beside the link's peer.
};

using RemoteSiteMap = std::map<SiteId, RemoteSite>;

// PeerId::kNone unless the link is up.
inline PeerId get_link_peer(const RemoteSiteMap& sites, SiteId site) {
  const auto entry = sites.find(site);
  return entry == sites.end() ? PeerId::kNone : entry->second.link.peer;
}

}  // namespace viewcast
