#include "platform/runtime/udp_socket.h"

#include <fmt/core.h>
#include <linux/filter.h>
#include <netinet/udp.h>
#include <poll.h>

#include <algorithm>
#include <climits>

#include "core/base/error.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/native_address.h"

namespace viewcast {
namespace {

FileDescriptor open_socket(int family) {
  return FileDescriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

bool is_writable(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLOUT};
  return poll(&request, 1, 0) > 0;
}

bool allow_port_reuse(int descriptor) {
  const int is_enabled = 1;
  return setsockopt(descriptor, SOL_SOCKET, SO_REUSEPORT, &is_enabled, sizeof(is_enabled)) == 0;
}

// The program's result is the index, in order of binding, of the socket that receives a datagram; see socket(7).
bool steer_datagrams_to_first_socket(int descriptor) {
  sock_filter instruction{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog program{.len = 1, .filter = &instruction};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) == 0;
}

}  // namespace

std::optional<SocketAddress> find_route_source(const SocketAddress& destination) {
  const int family = destination.is_ipv4() ? AF_INET : AF_INET6;
  const FileDescriptor probe = open_socket(family);
  NativeAddress native = to_native_address(destination, family);
  socklen_t size = sizeof(native);
  if (connect(probe.get(), &native.generic, size) != 0 || getsockname(probe.get(), &native.generic, &size) != 0)
    return std::nullopt;
  return SocketAddress{.ip = from_native_address(native).ip};
}

UdpSocket::UdpSocket(const UdpHostConfig& config)
    : config_(config),
      family_(config.listen_address.is_ipv4() ? AF_INET : AF_INET6),
      descriptor_(open_socket(family_)) {
  SocketAddress address = config.listen_address;
  if (descriptor_.get() < 0 && errno == EAFNOSUPPORT && address.ip == SocketAddress{}.ip) {  // IPv6 is disabled.
    address = SocketAddress::from_ipv4(0, address.port);
    family_ = AF_INET;
    descriptor_ = open_socket(family_);
  }
  check_system_call(descriptor_.get(), "socket");
  set_options(config);
  const NativeAddress native = to_native_address(address, family_);
  if (bind(descriptor_.get(), &native.generic, sizeof(native)) != 0) {
    const std::string cause = std::generic_category().message(errno);
    throw InputError(fmt::format("cannot listen on UDP address {}: {}", format_socket_address(address), cause));
  }
  send_descriptor_ = descriptor_.get();
  max_send_socket_count_ = std::max<size_t>(config.socket_buffer_size / get_buffer_size(SO_SNDBUF), 1) - 1;
}

UdpSocket::UdpSocket(const UdpHostConfig& config, int family)
    : config_(config), family_(family), descriptor_(open_socket(family)) {
  set_options(config);
}

bool UdpSocket::switch_send_socket() {
  const auto select_if_writable = [this](const FileDescriptor& descriptor) {
    if (!is_writable(descriptor.get())) return false;
    send_descriptor_ = descriptor.get();
    return true;
  };
  if (select_if_writable(descriptor_) || std::ranges::any_of(send_sockets_, select_if_writable)) return true;
  if (send_sockets_.size() == max_send_socket_count_) return false;
  if (open_send_socket()) return select_if_writable(send_sockets_.back());
  max_send_socket_count_ = send_sockets_.size();
  return false;
}

// The first socket was bound without SO_REUSEPORT, so a second gateway still cannot take the port.
bool UdpSocket::open_send_socket() {
  FileDescriptor descriptor = std::move(UdpSocket(config_, family_).descriptor_);
  const NativeAddress native = to_native_address(get_local_address(), family_);
  if (!allow_port_reuse(descriptor_.get()) || !allow_port_reuse(descriptor.get()) ||
      bind(descriptor.get(), &native.generic, sizeof(native)) != 0 ||
      !steer_datagrams_to_first_socket(descriptor.get())) {
    return false;
  }
  send_sockets_.push_back(std::move(descriptor));
  return true;
}

void UdpSocket::set_options(const UdpHostConfig& config) {
  constexpr std::string_view kBurstLoss = "bursts may be lost";
  constexpr std::string_view kFragmentation = "datagrams may be fragmented";
  constexpr std::string_view kNoMarking = "datagrams carry no DSCP";
  constexpr std::string_view kWrongSource = "replies may come from another address, so listen on a specific one";
  const int buffer_size = static_cast<int>(std::min<size_t>(config.socket_buffer_size, INT_MAX / 2));
  const bool needs_destination = config.should_reply_from_dialed_address && is_wildcard_address(config.listen_address);
  set_option(SOL_SOCKET, SO_RCVBUF, buffer_size, "SO_RCVBUF", kBurstLoss);
  set_option(SOL_SOCKET, SO_SNDBUF, buffer_size, "SO_SNDBUF", kBurstLoss);
  set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1, "SO_TIMESTAMPNS", "delay and capacity estimates are coarser");
  set_option(SOL_SOCKET, SO_RXQ_OVFL, 1, "SO_RXQ_OVFL", "drops at a full socket buffer are not counted");
  if (config.is_receive_offload_enabled) set_option(SOL_UDP, UDP_GRO, 1, "UDP_GRO", "receiving takes more CPU time");
  // A kernel without the option also ignores its control message, and would send a train as one datagram.
  has_segmentation_offload_ = set_option(SOL_UDP, UDP_SEGMENT, 0, "UDP_SEGMENT", "sending takes more CPU time");
  // Sets don't-fragment and ignores ICMP's path MTU, which anyone can forge: the transport probes the MTU itself.
  set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE, "IP_MTU_DISCOVER", kFragmentation);
  if (config.dscp != 0) set_option(IPPROTO_IP, IP_TOS, config.dscp << 2, "IP_TOS", kNoMarking);
  if (family_ == AF_INET) {
    if (needs_destination) set_option(IPPROTO_IP, IP_PKTINFO, 1, "IP_PKTINFO", kWrongSource);
    return;
  }
  if (needs_destination) set_option(IPPROTO_IPV6, IPV6_RECVPKTINFO, 1, "IPV6_RECVPKTINFO", kWrongSource);
  if (config.dscp != 0) set_option(IPPROTO_IPV6, IPV6_TCLASS, config.dscp << 2, "IPV6_TCLASS", kNoMarking);
  set_option(IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE, "IPV6_MTU_DISCOVER", kFragmentation);
  set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0, "IPV6_V6ONLY", "IPv4 peers may be unreachable");
}

bool UdpSocket::set_option(int level, int option, int value, std::string_view name, std::string_view consequence) {
  if (setsockopt(descriptor_.get(), level, option, &value, sizeof(value)) == 0) return true;
  const std::string cause = std::generic_category().message(errno);
  missing_features_.push_back(fmt::format("the kernel refuses {} ({}): {}", name, cause, consequence));
  return false;
}

SocketAddress UdpSocket::get_local_address() const {
  NativeAddress native{};
  socklen_t size = sizeof(native);
  check_system_call(getsockname(descriptor_.get(), &native.generic, &size), "getsockname");
  return from_native_address(native);
}

size_t UdpSocket::get_receive_buffer_size() const {
  return get_buffer_size(SO_RCVBUF);
}

size_t UdpSocket::get_buffer_size(int option) const {
  int doubled_size = 0;  // The kernel reports twice the granted size; see socket(7).
  socklen_t size = sizeof(doubled_size);
  check_system_call(getsockopt(descriptor_.get(), SOL_SOCKET, option, &doubled_size, &size), "getsockopt");
  return static_cast<size_t>(doubled_size) / 2;
}

}  // namespace viewcast
