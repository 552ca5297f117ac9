#include "sdk/client/socket_host.h"

#include <fmt/core.h>

#include <set>

#include "core/base/error.h"
#include "platform/files/signal_block.h"
#include "platform/runtime/process_clock.h"
#include "platform/security/client_security.h"
#include "platform/security/credential.h"
#include "platform/security/openssl_guard.h"

namespace viewcast {
namespace {

std::vector<std::string> read_gateway_addresses(const viewcast_connection_options& options) {
  if (options.gateway_count == 0 || options.gateway_count > SocketHost::kMaxGatewayCount) {
    throw InputError(
        fmt::format("gateway_count = {} is not in [1, {}]", options.gateway_count, SocketHost::kMaxGatewayCount));
  }
  std::vector<std::string> addresses;
  for (size_t index = 0; index < options.gateway_count; ++index) {
    if (options.gateway_addresses == nullptr || options.gateway_addresses[index] == nullptr) {
      throw InputError(fmt::format("gateway_addresses[{}] is NULL", index));
    }
    addresses.emplace_back(options.gateway_addresses[index]);
  }
  return addresses;
}

std::unique_ptr<SecurityProvider> load_security_provider(const char* credential_path) {
  if (credential_path == nullptr) throw InputError("credential_path is NULL");
  const OpenSslGuard guard;
  // On Windows, only a path made from char8_t is read as UTF-8.
  const std::string_view path = credential_path;
  auto security = load_client_security(std::u8string(path.begin(), path.end()));
  guard.free_thread_state();
  return security;
}

struct RunningHosts {
  std::mutex mutex;  // A library call locks it under an OpenSslGuard, so that no fork copies it locked.
  std::set<SocketHost*> hosts;
};

// It is never destroyed, because a client may outlive the static objects.
RunningHosts& get_running_hosts() {
  alignas(RunningHosts) static std::array<std::byte, sizeof(RunningHosts)> storage;
  static auto* const running_hosts = new (storage.data()) RunningHosts;
  return *running_hosts;
}

}  // namespace

SocketHost::SocketHost(const viewcast_connection_options& options)
    : resolver_(read_gateway_addresses(options)), security_(load_security_provider(options.credential_path)) {}

ClientHost SocketHost::get_client_host() {
  return {.get_time = read_process_clock,
          .sink = &socket_,
          .security = security_.get(),
          .gateway_addresses = resolver_.get_addresses(),
          .resolver = &resolver_,
          .seed = generate_seed(),
          .receive_buffer_size = socket_.get_receive_buffer_size(),
          .from_api_time = from_api_time,
          .to_api_time = to_api_time,
          .read_api_clock = read_api_clock};
}

void SocketHost::start_thread(ClientEndpoint& endpoint) {
  const OpenSslGuard guard(std::nothrow);
  const std::scoped_lock lock(get_running_hosts().mutex);
  endpoint_ = &endpoint;
  const SignalBlock signal_block;
  std::promise<void> loop_end;
  loop_end_ = loop_end.get_future();
  thread_ =
      std::thread([this, &endpoint, loop_end = std::move(loop_end), may_end = stop_signal_.get_future()]() mutable {
        try {
          socket_.run_endpoint(endpoint);
        } catch (const std::exception&) {
          thread_error_ =
              "an allocation, a system call or OpenSSL has failed in the client's thread; create a new client";
        }
        loop_end.set_value();
        if (may_end.get()) return;
        while (true) std::this_thread::sleep_for(3600s);
      });
  get_running_hosts().hosts.insert(this);
}

void SocketHost::run_turn() {
  if (const char* error = thread_error_) throw std::runtime_error(error);
  socket_.run_turn();
}

void SocketHost::request_stop() {
  endpoint_->request_leave();
  socket_.request_stop();
}

void SocketHost::stop_all_threads() {
  constexpr Duration kStopTimeout = 1s;
  RunningHosts& running = get_running_hosts();
  running.mutex.lock();  // For good, so that no other thread ends the process with an exit code of its own.
  for (SocketHost* host : running.hosts) host->request_stop();
  for (const SocketHost* host : running.hosts) host->loop_end_.wait_for(kStopTimeout);
}

void SocketHost::stop_thread() {
  if (!thread_.joinable()) return;
  request_stop();
  // The end of a thread calls OpenSSL, so it needs a guard. Without one, the thread sleeps until the process ends.
  const OpenSslGuard guard(std::nothrow);
  {
    const std::scoped_lock lock(get_running_hosts().mutex);
    get_running_hosts().hosts.erase(this);
  }
  stop_signal_.set_value(guard.is_valid());
  if (guard.is_valid()) return thread_.join();
  loop_end_.wait_for(OpenSslGuard::kExitTimeout);
  thread_.detach();
}

}  // namespace viewcast
