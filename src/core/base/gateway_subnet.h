// Whether an address is on the LAN of one of the site's gateways.
#pragma once

#include <algorithm>
#include <span>

#include "core/base/ip_network.h"

namespace viewcast {

// The usual size of one LAN: /24 in IPv4, /64 in IPv6. The /64 of "::" and of "::1" contains all of mapped IPv4.
inline bool is_in_gateway_subnet(const SocketAddress& address, std::span<const SocketAddress> gateway_addresses) {
  return std::ranges::any_of(gateway_addresses, [&](const SocketAddress& gateway) {
    const IpNetwork subnet{.ip = gateway.ip,
                           .prefix_length = gateway.is_ipv4() ? IpNetwork::kIpv4PrefixOffset + 24U : 64U};
    return gateway.is_ipv4() == address.is_ipv4() && subnet.contains_address(address);
  });
}

}  // namespace viewcast
