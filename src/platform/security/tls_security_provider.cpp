#include "platform/security/tls_security_provider.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <bit>
#include <cstring>
#include <utility>

#include "platform/security/certificate.h"
#include "platform/security/gcm_packet_cipher.h"
#include "platform/security/revocation_list.h"

namespace viewcast {
namespace {

int accept_known_extensions(int is_valid, X509_STORE_CTX* store) {
  return static_cast<int>(is_valid == 1 ||
                          (X509_STORE_CTX_get_error(store) == X509_V_ERR_UNHANDLED_CRITICAL_EXTENSION &&
                           has_only_known_critical_extensions(*X509_STORE_CTX_get_current_cert(store))));
}

// One group, one signature scheme and one cipher suite: there is never a HelloRetryRequest, and sizes are fixed.
// A new context has the defaults of the machine's openssl.cnf, so each of these is set explicitly.
OpenSslPointer<SSL_CTX> create_tls_context(const Credential::KeyMaterial& material) {
  auto owned_context = adopt_object(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owned_context.get();
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_NO_TLSv1_3);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The peer has the authority's certificate, so it is not sent.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, accept_known_extensions);
  SSL_CTX_set_verify_depth(context, 0);  // No intermediate authority.
  check_openssl(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
                SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
                SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
                SSL_CTX_set1_client_sigalgs_list(context, "ed25519") == 1 && SSL_CTX_set_num_tickets(context, 0) == 1 &&
                X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME) == 1 &&
                X509_STORE_add_cert(SSL_CTX_get_cert_store(context), material.authority_certificate.get()) == 1 &&
                SSL_CTX_use_certificate(context, material.certificate.get()) == 1 &&
                SSL_CTX_use_PrivateKey(context, material.private_key.get()) == 1);
  return owned_context;
}

class TlsHandshake final : public Handshake {
 public:
  TlsHandshake(SSL_CTX& context, HandshakeRole role, const CredentialObserver& observer)
      : connection_(adopt_object(SSL_new(&context))), role_(role), observer_(observer) {
    SSL_set0_rbio(connection_.get(), adopt_object(BIO_new(BIO_s_mem())).release());
    SSL_set0_wbio(connection_.get(), adopt_object(BIO_new(BIO_s_mem())).release());
    if (role == HandshakeRole::kInitiator) {
      SSL_set_connect_state(connection_.get());
    } else {
      SSL_set_accept_state(connection_.get());
    }
  }

  std::optional<ByteVector> process_flight(ByteSpan flight) override {
    const OpenSslGuard guard;
    const bool is_last_flight = std::exchange(has_started_, true);
    if (!advance_connection(flight, is_last_flight)) return std::nullopt;
    BIO* output = SSL_get_wbio(connection_.get());
    ByteVector answer(BIO_ctrl_pending(output));
    if (answer.size() > kMaxFlightSize || (answer.empty() && !is_last_flight)) return std::nullopt;
    check_openssl(answer.empty() || BIO_read(output, answer.data(), static_cast<int>(answer.size())) > 0);
    if (is_last_flight) {
      const X509* certificate = SSL_get0_peer_certificate(connection_.get());
      if (certificate != nullptr) peer_credential_ = read_member_certificate(*certificate);
      if (!peer_credential_) return std::nullopt;
      if (observer_) observer_(*peer_credential_);
    }
    return answer;
  }

  [[nodiscard]] const PeerCredential& get_peer_credential() const override { return peer_credential_.value(); }

