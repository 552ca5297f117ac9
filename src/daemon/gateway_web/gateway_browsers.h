// Connects the gateway's thread with the ViewerHub that serves its browsers on the HTTP listener's thread.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "core/gateway/browser_service.h"
#include "core/gateway/gateway.h"
#include "daemon/viewer_hub/viewer_hub.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/credential.h"

namespace viewcast {

// The three are used only on the thread of `host`, apart from its post_task.
struct GatewayThread {
  Gateway& gateway;
  const SecurityProvider& security;
  UdpHost& host;
};

// Must outlive the HttpServer that runs `loop`.
class GatewayBrowsers final : LastHopSink {
 public:
  static constexpr size_t kMaxSessionCount = 4096;
  // Of the listener. In a full table a new connection replaces the oldest handshake, which is the next to be served.
  static constexpr size_t kMaxConnectionCount = 2 * kMaxSessionCount;
  // Further browsers of the studio share the guests' bid.
  static constexpr size_t kMaxOwnBidCount = 64;
  // The status lists the oldest sessions.
  static constexpr size_t kMaxListedSessionCount = 256;

  // Call it on the gateway's thread.
  GatewayBrowsers(EventLoop& loop, const GatewayThread& thread, const Identity& gateway,
                  std::vector<std::string> site_urls);

  // Call it on the gateway's thread, in each of its turns.
  void advance(TimePoint now);

  // These three are for the listener's thread. The session ends when `credential` expires or is revoked.
  std::unique_ptr<WebSocketHandler> open_session(const Credential& credential, const SocketAddress& address,
                                                 bool is_guest, WebSocketNotifier notify);
  // The result returns false once `credential` has expired or is revoked.
  std::function<bool()> make_access_check(const Credential& credential);
  // It reads a copy of the revocations, and so never waits for a turn of the gateway's thread.
  [[nodiscard]] bool is_revoked(const Credential& credential) const;

  // Thread-safe.
  [[nodiscard]] ViewerHubStatus get_status() const { return hub_.get_status(); }

 private:
  // The sessions of one credential share it.
  struct Access {
    explicit Access(PeerCredential new_credential) : credential(std::move(new_credential)) {}

    PeerCredential credential;
    std::atomic<bool> is_valid = true;
  };

  void send_input(LastHopInput input) override { hub_.post_input(std::move(input)); }
  void set_budget(const LastHopBudget& budget) override;
  void check_credentials();
  void request_status(bool lists_sessions);

  GatewayThread thread_;
  ViewerHub hub_;
  IntervalTimer poll_timer_{100ms};
  IntervalTimer listing_timer_{400ms};
  std::atomic<bool> is_status_pending_ = false;
  uint64_t logged_mismatch_count_ = 0;

  mutable std::mutex mutex_;
  RevocationSet revocations_ = thread_.security.get_revocations();  // Only the gateway's thread writes it.
  std::map<CredentialSerial, std::weak_ptr<Access>> accesses_;
};

}  // namespace viewcast
