#include "platform/time_source/time_source.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include "platform/files/file_descriptor.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/native_address.h"
#include "platform/runtime/process_clock.h"
#include "platform/time_source/chrony_protocol.h"

namespace viewcast {
namespace {

std::optional<ChronyTracking> request_tracking(const SocketAddress& address) {
  const int family = address.is_ipv4() ? AF_INET : AF_INET6;
  const FileDescriptor descriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const NativeAddress native = to_native_address(address, family);
  const auto sequence = static_cast<uint32_t>(read_process_clock().time_since_epoch().count());
  ChronyPacket packet = encode_tracking_request(sequence);
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  if (connect(descriptor.get(), &native.generic, sizeof(native)) != 0 ||
      send(descriptor.get(), packet.data(), packet.size(), 0) < 0 ||
      poll(&request, 1, kReferenceReadingInterval / 1ms) <= 0) {
    return std::nullopt;
  }
  const ssize_t size = recv(descriptor.get(), packet.data(), packet.size(), 0);
  return size < 0 ? std::nullopt : parse_tracking_reply(ByteSpan(packet).first(static_cast<size_t>(size)), sequence);
}

TimeSourceResult read_chrony(const SocketAddress& address) {
  const ClockSample before = sample_wall_clock();
  const std::optional<ChronyTracking> tracking = request_tracking(address);
  const ClockSample after = sample_wall_clock();
  if (!tracking || !tracking->is_synchronized) {
    return {.problem = fmt::format("chronyd at {} {}", format_socket_address(address),
                                   tracking ? "is not synchronized to a source" : "does not answer"),
            .is_present = tracking.has_value()};
  }
  // The correction is of some time between the samples, so it is uncertain by what the wall clock has moved meanwhile.
  const Duration movement = std::chrono::abs(after.get_offset() - before.get_offset());
  return {.reading = ReferenceReading{.local_time = after.time,
                                      .reference_time = after.value + tracking->correction,
                                      .error = tracking->error + movement + after.error}};
}

}  // namespace

TimeSourceResult read_time_source(const TimeSourceConfig& config) {
  if (config.chrony_address) return read_chrony(*config.chrony_address);
  if (!config.wall_clock_error) return {.problem = "time.source is \"none\"", .is_present = false};
  const ClockSample sample = sample_wall_clock();
  return {.reading = ReferenceReading{.local_time = sample.time,
                                      .reference_time = sample.value,
                                      .error = *config.wall_clock_error + sample.error}};
}

}  // namespace viewcast
