#include "platform/http/http_connection.h"

#include <fmt/core.h>
#include <netinet/tcp.h>

#include <boost/beast/http.hpp>

#include "platform/http/forwarded_request.h"
#include "platform/http/static_assets.h"
#include "platform/http/websocket_connection.h"
#include "platform/log/log.h"
#include "platform/security/guest_token.h"

namespace viewcast {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr Duration kDeferredPollInterval = 2ms;
// kHttpTimeout applies to each such part of a response, so a download needs only about 26 kbit/s.
constexpr size_t kResponsePartSize = 32 << 10;
constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' ws: wss:; img-src 'self' data:; "
    "frame-ancestors 'none'";

HttpRequest convert_request(const http::request<http::empty_body>& message) {
  const std::string target(message.target());
  HttpRequest request{.path = target.substr(0, target.find('?')),
                      .host = std::string(message[http::field::host]),
                      .origin = std::string(message[http::field::origin]),
                      .is_put = message.method() == http::verb::put,
                      .if_match = std::string(message[http::field::if_match])};
  if (request.path.size() < target.size()) request.query = target.substr(request.path.size() + 1);
  if (const auto authorization = message[http::field::authorization];
      beast::iequals(authorization.substr(0, 7), "Bearer ")) {
    request.token = std::string(authorization.substr(7));
  }
  for (const std::string& protocol : list_subprotocols(message)) {
    if (protocol.starts_with("bearer.")) request.token = protocol.substr(7);
  }
  return request;
}

bool accepts_gzip(const http::request<http::empty_body>& message) {
  for (const auto& [coding, parameters] : http::ext_list(message[http::field::accept_encoding])) {
    if (!beast::iequals(coding, "gzip")) continue;
    for (const auto& [name, value] : parameters) {
      if (beast::iequals(name, "q")) return value.find_first_not_of("0.") != beast::string_view::npos;
    }
    return true;
  }
  return false;
}

void add_socket_state(HttpRequest& request, TcpSocket& socket) {
  constexpr Duration kMaxKernelTick = 10ms;  // The resolution of tcpi_last_data_recv.
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  request.queue_delay = std::max<Duration>((info.tcpi_last_data_recv * 1ms) - kMaxKernelTick, 0ms);
  beast::error_code error;
  const tcp::endpoint endpoint = socket.remote_endpoint(error);
  const asio::ip::address ip = endpoint.address();
  request.client_address = ip.is_v4() ? SocketAddress::from_ipv4(ip.to_v4().to_uint(), endpoint.port())
                                      : SocketAddress{.ip = ip.to_v6().to_bytes(), .port = endpoint.port()};
}

// Replaces the socket's peer in `request` by the client for which a proxy has forwarded it.
void add_proxy_state(HttpRequest& request, const http::request<http::empty_body>& message,
                     std::span<const IpNetwork> trusted_proxies) {
  RequestHead head{.peer_address = request.client_address, .is_http_1_0 = message.version() == 10};
  for (const auto& field : message) {
    head.headers.emplace_back(std::string_view(field.name_string().data(), field.name_string().size()),
                              std::string_view(field.value().data(), field.value().size()));
  }
  const std::optional<SocketAddress> client_address = find_forwarded_client(head, trusted_proxies);
  request.is_forwarded = client_address.has_value();
  request.client_address = client_address.value_or(head.peer_address);
}

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(std::shared_ptr<ServerSocket> stream, std::shared_ptr<ConnectionSlot> slot, ServerState& server)
      : stream_(std::move(stream)), server_(server), slot_(std::move(slot)), timeout_timer_(stream_->get_executor()) {
    allow_eviction();
  }
  // A TLS alert that waits for the kernel must not keep the socket open.
  ~HttpConnection() {
    if (stream_) stream_->close();
  }

  void start_reading() {
    restart_timeout();
    stream_->start_handshake(server_.client_history.get_handshake_kind(read_steady_clock(), slot_->client_address),
                             [this, self = shared_from_this()] { read_request(); });
  }

