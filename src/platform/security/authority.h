// The certificate authority of one space, in memory. SpaceDirectory keeps one on disk.
#pragma once

#include <span>

#include "platform/security/credential.h"

namespace viewcast {

// Keeps a revocation list under kMaxRevocationListSize.
inline constexpr size_t kMaxRevocationCount = 30'000;
// Of a viewer's site names with commas between them. It keeps the handshake's flight under kMaxFlightSize.
inline constexpr size_t kMaxSiteListLength = 400;
// In one credential, for the same reason.
inline constexpr size_t kMaxRevocationIdCount = 14;

class Authority {
 public:
  // Generates a new key. Throws InputError if `space_name` is not a valid name.
  static Authority create_space(std::string_view space_name);
  static Authority parse_pem(std::string_view pem_text, std::string_view source_name);
  // The private key and the certificate.
  [[nodiscard]] std::string format_pem() const;

  // Throws InputError if a name in `identity` is not valid, or its limits are too long or not a viewer's.
  // With the `serial` of an existing credential, one revocation ends both.
  [[nodiscard]] Credential issue_credential(const Identity& identity,
                                            std::optional<CredentialSerial> serial = {}) const;
  // An X.509 CRL in DER form, for SecurityProvider::update_revocation_list. `version` is at least 1.
  [[nodiscard]] ByteVector sign_revocation_list(uint64_t version, std::span<const CredentialSerial> serials) const;
  // Returns nullopt unless this authority signed `signed_list`.
  [[nodiscard]] std::optional<RevocationList> verify_revocation_list(ByteSpan signed_list) const;
  [[nodiscard]] bool has_issued(const Credential& credential) const;

 private:
  struct KeyMaterial;
  explicit Authority(std::shared_ptr<const KeyMaterial> key_material) : key_material_(std::move(key_material)) {}

  std::shared_ptr<const KeyMaterial> key_material_;
};

}  // namespace viewcast
