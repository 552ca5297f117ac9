#include "websocket_client.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>

#include <cstring>
#include <map>

#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

constexpr uint8_t kCloseOpcode = 8;
constexpr uint8_t kPingOpcode = 9;
constexpr uint8_t kPongOpcode = 10;

// One for each thread, so that the threads share no lock.
SSL_CTX* get_tls_context() {
  thread_local const OpenSslPointer<SSL_CTX> context = [] {
    OpenSslPointer<SSL_CTX> result = adopt_object(SSL_CTX_new(TLS_client_method()));
    // The cipher and the key share that Chromium and Firefox use with OpenSSL 3.0.
    SSL_CTX_set_ciphersuites(result.get(), "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set1_groups_list(result.get(), "X25519");
    SSL_CTX_set_read_ahead(result.get(), 1);
    SSL_CTX_set_default_read_buffer_len(result.get(), 120 << 10);
    SSL_CTX_set_mode(result.get(), SSL_MODE_RELEASE_BUFFERS);
    return result;
  }();
  return context.get();
}

// Only the first call for an `authority` blocks.
sockaddr_in resolve_server(const std::string& authority) {
  thread_local std::map<std::string, SocketAddress> addresses;
  const auto [entry, is_new] = addresses.try_emplace(authority);
  if (is_new) entry->second = resolve_socket_address(authority);
  sockaddr_in server{AF_INET, htons(entry->second.port)};
  std::memcpy(&server.sin_addr, &entry->second.ip[12], sizeof(server.sin_addr));
  return server;
}

}  // namespace

void WebSocketClient::open_connection(WebSocketTarget target) {
  close();
  target_ = std::move(target);
  socket_ = FileDescriptor(check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket"));
  const int is_enabled = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(int));
  const sockaddr_in server = resolve_server(target_.authority);
  if (server.sin_addr.s_addr == htonl(INADDR_LOOPBACK)) {
    setsockopt(socket_.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &is_enabled, sizeof(int));
    const sockaddr_in source{AF_INET, 0, {htonl(0x7F10'0001 + target_.client_index)}};
    check_system_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&source), sizeof(source)), "bind");
  }
  // The handshake reports a failure.
  std::ignore = connect(socket_.get(), reinterpret_cast<const sockaddr*>(&server), sizeof(server));
  tls_.reset(SSL_new(get_tls_context()));
  SSL_set_fd(tls_.get(), socket_.get());
  state_ = State::kConnecting;
  loop_.watch_socket(socket_.get(), *this, /*awaits_writability=*/true);
}

void WebSocketClient::close() {
  state_ = State::kClosed;
  tls_.reset();
  socket_ = FileDescriptor();
  response_.clear();
  header_size_ = payload_size_ = 0;
  payload_.reset();
}

void WebSocketClient::handle_readiness() {
  if (state_ == State::kConnecting) {
    state_ = State::kHandshaking;
    loop_.watch_socket(socket_.get(), *this, /*awaits_writability=*/false);
  }
  if (state_ == State::kHandshaking && !continue_handshake()) return;
  if (state_ == State::kUpgrading && !read_response()) return;
  while (state_ == State::kOpen && read_frame()) {
  }
}

bool WebSocketClient::continue_handshake() {
  if (SSL_connect(tls_.get()) != 1) {
    if (SSL_get_error(tls_.get(), -1) != SSL_ERROR_WANT_READ) fail_connection();
    return false;
  }
  const std::string request =
      "GET " + target_.path + " HTTP/1.1\r\nHost: " + target_.authority +
      "\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
      "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n" +
      (target_.token.empty() ? "" : "Sec-WebSocket-Protocol: viewcast, bearer." + target_.token + "\r\n") + "\r\n";
  write_bytes({reinterpret_cast<const uint8_t*>(request.data()), request.size()});
  state_ = State::kUpgrading;
  return true;
}

bool WebSocketClient::read_response() {
  while (!response_.ends_with("\r\n\r\n")) {
    uint8_t byte = 0;
    if (size_t size = 0; !fill_buffer({&byte, 1}, size)) return false;
    response_ += static_cast<char>(byte);
  }
  if (!response_.starts_with("HTTP/1.1 101")) {
    fail_connection();
    return false;
  }
  state_ = State::kOpen;
  listener_.handle_open(*this);
  return true;
}

bool WebSocketClient::read_frame() {
  if (!payload_) {
    if (!fill_buffer(MutableByteSpan(header_).first(2), header_size_)) return false;
    const size_t length_size = header_[1] < 126 ? 0 : 2 + (6 * (header_[1] - 126));
    if (!fill_buffer(MutableByteSpan(header_).first(2 + length_size), header_size_)) return false;
    size_t size = length_size == 0 ? header_[1] : 0;
    for (const uint8_t byte : ByteSpan(header_).subspan(2, length_size)) size = (size << 8) | byte;
    payload_ = std::make_shared<ByteVector>(size);
  }
  if (!fill_buffer(*payload_, payload_size_)) return false;
  header_size_ = payload_size_ = 0;
  std::shared_ptr<ByteVector> payload = std::move(payload_);
  const uint8_t opcode = header_[0] & 0x0F;
  if (opcode == kCloseOpcode) {
    fail_connection();
  } else if (opcode == kPingOpcode) {
    send_frame(kPongOpcode, *payload);
  } else if (opcode != kPongOpcode) {
    listener_.handle_message(*this, std::move(payload));
  }
  return state_ == State::kOpen && SSL_has_pending(tls_.get()) == 1;
}

bool WebSocketClient::fill_buffer(MutableByteSpan buffer, size_t& filled_size) {
  for (size_t size = 0; filled_size < buffer.size(); filled_size += size) {
    if (SSL_read_ex(tls_.get(), buffer.data() + filled_size, buffer.size() - filled_size, &size) == 1) continue;
    if (SSL_get_error(tls_.get(), 0) != SSL_ERROR_WANT_READ) fail_connection();
    return false;
  }
  return true;
}

void WebSocketClient::send_frame(uint8_t opcode, ByteSpan payload) {
  constexpr std::array<uint8_t, 4> kMask{0x5A, 0x17, 0xC3, 0x81};
  if (state_ != State::kOpen) return;
  if (payload.size() > 0xFFFF) throw std::length_error("a viewer's message exceeds 65,535 bytes");
  ByteVector frame{static_cast<uint8_t>(0x80 | opcode),
                   static_cast<uint8_t>(0x80 | std::min<size_t>(payload.size(), 126))};
  frame.reserve(payload.size() + 8);
  if (payload.size() >= 126) {
    frame.push_back(static_cast<uint8_t>(payload.size() >> 8));
    frame.push_back(static_cast<uint8_t>(payload.size()));
  }
  for (const uint8_t byte : kMask) frame.push_back(byte);
  for (size_t index = 0; index < payload.size(); ++index)
    frame.push_back(payload[index] ^ kMask.at(index % kMask.size()));
  write_bytes(frame);
}

// Only a server that has stopped reading lets the socket's buffer fill. The next read then reports the end.
void WebSocketClient::write_bytes(ByteSpan bytes) {
  if (size_t size = 0; SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &size) == 1) return;
  ERR_clear_error();
  shutdown(socket_.get(), SHUT_RDWR);
}

void WebSocketClient::fail_connection() {
  ERR_clear_error();
  close();
  listener_.handle_close(*this);
}

}  // namespace viewcast
