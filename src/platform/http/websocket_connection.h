// Pumps messages between a WebSocket and its WebSocketHandler. Only http_connection.cpp includes this file.
//
// Beast reads the client's frames and runs the opening and closing handshakes. The handler's messages bypass it,
// because Beast needs a message's buffers until the kernel has taken them all. A ServerSocket accepts each write whole,
// so Beast's control frames never land inside a message.
#pragma once

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/websocket.hpp>

#include "platform/http/connection_table.h"
#include "platform/http/http_server.h"
#include "platform/http/server_socket.h"

namespace viewcast {

// The header may occur several times (RFC 6455, section 11.3.4).
inline std::vector<std::string> list_subprotocols(const boost::beast::http::fields& fields) {
  namespace http = boost::beast::http;
  std::vector<std::string> protocols;
  for (auto [field, end] = fields.equal_range(http::field::sec_websocket_protocol); field != end; ++field) {
    for (const auto protocol : http::token_list(field->value())) protocols.emplace_back(protocol);
  }
  return protocols;
}

// Connects a WebSocketNotifier, which any thread may call, to a connection that lives on the server's thread.
struct WriteSignal {
  std::atomic<bool> is_pending = false;
  std::function<void()> resume_writing;  // Used only on the server's thread.
};

class WebSocketConnection : public std::enable_shared_from_this<WebSocketConnection> {
 public:
  // `connection_slot` is held for as long as the connection lives.
  WebSocketConnection(std::shared_ptr<ServerSocket> stream, std::unique_ptr<WebSocketHandler> handler,
                      std::shared_ptr<ConnectionSlot> connection_slot)
      : stream_(std::move(stream)),
        socket_(*stream_),
        handler_(std::move(handler)),
        connection_slot_(std::move(connection_slot)) {}
  ~WebSocketConnection() { stream_->close(); }

  // After the response, handle_result is told whether the handler has closed at once, as one that refuses does.
  void accept_upgrade(const boost::beast::http::request<boost::beast::http::empty_body>& request, WriteSignal& signal,
                      std::function<void(bool is_refused)> handle_result) {
    namespace beast = boost::beast;
    signal.resume_writing = [connection = weak_from_this()] {
      if (const auto self = connection.lock(); self) self->write_messages();
    };
    socket_.set_option(beast::websocket::stream_base::timeout{kHttpTimeout, 2 * kHttpTimeout, true});
    // A browser fails the connection unless the response selects one of the subprotocols that it offered.
    if (std::ranges::count(list_subprotocols(request), "viewcast") > 0) {
      socket_.set_option(beast::websocket::stream_base::decorator([](beast::websocket::response_type& response) {
        response.set(beast::http::field::sec_websocket_protocol, "viewcast");
      }));
    }
    socket_.control_callback([this](beast::websocket::frame_type type, beast::string_view payload) {
      if (handler_ && type == beast::websocket::frame_type::pong) {
        handler_->receive_pong({payload.data(), payload.size()});
      }
    });
    socket_.read_message_max(kMaxWebSocketMessageSize);
    socket_.async_accept(
        request, [this, self = shared_from_this(), handle_result = std::move(handle_result)](beast::error_code error) {
          if (error) return;
          read_message();
          write_messages();
          handle_result(handler_ == nullptr);
        });
  }

  void abort_connection() {
    handler_.reset();
    stream_->close();
  }

 private:
  using CloseCode = boost::beast::websocket::close_code;
  static constexpr uint8_t kBinaryOpcode = 2;
  static constexpr uint8_t kPingOpcode = 9;

  void read_message() {
    socket_.async_read(inbound_, [this, self = shared_from_this()](boost::beast::error_code error, size_t size) {
      if (error) return abort_connection();
      if (!handler_) return;
      if (socket_.got_text()) return close_connection(CloseCode::unknown_data);
      if (!message_budget_.take_token(read_steady_clock())) return close_connection(CloseCode::policy_error);
      handler_->receive_message({static_cast<const uint8_t*>(inbound_.data().data()), size});
      inbound_.clear();
      read_message();
      write_messages();
    });
  }

  void write_messages() {
    // Before the upgrade is accepted and after a close frame, the socket takes no frame.
    while (handler_ && socket_.is_open()) {
      if (handler_->is_closed()) return close_connection(CloseCode::going_away);
      if (!stream_->get_tcp_socket().is_open()) return abort_connection();
      if (stream_->has_unsent_bytes()) return wait_until_writable();
      if (const std::optional<std::string> payload = handler_->take_ping()) {
        const ByteSpan part(reinterpret_cast<const uint8_t*>(payload->data()), payload->size());
        write_frame(kPingOpcode, {&part, 1});
      } else if (const std::span<const ByteSpan> parts = handler_->take_message_parts(); !parts.empty()) {
        write_frame(kBinaryOpcode, parts);
      } else if (!handler_->is_closed()) {
        return;
      }
    }
  }

  void wait_until_writable() {
    if (std::exchange(is_waiting_for_socket_, true)) return;
    stream_->wait_until_sent([this, self = shared_from_this()] {
      is_waiting_for_socket_ = false;
      write_messages();
    });
  }

  // One final, unmasked frame (RFC 6455, section 5.2).
  void write_frame(uint8_t opcode, std::span<const ByteSpan> parts) {
    uint64_t size = 0;
    for (const ByteSpan part : parts) size += part.size();
    std::array<uint8_t, 10> header{static_cast<uint8_t>(0x80 | opcode), static_cast<uint8_t>(size)};
    size_t length_size = 0;
    if (size > 125) {
      length_size = size > 0xFFFF ? 8 : 2;
      header[1] = size > 0xFFFF ? 127 : 126;
    }
    for (size_t index = 0; index < length_size; ++index) {
      header.at(1 + length_size - index) = static_cast<uint8_t>(size >> (8 * index));
    }
    stream_->write_bytes(ByteSpan(header).first(2 + length_size), parts);
  }

  // The closing handshake takes at most kHttpTimeout, and meanwhile a new connection may replace this one.
  void close_connection(CloseCode code) {
    handler_.reset();
    connection_slot_->set_eviction_handler(connection_slot_->close_websocket);
    socket_.async_close(code,
                        [self = shared_from_this()](boost::beast::error_code /*error*/) { self->abort_connection(); });
  }

  std::shared_ptr<ServerSocket> stream_;
  boost::beast::websocket::stream<ServerSocket&, false> socket_;
  std::unique_ptr<WebSocketHandler> handler_;  // Null once the connection is closing.
  std::shared_ptr<ConnectionSlot> connection_slot_;
  boost::beast::flat_buffer inbound_;
  TokenBucket message_budget_{kMaxWebSocketMessagesPerSecond};
  bool is_waiting_for_socket_ = false;
};

}  // namespace viewcast
