// Control messages between gateways. A TimePoint is on the sender's clock. See docs/protocol.md.
#pragma once

#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "core/wire/air_state.h"
#include "core/wire/client_messages.h"
#include "core/wire/path_seed.h"
#include "core/wire/revocation_digest.h"
#include "core/wire/topic.h"
#include "core/wire/uplink_usage.h"

namespace viewcast {

constexpr bool is_forest_topic(Topic topic) {
  return (topic >= Topic::kForestPeering && topic <= Topic::kHubElection) || topic == Topic::kLoadReport ||
         topic == Topic::kLayerPeering || topic == Topic::kAudiencePlan || topic == Topic::kAudienceReport;
}

// Binds a Forest message to one term of each side, so that no state of an earlier Forest reaches a later one.
struct ForestEnvelope {
  static constexpr bool kIsCompact = true;

  uint64_t sender_term = 0;
  uint64_t receiver_term = 0;
  ByteVector message;

  static auto tie_fields(auto& self) { return std::tie(self.sender_term, self.receiver_term, self.message); }
};

// An active gateway of a third site that may have an active sibling, and the clients that it reaches.
struct ConflictingClaim {
  SiteId site = SiteId::kNone;
  uint16_t gateway_index = 0;
  uint64_t term = 0;
  uint32_t camera_count = 0;
  uint32_t viewer_count = 0;

  bool operator==(const ConflictingClaim&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.site, self.gateway_index, self.term, self.camera_count, self.viewer_count);
  }
};

// Tells a peer why it has no link. On a path that fails in one direction, it cannot see that for itself.
struct PathHealth {
  bool is_receiving = true;
  bool is_full = false;     // The sender has as many links as it takes.
  bool needs_link = false;  // The answer to is_full of a site with few links, which is then accepted anyway.
  // Unless 0, the sender has followed a sibling of the receiver with at most this term, and has lost it.
  uint64_t lost_claimant_term = 0;
  // Of cameras and viewers, how many kinds the sender does not reach at all. 0 while it knows that no sibling is
  // active.
  uint8_t unreached_client_kind_count = 0;
  std::optional<uint32_t> reached_client_count;  // Empty while the sender knows that no sibling is active.
  // The sender is a standby that leaves the repair of a cut to the other site.
  bool declines_takeover = false;
  std::optional<uint32_t> reached_camera_count;  // The cameras among reached_client_count.
  // The claims that the sender has selected, and those of the receiver's for which the sender has a link to a better
  // claimant. An empty list is absent.
  std::optional<std::vector<ConflictingClaim>> conflicting_claims;
  std::optional<std::vector<ConflictingClaim>> superseded_claims;
  bool follows_sibling = false;  // The sender has selected another active gateway of the receiver's site.
  bool is_cpu_full = false;      // The sender's frames may be late or withheld for lack of CPU time.

  bool operator==(const PathHealth&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.is_receiving, self.is_full, self.needs_link, self.lost_claimant_term,
                    self.unreached_client_kind_count, self.reached_client_count, self.declines_takeover,
                    self.reached_camera_count, self.conflicting_claims, self.superseded_claims, self.follows_sibling,
                    self.is_cpu_full);
  }
};

// What a site announces about itself. Only that site raises the version, unless it is revoked.
struct SiteRecord {
  static constexpr bool kIsCompact = true;

  uint32_t version = 0;
  bool has_left = false;
  SiteLayout layout;
  std::vector<SocketAddress> addresses;
  float frames_per_second = 0;
  Duration deadline{};
  AirState air_state;
  RevocationDigest revocation_digest;
  std::vector<RevocationId> removal_ids;  // The site's removal records that its gateway knew while it was valid.

  static auto tie_fields(auto& self) {
    return std::tie(self.version, self.has_left, self.layout, self.addresses, self.frames_per_second, self.deadline,
                    self.air_state, self.revocation_digest, self.removal_ids);
  }
};

// Equal for two gateways that hold the same records.
struct DirectoryDigest {
  uint64_t hash = 0;

  static auto tie_fields(auto& self) { return std::tie(self.hash); }
};

// Orders the records of one site: by version, then by checksum.
struct RecordStamp {
  SiteId site = SiteId::kNone;
  uint32_t version = 0;
  uint16_t checksum = 0;

  auto operator<=>(const RecordStamp&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.site, self.version, self.checksum); }
};

// Asks for every record that is missing from `stamps` or newer than its stamp.
struct DirectoryRequest {
  static constexpr bool kIsCompact = true;

  uint32_t request_id = 0;
  std::vector<RecordStamp> stamps;

  static auto tie_fields(auto& self) { return std::tie(self.request_id, self.stamps); }
};

struct DirectoryResponse {
  static constexpr bool kIsCompact = true;

  uint32_t request_id = 0;
  bool is_complete = true;          // False if further records did not fit.
  std::vector<ByteVector> records;  // Each SiteRecord as its site encoded it, with any fields of a later version.

  static auto tie_fields(auto& self) { return std::tie(self.request_id, self.is_complete, self.records); }
};

// The peers that acknowledge a gateway's packets.
struct Reachability {
  bool reaches_other_sites = false;  // At least one.
  uint32_t camera_count = 0;
  uint32_t viewer_count = 0;
  std::vector<SiteId> sites;  // In ascending order.

  bool operator==(const Reachability&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.reaches_other_sites, self.camera_count, self.viewer_count, self.sites);
  }
};

struct SiblingState {
  GatewayRole role;
  uint64_t highest_term = 0;  // Of any gateway of the site, as far as the sender knows.
  bool is_caught_up = false;  // A standby that has the active gateway's state and sessions.
  bool is_stopping = false;
  std::optional<Reachability> reachability;  // Of an active gateway.
  // The sender has reached no peer at some time since the split brain began.
  bool was_isolated = false;
  bool declines_takeover = false;       // As in PathHealth.
  std::vector<SiteId> connected_sites;  // With which the sender has a session. Empty without an uplink limit.
  bool defers_browsers = false;         // A lack of CPU time delays or refuses its browsers' new sessions.
  Duration cpu_quota_period{};          // The kernel may stop the sender for this long at any time. 0 without a quota.

  bool operator==(const SiblingState&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.role, self.highest_term, self.is_caught_up, self.is_stopping, self.reachability,
                    self.was_isolated, self.declines_takeover, self.connected_sites, self.defers_browsers,
                    self.cpu_quota_period);
  }
};

// Rises when a field of the Forest's snapshot changes its meaning, and not when one is appended. A standby ignores a
// snapshot of another version, and rebuilds the trees if it takes over.
inline constexpr uint32_t kReplicaVersion = 1;

struct ForestReplica {
  uint64_t term = 0;
  bool is_final = false;  // The sender is stopping, and a standby should take over now.
  ByteVector snapshot;
  uint32_t version = kReplicaVersion;

  static auto tie_fields(auto& self) { return std::tie(self.term, self.is_final, self.snapshot, self.version); }
};

struct ReplicatedPath {
  SiteId site = SiteId::kNone;
  std::optional<PathSeed> seed;  // None for a path that was never probed.

  static auto tie_fields(auto& self) { return std::tie(self.site, self.seed); }
};

// Lists every site to which the active gateway has a working path.
struct PathReplica {
  SiteSeed site_seed;
  std::vector<ReplicatedPath> paths;

  static auto tie_fields(auto& self) { return std::tie(self.site_seed, self.paths); }
};

}  // namespace viewcast
