#include "platform/security/client_security.h"

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {

std::unique_ptr<SecurityProvider> load_client_security(const std::filesystem::path& credential_path) {
  auto security = create_tls_security_provider(Credential::load_file(credential_path));
  const std::filesystem::path list_path = credential_path.parent_path() / "revocations.crl";
  if (std::error_code error; !std::filesystem::exists(list_path, error) && !error) return security;
  const std::string list = read_file(list_path, kMaxRevocationListSize);
  if (!security->update_revocation_list(ByteVector(list.begin(), list.end()))) {
    throw InputError(list_path.string() +
                     ": expected a revocation list from the authority of the credential beside it");
  }
  return security;
}

}  // namespace viewcast
