#include "platform/security/client_security.h"

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/security/client_revocation_store.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

// Stores each list that it verifies, and starts with the stored ones.
class PersistentSecurityProvider final : public SecurityProvider {
 public:
  PersistentSecurityProvider(std::unique_ptr<SecurityProvider> provider, const std::filesystem::path& credential_path)
      : provider_(std::move(provider)), store_(credential_path, *provider_) {
    const RevocationSet revocations = store_.get_revocations();
    for (const RevocationList& list : revocations.get_lists()) update_revocation_list(list.signed_bytes);
  }

  [[nodiscard]] const Identity& get_identity() const override { return provider_->get_identity(); }
  [[nodiscard]] CredentialSerial get_serial() const override { return provider_->get_serial(); }
  std::unique_ptr<Handshake> create_handshake(HandshakeRole role) override { return provider_->create_handshake(role); }
  [[nodiscard]] uint64_t compute_membership_tag(uint64_t nonce) const override {
    return provider_->compute_membership_tag(nonce);
  }
  [[nodiscard]] std::optional<RevocationList> verify_revocation_list(ByteSpan signed_list) const override {
    std::optional<RevocationList> list = provider_->verify_revocation_list(signed_list);
    if (list) store_.add_list(*list);
    return list;
  }

 private:
  std::unique_ptr<SecurityProvider> provider_;
  mutable ClientRevocationStore store_;
};

}  // namespace

std::unique_ptr<SecurityProvider> load_client_security(const std::filesystem::path& credential_path) {
  auto security = std::make_unique<PersistentSecurityProvider>(
      create_tls_security_provider(Credential::load_file(credential_path)), credential_path);
  const std::filesystem::path list_path = credential_path.parent_path() / "revocations.crl";
  if (std::error_code error; !std::filesystem::exists(list_path, error) && !error) return security;
  const std::string content = read_file(list_path, kMaxRevocationListSize);
  const ByteVector list(content.begin(), content.end());
  if (!security->verify_revocation_list(list)) {
    throw InputError(list_path.string() +
                     ": expected a revocation list from the authority of the credential beside it");
  }
  security->update_revocation_list(list);
  return security;
}

}  // namespace viewcast