 private:
  void allow_eviction() {
    slot_->set_eviction_handler([this] { stream_->close(); });
  }

  void restart_timeout() {
    timeout_timer_.expires_after(kHttpTimeout);
    timeout_timer_.async_wait([connection = weak_from_this()](beast::error_code error) {
      if (const auto self = connection.lock(); !error && self && self->stream_) {
        self->stream_->send_close_notify();
        self->stream_->close();
      }
    });
  }

  // The destructor closes the socket once the kernel has taken the alert.
  void end_connection() {
    stream_->send_close_notify();
    stream_->wait_until_sent([self = shared_from_this()] {});
  }

  void read_request() {
    parser_.emplace().header_limit(kMaxHttpHeaderSize);
    restart_timeout();
    http::async_read_header(
        *stream_, buffer_, *parser_, [this, self = shared_from_this()](beast::error_code error, size_t /*size*/) {
          if (!error && beast::websocket::is_upgrade(parser_->get())) {  // Admission may verify a signature.
            return stream_->post_background_task(BackgroundKind::kLaterStep, [this, self] { dispatch_request(); });
          }
          if (!error) return dispatch_request();
          if (error == http::error::header_limit) {
            return write_response(make_text_response(431, fmt::format("headers exceed {} bytes", kMaxHttpHeaderSize)));
          }
          if (error == http::error::end_of_stream) return end_connection();
          if (error.category() == make_error_code(http::error::bad_method).category()) {
            write_response(make_text_response(400, "malformed request: " + error.message()));
          }
        });
  }

  void dispatch_request() {
    const auto& message = parser_->get();
    if (message.count(http::field::host) > 1 || message.count(http::field::origin) > 1) {
      return write_response(make_text_response(400, "malformed request: more than one Host or Origin header"));
    }
    HttpRequest request = convert_request(message);
    add_socket_state(request, stream_->get_tcp_socket());
    request.is_abandoned = stream_->is_abandoned();
    add_proxy_state(request, message, server_.policy.get_trusted_proxies());
    if (request.client_address == kUnknownClientAddress && !std::exchange(server_.has_logged_unknown_client, true)) {
      write_log_line(
          "warning: browsers behind the proxy at {} count as outside the studio, unless it is in http.trusted_proxies "
          "and sets X-Forwarded-For",
          slot_->client_address);
    }
    const bool is_public_path = server_.application.is_public_path(request.path);
    if (auto rejection = server_.policy.check_request(read_steady_clock(), request, is_public_path)) {
      return write_response(std::move(*rejection));
    }
    if ((message.method() != http::verb::get && message.method() != http::verb::head && !request.is_put) ||
        !parser_->is_done()) {
      return write_response(make_text_response(405, "only GET, HEAD and PUT without a body are supported"));
    }
    try {
      if (beast::websocket::is_upgrade(message) && upgrade_connection(request)) return;
      if (request.path == kHealthPath || (!is_public_path && !is_guest_token(request.token))) {
        server_.client_history.set_handshake_kind(read_steady_clock(), slot_->client_address,
                                                  BackgroundKind::kMonitorFirstStep);
      }
      write_response(server_.application.handle_request(request));
    } catch (const std::exception& error) {
      write_response(make_text_response(500, error.what()));
    }
  }

  bool upgrade_connection(const HttpRequest& request) {
    const auto signal = std::make_shared<WriteSignal>();
    auto handler = server_.application.open_websocket(request, [signal, executor = stream_->get_executor()] {
      if (signal->is_pending.exchange(true)) return;
      asio::post(executor, [signal] {
        signal->is_pending = false;
        signal->resume_writing();
      });
    });
    if (!handler) return false;
    slot_->set_eviction_handler(nullptr);
    const auto connection = std::make_shared<WebSocketConnection>(std::move(stream_), std::move(handler), slot_);
    slot_->close_websocket = [weak_connection = std::weak_ptr(connection)] {
      if (const auto open_connection = weak_connection.lock()) open_connection->abort_connection();
    };
    connection->accept_upgrade(
        parser_->get(), *signal, [&history = server_.client_history, slot = slot_](bool is_refused) {
          history.set_handshake_kind(read_steady_clock(), slot->client_address,
                                     is_refused ? BackgroundKind::kRetryFirstStep : BackgroundKind::kFirstStep);
        });
    return true;
  }

