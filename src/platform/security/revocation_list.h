// A revocation list is an X.509 CRL in DER form. Its CRL number is its version.
#pragma once

#include <span>

#include "core/session/security_provider.h"
#include "platform/security/openssl_objects.h"

namespace viewcast {

ByteVector encode_revocation_list(uint64_t version, std::span<const CredentialSerial> serials,
                                  const X509& authority_certificate, EVP_PKEY& authority_key);
// Returns nullopt unless `bytes` is exactly one list that the authority signed.
std::optional<RevocationList> decode_revocation_list(ByteSpan bytes, const X509& authority_certificate);

}  // namespace viewcast