  std::unique_ptr<PacketCipher> create_cipher(ByteSpan context) override {
    const OpenSslGuard guard;
    // Only a label with this prefix needs no registration; see SSL_export_keying_material(3).
    constexpr std::string_view kLabel = "EXPERIMENTAL-viewcast-session-1";
    std::array<TrafficSecret, 2> secrets{};  // The initiator's, then the responder's.
    check_openssl(SSL_export_keying_material(connection_.get(), reinterpret_cast<uint8_t*>(&secrets), sizeof(secrets),
                                             kLabel.data(), kLabel.size(), context.data(), context.size(), 1) == 1);
    const size_t own_index = role_ == HandshakeRole::kInitiator ? 0 : 1;
    auto cipher = create_gcm_packet_cipher(secrets[own_index], secrets[1 - own_index]);
    OPENSSL_cleanse(&secrets, sizeof(secrets));
    return cipher;
  }

 private:
  // True if the handshake completed on the last flight, or waits for more on the first.
  bool advance_connection(ByteSpan flight, bool is_last_flight) {
    SSL* connection = connection_.get();
    ERR_clear_error();  // SSL_get_error reads the thread's error queue.
    check_openssl(flight.empty() ||
                  BIO_write(SSL_get_rbio(connection), flight.data(), static_cast<int>(flight.size())) > 0);
    const int status = SSL_get_error(connection, SSL_do_handshake(connection));
    // No peer has a part in the first flight.
    check_openssl(role_ != HandshakeRole::kInitiator || is_last_flight || status == SSL_ERROR_WANT_READ);
    ERR_clear_error();
    return status == (is_last_flight ? SSL_ERROR_NONE : SSL_ERROR_WANT_READ);
  }

  OpenSslPointer<SSL> connection_;
  HandshakeRole role_;
  const CredentialObserver& observer_;
  bool has_started_ = false;
  std::optional<PeerCredential> peer_credential_;
};

class TlsSecurityProvider final : public SecurityProvider {
 public:
  TlsSecurityProvider(const Credential& credential, CredentialObserver observer)
      : credential_(credential),
        context_(create_tls_context(credential.get_key_material())),
        observer_(std::move(observer)) {
    // Throws at once if a policy of the machine forbids the handshake.
    TlsHandshake(*context_, HandshakeRole::kInitiator, observer_).process_flight({});
    check_openssl(X509_digest(credential.get_key_material().authority_certificate.get(), EVP_sha256(),
                              membership_key_.data(), nullptr) == 1);
  }

  [[nodiscard]] const Identity& get_identity() const override { return credential_.get_identity(); }
  [[nodiscard]] CredentialSerial get_serial() const override { return credential_.get_serial(); }
  std::unique_ptr<Handshake> create_handshake(HandshakeRole role) override {
    const OpenSslGuard guard;
    return std::make_unique<TlsHandshake>(*context_, role, observer_);
  }

  [[nodiscard]] uint64_t compute_membership_tag(uint64_t nonce) const override {
    const OpenSslGuard guard;
    static_assert(std::endian::native == std::endian::little);
    const auto message = std::bit_cast<std::array<uint8_t, sizeof(nonce)>>(nonce);
    std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
    check_openssl(HMAC(EVP_sha256(), membership_key_.data(), SHA256_DIGEST_LENGTH, message.data(), message.size(),
                       digest.data(), nullptr) != nullptr);
    uint64_t tag = 0;
    std::memcpy(&tag, digest.data(), sizeof(tag));
    return tag;
  }

  [[nodiscard]] std::optional<RevocationList> verify_revocation_list(ByteSpan signed_list) const override {
    const OpenSslGuard guard;
    return decode_revocation_list(signed_list, *credential_.get_key_material().authority_certificate);
  }

 private:
  Credential credential_;
  OpenSslPointer<SSL_CTX> context_;
  CredentialObserver observer_;
  // The hash of the authority's certificate, which every credential holds and no handshake sends.
  std::array<uint8_t, SHA256_DIGEST_LENGTH> membership_key_{};
};

}  // namespace

std::unique_ptr<SecurityProvider> create_tls_security_provider(const Credential& credential,
                                                               CredentialObserver observer) {
  return std::make_unique<TlsSecurityProvider>(credential, std::move(observer));
}

}  // namespace viewcast
