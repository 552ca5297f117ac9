// Which gateway of another site the link follows.
//
// Gateways that cannot reach each other are both active, and neither notices the other's crash. The one that the link
// does not follow is a second active gateway. When the followed gateway falls silent, the link moves to a second active
// gateway that is still reachable, and tells it to renew its claim for all other sites. A second active gateway is told
// so too when it reaches more of its site's cameras and viewers than the followed gateway.
#pragma once

#include "core/gateway_context/remote_site.h"

namespace viewcast {

// PeerId::kNone if no gateway of `neighbor` claims to be active.
PeerId select_active_gateway(const GatewayContext& context, const RemoteSite& neighbor);
void detect_split_brain(GatewayContext& context, TimePoint now, RemoteSite& neighbor);
// Returns whether another gateway of the site is reachable while the link's peer is silent, and pings them to find out.
bool check_other_gateways(GatewayContext& context, TimePoint now, RemoteSite& neighbor);
void notify_unselected_gateways(GatewayContext& context, TimePoint now, RemoteSite& neighbor, PeerId selected_peer);

}  // namespace viewcast
