#include "platform/http/http_server.h"

#include <fmt/core.h>
#include <netinet/tcp.h>

#include <boost/asio/ssl/context.hpp>
#include <boost/beast/core/error.hpp>
#include <list>
#include <thread>

#include "core/base/error.h"
#include "platform/files/file_descriptor.h"
#include "platform/http/http_connection.h"

namespace viewcast {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;

// Keeps the kernel's queue short, so that a slow client's backlog stays where priorities and deadlines are known.
constexpr int kMaxUnsentSocketBytes = 16 << 10;
// The connections that are accepted, and that their loops have not adopted yet. Further ones wait in the kernel.
constexpr long kMaxPendingConnectionsPerLoop = 256;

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
  ServerSocket::prepare_context(context.native_handle());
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
    tcp::acceptor acceptor(context, endpoint.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    // Each accepted socket inherits these two options.
    acceptor.set_option(tcp::no_delay(true));
    setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSocketBytes, sizeof(int));
    acceptor.bind(endpoint);
    acceptor.listen();
    return acceptor;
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

namespace {

// One event loop with its thread and its connections.
class LoopWorker {
 public:
  LoopWorker(const HttpWorker& worker, std::shared_ptr<LoadedHttpConfig> config, size_t max_connection_count,
             ClientHistory& client_history)
      : loop_(worker.loop.get_implementation()),
        state_{AccessPolicy(config->settings.access), worker.application, client_history},
        connections_(max_connection_count),
        config_(std::move(config)),
        thread_([this] {
          pthread_setname_np(pthread_self(), "http");
          loop_.run_tasks();
        }) {}
  ~LoopWorker() {
    loop_.stop();
    thread_.join();
    loop_.destroy_tasks();
  }

  // The public functions are thread-safe.

  [[nodiscard]] long get_connection_count() const { return connection_counter_.use_count() - 1; }

  [[nodiscard]] bool is_full() const { return state_.application.is_full(); }

  [[nodiscard]] bool is_backlogged() const { return pending_counter_.use_count() > kMaxPendingConnectionsPerLoop; }

  void adopt_connection(FileDescriptor descriptor, const tcp::endpoint& client) {
    asio::post(loop_, [this, descriptor = std::move(descriptor), client, counter = connection_counter_,
                       pending_counter = pending_counter_]() mutable {
      const auto slot = connections_.acquire_slot(client.address().to_string());
      if (!slot) return;
      slot->connection_counter = counter;
      TcpSocket socket(loop_.get_executor(), client.protocol(), descriptor.get());
      std::ignore = descriptor.release();
      SSL_CTX* tls_context = config_->tls_context ? config_->tls_context->native_handle() : nullptr;
      serve_connection(std::make_shared<ServerSocket>(loop_, std::move(socket), tls_context), slot, state_);
    });
  }

  // An open connection holds its own reference to OpenSSL's previous context.
  void replace_config(std::shared_ptr<LoadedHttpConfig> config, std::function<bool()> update_application) {
    asio::post(loop_, [this, config = std::move(config), update_application = std::move(update_application)] {
      if (update_application() || config->settings.access.token != config_->settings.access.token) {
        connections_.close_websockets();
      }
      state_.policy = AccessPolicy(config->settings.access);
      config_ = config;
    });
  }

 private:
  EventLoop::Implementation& loop_;
  ServerState state_;
  ConnectionTable connections_;
  std::shared_ptr<LoadedHttpConfig> config_;
  const std::shared_ptr<int> connection_counter_ = std::make_shared<int>();  // Each connection shares it.
  const std::shared_ptr<int> pending_counter_ = std::make_shared<int>();     // Each waiting adoption shares it.
  std::thread thread_;
};

}  // namespace

// A thread of its own accepts the connections, and passes each to the loop that has the fewest.
class HttpServer::Implementation {
 public:
  Implementation(const std::shared_ptr<LoadedHttpConfig>& config, const std::vector<HttpWorker>& workers)
      : acceptor_(open_acceptor(context_, config->settings.listen_address)),
        origin_(make_origin(acceptor_.local_endpoint(), config->tls_context.has_value())) {
    const size_t connections_per_loop = (config->settings.max_connection_count + workers.size() - 1) / workers.size();
    for (const HttpWorker& worker : workers)
      workers_.emplace_back(worker, config, connections_per_loop, client_history_);
    accept_connection();
    thread_ = std::jthread([this] { context_.run_tasks(); });
  }
  ~Implementation() { context_.stop(); }

  void replace_config(const std::shared_ptr<LoadedHttpConfig>& config,
                      const std::function<bool()>& update_application) {
    for (LoopWorker& worker : workers_) worker.replace_config(config, update_application);
  }

  [[nodiscard]] const Origin& get_origin() const { return origin_; }

 private:
  void accept_connection() {
    if (std::ranges::all_of(workers_, &LoopWorker::is_backlogged)) return accept_connection_after(1ms);
    acceptor_.async_accept(client_endpoint_, [this](beast::error_code error, tcp::socket socket) {
      // An error, such as the limit on open files, would recur at once.
      if (error) return accept_connection_after(100ms);
      asio::post(context_, [this] { accept_connection(); });  // First, because the rest may throw.
      const auto get_load = [](const LoopWorker& worker) {
        return std::tuple(worker.is_backlogged(), worker.is_full(), worker.get_connection_count());
      };
      std::ranges::min_element(workers_, {}, get_load)
          ->adopt_connection(FileDescriptor(socket.release()), client_endpoint_);
    });
  }

  void accept_connection_after(Duration delay) {
    retry_timer_.expires_after(delay);
    retry_timer_.async_wait([this](beast::error_code /*error*/) { accept_connection(); });
  }

  EventLoop::Implementation context_;
  tcp::acceptor acceptor_;
  LoopTimer retry_timer_{context_.get_executor()};
  tcp::endpoint client_endpoint_;
  Origin origin_;
  ClientHistory client_history_;
  std::list<LoopWorker> workers_;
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

HttpServer::HttpServer(const std::shared_ptr<LoadedHttpConfig>& config, const std::vector<HttpWorker>& workers)
    : implementation_(std::make_unique<Implementation>(config, workers)) {}

HttpServer::HttpServer(const std::shared_ptr<LoadedHttpConfig>& config, HttpApplication& application)
    : own_loop_(std::make_unique<EventLoop>()),
      implementation_(std::make_unique<Implementation>(config, std::vector<HttpWorker>{{*own_loop_, application}})) {}

HttpServer::~HttpServer() = default;

void HttpServer::replace_config(const std::shared_ptr<LoadedHttpConfig>& config,
                                const std::function<bool()>& update_application) {
  implementation_->replace_config(config, update_application);
}

Origin HttpServer::get_origin() const {
  return implementation_->get_origin();
}

}  // namespace viewcast
