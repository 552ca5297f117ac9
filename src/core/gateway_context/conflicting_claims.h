// Finds out from third sites that the gateway which a link follows has a better active sibling.
//
// A site may receive from only the claimant that the cameras do not follow. It therefore names each gateway that may
// have an active sibling to its other neighbours. While one of them has a link to a better active sibling, the site has
// no link, and uses relays.
#pragma once

#include "core/gateway_context/remote_site.h"

namespace viewcast {

class ConflictingClaims {
 public:
  using ClaimList = std::optional<std::vector<ConflictingClaim>>;

  ConflictingClaims(const GatewayContext& context, const RemoteSiteMap& neighbors)
      : context_(context), neighbors_(neighbors) {}

  // Records the claim of `session` if it conflicts with another. Returns false if a linked site reports it as
  // superseded.
  bool check_claim(TimePoint now, SiteId site, const RemoteSession& session);
  void remove_claim(SiteId site) { claims_.erase(site); }
  void clear_claims() { claims_.clear(); }

  // These two are for the receiver's PathHealth.
  [[nodiscard]] ClaimList list_conflicting_claims(SiteId receiver) const;
  [[nodiscard]] ClaimList list_superseded_claims(PeerId receiver_peer, const RemoteSession& receiver) const;

 private:
  const GatewayContext& context_;
  const RemoteSiteMap& neighbors_;
  std::map<SiteId, ConflictingClaim> claims_;  // Of the selected gateways whose paths work.
};

}  // namespace viewcast
