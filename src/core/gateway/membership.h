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

namespace viewcast {

// A site of the space, as a gateway stores it across restarts.
struct KnownSite {
  std::string site_name;
  // A file of release 0.4.0 has an entry with these two for each gateway of the site.
  uint16_t gateway_index = 0;
  CredentialSerial serial = CredentialSerial::kNone;
  std::vector<RevocationId> removal_ids;  // As in SiteRecord.

  static auto tie_fields(auto& self) {
    return std::tie(self.site_name, self.gateway_index, self.serial, self.removal_ids);
  }
};

struct KnownSites {
  std::vector<KnownSite> sites;

  static auto tie_fields(auto& self) { return std::tie(self.sites); }
};

class Membership {
 public:
  Membership(GatewayContext& context, const AirState& air_state, uint64_t seed);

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
  // The other sites that are not removed, with the former ones.
  [[nodiscard]] KnownSites list_known_sites() const;
  // The sites that were known before a restart, are not removed, and have no record in the directory.
  [[nodiscard]] std::vector<KnownSite> list_former_sites() const;
  // Takes the result of list_known_sites() from before a restart.
  void set_former_sites(KnownSites sites) { former_sites_ = std::move(sites); }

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

  [[nodiscard]] bool is_claimant_departure(PeerId peer, ByteSpan record_bytes) const;
  void merge_record(ByteSpan bytes);
  void receive_response(PeerId peer, const DirectoryResponse& response);
  void mark_absorbed(uint64_t hash);
  void apply_revocations();
  void pull_records(TimePoint now);
  void publish_directory(TimePoint now);
  void send_directory_state(TimePoint now, PeerId peer);
  void send_layouts(TimePoint now);

  GatewayContext& context_;
  const SecurityProvider& security_ = context_.transport.get_session_table().get_security();
  const AirState& air_state_;
  Random random_;
  SiteDirectory directory_;
  std::set<PeerId> partners_;
  std::map<PeerId, PeerDigest> digests_;
  Pull pull_;
  bool is_pull_due_ = false;
  DirectoryDigest published_digest_;
  IntervalTimer publish_timer_;
  // The revocation version and the directory's hash after the last apply_revocations().
  uint64_t applied_revocation_version_ = 0;
  uint64_t applied_directory_hash_ = 0;
  KnownSites former_sites_;
  // Each viewer that asked for the layout, and whether it has the current one.
  std::map<PeerId, bool> layout_viewers_;
  bool is_layout_due_ = false;
};

}  // namespace viewcast
