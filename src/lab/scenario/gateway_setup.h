// Derives gateway configurations from a scenario. They hold only what an operator knows: names, addresses, the
// deadline, the frame rate, the own site's cameras and its contracted capacities. Links and events stay hidden.
#pragma once

#include <functional>

#include "core/edge/edge_config.h"
#include "core/gateway_context/gateway_config.h"
#include "lab/scenario/scenario.h"

namespace viewcast::scenario {

// Returns the address at which a process at site `observer_index` reaches a gateway of site `site_index`.
using GatewayAddressResolver =
    std::function<SocketAddress(size_t observer_index, size_t site_index, int gateway_index)>;

// Lists every other site with gateways that is not behind a NAT as a peer, whether or not a link leads there. Leaves
// public_addresses empty. Throws InputError if scenario.policy is unknown.
GatewayConfig make_gateway_config(const Scenario& scenario, size_t site_index, int gateway_index,
                                  const GatewayAddressResolver& resolve_address);

// Every edge lists the same origins in the same order: the sites with gateways that have a link to an edge site, those
// without cameras first, then those with the most such links, then the largest uplinks. The edge sites follow. No site
// behind a NAT is listed.
EdgeConfig make_edge_config(const Scenario& scenario, size_t site_index, const GatewayAddressResolver& resolve_address);

SiteLayout make_site_layout(const Site& site);

}  // namespace viewcast::scenario
