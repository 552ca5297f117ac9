// A non-blocking WebSocket client over TLS, to an IPv4 server whose certificate it does not verify.
#pragma once

#include <optional>

#include "client_loop.h"
#include "core/base/bytes.h"
#include "platform/security/openssl_objects.h"

namespace viewcast {

struct WebSocketTarget {
  std::string authority;  // "HOST:PORT".
  std::string path;
  std::string token;          // May be empty.
  uint32_t client_index = 0;  // On loopback it selects the source address, so that each client has its own.
};

class WebSocketClient;

// Its functions may call close() and open_connection().
class WebSocketListener {
 public:
  virtual ~WebSocketListener() = default;
  virtual void handle_open(WebSocketClient& client) = 0;
  virtual void handle_message(WebSocketClient& client, std::shared_ptr<const ByteVector> message) = 0;
  // Not called for close().
  virtual void handle_close(WebSocketClient& client) = 0;
};

// One object serves one connection after another.
class WebSocketClient final : SocketHandler {
 public:
  WebSocketClient(ClientLoop& loop, WebSocketListener& listener) : loop_(loop), listener_(listener) {}

  void open_connection(WebSocketTarget target);
  void close();
  // Does nothing unless the connection is open.
  void send_message(ByteSpan message) { send_frame(kBinaryOpcode, message); }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }

 private:
  enum class State : uint8_t { kClosed, kConnecting, kHandshaking, kUpgrading, kOpen };
  static constexpr uint8_t kBinaryOpcode = 2;

  void handle_readiness() override;
  // Each returns whether the next step may proceed at once.
  bool continue_handshake();
  bool read_response();
  bool read_frame();
  // Returns whether `buffer` is full. filled_size counts its bytes across calls.
  bool fill_buffer(MutableByteSpan buffer, size_t& filled_size);
  void send_frame(uint8_t opcode, ByteSpan payload);
  void write_bytes(ByteSpan bytes);
  void fail_connection();

  ClientLoop& loop_;
  WebSocketListener& listener_;
  WebSocketTarget target_;
  State state_ = State::kClosed;
  FileDescriptor socket_;
  std::unique_ptr<SSL, OpenSslDeleter> tls_;
  std::string response_;
  std::array<uint8_t, 10> header_{};
  size_t header_size_ = 0;
  std::shared_ptr<ByteVector> payload_;  // Null until the header is complete.
  size_t payload_size_ = 0;
};

}  // namespace viewcast
