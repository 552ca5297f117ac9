// What a viewer's address says about whether the viewer is inside the studio.
#pragma once

#include <span>
#include <vector>

#include "core/base/ip_network.h"

namespace viewcast {

enum class AddressLocation : uint8_t {
  kOutside,
  kInside,
  kInsideWithEvidence,  // It needs LanEvidence, which reveals a VPN or a tunnel, whose addresses are private too.
};

struct LocationRules {
  std::vector<IpNetwork> local_networks;     // With any, the address alone decides.
  std::vector<SocketAddress> lan_addresses;  // Of the site's gateways.
};

// is_guest: the viewer has a guest's limits, or came with a guest's link.
AddressLocation locate_address(const SocketAddress& address, bool is_guest, std::span<const IpNetwork> local_networks,
                               std::span<const SocketAddress> lan_addresses);

}  // namespace viewcast
