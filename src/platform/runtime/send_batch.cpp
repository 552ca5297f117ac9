#include "platform/runtime/send_batch.h"

#include <netinet/udp.h>
#include <poll.h>

#include "core/base/error.h"

namespace viewcast {
namespace {

constexpr size_t kMaxSegmentCount = 64;   // UDP_MAX_SEGMENTS of Linux before 6.9.
constexpr size_t kMaxTrainSize = 65'487;  // 65,535 less the IPv6 and UDP headers.
constexpr int kFullBufferWaitMs = 1;

// An address leaves the machine when its lease ends or its interface goes down.
bool is_local_address(const SocketAddress& address) {
  const int family = address.is_ipv4() ? AF_INET : AF_INET6;
  const FileDescriptor probe(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const NativeAddress native = to_native_address(address, family);
  return bind(probe.get(), &native.generic, sizeof(native)) == 0;
}

template <typename Value>
void append_control_value(msghdr& message, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(message.msg_control) + message.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof(value));
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  message.msg_controllen += CMSG_SPACE(sizeof(value));
}

}  // namespace

SendBatch::SendBatch(UdpSocket& socket, ReplyAddressTable& reply_addresses, UdpHostCounters& counters)
    : socket_(socket),
      reply_addresses_(reply_addresses),
      counters_(counters),
      buffer_(std::make_unique_for_overwrite<uint8_t[]>(kBufferSize)) {}

bool SendBatch::can_extend_train(const SocketAddress& destination, size_t size) const {
  if (train_count_ == 0 || size == 0 || !socket_.has_segmentation_offload()) return false;
  const Train& train = trains_[train_count_ - 1];
  return size <= train.segment_size && train.bytes.iov_len == train.segment_count * train.segment_size &&
         train.segment_count < kMaxSegmentCount && train.bytes.iov_len + size <= kMaxTrainSize &&
         train.destination == destination;
}

MutableByteSpan SendBatch::allocate_datagram(const SocketAddress& destination, size_t size) {
  VIEWCAST_ASSERT(size <= UINT16_MAX);
  if (!can_extend_train(destination, size)) {
    if (train_count_ == kMaxTrainCount || used_size_ + UINT16_MAX > kBufferSize) send_datagrams();
    trains_[train_count_++] = {.destination = destination, .segment_size = size, .bytes = {&buffer_[used_size_], 0}};
  }
  Train& train = trains_[train_count_ - 1];
  ++train.segment_count;
  train.bytes.iov_len += size;
  used_size_ += size;
  return {&buffer_[used_size_ - size], size};
}

void SendBatch::prepare_message(Train& train, msghdr& message) const {
  train.native_destination = to_native_address(train.destination, socket_.get_family());
  message = {.msg_name = &train.native_destination,
             .msg_namelen = sizeof(train.native_destination),
             .msg_iov = &train.bytes,
             .msg_iovlen = 1,
             .msg_control = train.control.data()};
  const ReplyAddressTable::Entry reply = reply_addresses_.get_entry(train.destination);
  if (reply.scope_id != 0) train.native_destination.ipv6.sin6_scope_id = reply.scope_id;
  train.source = reply.local_address;
  if (train.source) {
    const NativeAddress source = to_native_address(*train.source, socket_.get_family());
    if (socket_.get_family() == AF_INET) {
      append_control_value(message, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = source.ipv4.sin_addr});
    } else {
      append_control_value(message, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = source.ipv6.sin6_addr});
    }
  }
  if (train.segment_count > 1)
    append_control_value(message, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(train.segment_size));
}

void SendBatch::send_datagrams() {
  for (size_t index = 0; index < train_count_; ++index) prepare_message(trains_[index], messages_[index].msg_hdr);
  bool may_wait = true;
  for (size_t index = 0; index < train_count_;) {
    const int sent_count = sendmmsg(socket_.get_send_descriptor(), &messages_[index], train_count_ - index, 0);
    const int error = errno;
    const std::optional<SocketAddress>& source = trains_[index].source;
    if (sent_count > 0) {
      for (const size_t end = index + sent_count; index < end; ++index) {
        counters_.sent_datagram_count += trains_[index].segment_count;
        counters_.sent_byte_count += trains_[index].bytes.iov_len;
      }
    } else if (error == EAGAIN && may_wait) {
      may_wait = socket_.switch_send_socket() || wait_until_writable();
    } else if (source && (error == EINVAL || error == ENETUNREACH) && !is_local_address(*source)) {
      reply_addresses_.remove_peer(trains_[index].destination);
      prepare_message(trains_[index], messages_[index].msg_hdr);
    } else if (trains_[index].segment_count > 1 && (error == EIO || error == EINVAL || error == EMSGSIZE)) {
      send_segments_separately(trains_[index], messages_[index].msg_hdr);
      ++index;
    } else {
      counters_.send_drop_count += trains_[index++].segment_count;
    }
  }
  train_count_ = used_size_ = 0;
}

// The route cannot segment (IPsec, or no checksum offload), or the segments exceed its MTU, which the last may not.
void SendBatch::send_segments_separately(const Train& train, msghdr message) {
  message.msg_controllen -= CMSG_SPACE(sizeof(uint16_t));  // UDP_SEGMENT is the last control message.
  for (size_t offset = 0; offset < train.bytes.iov_len; offset += train.segment_size) {
    const size_t size = std::min(train.segment_size, train.bytes.iov_len - offset);
    iovec segment{static_cast<uint8_t*>(train.bytes.iov_base) + offset, size};
    message.msg_iov = &segment;
    if (sendmsg(socket_.get_send_descriptor(), &message, 0) < 0) {
      ++counters_.send_drop_count;
    } else {
      ++counters_.sent_datagram_count;
      counters_.sent_byte_count += size;
    }
  }
}

bool SendBatch::wait_until_writable() const {
  pollfd request{.fd = socket_.get_send_descriptor(), .events = POLLOUT};
  return poll(&request, 1, kFullBufferWaitMs) > 0;
}

}  // namespace viewcast
