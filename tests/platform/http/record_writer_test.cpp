// TLS 1.3's records are deterministic, so a RecordWriter must write the same bytes as OpenSSL with the same secret.
#include "platform/http/record_writer.h"

#include <gtest/gtest.h>

#include <cstring>

#include "core/base/random.h"
#include "platform/security/openssl_objects.h"

namespace viewcast {
namespace {

class RecordWriterTest : public testing::Test {
 protected:
  void SetUp() override {
    const OpenSslPointer<EVP_PKEY> key = adopt_object(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
    const OpenSslPointer<X509> certificate = adopt_object(X509_new());
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), nullptr);
    const OpenSslPointer<SSL_CTX> context = adopt_object(SSL_CTX_new(TLS_method()));
    SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1);
    SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context.get(), 0);
    SSL_CTX_set_keylog_callback(context.get(), [](const SSL* tls, const char* line) {
      if (SSL_is_server(tls) == 0 || !std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
      RecordWriter::Secret secret{};
      OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, std::strrchr(line, ' ') + 1, '\0');
      static_cast<std::optional<RecordWriter>*>(SSL_get_app_data(tls))->emplace(secret);
    });
    server_ = adopt_object(SSL_new(context.get()));
    client_ = adopt_object(SSL_new(context.get()));
    SSL_set_app_data(server_.get(), &writer_);
    BIO* server_end = nullptr;
    BIO* client_end = nullptr;
    ASSERT_EQ(BIO_new_bio_pair(&server_end, 1 << 20, &client_end, 0), 1);
    SSL_set_bio(server_.get(), server_end, server_end);
    SSL_set_bio(client_.get(), client_end, client_end);
    for (int flight_index = 0; flight_index < 2; ++flight_index) {
      SSL_connect(client_.get());
      SSL_accept(server_.get());
    }
    ASSERT_EQ(SSL_is_init_finished(server_.get()), 1);
  }

  ByteVector take_openssl_records() {
    ByteVector bytes(BIO_ctrl_pending(SSL_get_rbio(client_.get())));
    BIO_read(SSL_get_rbio(client_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  // Passes `content` in parts of random size, some of them empty.
  ByteVector write_own_records(RecordWriter::ContentType type, ByteSpan content) {
    ByteVector bytes(RecordWriter::get_max_output_size(content.size()));
    std::vector<ByteSpan> parts;
    while (!content.empty()) {
      const size_t size = std::min(content.size(), random_.draw_index(size_t{2} << random_.draw_index(16)));
      parts.push_back(content.first(size));
      content = content.subspan(size);
    }
    bytes.resize(writer_.value().write_records(type, parts.front(), std::span(parts).subspan(1), bytes));
    return bytes;
  }

  Random random_{1};
  OpenSslPointer<SSL> server_;
  OpenSslPointer<SSL> client_;
  std::optional<RecordWriter> writer_;
};

TEST_F(RecordWriterTest, WritesTheSameDataKeyUpdatesAndAlertAsOpenSsl) {
  std::vector<size_t> sizes{16'383, 16'384, 16'385, 32'768, 32'769, 500'000};
  for (size_t size = 1; size <= 600; ++size) sizes.push_back(size);  // The sequence number passes 255.
  for (int index = 0; index < 100; ++index) sizes.push_back(1 + random_.draw_index(50'000));
  for (size_t index = 0; index < sizes.size(); ++index) {
    if (index > 400 && index % 50 == 0) {
      SSL_key_update(server_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      writer_.value().request_key_update();
    }
    ByteVector content(sizes[index]);
    for (uint8_t& byte : content) byte = static_cast<uint8_t>(random_.draw_index(256));
    ASSERT_EQ(SSL_write(server_.get(), content.data(), static_cast<int>(content.size())), content.size());
    ASSERT_TRUE(write_own_records(RecordWriter::ContentType::kApplicationData, content) == take_openssl_records())
        << "message " << index << " of " << content.size() << " bytes";
  }
  SSL_shutdown(server_.get());
  constexpr std::array<uint8_t, 2> kCloseNotify{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY};
  EXPECT_EQ(write_own_records(RecordWriter::ContentType::kAlert, kCloseNotify), take_openssl_records());
}

}  // namespace
}  // namespace viewcast
