// The child's side: takes the remote tracks that this site needs, by value per bit, as far as the downlink carries
// them, and keeps each one attached to a parent.
#pragma once

#include "core/forest/request_issuer.h"
#include "core/forest/site_state.h"

namespace viewcast {

// Updates the subscription and position of every node of a remote track.
void update_subscriptions(SiteState& site, RequestIssuer& issuer, TimePoint now);

}  // namespace viewcast
