#include "platform/http/http_server.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <zlib.h>

#include <fstream>
#include <future>
#include <thread>

#include "core/base/error.h"
#include "platform/files/file_descriptor.h"
#include "platform/http/http_client.h"
#include "platform/http/static_assets.h"
#include "platform/security/openssl_objects.h"
#include "support/temporary_directory.h"

namespace viewcast {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

constexpr SocketAddress kLoopback = SocketAddress::from_ipv4(0x7F000001, 0);
constexpr const char* kToken = "0123456789abcdef";
constexpr std::string_view kUpgradeRequest =
    "GET /socket HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";
// A final binary frame of 2 bytes, with a mask of zeros.
constexpr std::string_view kBinaryFrame{"\x82\x82\0\0\0\0hi", 8};

// Returns one message, and then closes the connection.
class EchoHandler final : public WebSocketHandler {
  void receive_message(ByteSpan message) override { reply_.emplace(message.begin(), message.end()); }
  std::optional<ByteVector> take_message() override {
    is_closed_ = reply_.has_value();
    return reply_;
  }
  [[nodiscard]] bool is_closed() const override { return is_closed_; }

  std::optional<ByteVector> reply_;
  bool is_closed_ = false;
};

class EchoApplication final : public HttpApplication {
  [[nodiscard]] bool is_public_path(const std::string& path) const override { return path == "/public"; }
  HttpResponse handle_request(const HttpRequest& request) override { return {.body = "path " + request.path}; }
  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& /*request*/,
                                                   WebSocketNotifier /*notify*/) override {
    return std::make_unique<EchoHandler>();
  }
};

// Sends one message of each size in `sizes`, in parts of uneven size. Byte N of each is N modulo 251.
class GatherHandler final : public WebSocketHandler {
 public:
  explicit GatherHandler(std::vector<size_t> sizes) : sizes_(std::move(sizes)) {}

 private:
  void receive_message(ByteSpan /*message*/) override {}
  std::span<const ByteSpan> take_message_parts() override {
    std::ranges::fill(bytes_, 0xFF);  // The server must no longer need the previous message.
    parts_.clear();
    if (message_index_ == sizes_.size()) return {};
    bytes_.resize(sizes_[message_index_++]);
    for (size_t index = 0; index < bytes_.size(); ++index) bytes_[index] = static_cast<uint8_t>(index % 251);
    ByteSpan rest = bytes_;
    for (size_t part_size = 1; !rest.empty(); part_size = (part_size * 7) % 50'021) {
      rest = rest.subspan(parts_.emplace_back(rest.first(std::min(part_size, rest.size()))).size());
    }
    return parts_;
  }
  [[nodiscard]] bool is_closed() const override { return false; }

  std::vector<size_t> sizes_;
  size_t message_index_ = 0;
  ByteVector bytes_;
  std::vector<ByteSpan> parts_;
};

struct GatherApplication final : HttpApplication {
  [[nodiscard]] bool is_public_path(const std::string& /*path*/) const override { return true; }
  HttpResponse handle_request(const HttpRequest& /*request*/) override {
    return {.body = name, .static_content = content};
  }
  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& /*request*/,
                                                   WebSocketNotifier /*notify*/) override {
    return std::make_unique<GatherHandler>(message_sizes);
  }

  [[nodiscard]] bool is_full() const override { return is_full_now; }

  std::string name;
  std::atomic<bool> is_full_now = false;
  std::shared_ptr<const StaticContent> content;
  std::vector<size_t> message_sizes;
};

struct RefusingApplication final : HttpApplication {
  struct Refusal final : WebSocketHandler {
    void receive_message(ByteSpan /*message*/) override {}
    [[nodiscard]] bool is_closed() const override { return true; }
  };

  [[nodiscard]] bool is_public_path(const std::string& /*path*/) const override { return true; }
  HttpResponse handle_request(const HttpRequest& /*request*/) override { return {}; }
  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& /*request*/,
                                                   WebSocketNotifier /*notify*/) override {
    return std::make_unique<Refusal>();
  }
};

struct DeferringApplication final : HttpApplication {
  [[nodiscard]] bool is_public_path(const std::string& /*path*/) const override { return false; }
  HttpResponse handle_request(const HttpRequest& /*request*/) override {
    return {.poll_deferred_response = [this] {
      is_polled = true;
      is_polled.notify_one();
      return is_ready ? std::optional(HttpResponse{}) : std::nullopt;
    }};
  }
  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& /*request*/,
                                                   WebSocketNotifier /*notify*/) override {
    return nullptr;
  }

  std::atomic<bool> is_polled = false;
  std::atomic<bool> is_ready = false;
};