  void defer_response(std::function<std::optional<HttpResponse>()> poll_response) {
    timeout_timer_.cancel();
    // A command has passed the access policy and is applied, so its sender must get the result.
    if (parser_->get().method() == http::verb::put) slot_->set_eviction_handler(nullptr);
    const auto timer = std::make_shared<LoopTimer>(stream_->get_executor(), kDeferredPollInterval);
    timer->async_wait([this, self = shared_from_this(), timer,
                       poll_response = std::move(poll_response)](beast::error_code /*error*/) {
      try {
        write_response(poll_response().value_or(HttpResponse{.poll_deferred_response = poll_response}));
      } catch (const std::exception& error) {
        write_response(make_text_response(500, error.what()));
      }
    });
  }

  void write_response(HttpResponse response) {
    if (response.poll_deferred_response) return defer_response(std::move(response.poll_deferred_response));
    if (parser_->get().method() == http::verb::put) allow_eviction();
    response_ = {};
    response_.result(response.status_code);
    response_.keep_alive(parser_->is_done() && parser_->keep_alive());
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-cache");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.set("Content-Security-Policy", kContentSecurityPolicy);
    if (!response.entity_tag.empty()) response_.set(http::field::etag, response.entity_tag);
    if (!response.location.empty()) response_.set(http::field::location, response.location);
    if (response.last_off_age_ms) response_.set(kLastOffAgeHeader, std::to_string(*response.last_off_age_ms));
    if (response.status_code == 401) response_.set(http::field::www_authenticate, "Bearer");
    if (response.status_code == 405) response_.set(http::field::allow, "GET, HEAD, PUT");
    body_owner_ = std::move(response);
    const std::string_view body =
        body_owner_.static_content ? select_representation(*body_owner_.static_content) : body_owner_.body;
    if (response_.result() != http::status::not_modified) response_.content_length(body.size());
    if (parser_->get().method() != http::verb::head) response_.body() = {body.data(), body.size()};
    serializer_.emplace(response_).limit(kResponsePartSize);
    write_response_part();
  }

  // Also sets the status and the headers that describe the result.
  std::string_view select_representation(const StaticContent& content) {
    response_.set(http::field::etag, content.get_entity_tag());
    response_.set(http::field::vary, "Accept-Encoding");
    if (parser_->get()[http::field::if_none_match].find(content.get_entity_tag()) != beast::string_view::npos) {
      response_.result(http::status::not_modified);
      return {};
    }
    if (!accepts_gzip(parser_->get())) return content.get_body();
    response_.set(http::field::content_encoding, "gzip");
    return content.get_gzip_body();
  }

  void write_response_part() {
    restart_timeout();
    http::async_write_some(*stream_, *serializer_,
                           [this, self = shared_from_this()](beast::error_code error, size_t /*size*/) {
                             if (error) return;
                             if (!serializer_->is_done()) return write_response_part();
                             body_owner_ = {};
                             response_.keep_alive() ? read_request() : end_connection();
                           });
  }

  std::shared_ptr<ServerSocket> stream_;  // Null after an upgrade.
  ServerState& server_;
  std::shared_ptr<ConnectionSlot> slot_;
  LoopTimer timeout_timer_;
  beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::empty_body>> parser_;
  HttpResponse body_owner_;
  http::response<http::span_body<const char>> response_;
  std::optional<http::response_serializer<http::span_body<const char>>> serializer_;
};

}  // namespace

void serve_connection(std::shared_ptr<ServerSocket> socket, std::shared_ptr<ConnectionSlot> slot, ServerState& server) {
  std::make_shared<HttpConnection>(std::move(socket), std::move(slot), server)->start_reading();
}

}  // namespace viewcast
