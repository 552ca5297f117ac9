#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <functional>
#include <string_view>
#include <tuple>

namespace viewcast {

// An IP address and UDP port. An IPv4 address is stored in its IPv4-mapped IPv6 form.
struct SocketAddress {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;
  // The local socket that reaches the address: 0, or a result of DatagramSink::open_fallback_socket. Never encoded.
  uint16_t socket_id = 0;

  // `address` is in host byte order: 0x7F000001 is 127.0.0.1.
  static constexpr SocketAddress from_ipv4(uint32_t address, uint16_t port) {
    return {
        .ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF, static_cast<uint8_t>(address >> 24),
               static_cast<uint8_t>(address >> 16), static_cast<uint8_t>(address >> 8), static_cast<uint8_t>(address)},
        .port = port};
  }

  [[nodiscard]] constexpr bool is_ipv4() const {
    return std::equal(ip.begin(), ip.begin() + 12, from_ipv4(0, 0).ip.begin());
  }
  // Bytes of IP and UDP header in front of each datagram.
  [[nodiscard]] constexpr size_t get_header_size() const { return is_ipv4() ? 28 : 48; }

  auto operator<=>(const SocketAddress&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.ip, self.port); }
};

}  // namespace viewcast

template <>
struct std::hash<viewcast::SocketAddress> {
  size_t operator()(const viewcast::SocketAddress& address) const noexcept {
    const std::string_view ip(reinterpret_cast<const char*>(address.ip.data()), address.ip.size());
    return std::hash<std::string_view>{}(ip) + address.port;
  }
};
