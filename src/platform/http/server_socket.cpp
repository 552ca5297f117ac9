#include "platform/http/server_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace viewcast {
namespace {

constexpr size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

// The bytes of the current write, as they go to the kernel. It is empty between two writes.
struct OutputBuffer {
  ByteVector storage;  // It never shrinks, so no write has to initialize it.
  size_t size = 0;

  MutableByteSpan reserve_bytes(size_t count) {
    if (storage.size() < size + count) storage.resize(size + count);
    return MutableByteSpan(storage).subspan(size, count);
  }
};

OutputBuffer& get_output_buffer() {
  thread_local OutputBuffer buffer;
  return buffer;
}

void append_output(ByteSpan bytes) {
  OutputBuffer& buffer = get_output_buffer();
  std::ranges::copy(bytes, buffer.reserve_bytes(bytes.size()).begin());
  buffer.size += bytes.size();
}

ServerSocket& get_owner(const SSL* tls) {
  return *static_cast<ServerSocket*>(BIO_get_data(SSL_get_rbio(tls)));
}

// Besides the cipher suite, this extension (RFC 6066) is all that OpenSSL lets a client negotiate about records.
bool has_max_fragment_length(const SSL& tls) {
  return SSL_SESSION_get_max_fragment_length(SSL_get_session(&tls)) != TLSEXT_max_fragment_length_DISABLED;
}

}  // namespace

// OpenSSL reads from input_, and writes to the thread's output buffer. Once a RecordWriter has the key, OpenSSL's
// records would repeat its nonces, so they are discarded.
BIO_METHOD* ServerSocket::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "ServerSocket");
  check_openssl(method != nullptr);
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
    if (!static_cast<ServerSocket*>(BIO_get_data(bio))->record_writer_)
      append_output({reinterpret_cast<const uint8_t*>(data), static_cast<size_t>(size)});
    return size;
  });
  BIO_meth_set_read(method, [](BIO* bio, char* data, int capacity) {
    ByteSpan& input = static_cast<ServerSocket*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    if (input.empty()) {
      BIO_set_retry_read(bio);
      return -1;
    }
    const size_t size = std::min(input.size(), static_cast<size_t>(capacity));
    std::memcpy(data, input.data(), size);
    input = input.subspan(size);
    return static_cast<int>(size);
  });
  BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1L : 0L;
  });
  return method;
}

