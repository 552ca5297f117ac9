// An HTTP/1.1 and WebSocket listener with one thread for each event loop. A connection stays on one loop. The listener
// answers GET, HEAD and PUT, and reads no request body.
#pragma once

#include "platform/http/access_policy.h"
#include "platform/http/event_loop.h"

namespace viewcast {

inline constexpr size_t kMaxHttpConnectionCount = 256;  // The default of HttpServerConfig.
inline constexpr size_t kMaxHttpHeaderSize = 16 << 10;
// For the TLS handshake, each request, each 32 KiB of a response, and the answer to a WebSocket ping.
inline constexpr auto kHttpTimeout = 10s;
inline constexpr size_t kMaxWebSocketMessageSize = 16 << 10;  // From a client.
inline constexpr double kMaxWebSocketMessagesPerSecond = 2000;

struct HttpServerConfig {
  SocketAddress listen_address;
  std::filesystem::path tls_certificate_file;  // A PEM chain. Empty for plain HTTP.
  std::filesystem::path tls_key_file;
  AccessConfig access;                                    // is_secure is derived from tls_certificate_file.
  size_t max_connection_count = kMaxHttpConnectionCount;  // Of all loops. replace_config does not change it.
};

// A configuration that is checked, and whose files are read.
struct LoadedHttpConfig;
// Throws InputError if a TLS file is unusable, or if the address is not a loopback address and TLS or the token is
// missing.
std::shared_ptr<LoadedHttpConfig> load_http_config(HttpServerConfig config);
// Throws InputError if `address` cannot be bound.
void check_http_address(const SocketAddress& address);
// Throws InputError if the TLS certificate is outside its validity period. A server still starts with it.
void check_certificate_dates(LoadedHttpConfig& config);

// `application` is called only on the thread of `loop`.
struct HttpWorker {
  EventLoop& loop;
  HttpApplication& application;
};

class HttpServer {
 public:
  // Throws InputError if the address cannot be bound.
  HttpServer(const std::shared_ptr<LoadedHttpConfig>& config, const std::vector<HttpWorker>& workers);
  // These two run one loop of their own.
  HttpServer(const std::shared_ptr<LoadedHttpConfig>& config, HttpApplication& application);
  HttpServer(HttpServerConfig config, HttpApplication& application)
      : HttpServer(load_http_config(std::move(config)), application) {}
  // Closes every connection and destroys its WebSocketHandler.
  ~HttpServer();

  // Thread-safe. The address and the use of TLS must be unchanged. update_application runs on each loop's thread in
  // the same step. Every WebSocket is closed if it returns true or the token has changed.
  void replace_config(const std::shared_ptr<LoadedHttpConfig>& config, const std::function<bool()>& update_application);

  [[nodiscard]] Origin get_origin() const;

 private:
  class Implementation;
  std::unique_ptr<EventLoop> own_loop_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast
