// An accepted TCP connection, with or without TLS. Only this module includes this file.
//
// A write never waits and keeps no reference to its arguments. It packs all parts into full TLS records, in a buffer
// that the thread's connections share, and passes them to the kernel in one system call. Only the bytes that the kernel
// refuses are copied into the connection's own buffer. OpenSSL runs the handshake and decrypts. A RecordWriter
// encrypts if it supports everything that was negotiated, and OpenSSL otherwise.
//
// The class is also an AsyncStream, on which Beast parses requests and WebSocket frames.
#pragma once

#include <array>
#include <boost/asio/compose.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <optional>

#include "core/base/bytes.h"
#include "platform/http/event_loop_implementation.h"
#include "platform/http/record_writer.h"
#include "platform/security/openssl_objects.h"

namespace viewcast {

using TcpSocket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, LoopExecutor>;

// Must be owned by a shared_ptr.
class ServerSocket : public std::enable_shared_from_this<ServerSocket> {
 public:
  using executor_type = LoopExecutor;  // NOLINT(readability-identifier-naming): Asio requires the name.
  using ErrorCode = boost::system::error_code;

  // Call it once for each context that sockets use.
  static void prepare_context(SSL_CTX* tls_context);
  // `tls_context` is null for plain TCP.
  ServerSocket(EventLoop::Implementation& loop, TcpSocket socket, SSL_CTX* tls_context);

  // Runs the TLS handshake, if any, in the loop's background tasks. Does not call on_success if the handshake fails.
  // `kind` is that of its first step, unless the client is on this machine.
  void start_handshake(BackgroundKind kind, std::function<void()> on_success);
  // At most one at a time. close() cancels it.
  void post_background_task(BackgroundKind kind, EventLoop::Task task);
  // Sends `header` and `parts` after all earlier bytes. A failure closes the socket.
  void write_bytes(ByteSpan header, std::span<const ByteSpan> parts);
  [[nodiscard]] bool has_unsent_bytes() const { return !unsent_bytes_.empty(); }
  // Calls handler() once the kernel has taken every written byte, or the socket is closed.
  void wait_until_sent(auto handler) {
    if (!has_unsent_bytes()) return boost::asio::post(get_executor(), std::move(handler));
    sent_signal_.async_wait([handler = std::move(handler)](ErrorCode /*error*/) mutable { handler(); });
  }
  // Whether the client has closed at least its side of the connection.
  [[nodiscard]] bool is_abandoned();
  // Ends the TLS stream. Does nothing before the end of the handshake, after a fatal alert or a second time.
  void send_close_notify();
  // Pending operations then fail.
  void close();

  executor_type get_executor() { return socket_.get_executor(); }
  TcpSocket& get_tcp_socket() { return socket_; }

  template <typename Handler>
  void async_read_some(const auto& buffers, Handler&& handler) {
    boost::asio::mutable_buffer buffer;
    for (const boost::asio::mutable_buffer candidate : boost::beast::buffers_range_ref(buffers)) {
      if (buffer.size() == 0) buffer = candidate;
    }
    if (!tls_ || buffer.size() == 0) return socket_.async_read_some(buffer, std::forward<Handler>(handler));
    boost::asio::async_compose<Handler, void(ErrorCode, size_t)>(TlsRead{*this, buffer}, handler, socket_);
  }

  template <typename Handler>
  void async_write_some(const auto& buffers, Handler&& handler) {
    std::vector<ByteSpan> parts;
    for (const boost::asio::const_buffer buffer : boost::beast::buffers_range_ref(buffers)) {
      parts.emplace_back(static_cast<const uint8_t*>(buffer.data()), buffer.size());
    }
    write_bytes({}, parts);
    wait_until_sent([this, self = shared_from_this(), size = boost::asio::buffer_size(buffers),
                     handler = std::forward<Handler>(handler)]() mutable {
      handler(socket_.is_open() ? ErrorCode() : boost::asio::error::broken_pipe, size);
    });
  }

  // Beast calls this at a timeout.
  friend void beast_close_socket(ServerSocket& socket) { socket.close(); }
  // Beast calls this after a WebSocket's closing handshake.
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, ServerSocket& socket, Handler&& handler) {
    socket.send_close_notify();
    boost::beast::websocket::async_teardown(role, socket.socket_, std::forward<Handler>(handler));
  }

 private:
  // Receives from the socket until OpenSSL returns plaintext.
  struct TlsRead {
    ServerSocket& owner;
    boost::asio::mutable_buffer buffer;

    void operator()(auto& operation) {
      if (!owner.has_buffered_input()) return owner.receive_input(std::move(operation));
      // A handler must not run within the call that starts its operation.
      boost::asio::post(owner.get_executor(),
                        [operation = std::move(operation)]() mutable { operation(ErrorCode(), size_t{0}); });
    }
    void operator()(auto& operation, ErrorCode error, size_t received_size) {
      if (error) return operation.complete(error, 0);
      if (received_size > 0) owner.input_ = ByteSpan(owner.input_buffer_).first(received_size);
      const std::optional<size_t> size = owner.decrypt_input(buffer);
      if (!size) return operation.complete(boost::asio::error::eof, 0);
      if (*size > 0) return operation.complete({}, *size);
      owner.receive_input(std::move(operation));
    }
  };

  static BIO_METHOD* create_bio_method();

  void receive_input(auto handler) { socket_.async_read_some(boost::asio::buffer(input_buffer_), std::move(handler)); }
  [[nodiscard]] bool has_buffered_input() const { return !input_.empty() || SSL_has_pending(tls_.get()) == 1; }
  // Returns 0 if OpenSSL needs more input, and nothing if the stream has ended or is invalid.
  std::optional<size_t> decrypt_input(boost::asio::mutable_buffer buffer);
  [[nodiscard]] bool is_local_client() const;
  void continue_handshake(const std::function<void()>& on_success);
  void write_records(RecordWriter::ContentType type, ByteSpan header, std::span<const ByteSpan> parts);
  bool encrypt_with_openssl(ByteSpan header, std::span<const ByteSpan> parts);
  // Sends and empties the thread's output buffer.
  void send_output();
  // Returns the number of bytes that the kernel took.
  size_t send_bytes(ByteSpan bytes);
  void resume_sending();

  EventLoop::Implementation& loop_;
  TcpSocket socket_;
  BackgroundTaskId background_task_id_;  // Of the last one.
  std::unique_ptr<SSL, OpenSslDeleter> tls_;
  std::optional<RecordWriter> record_writer_;
  std::optional<RecordWriter::Secret> traffic_secret_;  // For record_writer_. It is erased after the handshake.
  LoopTimer sent_signal_;    // Never expires. It is cancelled when unsent_bytes_ becomes empty.
  ByteVector unsent_bytes_;  // One message and the control frames after it, because writers wait while it is not empty.
  size_t sent_prefix_size_ = 0;  // Of unsent_bytes_.
  ByteSpan input_;               // The part of input_buffer_ that OpenSSL has not read.
  std::array<uint8_t, 2048> input_buffer_{};
};

}  // namespace viewcast
