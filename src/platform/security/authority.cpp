#include "platform/security/authority.h"

#include <fmt/format.h>

#include "core/base/error.h"
#include "platform/security/certificate.h"
#include "platform/security/revocation_list.h"

namespace viewcast {
namespace {

void check_name(std::string_view field_name, std::string_view name) {
  if (is_valid_name(name)) return;
  throw InputError(
      fmt::format(R"({} "{}": expected 1 to {} letters, digits, '-', '_' or '.', the first a letter or digit)",
                  field_name, name, kMaxNameLength));
}

void check_limits(const Identity& identity) {
  if (identity.role != Role::kViewer && identity.limits != ViewerLimits{}) {
    throw InputError(fmt::format("{}: only a viewer can be limited to sites or expire, or be a director",
                                 format_identity(identity)));
  }
  for (const std::string& site_name : identity.limits.site_names) check_name("site name", site_name);
  const size_t length = format_limit_names(identity.limits).size();
  if (length > kMaxSiteListLength) {
    throw InputError(fmt::format("the list of sites has {} characters; the limit is {}", length, kMaxSiteListLength));
  }
}

}  // namespace

struct Authority::KeyMaterial {
  OpenSslPointer<EVP_PKEY> private_key;
  OpenSslPointer<X509> certificate;
};

Authority Authority::create_space(std::string_view space_name) {
  check_name("space name", space_name);
  OpenSslPointer<EVP_PKEY> private_key = generate_signing_key();
  OpenSslPointer<X509> certificate = create_authority_certificate(space_name, *private_key);
  return Authority(std::make_shared<KeyMaterial>(KeyMaterial{std::move(private_key), std::move(certificate)}));
}

Authority Authority::parse_pem(std::string_view pem_text, std::string_view source_name) {
  PemBundle bundle = parse_pem_bundle(pem_text, 1, source_name);
  return Authority(
      std::make_shared<KeyMaterial>(KeyMaterial{std::move(bundle.private_key), std::move(bundle.certificates[0])}));
}

std::string Authority::format_pem() const {
  return format_pem_bundle(*key_material_->private_key, {key_material_->certificate.get()});
}

Credential Authority::issue_credential(const Identity& identity, std::optional<CredentialSerial> serial) const {
  check_name("site name", identity.site_name);
  if (identity.role == Role::kViewer) check_name("viewer name", identity.viewer_name);
  if (identity.role == Role::kTrack) check_name("track name", identity.viewer_name);
  check_limits(identity);
  const OpenSslPointer<EVP_PKEY> private_key = generate_signing_key();
  const OpenSslPointer<X509> certificate = create_member_certificate(
      identity, *private_key, *key_material_->certificate, *key_material_->private_key, serial);
  return Credential::parse_pem(format_pem_bundle(*private_key, {certificate.get(), key_material_->certificate.get()}),
                               format_identity(identity));
}

ByteVector Authority::sign_revocation_list(uint64_t version, std::span<const CredentialSerial> serials) const {
  if (serials.size() > kMaxRevocationCount) {
    throw InputError(fmt::format("{} revocations exceed the limit of {}", serials.size(), kMaxRevocationCount));
  }
  return encode_revocation_list(version, serials, *key_material_->certificate, *key_material_->private_key);
}

std::optional<RevocationList> Authority::verify_revocation_list(ByteSpan signed_list) const {
  return decode_revocation_list(signed_list, *key_material_->certificate);
}

bool Authority::has_issued(const Credential& credential) const {
  return X509_cmp(credential.get_key_material().authority_certificate.get(), key_material_->certificate.get()) == 0;
}

}  // namespace viewcast
