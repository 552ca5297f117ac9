#include "platform/http/record_writer.h"

#include <openssl/core_names.h>

#include <algorithm>

#include "platform/security/openssl_objects.h"

namespace viewcast {
namespace {

constexpr size_t kHeaderSize = 5;
constexpr size_t kTagSize = 16;
constexpr size_t kNonceSize = 12;
constexpr size_t kRecordOverhead = kHeaderSize + 1 + kTagSize;  // The 1 is the content type.
// A KeyUpdate that asks for none in return, and its content type.
constexpr std::array<uint8_t, 6> kKeyUpdate{24, 0, 0, 1, 0, 22};

// HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
void expand_label(RecordWriter::Secret& secret, std::string label, MutableByteSpan output) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(function), EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters{OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
                              OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
                              OSSL_PARAM_construct_end()};
  check_openssl(context && EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1);
}

}  // namespace

RecordWriter::~RecordWriter() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

size_t RecordWriter::get_max_output_size(size_t content_size) {
  return content_size + (((content_size / kMaxContentSize) + 2) * kRecordOverhead) + kKeyUpdate.size();
}

size_t RecordWriter::write_records(ContentType type, ByteSpan header, std::span<const ByteSpan> parts,
                                   MutableByteSpan output) {
  size_t output_size = 0;
  if (is_key_update_due_ || sequence_number_ >= kMaxRecordsPerKey) {
    output_size = write_record(std::array{ByteSpan(kKeyUpdate)}, output);
    Secret next_secret{};
    expand_label(secret_, "traffic upd", next_secret);
    set_secret(next_secret);
    OPENSSL_cleanse(next_secret.data(), next_secret.size());
  }
  thread_local std::vector<ByteSpan> pieces;
  pieces.clear();
  size_t content_size = 0;
  const auto type_byte = static_cast<uint8_t>(type);
  const auto finish_record = [&] {
    pieces.emplace_back(&type_byte, 1);
    output_size += write_record(pieces, output.subspan(output_size));
    pieces.clear();
    content_size = 0;
  };
  const auto add_part = [&](ByteSpan part) {
    while (!part.empty()) {
      const size_t size = std::min(part.size(), kMaxContentSize - content_size);
      pieces.push_back(part.first(size));
      part = part.subspan(size);
      content_size += size;
      if (content_size == kMaxContentSize) finish_record();
    }
  };
  add_part(header);
  std::ranges::for_each(parts, add_part);
  if (content_size > 0) finish_record();
  return output_size;
}

void RecordWriter::set_secret(const Secret& secret) {
  secret_ = secret;
  AesGcm::Key key{};
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", MutableByteSpan(initial_nonce_).first(kNonceSize));
  cipher_ = create_aes_gcm(key);
  OPENSSL_cleanse(key.data(), key.size());
  sequence_number_ = 0;
  is_key_update_due_ = false;
}

size_t RecordWriter::write_record(std::span<const ByteSpan> pieces, MutableByteSpan output) {
  size_t size = kTagSize;
  for (const ByteSpan piece : pieces) size += piece.size();
  // Every encrypted record poses as application data of TLS 1.2.
  const std::array<uint8_t, kHeaderSize> header{23, 3, 3, static_cast<uint8_t>(size >> 8), static_cast<uint8_t>(size)};
  std::ranges::copy(header, output.begin());
  AesGcm::Nonce nonce = initial_nonce_;
  for (size_t index = 0; index < sizeof(sequence_number_); ++index) {
    nonce.at(kNonceSize - 1 - index) ^= static_cast<uint8_t>(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  cipher_->encrypt_parts(nonce, header, pieces, output.subspan(kHeaderSize, size));
  return kHeaderSize + size;
}

}  // namespace viewcast
