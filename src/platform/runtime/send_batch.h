// Collects outgoing datagrams in one buffer and sends them with one sendmmsg call.
//
// Consecutive datagrams of one size to one destination, and one shorter datagram after them, form a train: one message
// that the kernel or the network interface segments (UDP_SEGMENT).
#pragma once

#include <sys/socket.h>

#include "platform/runtime/native_address.h"
#include "platform/runtime/reply_address_table.h"
#include "platform/runtime/udp_socket.h"

namespace viewcast {

class SendBatch {
 public:
  SendBatch(UdpSocket& socket, ReplyAddressTable& reply_addresses, UdpHostCounters& counters);

  MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size);
  void send_datagrams();

 private:
  // Small enough to stay in the L2 cache between encryption and the kernel's copy.
  static constexpr size_t kBufferSize = size_t{256} << 10;
  static constexpr size_t kMaxTrainCount = 64;

  struct Train {
    SocketAddress destination;
    size_t segment_size;
    size_t segment_count;
    iovec bytes;
    std::optional<SocketAddress> source;  // Empty if the routing table chooses it.
    NativeAddress native_destination;
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(uint16_t))> control;
  };

  [[nodiscard]] bool can_extend_train(const SocketAddress& destination, size_t size) const;
  void prepare_message(Train& train, msghdr& message) const;
  void send_segments_separately(const Train& train, msghdr message);
  [[nodiscard]] bool wait_until_writable() const;

  UdpSocket& socket_;
  ReplyAddressTable& reply_addresses_;
  UdpHostCounters& counters_;
  std::unique_ptr<uint8_t[]> buffer_;
  size_t used_size_ = 0;
  size_t train_count_ = 0;
  std::array<Train, kMaxTrainCount> trains_{};
  std::array<mmsghdr, kMaxTrainCount> messages_{};
};

}  // namespace viewcast
