// Passes the authority's revocation lists on to every peer.
#pragma once

#include <ranges>

#include "core/gateway_context/gateway_context.h"
#include "core/session/security_provider.h"

namespace viewcast {

class RevocationService {
 public:
  RevocationService(GatewayContext& context, SecurityProvider& security) : context_(context), security_(security) {}

  // Returns false unless the list adds to those in force, and is signed by the space's authority.
  bool update_list(TimePoint now, ByteSpan signed_list) {
    if (!security_.update_revocation_list(signed_list)) return false;
    broadcast_lists(now);
    return true;
  }

  void update_divergent_lists(TimePoint now, ByteSpan message) {
    if (security_.update_divergent_lists(message)) broadcast_lists(now);
  }

  void send_list(TimePoint now, PeerId peer) {
    const ByteSpan signed_list = security_.get_revocation_list();
    if (!signed_list.empty()) context_.transport.set_state(now, peer, Topic::kRevocationList, signed_list, false);
    if (security_.count_sendable_lists() < 2) return;
    context_.transport.set_state(now, peer, Topic::kDivergentRevocationLists, security_.encode_divergent_lists(),
                                 false);
  }

 private:
  void broadcast_lists(TimePoint now) {
    for (const PeerId peer : std::views::keys(context_.peers)) send_list(now, peer);
  }

  GatewayContext& context_;
  SecurityProvider& security_;
};

}  // namespace viewcast
