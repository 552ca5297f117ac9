// Turns the demand of the edges below this site into consumers that cannot displace the studios' viewers.
//
// The whole audience is one consumer of each track, whatever its size. Its value only orders the audience's own tracks:
// it is below that of any viewer, so these tracks take only spare capacity. It has no cost for blanks or latency.
//
// The exception is a budget of kEdgeUplinkShare of each source's uplink. The most requested tracks of layer 0 that fit
// it bid as one viewer of that rank would.
#pragma once

#include "core/forest/site_state.h"

namespace viewcast {

// Adds site.edge_demands to each node's local_consumers or routed_consumer.
void add_edge_consumers(SiteState& site);

}  // namespace viewcast