class RawConnection {
 public:
  explicit RawConnection(const HttpServer& server, uint32_t source_ip = INADDR_LOOPBACK)
      : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in source{AF_INET, 0, {htonl(source_ip)}};
    EXPECT_EQ(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&source), sizeof(source)), 0);
    const sockaddr_in address{AF_INET, htons(server.get_origin().port), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  }

  // Returns what arrives until `terminator` or the end of the stream.
  std::string exchange_bytes(std::string_view bytes, std::string_view terminator = "\r\n\r\n") {
    send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    std::string received;
    for (char byte = 0; !received.ends_with(terminator) && recv(socket_.get(), &byte, 1, 0) == 1;) received += byte;
    return received;
  }

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

 private:
  FileDescriptor socket_;
};

class TlsClient {
 public:
  // Does not start the TLS handshake.
  explicit TlsClient(const HttpServer& server, const std::string& cipher = "TLS_AES_128_GCM_SHA256",
                     uint32_t source_ip = INADDR_LOOPBACK)
      : connection_(server, source_ip) {
    if (cipher.starts_with("TLS_")) {
      SSL_set_ciphersuites(tls_.get(), cipher.c_str());
    } else {
      SSL_set_max_proto_version(tls_.get(), TLS1_2_VERSION);
      SSL_set_cipher_list(tls_.get(), cipher.c_str());
    }
    SSL_set_fd(tls_.get(), connection_.get_descriptor());
  }

  // Completes the handshake, and returns the response's first record.
  std::string send_request(const std::string& head) {
    EXPECT_EQ(SSL_connect(tls_.get()), 1);
    const std::string request = head + "\r\n";
    SSL_write(tls_.get(), request.data(), static_cast<int>(request.size()));
    return read_record();
  }
  void open_websocket() { EXPECT_THAT(send_request(std::string(kUpgradeRequest)), StartsWith("HTTP/1.1 101")); }

  SSL* get_tls() { return tls_.get(); }
  // The plaintext of the next TLS record. Empty at the end of the stream.
  std::string read_record() {
    std::string record(size_t{1} << 15, '\0');
    record.resize(std::max(SSL_read(tls_.get(), record.data(), static_cast<int>(record.size())), 0));
    return record;
  }

 private:
  RawConnection connection_;
  OpenSslPointer<SSL_CTX> context_ = adopt_object(SSL_CTX_new(TLS_client_method()));
  OpenSslPointer<SSL> tls_ = adopt_object(SSL_new(context_.get()));
};

class HttpServerTest : public testing::Test {
 protected:
  HttpServerConfig make_tls_config(const std::string& name) {
    HttpServerConfig config{
        kLoopback, directory_.get_path() / (name + ".crt"), directory_.get_path() / (name + ".key"), {.token = kToken}};
    const std::string command = "openssl req -x509 -newkey ed25519 -nodes -days 1 -subj /CN=" + name +
                                " -addext subjectAltName=IP:127.0.0.1 2>/dev/null -out " +
                                config.tls_certificate_file.string() + " -keyout " + config.tls_key_file.string();
    EXPECT_EQ(std::system(command.c_str()), 0);
    return config;
  }

  std::filesystem::path write_private_file(const std::string& name, const std::string& content) {
    auto path = directory_.get_path() / name;
    std::ofstream(path) << content;
    std::filesystem::permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
    return path;
  }

  TemporaryDirectory directory_;
  EchoApplication application_;
};

TEST_F(HttpServerTest, RunsLaterHandlersAfterOneHasThrown) {
  std::promise<void> second_call;
  HttpServer server({.listen_address = kLoopback}, application_);
  server.replace_config(nullptr, []() -> bool { throw std::bad_alloc(); });
  server.replace_config(nullptr, [&]() -> bool {
    second_call.set_value();
    throw std::bad_alloc();
  });
  EXPECT_EQ(second_call.get_future().wait_for(std::chrono::seconds(60)), std::future_status::ready);
}

TEST_F(HttpServerTest, AcceptsOnlyKnownHostsAndOrigins) {
  const HttpServer server({.listen_address = kLoopback,
                           .access = {.host_names = {"studio.test"}, .origins = {*parse_origin("https://app.test")}}},
                          application_);
  const std::vector<std::tuple<std::string, std::string, unsigned>> cases = {
      {"", "", 200},
      {"LOCALHOST:9000", "http://localhost:9000", 200},
      {"[::1]:7480", "", 200},
      {"studio.test", "http://studio.test:80", 200},
      {"studio.test", "https://APP.test:443", 200},
      {"studio.test", "https://studio.test", 200},  // Through a proxy that terminates TLS.
      {"studio.test", "https://studio.test:8443", 403},
      {"other.test", "", 403},
      {"localhost.other.test", "", 403},
      {"localhost:99999", "", 403},
      {"localhost:9000", "http://localhost:9001", 403},
      {"studio.test", "http://app.test", 403},
      {"studio.test", "null", 403}};
  for (const auto& [host, origin, status_code] : cases) {
    EXPECT_EQ(fetch_http_response(server.get_origin(), {"/", host, origin}).status_code, status_code)
        << host << " " << origin;
  }
}

