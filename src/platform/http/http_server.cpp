#include "platform/http/http_server.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <thread>

#include "core/base/error.h"
#include "platform/http/connection_table.h"
#include "platform/http/forwarded_request.h"
#include "platform/http/websocket_connection.h"
#include "platform/log/log.h"

namespace viewcast {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using TlsStream = beast::ssl_stream<beast::tcp_stream>;

// Keeps the kernel's queue short, so that a slow client's backlog stays where priorities and deadlines are known.
constexpr int kMaxUnsentSocketBytes = 64 << 10;
constexpr Duration kDeferredPollInterval = 2ms;
constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' ws: wss:; img-src 'self' data:; "
    "frame-ancestors 'none'";

HttpRequest convert_request(const http::request<http::empty_body>& message) {
  const std::string target(message.target());
  HttpRequest request{.path = target.substr(0, target.find('?')),
                      .host = std::string(message[http::field::host]),
                      .origin = std::string(message[http::field::origin]),
                      .is_put = message.method() == http::verb::put,
                      .if_match = std::string(message[http::field::if_match]),
                      .has_query = target.find('?') != std::string::npos};
  if (const auto authorization = message[http::field::authorization];
      beast::iequals(authorization.substr(0, 7), "Bearer ")) {
    request.token = std::string(authorization.substr(7));
  }
  for (const std::string& protocol : list_subprotocols(message)) {
    if (protocol.starts_with("bearer.")) request.token = protocol.substr(7);
  }
  return request;
}

void add_socket_state(HttpRequest& request, tcp::socket& socket) {
  constexpr Duration kMaxKernelTick = 10ms;  // The resolution of tcpi_last_data_recv.
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  request.queue_delay = std::max<Duration>((info.tcpi_last_data_recv * 1ms) - kMaxKernelTick, 0ms);
  pollfd descriptor{.fd = socket.native_handle(), .events = POLLRDHUP};
  request.is_abandoned = poll(&descriptor, 1, 0) > 0;
  beast::error_code error;
  const tcp::endpoint endpoint = socket.remote_endpoint(error);
  const asio::ip::address ip = endpoint.address();
  request.client_address = ip.is_v4() ? SocketAddress::from_ipv4(ip.to_v4().to_uint(), endpoint.port())
                                      : SocketAddress{.ip = ip.to_v6().to_bytes(), .port = endpoint.port()};
}

struct ServerState {
  AccessPolicy policy;
  HttpApplication& application;
  ConnectionTable connections{kMaxHttpConnectionCount};
  bool has_logged_unknown_client = false;
};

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

template <typename Stream>
class HttpConnection : public std::enable_shared_from_this<HttpConnection<Stream>> {
 public:
  HttpConnection(Stream stream, std::shared_ptr<ConnectionSlot> slot, ServerState& server)
      : stream_(std::move(stream)), server_(server), slot_(std::move(slot)) {
    slot_->close_connection = [this] { beast::get_lowest_layer(stream_).close(); };
  }

