#include "core/base/location_rules.h"

#include <algorithm>
#include <array>

#include "core/base/gateway_subnet.h"

namespace viewcast {
namespace {

// RFC 1918, RFC 3927, RFC 4193 and RFC 4291. The range of RFC 6598 belongs to carriers and VPNs.
constexpr std::array kPrivateNetworks{
    IpNetwork::from_ipv4(0x0A000000, 8),         IpNetwork::from_ipv4(0xAC100000, 12),
    IpNetwork::from_ipv4(0xC0A80000, 16),        IpNetwork::from_ipv4(0xA9FE0000, 16),
    IpNetwork{.ip = {0xFC}, .prefix_length = 7}, IpNetwork{.ip = {0xFE, 0x80}, .prefix_length = 10}};

bool is_in_networks(const SocketAddress& address, std::span<const IpNetwork> networks) {
  return std::ranges::any_of(networks, [&](const IpNetwork& network) { return network.contains_address(address); });
}

bool is_lan_address(const SocketAddress& address, std::span<const SocketAddress> lan_addresses) {
  return is_loopback_address(address) || is_in_networks(address, kPrivateNetworks) ||
         is_in_gateway_subnet(address, lan_addresses);
}

}  // namespace

AddressLocation locate_address(const SocketAddress& address, bool is_guest, std::span<const IpNetwork> local_networks,
                               std::span<const SocketAddress> lan_addresses) {
  if (!local_networks.empty())
    return is_in_networks(address, local_networks) ? AddressLocation::kInside : AddressLocation::kOutside;
  return !is_guest && is_lan_address(address, lan_addresses) ? AddressLocation::kInsideWithEvidence
                                                             : AddressLocation::kOutside;
}

}  // namespace viewcast
