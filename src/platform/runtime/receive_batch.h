// Reads waiting datagrams with one recvmmsg call, and splits the trains that the kernel coalesced (UDP_GRO).
#pragma once

#include <sys/socket.h>

#include "platform/runtime/native_address.h"
#include "platform/runtime/reply_address_table.h"
#include "platform/runtime/udp_socket.h"

namespace viewcast {

class ReceiveBatch {
 public:
  ReceiveBatch(const UdpSocket& socket, ReplyAddressTable& reply_addresses, UdpHostCounters& counters);

  // Passes one batch to `endpoint`. Each datagram gets the kernel's time of arrival, but no earlier than
  // `endpoint_time`, which is advanced to it. Returns true if more datagrams may be waiting.
  bool deliver_datagrams(Endpoint& endpoint, TimePoint& endpoint_time, uint16_t socket_id = 0);
  // The datagrams that arrived before this time have been delivered.
  [[nodiscard]] TimePoint get_read_time() const { return read_time_; }

 private:
  static constexpr size_t kMessageCount = 32;
  // Holds the largest train. Not a power of 2, so that the buffers start in different cache sets.
  static constexpr size_t kMessageBufferSize = 65'536 + 1'536;
  static constexpr size_t kControlSize =
      CMSG_SPACE(sizeof(timespec)) + (2 * CMSG_SPACE(sizeof(int))) + CMSG_SPACE(sizeof(in6_pktinfo));

  struct MessageStorage {
    NativeAddress source;
    iovec bytes;
    alignas(cmsghdr) std::array<uint8_t, kControlSize> control;
  };
  struct MessageMetadata {
    size_t segment_size;
    Duration age;
    std::optional<SocketAddress> local_address;
  };

  void reset_message(size_t index);
  MessageMetadata read_metadata(mmsghdr& message, std::chrono::nanoseconds wall_time);

  const UdpSocket& socket_;
  ReplyAddressTable& reply_addresses_;
  UdpHostCounters& counters_;
  // The wall clock less the process clock, when the socket was last empty.
  std::chrono::nanoseconds drained_wall_offset_ = std::chrono::nanoseconds::max();
  TimePoint read_time_;
  uint32_t kernel_drop_count_ = 0;
  std::unique_ptr<uint8_t[]> buffer_;
  std::array<MessageStorage, kMessageCount> storage_{};
  std::array<mmsghdr, kMessageCount> messages_{};
};

}  // namespace viewcast