  void start_reading() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      beast::get_lowest_layer(stream_).expires_after(kHttpTimeout);
      stream_.async_handshake(asio::ssl::stream_base::server,
                              [this, self = this->shared_from_this()](beast::error_code error) {
                                if (!error) read_request();
                              });
    } else {
      read_request();
    }
  }

 private:
  void read_request() {
    parser_.emplace().header_limit(kMaxHttpHeaderSize);
    beast::get_lowest_layer(stream_).expires_after(kHttpTimeout);
    http::async_read_header(
        stream_, buffer_, *parser_, [this, self = this->shared_from_this()](beast::error_code error, size_t /*size*/) {
          if (!error) return dispatch_request();
          if (error == http::error::header_limit) {
            return write_response(make_text_response(431, fmt::format("headers exceed {} bytes", kMaxHttpHeaderSize)));
          }
          if (error.category() == make_error_code(http::error::bad_method).category() &&
              error != http::error::end_of_stream) {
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
    add_socket_state(request, beast::get_lowest_layer(stream_).socket());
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
      write_response(server_.application.handle_request(request));
    } catch (const std::exception& error) {
      write_response(make_text_response(500, error.what()));
    }
  }

  bool upgrade_connection(const HttpRequest& request) {
    const auto signal = std::make_shared<WriteSignal>();
    auto handler = server_.application.open_websocket(request, [signal, executor = stream_.get_executor()] {
      if (signal->is_pending.exchange(true)) return;
      asio::post(executor, [signal] {
        signal->is_pending = false;
        signal->resume_writing();
      });
    });
    if (!handler) return false;
    slot_->close_connection = nullptr;
    const auto connection =
        std::make_shared<WebSocketConnection<Stream>>(std::move(stream_), std::move(handler), slot_);
    slot_->close_websocket = [weak_connection = std::weak_ptr(connection)] {
      if (const auto open_connection = weak_connection.lock()) open_connection->abort_connection();
    };
    connection->accept_upgrade(parser_->get(), *signal);
    return true;
  }

  void defer_response(std::function<std::optional<HttpResponse>()> poll_response) {
    const auto timer = std::make_shared<asio::steady_timer>(stream_.get_executor(), kDeferredPollInterval);
    timer->async_wait([this, self = this->shared_from_this(), timer,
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
    response_ = {};
    response_.result(response.status_code);
    response_.keep_alive(parser_->is_done() && parser_->keep_alive());
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-cache");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.set("Content-Security-Policy", kContentSecurityPolicy);
    if (!response.entity_tag.empty()) response_.set(http::field::etag, response.entity_tag);
    if (response.last_off_age_ms) response_.set(kLastOffAgeHeader, std::to_string(*response.last_off_age_ms));
    if (response.status_code == 401) response_.set(http::field::www_authenticate, "Bearer");
    if (response.status_code == 405) response_.set(http::field::allow, "GET, HEAD, PUT");
    response_.content_length(response.body.size());
    if (parser_->get().method() != http::verb::head) response_.body() = std::move(response.body);
    beast::get_lowest_layer(stream_).expires_after(kHttpTimeout);
    http::async_write(stream_, response_,
                      [this, self = this->shared_from_this()](beast::error_code error, size_t /*size*/) {
                        if (!error && response_.keep_alive()) read_request();
                      });
  }

  Stream stream_;
  ServerState& server_;
  std::shared_ptr<ConnectionSlot> slot_;
  beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::empty_body>> parser_;
  http::response<http::string_body> response_;
};

tcp::endpoint convert_address(const SocketAddress& address) {
  const asio::ip::address_v6 ip(address.ip);
  if (address.is_ipv4()) return {asio::ip::make_address_v4(asio::ip::v4_mapped, ip), address.port};
  return {ip, address.port};
}

Origin make_origin(const tcp::endpoint& endpoint, bool is_secure) {
  const std::string ip = endpoint.address().to_string();
  return {
      .is_secure = is_secure, .host_name = endpoint.address().is_v4() ? ip : "[" + ip + "]", .port = endpoint.port()};
}

std::optional<asio::ssl::context> load_tls_context(const HttpServerConfig& config) {
  if (config.tls_certificate_file.empty()) return std::nullopt;
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  // Without a callback, OpenSSL prompts on the terminal for the passphrase of an encrypted key.
  context.set_password_callback([](size_t /*max_size*/, auto /*purpose*/) { return std::string(); });
  beast::error_code error;
  if (context.use_certificate_chain_file(config.tls_certificate_file, error)) {
    throw InputError(fmt::format(R"(http.tls_certificate "{}" is not a readable PEM certificate chain: {})",
                                 config.tls_certificate_file.string(), error.message()));
  }
  if (context.use_private_key_file(config.tls_key_file, asio::ssl::context::pem, error)) {
    throw InputError(
        fmt::format(R"(http.tls_key "{}" is not the certificate's key in PEM form, without a passphrase: {})",
                    config.tls_key_file.string(), error.message()));
  }
  if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw InputError(
        fmt::format("http.tls_key \"{}\" does not match http.tls_certificate", config.tls_key_file.string()));
  }
  return context;
}

tcp::acceptor open_acceptor(asio::io_context& context, const SocketAddress& address) {
  const tcp::endpoint endpoint = convert_address(address);
  try {
    return {context, endpoint};
  } catch (const boost::system::system_error& error) {
    throw InputError(fmt::format("http.listen \"{}\" cannot be bound: {}",
                                 make_origin(endpoint, false).format_authority(), error.code().message()));
  }
}

}  // namespace

struct LoadedHttpConfig {
  HttpServerConfig settings;
  std::optional<asio::ssl::context> tls_context;
};

void check_http_address(const SocketAddress& address) {
  asio::io_context context;
  open_acceptor(context, address);
}

void check_certificate_dates(LoadedHttpConfig& config) {
  if (!config.tls_context) return;
  const X509* certificate = SSL_CTX_get0_certificate(config.tls_context->native_handle());
  const bool has_expired = X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0;
  if (has_expired || X509_cmp_current_time(X509_get0_notBefore(certificate)) > 0) {
    throw InputError(fmt::format("http.tls_certificate \"{}\" {}, by this machine's clock",
                                 config.settings.tls_certificate_file.string(),
                                 has_expired ? "has expired" : "is not valid yet"));
  }
}

class HttpServer::Implementation {
 public:
  Implementation(std::shared_ptr<LoadedHttpConfig> config, HttpApplication& application)
      : state_{AccessPolicy(config->settings.access), application}, config_(std::move(config)) {
    acceptor_ = open_acceptor(context_, config_->settings.listen_address);
    origin_ = make_origin(acceptor_.local_endpoint(), config_->tls_context.has_value());
    accept_connection();
    thread_ = std::jthread([this] { run_handlers(); });
  }
  ~Implementation() { context_.stop(); }

  // An open connection holds its own reference to OpenSSL's previous context.
  void replace_config(std::shared_ptr<LoadedHttpConfig> config, std::function<bool()> update_application) {
    asio::post(context_, [this, config = std::move(config), update_application = std::move(update_application)] {
      if (update_application() || config->settings.access.token != config_->settings.access.token) {
        state_.connections.close_websockets();
      }
      state_.policy = AccessPolicy(config->settings.access);
      config_ = config;
    });
  }

  [[nodiscard]] const Origin& get_origin() const { return origin_; }

 private:
  // An exception destroys its handler, and with it the handler's reference to a connection.
  void run_handlers() {
    while (!context_.stopped()) {
      try {
        context_.run();
      } catch (const std::exception& error) {
        write_log_line("warning: a handler of the HTTP server failed: {}", error.what());
      }
    }
  }

  void accept_connection() {
    acceptor_.async_accept(client_endpoint_, [this](beast::error_code error, tcp::socket socket) {
      if (error) {  // Such as the limit on open files, which would fail again at once.
        retry_timer_.expires_after(100ms);
        return retry_timer_.async_wait([this](beast::error_code /*error*/) { accept_connection(); });
      }
      const asio::ip::address address = client_endpoint_.address();
      accept_connection();  // First, because the rest may throw.
      if (const auto slot = state_.connections.acquire_slot(address.to_string())) {
        start_connection(std::move(socket), slot);
      }
    });
  }

  void start_connection(tcp::socket socket, const std::shared_ptr<ConnectionSlot>& slot) {
    const int is_enabled = 1;
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(int));
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSocketBytes, sizeof(int));
    if (auto& tls_context = config_->tls_context) {
      std::make_shared<HttpConnection<TlsStream>>(TlsStream(std::move(socket), *tls_context), slot, state_)
          ->start_reading();
    } else {
      std::make_shared<HttpConnection<beast::tcp_stream>>(beast::tcp_stream(std::move(socket)), slot, state_)
          ->start_reading();
    }
  }

  // Destroying context_ destroys the connections, so what they use is declared before it.
  ServerState state_;
  std::shared_ptr<LoadedHttpConfig> config_;
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  asio::steady_timer retry_timer_{context_};
  tcp::endpoint client_endpoint_;
  Origin origin_;
  std::jthread thread_;
};

