// A non-blocking UDP socket for OSC packets.
#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "platform/files/file_descriptor.h"

namespace viewcast::osc {

struct Datagram {
  ByteVector bytes;
  SocketAddress source;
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
  [[nodiscard]] std::error_code send_datagram(ByteSpan bytes, const SocketAddress& destination);
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] SocketAddress get_local_address() const;
  // Whether this socket would get a datagram that this machine sends to `destination`.
  [[nodiscard]] bool is_reached_by(const SocketAddress& destination) const;

 private:
  explicit Socket(int family);

  int family_;
  FileDescriptor descriptor_;
};

}  // namespace viewcast::osc
