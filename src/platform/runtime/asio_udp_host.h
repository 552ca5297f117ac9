// Drives a client's Endpoint with dual-stack UDP sockets, on Asio.
//
// It is the subset of UdpHost that clients use, for systems other than Linux. It makes one system call per datagram,
// and a datagram's arrival time is when it was read.
#pragma once

#include <memory>

#include "core/base/endpoint.h"

namespace viewcast {

// The functions behave like those of UdpHost.
class AsioUdpHost final : public DatagramSink {
 public:
  // Takes a free port. Throws a std::exception that names the failed operation.
  AsioUdpHost();
  ~AsioUdpHost() override;

  MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size) override;
  uint16_t open_fallback_socket(TimePoint now) override;

  void run_endpoint(Endpoint& endpoint);
  // These three are thread-safe.
  void request_stop();
  void request_advance();
  void run_turn() { request_advance(); }

  [[nodiscard]] size_t get_receive_buffer_size() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast
