// Finds out from third sites that the gateway which a link follows has a better rival.
//
// A site may hear only the rival that the cameras do not follow. It therefore names each gateway that may have a rival
// to its other neighbours. While one of them has a link to a better rival, the site has no link, and uses relays.
#pragma once

#include "core/gateway_context/remote_site.h"

namespace viewcast {

class ContestedClaims {
 public:
  using ClaimList = std::optional<std::vector<ContestedClaim>>;

  ContestedClaims(const GatewayContext& context, const RemoteSiteMap& neighbors)
      : context_(context), neighbors_(neighbors) {}

  // Records the claim of `session` if it is contested. Returns false if a linked site reports it as superseded.
  bool check_claim(TimePoint now, SiteId site, const RemoteSession& session);
  void remove_claim(SiteId site) { claims_.erase(site); }
  void clear_claims() { claims_.clear(); }

  // These two are for the receiver's PathHealth.
  [[nodiscard]] ClaimList list_contested_claims(SiteId receiver) const;
  [[nodiscard]] ClaimList list_superseded_claims(PeerId receiver_peer, const RemoteSession& receiver) const;

 private:
  const GatewayContext& context_;
  const RemoteSiteMap& neighbors_;
  std::map<SiteId, ContestedClaim> claims_;  // Of the selected gateways whose paths work.
};

}  // namespace viewcast
