// Which neighbours exchange adverts with this site, and the fastest route from each site to this one.
#pragma once

#include "core/forest/site_state.h"

namespace viewcast {

// Prefers the nearest neighbours, and serves routes to all that prefer this site, and adverts to a bounded number.
void choose_preferred_neighbors(SiteState& site);

// A distance vector in which withdrawals travel faster than replacements, so that the routes from a lost site end
// without counting to infinity. A site that loses a route tells its neighbours at once. It uses a slower replacement
// itself, but advertises it only after a hold-down time, in which the replacement's own withdrawal would have arrived.
// A route also ends when a preferred neighbour that is its first relay no longer receives from the source.
//
// Returns whether a route was broken, so that the new routes are urgent.
bool update_routes(SiteState& site, TimePoint now);
// If either function returns true, update_routes must not wait for its next period.
bool has_broken_route(const SiteState& site, TimePoint now);
bool has_fallen_silent(const Neighbor& neighbor, TimePoint now);

// Leaves out the routes through `receiver`, and those that are held down.
RoutesMessage make_routes_message(const SiteState& site, TimePoint now, SiteId receiver);

// The neighbour at the end of the fastest route from `source`; SiteId::kNone without a route.
SiteId find_last_hop(const SiteState& site, SiteId source);
// When the first byte of a frame can be here; nullopt without a route.
std::optional<Duration> get_min_delay(const SiteState& site, SiteId source, const TrackDescriptor& descriptor);
// By how much the delay of the route from `source` exceeds its least value of the last 2 s.
Duration get_route_delay_increase(const SiteState& site, SiteId source);
// By how much the delay of the route from `source` may exceed that of the fastest path, or 0 if the sites' clocks are
// fine.
Duration get_route_delay_error(const SiteState& site, SiteId source);

// Whether a neighbour that should be sending fast heartbeats is silent.
bool is_silent(const Neighbor& neighbor, TimePoint now);

}  // namespace viewcast
