// The sending half of TLS 1.3's record layer (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256. It takes over from
// OpenSSL after the handshake, as kernel TLS would.
//
// It encrypts straight from a message's shared parts, with the vector AES instructions that OpenSSL 3.0 does not use.
// journal/websocket-write-path.md has the measurements.
#pragma once

#include "platform/security/aes_gcm.h"

namespace viewcast {

class RecordWriter {
 public:
  using Secret = std::array<uint8_t, 32>;
  enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

  static constexpr size_t kMaxContentSize = 1 << 14;
  // RFC 8446, section 5.5, permits 2^24.5.
  static constexpr uint64_t kMaxRecordsPerKey = 1 << 23;

  // No record may have been sent with traffic_secret, and nothing else may send one: that would repeat a nonce.
  explicit RecordWriter(const Secret& traffic_secret) { set_secret(traffic_secret); }
  RecordWriter(const RecordWriter&) = delete;
  RecordWriter& operator=(const RecordWriter&) = delete;
  ~RecordWriter();

  // The most that write_records writes for content_size bytes.
  static size_t get_max_output_size(size_t content_size);
  // Writes the concatenation of `header` and `parts` as full records, and returns the size of those.
  size_t write_records(ContentType type, ByteSpan header, std::span<const ByteSpan> parts, MutableByteSpan output);
  // The next write starts with a KeyUpdate, and continues with the next key.
  void request_key_update() { is_key_update_due_ = true; }

 private:
  void set_secret(const Secret& secret);
  // The last of `pieces` is the content type. Returns the record's size.
  size_t write_record(std::span<const ByteSpan> pieces, MutableByteSpan output);

  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce initial_nonce_{};
  uint64_t sequence_number_ = 0;
  bool is_key_update_due_ = false;
  Secret secret_{};
};

}  // namespace viewcast
