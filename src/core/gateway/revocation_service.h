// Passes the authority's revocation lists on to every peer, and tracks which members have confirmed them.
//
// The clients and gateways of the own site confirm with Topic::kRevocationDigest, and other sites in their SiteRecord.
#pragma once

#include <map>

#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/gateway_status.h"
#include "core/gateway_context/site_directory.h"
#include "core/session/security_provider.h"

namespace viewcast {

class RevocationService {
 public:
  // A further member is reported only while it is connected.
  static constexpr size_t kMaxAbsentMemberCount = 4096;

  RevocationService(GatewayContext& context, SecurityProvider& security) : context_(context), security_(security) {}

  void add_peer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  // Returns false unless the list adds to those in force, and is signed by the space's authority.
  bool update_list(TimePoint now, ByteSpan signed_list);

  // The siblings, cameras and unknown sites in `gateway` count as members even if they have never connected.
  [[nodiscard]] RevocationStatus get_status(const GatewayStatus& gateway, const SiteDirectory& directory) const;

 private:
  struct Member {
    PeerCredential credential;
    RevocationDigest digest;
  };

  void send_lists(TimePoint now, PeerId peer);
  void broadcast_lists(TimePoint now);
  [[nodiscard]] std::vector<std::string> list_unconfirmed_local_members(const GatewayStatus& gateway) const;

  GatewayContext& context_;
  SecurityProvider& security_;
  std::map<PeerId, Member> connected_members_;  // Of the own site.
  std::map<Identity, Member> absent_members_;   // As they were when their last session ended.
};

}  // namespace viewcast
