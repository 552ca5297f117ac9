#include "platform/security/credential.h"

#include <fmt/chrono.h>

#include "core/base/error.h"
#include "platform/security/certificate.h"
#include "platform/security/private_file.h"

namespace viewcast {

Credential Credential::parse_pem(std::string pem_text, std::string_view source_name) {
  PemBundle bundle = parse_pem_bundle(pem_text, 2, source_name);
  std::optional<PeerCredential> subject = read_member_certificate(*bundle.certificates[0]);
  const bool is_signed = X509_verify(bundle.certificates[0].get(), X509_get0_pubkey(bundle.certificates[1].get())) == 1;
  ERR_clear_error();
  if (!subject)
    throw InputError(fmt::format("{}: the first certificate names no gateway, camera or viewer", source_name));
  if (!is_signed) {
    throw InputError(
        fmt::format("{}: the first certificate is not signed by the authority in the second", source_name));
  }
  Credential credential;
  credential.pem_text_ = std::move(pem_text);
  credential.subject_ = std::move(*subject);
  credential.key_material_ = std::make_shared<KeyMaterial>(
      KeyMaterial{std::move(bundle.private_key), std::move(bundle.certificates[0]), std::move(bundle.certificates[1])});
  return credential;
}

Credential Credential::load_file(const std::filesystem::path& path) {
  return parse_pem(read_private_file(path, kMaxPemSize), path.string());
}

#ifndef _WIN32  // Clients only read credentials.
void Credential::save_file(const std::filesystem::path& path) const {
  write_private_file(path, pem_text_);
}
#endif

bool Credential::has_same_authority(const Credential& other) const {
  return X509_cmp(key_material_->authority_certificate.get(), other.key_material_->authority_certificate.get()) == 0;
}

std::string format_serial(CredentialSerial serial) {
  return fmt::format("{:016X}", static_cast<uint64_t>(serial));
}

std::optional<Role> parse_role(std::string_view text) {
  for (const Role role : {Role::kGateway, Role::kCamera, Role::kViewer, Role::kTrack, Role::kEdge}) {
    if (text == format_role(role)) return role;
  }
  return std::nullopt;
}

std::optional<Identity> parse_identity(Role role, std::string_view member_name) {
  const size_t separator = member_name.find('/');
  if (separator == std::string_view::npos) return std::nullopt;
  Identity identity{.role = role, .site_name = std::string(member_name.substr(0, separator))};
  if (is_named_role(role)) {
    identity.viewer_name = member_name.substr(separator + 1);
    if (!is_valid_name(identity.site_name) || !is_valid_name(identity.viewer_name)) return std::nullopt;
  } else {
    const std::optional<StreamId> stream = parse_stream_name(member_name);
    if (!stream) return std::nullopt;
    identity.index = stream->camera_index;
  }
  return identity;
}

std::string format_utc_time(std::chrono::sys_seconds time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(static_cast<std::time_t>(time.time_since_epoch().count())));
}

}  // namespace viewcast
