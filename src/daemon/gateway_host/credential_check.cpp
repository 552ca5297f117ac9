#include "daemon/gateway_host/credential_check.h"

#include "core/base/error.h"
#include "daemon/gateway_host/revocation_file.h"
#include "platform/log/log.h"

namespace viewcast {

void check_credentials(const GatewayFile& file, const std::filesystem::path& file_path, const Credential& credential,
                       const std::optional<Credential>& viewer_credential) {
  const auto security = create_tls_security_provider(credential);
  const RevocationFile revocation_file(file, file_path, *security);
  const auto reject_key = [&](std::string_view key, std::string_view cause) {
    throw InputError(fmt::format("{}: {} {}", file_path.string(), key, cause));
  };
  if (security->is_revoked({credential.get_identity(), credential.get_serial()}))
    reject_key("gateway.credential", "is revoked");
  if (!viewer_credential) return;
  if (security->is_revoked({viewer_credential->get_identity(), viewer_credential->get_serial()}))
    reject_key("http.viewer_credential", "is revoked");
  check_viewer_site(file_path, credential, *viewer_credential);
}

void check_viewer_site(const std::filesystem::path& file_path, const Credential& credential,
                       const Credential& viewer_credential) {
  if (!viewer_credential.has_same_authority(credential) ||
      viewer_credential.get_identity().get_site_id() != credential.get_identity().get_site_id()) {
    throw InputError(fmt::format("{}: http.viewer_credential belongs to another site or space", file_path.string()));
  }
}

CredentialObserver make_serial_logger() {
  return [logged_serials = std::set<CredentialSerial>()](const PeerCredential& peer) mutable {
    if (!logged_serials.insert(peer.serial).second) return;
    write_log_line("{} has credential {}", format_identity(peer.identity), format_serial(peer.serial));
  };
}

}  // namespace viewcast