TEST_F(HttpServerTest, TheHealthPathTakesAnyHostButNoForeignOrigin) {
  const HttpServer server({.listen_address = kLoopback}, application_);
  for (const char* host : {"10.0.0.5:443", "[fd00::5]", "edge_pool"}) {
    EXPECT_EQ(fetch_http_response(server.get_origin(), {"/healthz", host}).status_code, 200) << host;
    EXPECT_EQ(fetch_http_response(server.get_origin(), {"/", host}).status_code, 403) << host;
  }
  EXPECT_EQ(fetch_http_response(server.get_origin(), {"/healthz", "other.test", "http://other.test"}).status_code, 403);
}

TEST_F(HttpServerTest, RefusesASecondHostOrOriginHeader) {
  const HttpServer server({.listen_address = kLoopback}, application_);
  const std::string request = "GET / HTTP/1.1\r\nHost: localhost\r\nOrigin: http://localhost\r\n";
  EXPECT_THAT(RawConnection(server).exchange_bytes(request + "\r\n"), StartsWith("HTTP/1.1 200"));
  for (const char* header : {"Host: other.test\r\n\r\n", "Origin: http://other.test\r\n\r\n"}) {
    EXPECT_THAT(RawConnection(server).exchange_bytes(request + header), StartsWith("HTTP/1.1 400")) << header;
  }
}

TEST_F(HttpServerTest, AListenerWithoutATokenRefusesForwardedRequestsBeyondPublicPaths) {
  const HttpServer server({.listen_address = kLoopback}, application_);
  for (const std::string suffix :
       {" HTTP/1.1\r\nHost: localhost\r\nX-Forwarded-For: 127.0.0.1\r\n\r\n", " HTTP/1.0\r\nHost: localhost\r\n\r\n"}) {
    EXPECT_THAT(RawConnection(server).exchange_bytes("GET /private" + suffix), StartsWith("HTTP/1.1 401")) << suffix;
    EXPECT_THAT(RawConnection(server).exchange_bytes("GET /public" + suffix), StartsWith("HTTP/1.1 200")) << suffix;
  }
}

TEST_F(HttpServerTest, RefusesTrustedProxiesWithoutAToken) {
  const HttpServerConfig config{.listen_address = kLoopback, .access = {.trusted_proxies = {{.ip = kLoopback.ip}}}};
  EXPECT_THAT([&] { load_http_config(config); }, ThrowsMessage<InputError>(HasSubstr("needs http.token_file")));
}

TEST_F(HttpServerTest, RefusesAnAddressBeyondLoopbackWithoutBothTlsAndToken) {
  HttpServerConfig without_token = make_tls_config("server");
  without_token.access.token.clear();
  for (HttpServerConfig config : {without_token, HttpServerConfig{.access = {.token = kToken}}}) {
    config.listen_address = SocketAddress::from_ipv4(0, 0);
    EXPECT_THAT([&] { HttpServer(config, application_); },
                ThrowsMessage<InputError>(HasSubstr("\"0.0.0.0:0\" is not a loopback address")));
  }
}

TEST_F(HttpServerTest, ServesTlsAndRequiresTheTokenBeyondPublicPaths) {
  const HttpServerConfig config = make_tls_config("server");
  const HttpServer server(config, application_);
  const auto fetch_response = [&](const HttpRequest& request) {
    return fetch_http_response(server.get_origin(), request, config.tls_certificate_file);
  };
  EXPECT_EQ(fetch_response({.path = "/private?query", .token = kToken}).body, "path /private");
  EXPECT_EQ(fetch_response({.path = "/public"}).status_code, 200);
  for (const char* token : {"", "0123456789abcde", "0123456789abcdeg"}) {
    EXPECT_EQ(fetch_response({.path = "/private", .token = token}).status_code, 401);
  }
  const auto foreign_authority = make_tls_config("foreign").tls_certificate_file;
  EXPECT_THAT([&] { fetch_http_response(server.get_origin(), {"/public"}, foreign_authority); },
              ThrowsMessage<std::runtime_error>(HasSubstr("certificate verify failed")));
}

