// A page's WebSocket for publishing on the gateway's PageTracks.
//
// Each message is a PageRequest. Its response is a JSON object with "id", "time_us" (the gateway's clock when the
// request arrived), "outcome" ("accepted", "not_serving" or "refused"), "error" and "is_off_air".
#pragma once

#include <deque>
#include <mutex>

#include "daemon/gateway_web/gateway_browsers.h"

namespace viewcast {

class PublisherSocket final : public WebSocketHandler {
 public:
  // The socket closes at its next message once is_authorized returns false.
  PublisherSocket(const GatewayThread& thread, WebSocketNotifier notify, std::function<bool()> is_authorized);
  ~PublisherSocket() override;

  void receive_message(ByteSpan message) override;
  std::optional<ByteVector> take_message() override;
  [[nodiscard]] bool is_closed() const override { return has_failed_ || !is_authorized_(); }

 private:
  // Over 2 s of every track's messages. A page that reads no responses is disconnected there.
  static constexpr size_t kMaxPendingRequestCount = 256;

  // The gateway's thread fills it.
  struct Outbox {
    std::mutex mutex;
    std::deque<std::string> responses;
  };

  GatewayThread thread_;
  WebSocketNotifier notify_;
  std::function<bool()> is_authorized_;
  uint64_t session_id_;
  std::shared_ptr<Outbox> outbox_ = std::make_shared<Outbox>();
  size_t pending_request_count_ = 0;
  bool has_posted_request_ = false;  // Otherwise the gateway does not know the session.
  bool has_failed_ = false;
};

}  // namespace viewcast
