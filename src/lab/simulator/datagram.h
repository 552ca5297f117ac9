// A simulated datagram and its pooled storage.
#pragma once

#include <memory>

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "lab/network_model/fifo.h"

namespace viewcast::simulator {

// Takes uninitialized storage from a per-thread free list, most recently used first, and returns it on destruction.
class DatagramBuffer {
 public:
  DatagramBuffer() = default;
  explicit DatagramBuffer(size_t size);

  [[nodiscard]] MutableByteSpan get_bytes() const { return {storage_.get(), storage_.get_deleter().size}; }
  [[nodiscard]] size_t get_size() const { return storage_.get_deleter().size; }

 private:
  struct Releaser {
    size_t size;
    void operator()(uint8_t* storage) const;
  };
  std::unique_ptr<uint8_t, Releaser> storage_{nullptr, Releaser{0}};
};

// A socket in the simulated network. Its IPv4 address encodes the two indexes.
struct Location {
  uint16_t site_index = 0;
  uint16_t process_index = 0;  // Within the site: gateways first, then cameras, then viewers.
  uint16_t port = 0;

  // Addresses from 10.0.0.0/7 hold 10 bits of site index and 15 bits of process index.
  static constexpr uint32_t kNetworkPrefix = 10U << 24;
  static constexpr int kProcessIndexBitCount = 15;

  [[nodiscard]] SocketAddress to_address() const {
    return SocketAddress::from_ipv4(kNetworkPrefix + (uint32_t{site_index} << kProcessIndexBitCount) + process_index,
                                    port);
  }
  static Location from_address(const SocketAddress& address) {
    uint32_t bits = 0;
    for (const uint8_t byte : std::span(address.ip).last<4>()) bits = (bits << 8) | byte;
    bits -= kNetworkPrefix;
    return {static_cast<uint16_t>(bits >> kProcessIndexBitCount),
            static_cast<uint16_t>(bits & ((1U << kProcessIndexBitCount) - 1)), address.port};
  }
};

struct Datagram {
  DatagramBuffer buffer;
  Location source;
  Location destination;
  bool is_duplicated = false;
  bool is_corrupted = false;
  bool awaits_last_hop = false;        // It comes from a fallback site, and has yet to enter its spectator's last hop.
  network_model::Time arrival_time{};  // At the destination's downlink, and then at its socket.
};

}  // namespace viewcast::simulator
