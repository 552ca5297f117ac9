#include "platform/runtime/receive_batch.h"

#include <netinet/udp.h>

#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

}  // namespace

ReceiveBatch::ReceiveBatch(const UdpSocket& socket, ReplyAddressTable& reply_addresses, UdpHostCounters& counters)
    : socket_(socket),
      reply_addresses_(reply_addresses),
      counters_(counters),
      buffer_(std::make_unique_for_overwrite<uint8_t[]>(kMessageCount * kMessageBufferSize)) {
  for (size_t index = 0; index < kMessageCount; ++index) reset_message(index);
}

void ReceiveBatch::reset_message(size_t index) {
  MessageStorage& storage = storage_[index];
  storage.bytes = {&buffer_[index * kMessageBufferSize], kMessageBufferSize};
  messages_[index].msg_hdr = {.msg_name = &storage.source,
                              .msg_namelen = sizeof(storage.source),
                              .msg_iov = &storage.bytes,
                              .msg_iovlen = 1,
                              .msg_control = storage.control.data(),
                              .msg_controllen = storage.control.size()};
}

ReceiveBatch::MessageMetadata ReceiveBatch::read_metadata(mmsghdr& message, std::chrono::nanoseconds wall_time) {
  MessageMetadata metadata{.segment_size = message.msg_len, .age = 0us};
  for (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr); control != nullptr;
       control = CMSG_NXTHDR(&message.msg_hdr, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      metadata.segment_size = static_cast<size_t>(std::max(1, read_control_value<int>(control)));
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      // Only the wall clock stamps datagrams.
      const auto arrival = read_control_value<timespec>(control);
      const auto age = wall_time - std::chrono::seconds(arrival.tv_sec) - std::chrono::nanoseconds(arrival.tv_nsec);
      metadata.age = std::max(0us, std::chrono::duration_cast<Duration>(age));
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_RXQ_OVFL) {
      const auto drop_count = read_control_value<uint32_t>(control);
      counters_.receive_drop_count += static_cast<uint32_t>(drop_count - std::exchange(kernel_drop_count_, drop_count));
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      metadata.local_address =
          SocketAddress::from_ipv4(ntohl(read_control_value<in_pktinfo>(control).ipi_spec_dst.s_addr), 0);
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      const in6_addr address = read_control_value<in6_pktinfo>(control).ipi6_addr;
      metadata.local_address = from_native_address({.ipv6 = {.sin6_family = AF_INET6, .sin6_addr = address}});
    }
  }
  return metadata;
}

bool ReceiveBatch::deliver_datagrams(Endpoint& endpoint, TimePoint& endpoint_time, uint16_t socket_id) {
  const int message_count = recvmmsg(socket_.get_descriptor(), messages_.data(), kMessageCount, 0, nullptr);
  // In this order, a preemption between the two makes datagrams look later than they were, never earlier.
  const auto present_wall_time = std::chrono::system_clock::now().time_since_epoch();
  const TimePoint now = read_process_clock();
  read_time_ = now;
  if (message_count <= 0) return false;
  // So does leaving out what the wall clock has gained, by a step or a slew, since the socket was last empty.
  const std::chrono::nanoseconds wall_offset = present_wall_time - now.time_since_epoch();
  const auto wall_time = now.time_since_epoch() + std::min(wall_offset, drained_wall_offset_);
  if (message_count != kMessageCount) drained_wall_offset_ = wall_offset;
  for (size_t index = 0; index < static_cast<size_t>(message_count); ++index) {
    const MessageMetadata metadata = read_metadata(messages_[index], wall_time);
    const NativeAddress& native_source = storage_[index].source;
    SocketAddress source = from_native_address(native_source);
    source.socket_id = socket_id;
    const uint32_t scope_id = source.is_ipv4() ? 0 : native_source.ipv6.sin6_scope_id;
    const MutableByteSpan train(&buffer_[index * kMessageBufferSize], messages_[index].msg_len);
    reset_message(index);
    if (metadata.local_address) reply_addresses_.record_datagram(source, *metadata.local_address, scope_id);
    endpoint_time = std::max(endpoint_time, now - metadata.age);
    if (message_count == kMessageCount) read_time_ = now - metadata.age;
    counters_.received_byte_count += train.size();
    for (size_t offset = 0; offset < train.size(); offset += metadata.segment_size) {
      ++counters_.received_datagram_count;
      endpoint.receive_datagram(endpoint_time, source,
                                train.subspan(offset, std::min(metadata.segment_size, train.size() - offset)));
    }
  }
  return message_count == kMessageCount;
}

}  // namespace viewcast
