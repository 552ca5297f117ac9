// The X.509 profile of a space, and its PEM form.
//
// A member's subject is O = site name, OU = role, CN = index or viewer name. A viewer with limits has a critical
// extension that lists its sites, and its expiry in notAfter. A gateway that cannot enforce them therefore refuses it.
// No other certificate expires, so no other process needs a correct wall clock. Identity::revocation_ids are in a
// second extension, 4 bytes each in big-endian order, which is absent if there are none.
#pragma once

#include <vector>

#include "platform/security/credential.h"
#include "platform/security/openssl_objects.h"

namespace viewcast {

inline constexpr size_t kMaxPemSize = size_t{64} << 10;

struct Credential::KeyMaterial {
  OpenSslPointer<EVP_PKEY> private_key;
  OpenSslPointer<X509> certificate;
  OpenSslPointer<X509> authority_certificate;
};

uint64_t generate_random_bits();
CredentialSerial generate_serial();
// The UTF8String in a certificate's extension for limits: the site names and a director's mark, separated by commas.
std::string format_limit_names(const ViewerLimits& limits);
OpenSslPointer<EVP_PKEY> generate_signing_key();
OpenSslPointer<X509> create_authority_certificate(std::string_view space_name, EVP_PKEY& authority_key);
// Without `serial`, the certificate has a random one.
OpenSslPointer<X509> create_member_certificate(const Identity& identity, EVP_PKEY& member_key,
                                               const X509& authority_certificate, EVP_PKEY& authority_key,
                                               std::optional<CredentialSerial> serial = {});
// The start of the validity of every certificate and revocation list.
OpenSslPointer<ASN1_TIME> make_validity_start();

// Does not check the signature. Returns nullopt if the subject or the serial does not follow the profile.
std::optional<PeerCredential> read_member_certificate(const X509& certificate);

// Whether the viewer's limits are the only critical extension of `certificate`.
bool has_only_known_critical_extensions(const X509& certificate);

struct PemBundle {
  OpenSslPointer<EVP_PKEY> private_key;
  std::vector<OpenSslPointer<X509>> certificates;
};

// Throws InputError unless the text has an Ed25519 key and `certificate_count` certificates, the first for that key.
PemBundle parse_pem_bundle(std::string_view pem_text, size_t certificate_count, std::string_view source_name);
std::string format_pem_bundle(const EVP_PKEY& private_key, std::initializer_list<const X509*> certificates);

}  // namespace viewcast
