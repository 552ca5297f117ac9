#include "tools/osc/osc_socket.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>

#include "core/base/error.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/native_address.h"
#include "platform/runtime/process_clock.h"

namespace viewcast::osc {
namespace {

constexpr size_t kMaxDatagramSize = 65'536;
// Holds a burst of some thousand cues. The kernel caps it at net.core.rmem_max.
constexpr int kReceiveBufferSize = 4 << 20;

int get_family(const SocketAddress& address) {
  return address.is_ipv4() ? AF_INET : AF_INET6;
}

// In this order, a preemption between the two readings makes a datagram look older, never newer.
Duration read_wall_offset() {
  const TimePoint now = read_process_clock();
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()) - now.time_since_epoch();
}

// Returns the kernel's time of arrival, which is on the wall clock.
Duration read_timestamp(const msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  VIEWCAST_ASSERT(control != nullptr && control->cmsg_type == SCM_TIMESTAMP);
  timeval time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof(time));
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec);
}

}  // namespace

SocketAddress resolve_osc_address(const std::string& text) {
  const bool is_port = text.find_first_not_of("0123456789") == std::string::npos;
  return resolve_socket_address(is_port ? "127.0.0.1:" + text : text);
}

Socket::Socket(int family)
    : family_(family),
      descriptor_(check_system_call(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")),
      drain_time_(read_api_clock()),
      drained_wall_offset_(read_wall_offset()) {
  const int is_enabled = 1;
  check_system_call(setsockopt(get_descriptor(), SOL_SOCKET, SO_TIMESTAMP, &is_enabled, sizeof(int)), "SO_TIMESTAMP");
}

Socket::Socket(const SocketAddress& local_address) : Socket(get_family(local_address)) {
  check_system_call(setsockopt(get_descriptor(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferSize, sizeof(int)), "SO_RCVBUF");
  const int is_enabled = 1;
  check_system_call(setsockopt(get_descriptor(), SOL_SOCKET, SO_BROADCAST, &is_enabled, sizeof(int)), "SO_BROADCAST");
  const NativeAddress address = to_native_address(local_address, family_);
  if (bind(get_descriptor(), &address.generic, sizeof(address)) < 0) {
    throw InputError(fmt::format("cannot listen on {}: {}", format_socket_address(local_address),
                                 std::generic_category().message(errno)));
  }
}

Socket Socket::connect_to(const SocketAddress& peer) {
  Socket socket(get_family(peer));
  const NativeAddress address = to_native_address(peer, socket.family_);
  check_system_call(connect(socket.get_descriptor(), &address.generic, sizeof(address)),
                    format_socket_address(peer).c_str());
  return socket;
}

std::optional<Datagram> Socket::poll_datagram() {
  std::array<uint8_t, kMaxDatagramSize> buffer;
  NativeAddress source{};
  iovec vector{.iov_base = buffer.data(), .iov_len = buffer.size()};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timeval))> control{};
  msghdr header{.msg_name = &source,
                .msg_namelen = sizeof(source),
                .msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const Duration start_time = read_api_clock();
  const Duration wall_offset = read_wall_offset();
  const ssize_t size = recvmsg(get_descriptor(), &header, 0);
  if (size < 0 && errno == EAGAIN) {
    drain_time_ = start_time;
    drained_wall_offset_ = wall_offset;
    return std::nullopt;
  }
  check_system_call(size, "recvmsg");
  // If the wall clock has stepped since the socket was empty, the larger offset gives the earlier of the possible
  // times.
  const TimePoint arrival_time(read_timestamp(header) - std::max(wall_offset, drained_wall_offset_));
  drain_time_ = std::clamp(to_api_time(arrival_time), drain_time_, read_api_clock());
  return Datagram{.bytes = {buffer.begin(), buffer.begin() + size},
                  .source = from_native_address(source),
                  .arrival_time = drain_time_};
}

std::error_code Socket::send_datagram(ByteSpan bytes, const SocketAddress& destination) {
  const NativeAddress address = to_native_address(destination, family_);
  const ssize_t size = sendto(get_descriptor(), bytes.data(), bytes.size(), 0, &address.generic, sizeof(address));
  return {size < 0 ? errno : 0, std::generic_category()};
}

SocketAddress Socket::get_local_address() const {
  NativeAddress address{};
  socklen_t size = sizeof(address);
  check_system_call(getsockname(get_descriptor(), &address.generic, &size), "getsockname");
  return from_native_address(address);
}

bool Socket::is_reached_by(const SocketAddress& destination) const {
  const SocketAddress local_address = get_local_address();
  if (destination.port != local_address.port || (local_address.is_ipv4() && !destination.is_ipv4())) return false;
  if (is_wildcard_address(local_address)) {
    // A socket can bind only to this machine's addresses, which include those for broadcast and multicast.
    const Socket probe(get_family(destination));
    const NativeAddress address = to_native_address({.ip = destination.ip}, probe.family_);
    return bind(probe.get_descriptor(), &address.generic, sizeof(address)) == 0;
  }
  // The kernel delivers a datagram for the wildcard address to the loopback address.
  if (is_wildcard_address(destination)) return connect_to(destination).get_local_address().ip == local_address.ip;
  return destination.ip == local_address.ip;
}

}  // namespace viewcast::osc