TEST_F(HttpServerTest, ClientAcceptsAPinnedCertificateAndNoOther) {
  const HttpServerConfig config = make_tls_config("server");
  const HttpServer server(config, application_);
  EXPECT_EQ(fetch_http_response(server.get_origin(), {"/public"}, {}, config.tls_certificate_file).status_code, 200);
  const auto foreign_certificate = make_tls_config("foreign").tls_certificate_file;
  EXPECT_THAT([&] { fetch_http_response(server.get_origin(), {"/public"}, {}, foreign_certificate); },
              ThrowsMessage<std::runtime_error>(HasSubstr("certificate verify failed")));
}

TEST_F(HttpServerTest, AStalledLoopLeavesFurtherConnectionsInTheKernel) {
  const auto count_descriptors = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); };
  EventLoop loop;
  const HttpServer server(load_http_config({kLoopback}), {{loop, application_}});
  std::promise<void> resumption;
  loop.post_task([resumed = resumption.get_future().share()] { resumed.wait(); });
  constexpr int kConnectionCount = 450;
  const auto expected_count = count_descriptors() + kConnectionCount + 256;
  std::vector<RawConnection> connections;
  while (connections.size() < kConnectionCount) connections.emplace_back(server);
  while (count_descriptors() < expected_count) std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(count_descriptors(), expected_count);
  resumption.set_value();
  EXPECT_THAT(connections.back().exchange_bytes("HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n"),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, ACommandThatAwaitsItsResponseIsNotEvicted) {
  DeferringApplication application;
  const HttpServer server({.listen_address = kLoopback, .max_connection_count = 2}, application);
  RawConnection command(server);
  command.exchange_bytes("PUT / HTTP/1.1\r\nHost: localhost\r\n\r\n", "");
  application.is_polled.wait(false);
  RawConnection evicted_connection(server);
  const RawConnection new_connection(server);
  std::array<pollfd, 2> descriptors{
      {{command.get_descriptor(), POLLIN}, {evicted_connection.get_descriptor(), POLLIN}}};
  poll(descriptors.data(), descriptors.size(), -1);
  application.is_ready = true;
  EXPECT_THAT(command.exchange_bytes(""), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, NamesAnUnusableKeyAndAnAddressInUse) {
  HttpServerConfig config = make_tls_config("server");
  config.tls_key_file = make_tls_config("foreign").tls_key_file;
  EXPECT_THAT([&] { HttpServer(config, application_); }, ThrowsMessage<InputError>(HasSubstr("foreign.key")));
  const HttpServer server({kLoopback}, application_);
  EXPECT_THAT([&] { HttpServer({{kLoopback.ip, server.get_origin().port}}, application_); },
              ThrowsMessage<InputError>(HasSubstr("in use")));
}

TEST_F(HttpServerTest, RefusesAnEncryptedKeyWithoutPromptingForItsPassphrase) {
  HttpServerConfig config = make_tls_config("server");
  const std::string plain_key_file = std::exchange(config.tls_key_file, directory_.get_path() / "encrypted.key");
  const std::string command =
      "openssl pkey -aes128 -passout pass:secret -in " + plain_key_file + " -out " + config.tls_key_file.string();
  ASSERT_EQ(std::system(command.c_str()), 0);
  testing::internal::CaptureStderr();  // OpenSSL prompts there if the process has no terminal.
  EXPECT_THAT([&] { HttpServer(config, application_); }, ThrowsMessage<InputError>(HasSubstr("without a passphrase")));
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
}

TEST_F(HttpServerTest, RejectsMalformedOversizedAndWritingRequests) {
  const HttpServer server({kLoopback}, application_);
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"not http\r\n\r\n", "400"},
      {"POST / HTTP/1.1\r\nHost: localhost\r\n\r\n", "405"},
      {"GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000\r\n\r\n", "405"},
      {"GET / HTTP/1.1\r\nPadding: " + std::string(kMaxHttpHeaderSize, 'x'), "431"}};
  for (const auto& [request, status_code] : cases) {
    EXPECT_THAT(RawConnection(server).exchange_bytes(request), StartsWith("HTTP/1.1 " + status_code));
  }
}

