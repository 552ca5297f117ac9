// Connects each browser's WebSocket to the gateway of this process, as an ordinary authenticated viewer.
//
// The bridge has no viewer logic: it passes control messages and complete frames, and the browser runs ViewerCore.
// Each session has its own Transport, UDP socket and thread, so a browser costs the gateway's thread what a native
// viewer costs. The bridge tells the gateway where the browser is, and sends its hello only once the gateway has
// confirmed that, so that no request is served as if it came from this machine.
#pragma once

#include <atomic>

#include "core/base/socket_address.h"
#include "core/base/units.h"
#include "platform/http/http_types.h"
#include "platform/security/credential.h"

namespace viewcast {

// For GatewayConfig::bridge_token. It is random, and constant within the process.
uint64_t get_bridge_token();

struct WebBridgeConfig {
  SocketAddress gateway_address;
  std::vector<std::string> site_urls;  // Told to each browser, which then connects to all of them.
  Duration deadline{};
};

struct WebBridgeCounters {
  std::atomic<uint64_t> session_count = 0;
  std::atomic<uint64_t> dropped_frame_count = 0;  // Frames that a browser was too slow to take.
  std::atomic<uint64_t> version_mismatch_count = 0;
};

// Must outlive its sessions.
class WebBridge {
 public:
  static constexpr size_t kMaxSessionCount = 64;

  explicit WebBridge(WebBridgeConfig config) : config_(std::move(config)) {}

  // The browser at browser_address views with `credential`. Returns null if kMaxSessionCount sessions are open.
  std::unique_ptr<WebSocketHandler> open_session(const Credential& credential, const SocketAddress& browser_address,
                                                 WebSocketNotifier notify, bool is_guest = false);
  [[nodiscard]] const WebBridgeCounters& get_counters() const { return counters_; }

 private:
  WebBridgeConfig config_;
  WebBridgeCounters counters_;
};

}  // namespace viewcast
