// Pumps messages between a WebSocket and its WebSocketHandler, with one read and at most one write pending.
// Only http_server.cpp includes this file.
#pragma once

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/websocket.hpp>

#include "platform/http/connection_table.h"
#include "platform/http/http_server.h"

namespace viewcast {

inline TimePoint read_steady_clock() {
  return TimePoint(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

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

template <typename Stream>
class WebSocketConnection : public std::enable_shared_from_this<WebSocketConnection<Stream>> {
 public:
  // `connection_slot` is held for as long as the connection lives.
  WebSocketConnection(Stream stream, std::unique_ptr<WebSocketHandler> handler,
                      std::shared_ptr<ConnectionSlot> connection_slot)
      : socket_(std::move(stream)), handler_(std::move(handler)), connection_slot_(std::move(connection_slot)) {}

  void accept_upgrade(const boost::beast::http::request<boost::beast::http::empty_body>& request, WriteSignal& signal) {
    namespace beast = boost::beast;
    // Until the upgrade is accepted, the socket takes neither a message nor a close frame.
    signal.resume_writing = [connection = this->weak_from_this()] {
      if (const auto self = connection.lock(); self && self->socket_.is_open()) self->write_message();
    };
    beast::get_lowest_layer(socket_).expires_never();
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
    socket_.binary(true);
    socket_.auto_fragment(false);
    socket_.read_message_max(kMaxWebSocketMessageSize);
    socket_.async_accept(request, [this, self = this->shared_from_this()](beast::error_code error) {
      if (error) return;
      read_message();
      is_writable_ = true;
      write_message();
    });
  }

  void abort_connection() {
    handler_.reset();
    boost::beast::get_lowest_layer(socket_).close();
  }

 private:
  using CloseCode = boost::beast::websocket::close_code;

  void read_message() {
    socket_.async_read(inbound_, [this, self = this->shared_from_this()](boost::beast::error_code error, size_t size) {
      if (error) return abort_connection();
      if (!handler_) return;
      if (socket_.got_text()) return close_connection(CloseCode::unknown_data);
      if (!message_budget_.take_token(read_steady_clock())) return close_connection(CloseCode::policy_error);
      handler_->receive_message({static_cast<const uint8_t*>(inbound_.data().data()), size});
      inbound_.clear();
      read_message();
      write_message();
    });
  }

  void write_message() {
    if (!handler_) return;
    if (handler_->is_closed()) return close_connection(CloseCode::going_away);
    if (!is_writable_) return;
    auto finish_write = [this, self = this->shared_from_this()](boost::beast::error_code error, size_t /*size*/ = 0) {
      if (error) return abort_connection();
      is_writable_ = true;
      write_message();
    };
    if (const std::optional<std::string> payload = handler_->take_ping()) {
      is_writable_ = false;
      return socket_.async_ping({payload->data(), payload->size()}, std::move(finish_write));
    }
    std::optional<ByteVector> message = handler_->take_message();
    if (!message) return;
    outbound_ = std::move(*message);
    is_writable_ = false;
    socket_.async_write(boost::asio::buffer(outbound_), std::move(finish_write));
  }

  // The closing handshake takes at most kHttpTimeout, and meanwhile a new connection may replace this one.
  void close_connection(CloseCode code) {
    handler_.reset();
    connection_slot_->close_connection = connection_slot_->close_websocket;
    socket_.async_close(
        code, [self = this->shared_from_this()](boost::beast::error_code /*error*/) { self->abort_connection(); });
  }

  boost::beast::websocket::stream<Stream, false> socket_;
  std::unique_ptr<WebSocketHandler> handler_;  // Null once the connection is closing.
  std::shared_ptr<ConnectionSlot> connection_slot_;
  boost::beast::flat_buffer inbound_;
  ByteVector outbound_;
  TokenBucket message_budget_{kMaxWebSocketMessagesPerSecond};
  bool is_writable_ = false;
};

}  // namespace viewcast
