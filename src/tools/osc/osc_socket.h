// A non-blocking UDP socket for OSC packets.
#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "core/base/units.h"
#include "platform/files/file_descriptor.h"

namespace viewcast::osc {

struct Datagram {
  ByteVector bytes;
  SocketAddress source;
  // When the kernel got it, on the clock of the client library. That is long before the read if the process was paused.
  Duration arrival_time{};
};

// `text` is HOST:PORT, or a port of 127.0.0.1. Throws InputError.
SocketAddress resolve_osc_address(const std::string& text);

class Socket {
 public:
  // Throws InputError if local_address is in use, or is not one of this machine.
  explicit Socket(const SocketAddress& local_address);
  // On a free port, for sending to `peer`. It receives from nobody else.
  static Socket connect_to(const SocketAddress& peer);

  // Throws std::system_error if the peer of connect_to has no socket.
  std::optional<Datagram> poll_datagram();
  // poll_datagram has returned every datagram that arrived before this time, and gives no later one an earlier time.
  [[nodiscard]] Duration get_drain_time() const { return drain_time_; }
  [[nodiscard]] std::error_code send_datagram(ByteSpan bytes, const SocketAddress& destination);
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] SocketAddress get_local_address() const;
  // Whether this socket would get a datagram that this machine sends to `destination`.
  [[nodiscard]] bool is_reached_by(const SocketAddress& destination) const;

 private:
  explicit Socket(int family);

  int family_;
  FileDescriptor descriptor_;
  Duration drain_time_;
  Duration drained_wall_offset_;  // The wall clock less the process clock, when the socket was last empty.
};

}  // namespace viewcast::osc
