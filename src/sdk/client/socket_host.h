// Hosts one client on a UDP socket and a background thread.
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "core/session/security_provider.h"
#include "platform/runtime/asio_udp_host.h"
#include "platform/runtime/udp_host.h"
#include "sdk/client/client_endpoint.h"
#include "sdk/client/gateway_resolver.h"
#include "sdk/client/hosted_client.h"

namespace viewcast {

class SocketHost {
 public:
  static constexpr size_t kMaxGatewayCount = 8;

  // Throws InputError if an address is malformed or the credential cannot be used.
  explicit SocketHost(const viewcast_connection_options& options);

  [[nodiscard]] ClientHost get_client_host();
  void start_thread(ClientEndpoint& endpoint);
  // Applies ClientEndpoint::request_leave first. Must be called before the endpoint is destroyed.
  void stop_thread();
  // Thread-safe. The same for every client of the process, which must then end. Later calls of start_thread and
  // stop_thread never return.
  static void stop_all_threads();
  void request_advance() { socket_.request_advance(); }
  // Throws std::runtime_error if the thread has failed.
  void run_turn();
  // Null unless an exception has ended the thread's work, which is permanent.
  [[nodiscard]] const char* get_thread_error() const { return thread_error_; }

 private:
  void request_stop();

  GatewayResolver resolver_;
  std::unique_ptr<SecurityProvider> security_;
#if defined(__linux__) && !defined(VIEWCAST_USE_ASIO)
  UdpHost socket_{UdpHostConfig{}};
#else
  AsioUdpHost socket_;
#endif
  ClientEndpoint* endpoint_ = nullptr;
  std::atomic<const char*> thread_error_ = nullptr;
  std::future<void> loop_end_;
  std::promise<bool> stop_signal_;  // Whether the thread may end.
  std::thread thread_;
};

}  // namespace viewcast
