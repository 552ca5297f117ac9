// Spreads site records through the space, and serves the layout to the viewers that ask for it.
//
// A gateway sends each partner its own record and a digest of its directory. It pulls the records that it lacks from
// one partner at a time, among those with a digest that it has not yet absorbed. Each record thus reaches each site
// about once, and an unchanged space costs nothing.
#pragma once

#include <map>
#include <set>

#include "core/base/random.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/site_directory.h"
#include "core/session/security_provider.h"
#include "core/wire/gateway_credentials.h"

namespace viewcast {

class Membership {
 public:
  Membership(GatewayContext& context, const AirState& air_state, uint64_t seed);

  void add_remote_gateway(PeerId peer);
  // A partner is a sibling, or the peer of a link that is up.
  void add_partner(TimePoint now, PeerId peer);
  void remove_partner(PeerId peer);
  void remove_peer(PeerId peer);
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  // Announces that the site leaves the space.
  void leave_space(TimePoint now);
  void update_own_record();
  void advance(TimePoint now);

  [[nodiscard]] const SiteDirectory& get_directory() const { return directory_; }
  // Of the remote gateways. The host stores them, and merges them after a restart.
  [[nodiscard]] GatewayCredentials list_credentials() const;
  // Adds those of gateways that are unknown so far.
  void merge_credentials(const GatewayCredentials& message);

 private:
  struct PeerDigest {
    uint64_t hash = 0;
    bool is_absorbed = false;
  };
  struct Pull {
    PeerId peer = PeerId::kNone;
    uint32_t request_id = 0;
    uint64_t hash = 0;
    TimePoint timeout_time = kDistantPast;
  };

  [[nodiscard]] bool is_rival_departure(PeerId peer, ByteSpan record_bytes) const;
  void merge_record(ByteSpan bytes);
  void receive_response(PeerId peer, const DirectoryResponse& response);
  void mark_absorbed(uint64_t hash);
  // A restarted sibling has had no session with a site that is down, so it could not tell when that site is revoked.
  void send_credentials(TimePoint now, PeerId sibling);
  // Announces the departure of each site whose known gateways are all revoked, since it cannot do so itself.
  void remove_revoked_sites();
  void pull_records(TimePoint now);
  void publish_directory(TimePoint now);
  void send_directory_state(TimePoint now, PeerId peer);
  void send_layouts(TimePoint now);

  GatewayContext& context_;
  const AirState& air_state_;
  Random random_;
  SiteDirectory directory_;
  std::set<PeerId> partners_;
  std::map<PeerId, PeerDigest> digests_;
  Pull pull_;
  bool is_pull_due_ = false;
  DirectoryDigest published_digest_;
  IntervalTimer publish_timer_;
  IntervalTimer revocation_timer_{1s};
  // The credential of the last session with each remote gateway, by site and gateway index.
  std::map<SiteId, std::map<uint16_t, PeerCredential>> gateway_credentials_;
  // Each viewer that asked for the layout, and whether it has the current one.
  std::map<PeerId, bool> layout_viewers_;
  bool is_layout_due_ = false;
};

}  // namespace viewcast
