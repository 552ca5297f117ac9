// Recognizes the requests that a reverse proxy has forwarded, and finds their clients' addresses.
//
// Any client can send a forwarding header, so a header alone only takes rights away. An address counts if a trusted
// proxy states it. A proxy passes on the headers that it does not set itself, so all address headers must agree.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "core/base/ip_network.h"

namespace viewcast {

// 100::, from the discard-only block of RFC 6666. No LAN contains it, so a viewer with this address is outside.
inline constexpr SocketAddress kUnknownClientAddress{.ip = {0x01}};

struct RequestHead {
  SocketAddress peer_address;
  bool is_http_1_0 = false;
  std::vector<std::pair<std::string_view, std::string_view>> headers;  // Names and values, in the request's order.
};

// Returns nullopt for a direct request. For a forwarded one, returns the address that a trusted proxy states, or else
// kUnknownClientAddress.
std::optional<SocketAddress> find_forwarded_client(const RequestHead& head, std::span<const IpNetwork> trusted_proxies);

}  // namespace viewcast
