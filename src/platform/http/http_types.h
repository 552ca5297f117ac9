// HTTP as the rest of the product sees it, without Boost.Beast.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "core/base/units.h"

namespace viewcast {

// A GET, HEAD or PUT request. An absent header is empty.
struct HttpRequest {
  std::string path;  // Without the query.
  std::string host;
  std::string origin;
  // From "Authorization: Bearer TOKEN", or from the WebSocket subprotocol "bearer.TOKEN": browsers cannot set headers
  // on a WebSocket.
  std::string token;
  bool is_put = false;
  std::string if_match;

  // Only the server sets these.
  std::optional<std::string> query;  // Without the "?".
  bool is_forwarded = false;         // By a reverse proxy. client_address is then the result of find_forwarded_client.
  SocketAddress client_address;
  Duration queue_delay{};     // A lower bound on the time that the request has waited in the socket.
  bool is_abandoned = false;  // The client has closed at least its side of the connection.
};

inline constexpr const char* kLastOffAgeHeader = "Last-Off-Age-Ms";

class StaticContent;

struct HttpResponse {
  unsigned status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::string entity_tag;
  std::optional<int64_t> last_off_age_ms;  // In kLastOffAgeHeader.
  // If it is set, it replaces `body`. The server compresses it, or answers 304, if the request permits that.
  std::shared_ptr<const StaticContent> static_content;
  std::string location;  // Of a redirection.
  // If it is set, the server calls it every few milliseconds, and sends the first response that it returns. Other
  // connections are served meanwhile.
  std::function<std::optional<HttpResponse>()> poll_deferred_response;
};

inline HttpResponse make_text_response(unsigned status_code, const std::string& line) {
  return {.status_code = status_code, .body = line + "\n"};
}

// The application's end of one WebSocket. Its functions are called on the server's thread.
class WebSocketHandler {
 public:
  virtual ~WebSocketHandler() = default;
  virtual void receive_message(ByteSpan message) = 0;
  // Asked whenever the socket can take a message, so messages queue in the handler and not in the server.
  // The message is the concatenation of the result, which is empty if there is none. The server has copied or encrypted
  // the parts before it calls any handler again. The default returns the result of take_message.
  virtual std::span<const ByteSpan> take_message_parts() {
    message_ = take_message();
    if (!message_) return {};
    message_part_ = *message_;
    return {&message_part_, 1};
  }
  // For a handler whose messages share no buffers.
  virtual std::optional<ByteVector> take_message() { return std::nullopt; }
  // Asked before take_message. The result is the payload of a ping, of at most 125 bytes.
  virtual std::optional<std::string> take_ping() { return std::nullopt; }
  virtual void receive_pong(std::string_view /*payload*/) {}
  // Once true, the server closes the connection.
  [[nodiscard]] virtual bool is_closed() const = 0;

 private:
  std::optional<ByteVector> message_;
  ByteSpan message_part_;
};

// Thread-safe. Makes the server call is_closed and take_message soon.
using WebSocketNotifier = std::function<void()>;

class HttpApplication {
 public:
  virtual ~HttpApplication() = default;
  // Whether `path` is served without the token.
  [[nodiscard]] virtual bool is_public_path(const std::string& path) const = 0;
  // Thread-safe. A new connection goes to a loop whose application is full only if every one is.
  [[nodiscard]] virtual bool is_full() const { return false; }
  virtual HttpResponse handle_request(const HttpRequest& request) = 0;
  // Returns null if the path has no WebSocket; handle_request then answers.
  virtual std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& request, WebSocketNotifier notify) = 0;
};

}  // namespace viewcast