TEST_F(HttpServerTest, AnswersHeadWithoutABodyAndKeepsTheConnection) {
  const HttpServer server({kLoopback}, application_);
  RawConnection connection(server);
  EXPECT_THAT(connection.exchange_bytes("HEAD /a HTTP/1.1\r\nHost: localhost\r\n\r\n"), HasSubstr("Content-Length: 7"));
  EXPECT_THAT(connection.exchange_bytes("GET /b HTTP/1.1\r\nHost: localhost\r\n\r\n", "path /b"),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, IdleConnectionsWithoutTheTokenExcludeNoOne) {
  const HttpServer server({.listen_address = kLoopback, .access = {.token = kToken}}, application_);
  RawConnection websocket(server);
  ASSERT_THAT(websocket.exchange_bytes(std::string(kUpgradeRequest) + "Authorization: Bearer " + kToken + "\r\n\r\n"),
              StartsWith("HTTP/1.1 101"));
  std::vector<RawConnection> idle_connections;
  while (idle_connections.size() + 1 < kMaxHttpConnectionCount) idle_connections.emplace_back(server);
  EXPECT_EQ(fetch_http_response(server.get_origin(), {.path = "/private", .token = kToken}).status_code, 200);
  const std::string request = "HEAD /public HTTP/1.1\r\nHost: localhost\r\n\r\n";
  EXPECT_EQ(idle_connections[0].exchange_bytes(request), "");
  EXPECT_THAT(idle_connections[1].exchange_bytes(request), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(websocket.exchange_bytes(kBinaryFrame, "hi"), "\x82\x02hi");
}

TEST_F(HttpServerTest, WebSocketNeedsTheTokenAndAnAllowedOrigin) {
  const HttpServer server({.listen_address = kLoopback, .access = {.token = kToken}}, application_);
  const std::string request =
      std::string(kUpgradeRequest) + "Sec-WebSocket-Protocol: viewcast, bearer." + kToken + "\r\n";
  EXPECT_THAT(RawConnection(server).exchange_bytes(std::string(kUpgradeRequest) + "\r\n"), StartsWith("HTTP/1.1 401"));
  EXPECT_THAT(RawConnection(server).exchange_bytes(request + "Origin: http://other.test\r\n\r\n"),
              StartsWith("HTTP/1.1 403"));
  RawConnection connection(server);
  EXPECT_THAT(connection.exchange_bytes(request + "\r\n"), HasSubstr("Sec-WebSocket-Protocol: viewcast\r\n"));
  EXPECT_EQ(connection.exchange_bytes(kBinaryFrame, "hi"), "\x82\x02hi");
}

TEST_F(HttpServerTest, SubprotocolsMayBeSpreadOverSeveralHeaders) {
  const HttpServer server({.listen_address = kLoopback, .access = {.token = kToken}}, application_);
  std::string request(kUpgradeRequest);
  for (const std::string& protocol : std::vector<std::string>{"other", std::string("bearer.") + kToken, "viewcast"}) {
    request += "Sec-WebSocket-Protocol: " + protocol + "\r\n";
  }
  EXPECT_THAT(RawConnection(server).exchange_bytes(request + "\r\n"),
              HasSubstr("Sec-WebSocket-Protocol: viewcast\r\n"));
}

TEST_F(HttpServerTest, WebSocketEndsWithACloseFrameThatGivesTheCause) {
  const HttpServer server({kLoopback}, application_);
  const std::vector<std::pair<std::string_view, std::string>> cases = {
      {kBinaryFrame, "\x82\x02hi\x88\x02\x03\xE9"},            // The handler closes: code 1001.
      {{"\x81\x82\0\0\0\0hi", 8}, "\x88\x02\x03\xEB"},         // A text message: code 1003.
      {{"\x82\xFE\x40\x01\0\0\0\0", 8}, "\x88\x02\x03\xF1"}};  // A frame of 16 KiB + 1: code 1009.
  for (const auto& [frame, expected_reply] : cases) {
    RawConnection connection(server);
    ASSERT_THAT(connection.exchange_bytes(std::string(kUpgradeRequest) + "\r\n"), StartsWith("HTTP/1.1 101"));
    EXPECT_EQ(connection.exchange_bytes(frame, expected_reply), expected_reply);
  }
}

TEST_F(HttpServerTest, ClosingWebSocketsExcludeNoOne) {
  const HttpServer server({.listen_address = kLoopback, .access = {.token = kToken}}, application_);
  const std::string request = std::string(kUpgradeRequest) + "Authorization: Bearer " + kToken + "\r\n\r\n";
  std::vector<RawConnection> connections;
  while (connections.size() < kMaxHttpConnectionCount) {
    RawConnection& connection = connections.emplace_back(server);
    while (connection.exchange_bytes(request).starts_with("HTTP/1.1 429")) connection.exchange_bytes("", "\n");
    ASSERT_THAT(connection.exchange_bytes({"\x81\x82\0\0\0\0hi", 8}, "\x03\xEB"), StartsWith("\x88"));
  }
  EXPECT_EQ(fetch_http_response(server.get_origin(), {.path = "/public"}).status_code, 200);
}

TEST_F(HttpServerTest, SendsGatheredMessagesInFullTlsRecordsToAClientThatReadsLate) {
  const std::vector<std::pair<size_t, std::string>> sizes_and_headers = {
      {125, "\x82\x7D"},
      {126, {"\x82\x7E\x00\x7E", 4}},
      {16'380, "\x82\x7E\x3F\xFC"},
      {0xFFFF, "\x82\x7E\xFF\xFF"},
      {0x80'0001, {"\x82\x7F\0\0\0\0\0\x80\0\x01", 10}},  // More than the kernel's buffers hold.
      {0x1'0000, {"\x82\x7F\0\0\0\0\0\x01\0\0", 10}}};
  GatherApplication application;
  for (const auto& [size, header] : sizes_and_headers) application.message_sizes.push_back(size);
  const HttpServer server(make_tls_config("server"), application);
  for (const char* cipher :
       {"TLS_AES_128_GCM_SHA256", "TLS_CHACHA20_POLY1305_SHA256", "ECDHE-ECDSA-AES128-GCM-SHA256"}) {
    TlsClient client(server, cipher);
    client.open_websocket();
    std::this_thread::sleep_for(100ms);
    for (auto [size, expected] : sizes_and_headers) {
      for (size_t index = 0; index < size; ++index) expected += static_cast<char>(index % 251);
      for (size_t offset = 0; offset < expected.size(); offset += SSL3_RT_MAX_PLAIN_LENGTH) {
        ASSERT_TRUE(client.read_record() == expected.substr(offset, SSL3_RT_MAX_PLAIN_LENGTH))
            << cipher << " " << size << " " << offset;
      }
    }
  }
}

TEST_F(HttpServerTest, AnswersEachKeyUpdateOnceAndEndsWithCloseNotify) {
  GatherApplication application;
  const HttpServer server(make_tls_config("server"), application);
  TlsClient client(server);
  client.open_websocket();
  int update_count = 0;
  SSL_set_msg_callback_arg(client.get_tls(), &update_count);
  SSL_set_msg_callback(
      client.get_tls(), [](int is_sent, int, int type, const void* message, size_t, SSL*, void* count) {
        if (is_sent == 0 && type == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE)
          ++*static_cast<int*>(count);
      });
  for (int index = 0; index < 6; ++index) {
    if (index % 2 == 0) SSL_key_update(client.get_tls(), SSL_KEY_UPDATE_REQUESTED);
    SSL_write(client.get_tls(), "\x89\x82\0\0\0\0hi", 8);  // A ping.
    EXPECT_EQ(client.read_record(), "\x8A\x02hi");
    EXPECT_EQ(update_count, (index / 2) + 1);
  }
  SSL_write(client.get_tls(), "\x88\x82\0\0\0\0\x03\xE8", 8);  // A close frame.
  EXPECT_EQ(client.read_record(), "\x88\x02\x03\xE8");
  EXPECT_EQ(client.read_record(), "");
  EXPECT_EQ(SSL_get_shutdown(client.get_tls()), SSL_RECEIVED_SHUTDOWN);
}

TEST_F(HttpServerTest, AResponseKeepsToTheNegotiatedRecordSizeAndEndsWithCloseNotify) {
  GatherApplication application;
  application.name = std::string(40'000, 'a');
  const HttpServer server(make_tls_config("server"), application);
  for (const uint8_t mode : {TLSEXT_max_fragment_length_DISABLED, TLSEXT_max_fragment_length_4096}) {
    TlsClient client(server);
    SSL_set_tlsext_max_fragment_length(client.get_tls(), mode);
    std::string response = client.send_request("GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n");
    for (std::string record; !(record = client.read_record()).empty();) response += record;
    EXPECT_TRUE(response.ends_with("\r\n\r\n" + application.name)) << response.size();
    EXPECT_EQ(SSL_get_shutdown(client.get_tls()), SSL_RECEIVED_SHUTDOWN);
  }
}

TEST_F(HttpServerTest, AnswersACorruptRecordWithAnAlert) {
  GatherApplication application;
  const HttpServer server(make_tls_config("server"), application);
  TlsClient client(server);
  client.open_websocket();
  const std::string record = std::string("\x17\x03\x03\x00\x20", 5) + std::string(0x20, 'x');
  send(SSL_get_fd(client.get_tls()), record.data(), record.size(), MSG_NOSIGNAL);
  ERR_clear_error();
  EXPECT_EQ(client.read_record(), "");
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

TEST_F(HttpServerTest, AMonitorsHandshakePrecedesANewcomersAndARefusedViewersFollows) {
  constexpr uint32_t kRefusedIp = 0x7F000002;
  constexpr uint32_t kNewcomerIp = 0x7F000003;
  constexpr uint32_t kMonitorIp = 0x7F000004;
  RefusingApplication application;
  EventLoop loop;
  const HttpServer server(load_http_config(make_tls_config("server")), {{loop, application}});
  const std::string cipher = "TLS_AES_128_GCM_SHA256";
  TlsClient(server, cipher, kRefusedIp).open_websocket();
  TlsClient(server, cipher, kMonitorIp).send_request("GET /healthz HTTP/1.1\r\nHost: localhost\r\n");

  // The loop adopts connections in order, so it has adopted these three when it answers the fourth.
  std::array clients{TlsClient(server, cipher, kRefusedIp), TlsClient(server, cipher, kNewcomerIp),
                     TlsClient(server, cipher, kMonitorIp)};
  TlsClient(server).send_request("GET / HTTP/1.1\r\nHost: localhost\r\n");
  // Epoll lists sockets in the order in which they became readable.
  const FileDescriptor epoll(epoll_create1(0));
  std::promise<void> hellos_sent;
  loop.post_task([&] {
    for (uint32_t index = 0; index < clients.size(); ++index) {
      SSL* tls = clients.at(index).get_tls();
      epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.u32 = index}};
      epoll_ctl(epoll.get(), EPOLL_CTL_ADD, SSL_get_fd(tls), &event);
      fcntl(SSL_get_fd(tls), F_SETFL, O_NONBLOCK);
      SSL_connect(tls);
    }
    hellos_sent.set_value();
  });
  hellos_sent.get_future().wait();
  std::vector<uint32_t> answered_indexes;
  for (epoll_event event{}; answered_indexes.size() < clients.size() && epoll_wait(epoll.get(), &event, 1, -1) == 1;)
    answered_indexes.push_back(uint32_t{event.data.u32});
  EXPECT_THAT(answered_indexes, testing::ElementsAre(2, 1, 0));
}

TEST_F(HttpServerTest, GivesEachConnectionToTheLoopWithTheFewest) {
  std::array<EventLoop, 3> loops;
  std::array<GatherApplication, 3> applications;
  std::vector<HttpWorker> workers;
  for (size_t index = 0; index < loops.size(); ++index) {
    applications.at(index).name = "loop " + std::to_string(index) + ".";
    workers.push_back({loops.at(index), applications.at(index)});
  }
  const HttpServer server(load_http_config({kLoopback}), workers);
  std::vector<RawConnection> connections;
  for (size_t index = 0; index < 9; ++index) {
    RawConnection& connection = connections.emplace_back(server);
    connection.exchange_bytes("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
    EXPECT_EQ(connection.exchange_bytes("", "."), applications.at(index % 3).name);
  }
  applications[0].is_full_now = applications[1].is_full_now = true;
  for (size_t index = 0; index < 3; ++index) {
    connections.emplace_back(server).exchange_bytes("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
    EXPECT_EQ(connections.back().exchange_bytes("", "."), "loop 2.");
  }
}

TEST_F(HttpServerTest, CompressesAndValidatesStaticContent) {
  GatherApplication application;
  application.content = std::make_shared<StaticContent>(std::string(100'000, 'a') + "end");
  const HttpServer server({kLoopback}, application);
  RawConnection connection(server);
  const auto fetch_head = [&](const std::string& header) {
    return connection.exchange_bytes("GET / HTTP/1.1\r\nHost: localhost\r\n" + header + "\r\n\r\n");
  };
  const std::string& tag = application.content->get_entity_tag();
  EXPECT_THAT(fetch_head("If-None-Match: \"other\", " + tag), StartsWith("HTTP/1.1 304"));
  for (const char* header : {"If-None-Match: W/\"other\"", "Accept-Encoding: gzip;q=0.0, br"}) {
    EXPECT_THAT(fetch_head(header), testing::AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("ETag: " + tag)));
    EXPECT_TRUE(connection.exchange_bytes("", "end") == application.content->get_body());
  }
  EXPECT_THAT(fetch_head("Accept-Encoding: br, gzip;q=0.5"), HasSubstr("Content-Encoding: gzip"));
  const auto path = write_private_file("body.gz", connection.exchange_bytes("", application.content->get_gzip_body()));
  EXPECT_LT(std::filesystem::file_size(path), 1000);
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "r"), gzclose);
  std::string text(200'000, '\0');
  text.resize(gzfread(text.data(), 1, text.size(), file.get()));
  EXPECT_TRUE(text == application.content->get_body());
}

TEST_F(HttpServerTest, ADownloadThatProgressesOutlastsTheTimeout) {
  constexpr size_t kPartSize = 1 << 20;
  GatherApplication application;
  application.content = std::make_shared<StaticContent>(std::string(16 * kPartSize, 'a'));
  const HttpServer server({kLoopback}, application);
  RawConnection connection(server);
  connection.exchange_bytes("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
  std::string part(kPartSize, '\0');
  for (size_t index = 0; index < 16; ++index) {
    if (index < 4) std::this_thread::sleep_for(Duration(kHttpTimeout) * 11 / 40);
    ASSERT_EQ(recv(connection.get_descriptor(), part.data(), part.size(), MSG_WAITALL), kPartSize) << index;
  }
}

TEST(AccessPolicy, PublicFilesAreExemptFromTheRequestLimit) {
  AccessPolicy policy({.token = kToken});
  for (int index = 0; index < 1000; ++index) ASSERT_FALSE(policy.check_request({}, {.host = "localhost"}, true));
  for (int index = 0; index < 200; ++index)
    ASSERT_FALSE(policy.check_request({}, {.host = "localhost", .token = "ticket"}, true));
  EXPECT_TRUE(policy.check_request({}, {.host = "localhost", .token = "ticket"}, true));
}

TEST(AccessPolicy, PollingDoesNotUseUpTheOperatorsRequests) {
  AccessPolicy policy({.token = kToken});
  const auto get_status_code = [&](const HttpRequest& request) {
    return policy.check_request({}, request, false).value_or(HttpResponse{}).status_code;
  };
  for (const auto& [request, expected] : {std::pair(HttpRequest{.host = "localhost"}, 401U),
                                          {{.host = "localhost", .token = kToken}, 200},
                                          {{.host = "localhost", .token = kToken, .is_put = true}, 200}}) {
    for (int index = 0; index < 200; ++index) ASSERT_EQ(get_status_code(request), expected);
    EXPECT_EQ(get_status_code(request), 429);
  }
}

TEST(AccessPolicy, LimitsEachClientsRequestRate) {
  AccessPolicy policy({});
  const auto count_accepted = [&](Duration time, uint32_t client_ip) {
    const HttpRequest request{.host = "localhost", .client_address = SocketAddress::from_ipv4(client_ip, 0)};
    int count = 0;
    while (!policy.check_request(TimePoint(time), request, false)) ++count;
    return count;
  };
  EXPECT_EQ(count_accepted(0s, 1), 200);
  EXPECT_EQ(count_accepted(500ms, 1), 50);
  EXPECT_EQ(count_accepted(500ms, 2), 200);
}

TEST_F(HttpServerTest, ReadsATokenFileAsEditorsSaveIt) {
  EXPECT_EQ(load_token_file(write_private_file("token", std::string("\xEF\xBB\xBF\r\n ") + kToken + "\r\n\r\n")),
            kToken);
  for (const char* content : {"", "short", "0123456789 abcdef"}) {
    EXPECT_THAT([&] { load_token_file(write_private_file("token", content)); },
                ThrowsMessage<InputError>(HasSubstr("16 to 256")));
  }
  const auto path = write_private_file("token", kToken);
  std::filesystem::permissions(path, std::filesystem::perms::others_read, std::filesystem::perm_options::add);
  EXPECT_THAT([&] { load_token_file(path); }, ThrowsMessage<InputError>(HasSubstr("chmod o=")));
}

TEST_F(HttpServerTest, LoadsOnlyAssetsOfKnownTypes) {
  for (const char* name : {"index.html", "dashboard.html", "secret.pem"}) write_private_file(name, name);
  using testing::Key;
  EXPECT_THAT(load_static_assets(directory_.get_path()),
              testing::ElementsAre(Key("/"), Key("/dashboard"), Key("/dashboard.html"), Key("/index.html")));
}

TEST(AccessPolicy, ALoopbackOriginHasEveryLoopbackNameButNoOtherPortOrScheme) {
  AccessPolicy policy({.origins = {*parse_origin("http://127.0.0.1:7480"), *parse_origin("http://app.test:7000")}});
  const auto is_accepted = [&](const char* origin) {
    return !policy.check_request({}, {.host = "127.0.0.1:7481", .origin = origin}, false);
  };
  for (const char* origin : {"http://127.0.0.1:7480", "http://localhost:7480", "http://[::1]:7480"})
    EXPECT_TRUE(is_accepted(origin)) << origin;
  for (const char* origin : {"http://localhost:7000", "https://localhost:7480", "http://app.test:7480"})
    EXPECT_FALSE(is_accepted(origin)) << origin;
}

}  // namespace
}  // namespace viewcast
