// Carries an `air off` from a dashboard whose own gateway is down. The same-origin policy and the content security
// policy allow that page no other request to a sibling.
//
// The upgrade request is the command. Each message of the page polls for the response, which is one JSON message.
#pragma once

#include "platform/http/http_types.h"

namespace viewcast {

class AirOffSocket final : public WebSocketHandler {
 public:
  // `response` may be deferred. `counter` is held for as long as the socket is open.
  AirOffSocket(HttpResponse response, std::shared_ptr<int> counter)
      : response_(std::move(response)), counter_(std::move(counter)) {}

  void receive_message(ByteSpan message) override;
  std::optional<ByteVector> take_message() override;
  [[nodiscard]] bool is_closed() const override { return is_answered_; }

 private:
  HttpResponse response_;
  std::shared_ptr<int> counter_;
  bool is_answered_ = false;
};

}  // namespace viewcast