std::shared_ptr<LoadedHttpConfig> load_http_config(HttpServerConfig config) {
  config.access.is_secure = !config.tls_certificate_file.empty();
  const Origin origin = make_origin(convert_address(config.listen_address), config.access.is_secure);
  if (!is_loopback_address(config.listen_address) && (!config.access.is_secure || config.access.token.empty())) {
    throw InputError(
        fmt::format("http.listen \"{}\" is not a loopback address, so it needs http.tls_certificate, http.tls_key and "
                    "http.token_file",
                    origin.format_authority()));
  }
  if (!config.access.trusted_proxies.empty() && config.access.token.empty()) {
    throw InputError("http.trusted_proxies opens the listener to other machines, so it needs http.token_file");
  }
  config.access.host_names.insert(origin.host_name);
  return std::make_shared<LoadedHttpConfig>(LoadedHttpConfig{config, load_tls_context(config)});
}

HttpServer::HttpServer(std::shared_ptr<LoadedHttpConfig> config, HttpApplication& application)
    : implementation_(std::make_unique<Implementation>(std::move(config), application)) {}

HttpServer::~HttpServer() = default;

void HttpServer::replace_config(std::shared_ptr<LoadedHttpConfig> config, std::function<bool()> update_application) {
  implementation_->replace_config(std::move(config), std::move(update_application));
}

Origin HttpServer::get_origin() const {
  return implementation_->get_origin();
}

}  // namespace viewcast