void ServerSocket::prepare_context(SSL_CTX* tls_context) {
  // AES-128 takes the least CPU time. A client that lists ChaCha20 first has no AES instructions, and gets ChaCha20.
  SSL_CTX_set_ciphersuites(tls_context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(tls_context,
                      SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA | SSL_OP_NO_RENEGOTIATION);
  // A connection then holds no record buffers between two calls, and all reuse the same cached memory.
  SSL_CTX_set_mode(tls_context, SSL_MODE_RELEASE_BUFFERS);
  // OpenSSL would send a session ticket with the RecordWriter's key.
  SSL_CTX_set_num_tickets(tls_context, 0);
  // The key log is OpenSSL's only interface to a traffic secret. Its line ends with the secret in hexadecimal.
  SSL_CTX_set_keylog_callback(tls_context, [](const SSL* tls, const char* line) {
    if (!std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0 ") ||
        SSL_CIPHER_get_id(SSL_get_pending_cipher(tls)) != TLS1_3_CK_AES_128_GCM_SHA256) {
      return;
    }
    std::optional<RecordWriter::Secret>& secret = get_owner(tls).traffic_secret_;
    size_t size = 0;
    if (OPENSSL_hexstr2buf_ex(secret.emplace().data(), sizeof(RecordWriter::Secret), &size, std::strrchr(line, ' ') + 1,
                              '\0') != 1) {
      secret.reset();
    }
  });
  // The BIO has discarded OpenSSL's record of the alert. `value` holds its level and its description.
  SSL_CTX_set_info_callback(tls_context, [](const SSL* tls, int event, int value) {
    if (event != SSL_CB_WRITE_ALERT || !get_owner(tls).record_writer_) return;
    const std::array alert{static_cast<uint8_t>(value >> 8), static_cast<uint8_t>(value)};
    get_owner(tls).write_records(RecordWriter::ContentType::kAlert, alert, {});
  });
}

ServerSocket::ServerSocket(EventLoop::Implementation& loop, TcpSocket socket, SSL_CTX* tls_context)
    : loop_(loop), socket_(std::move(socket)), sent_signal_(loop.get_executor(), LoopTimer::time_point::max()) {
  if (tls_context == nullptr) return;
  static const BIO_METHOD* const bio_method = create_bio_method();
  tls_.reset(SSL_new(tls_context));
  check_openssl(tls_ != nullptr);
  BIO* bio = BIO_new(bio_method);
  check_openssl(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
  SSL_set_accept_state(tls_.get());
}

void ServerSocket::start_handshake(BackgroundKind kind, std::function<void()> on_success) {
  if (!tls_) return on_success();
  if (kind != BackgroundKind::kLaterStep && is_local_client()) kind = BackgroundKind::kLocalFirstStep;
  receive_input(
      [this, self = shared_from_this(), kind, on_success = std::move(on_success)](ErrorCode error, size_t size) {
        if (error) return;
        input_ = ByteSpan(input_buffer_).first(size);
        post_background_task(kind, [this, self, on_success] { continue_handshake(on_success); });
      });
}

bool ServerSocket::is_local_client() const {
  ErrorCode error;
  return socket_.local_endpoint(error).address() == socket_.remote_endpoint(error).address();
}

void ServerSocket::post_background_task(BackgroundKind kind, EventLoop::Task task) {
  if (socket_.is_open()) background_task_id_ = loop_.post_background_task(kind, std::move(task));
}

void ServerSocket::continue_handshake(const std::function<void()>& on_success) {
  // A client that has closed its side before the server's first answer can never complete the handshake.
  if (SSL_in_before(tls_.get()) == 1 && is_abandoned()) return;
  const int status = SSL_get_error(tls_.get(), SSL_do_handshake(tls_.get()));
  ERR_clear_error();
  // The last step sends nothing. If it did, it would have used the key, so OpenSSL would have to keep that.
  const bool is_key_unused = get_output_buffer().size == 0;
  send_output();
  if (status == SSL_ERROR_NONE && traffic_secret_) {
    if (is_key_unused && !has_max_fragment_length(*tls_)) record_writer_.emplace(*traffic_secret_);
    OPENSSL_cleanse(traffic_secret_->data(), traffic_secret_->size());
  }
  if (status == SSL_ERROR_NONE) on_success();
  if (status == SSL_ERROR_WANT_READ) start_handshake(BackgroundKind::kLaterStep, on_success);
}

std::optional<size_t> ServerSocket::decrypt_input(boost::asio::mutable_buffer buffer) {
  size_t size = 0;
  const bool has_failed =
      SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &size) != 1 && !SSL_want_read(tls_.get());
  if (record_writer_ && SSL_get_key_update_type(tls_.get()) != SSL_KEY_UPDATE_NONE) {
    record_writer_->request_key_update();
    // OpenSSL's own answer clears the client's request.
    if (SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) SSL_do_handshake(tls_.get());
    ERR_clear_error();
  }
  if (has_failed) ERR_clear_error();
  send_output();  // Such as an alert.
  return has_failed ? std::nullopt : std::optional(size);
}

void ServerSocket::write_bytes(ByteSpan header, std::span<const ByteSpan> parts) {
  if (!socket_.is_open()) return;
  if (!tls_) {
    append_output(header);
    for (const ByteSpan part : parts) append_output(part);
  } else if (record_writer_) {
    write_records(RecordWriter::ContentType::kApplicationData, header, parts);
  } else if (!encrypt_with_openssl(header, parts)) {
    ERR_clear_error();
    close();
  }
  send_output();
}

void ServerSocket::write_records(RecordWriter::ContentType type, ByteSpan header, std::span<const ByteSpan> parts) {
  size_t size = header.size();
  for (const ByteSpan part : parts) size += part.size();
  OutputBuffer& output = get_output_buffer();
  output.size += record_writer_.value().write_records(type, header, parts,
                                                      output.reserve_bytes(RecordWriter::get_max_output_size(size)));
}

bool ServerSocket::encrypt_with_openssl(ByteSpan header, std::span<const ByteSpan> parts) {
  thread_local std::array<uint8_t, kMaxRecordSize> record;
  size_t record_size = 0;
  const auto encrypt_bytes = [this](ByteSpan bytes) {
    size_t written_size = 0;
    return bytes.empty() || SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &written_size) == 1;
  };
  const auto add_part = [&](ByteSpan part) {
    while (!part.empty()) {
      // Whole records need no copy here.
      const bool is_whole_record = record_size == 0 && part.size() >= kMaxRecordSize;
      const ByteSpan piece = part.first(std::min(part.size(), kMaxRecordSize - record_size));
      part = part.subspan(piece.size());
      if (!is_whole_record) std::memcpy(record.data() + record_size, piece.data(), piece.size());
      record_size = (record_size + piece.size()) % kMaxRecordSize;
      if (record_size == 0 && !encrypt_bytes(is_whole_record ? piece : ByteSpan(record))) return false;
    }
    return true;
  };
  return add_part(header) && std::ranges::all_of(parts, add_part) && encrypt_bytes(ByteSpan(record).first(record_size));
}

void ServerSocket::send_close_notify() {
  if (!tls_ || !socket_.is_open() || (SSL_get_shutdown(tls_.get()) & SSL_SENT_SHUTDOWN) != 0) return;
  SSL_shutdown(tls_.get());
  ERR_clear_error();
  send_output();
}

void ServerSocket::send_output() {
  OutputBuffer& buffer = get_output_buffer();
  const ByteSpan output = ByteSpan(buffer.storage).first(std::exchange(buffer.size, 0));
  if (output.empty()) return;
  const bool was_waiting = has_unsent_bytes();
  const ByteSpan rest = output.subspan(was_waiting ? 0 : send_bytes(output));
  if (socket_.is_open()) unsent_bytes_.insert(unsent_bytes_.end(), rest.begin(), rest.end());
  if (!was_waiting && has_unsent_bytes()) resume_sending();
}

size_t ServerSocket::send_bytes(ByteSpan bytes) {
  const ssize_t size = send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN && errno != EINTR) close();
  return static_cast<size_t>(std::max<ssize_t>(size, 0));
}

void ServerSocket::resume_sending() {
  socket_.async_wait(TcpSocket::wait_write, [this, self = shared_from_this()](ErrorCode error) {
    if (error || !socket_.is_open()) return close();
    const size_t size = send_bytes(ByteSpan(unsent_bytes_).subspan(sent_prefix_size_));
    sent_prefix_size_ += size;
    if (sent_prefix_size_ < unsent_bytes_.size()) return resume_sending();
    unsent_bytes_ = ByteVector();
    sent_prefix_size_ = 0;
    sent_signal_.cancel();
  });
}

bool ServerSocket::is_abandoned() {
  pollfd descriptor{.fd = socket_.native_handle(), .events = POLLRDHUP};
  return poll(&descriptor, 1, 0) > 0;
}

void ServerSocket::close() {
  ErrorCode error;
  std::ignore = socket_.close(error);
  loop_.cancel_background_task(background_task_id_);
  unsent_bytes_ = ByteVector();
  sent_signal_.cancel();
}

}  // namespace viewcast
