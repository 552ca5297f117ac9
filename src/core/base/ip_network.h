#pragma once

#include "core/base/socket_address.h"

namespace viewcast {

// The addresses that share the first prefix_length bits of `ip`. IPv4 is in its mapped form, as in SocketAddress.
struct IpNetwork {
  static constexpr unsigned kIpv4PrefixOffset = 96;
  static constexpr unsigned kMaxPrefixLength = 128;

  std::array<uint8_t, 16> ip{};
  unsigned prefix_length = kMaxPrefixLength;

  static constexpr IpNetwork from_ipv4(uint32_t address, unsigned ipv4_prefix_length) {
    return {.ip = SocketAddress::from_ipv4(address, 0).ip, .prefix_length = kIpv4PrefixOffset + ipv4_prefix_length};
  }

  [[nodiscard]] constexpr bool contains_address(const SocketAddress& address) const {
    for (unsigned bit_index = 0; bit_index < prefix_length; ++bit_index) {
      if (((ip.at(bit_index / 8) ^ address.ip.at(bit_index / 8)) & (0x80U >> (bit_index % 8))) != 0) return false;
    }
    return true;
  }

  bool operator==(const IpNetwork&) const = default;
};

constexpr bool is_loopback_address(const SocketAddress& address) {
  constexpr std::array<uint8_t, 16> kIpv6Loopback{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return address.is_ipv4() ? address.ip[12] == 127 : address.ip == kIpv6Loopback;
}

}  // namespace viewcast
