#include "platform/security/certificate.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <ranges>

#include "core/base/error.h"

namespace viewcast {
namespace {

// It is no valid site name, so a release without directors refuses the credential. web/pages/token.ts looks for it too.
constexpr std::string_view kDirectorMark = "+director";
constexpr const char* kNoExpiry = "99991231235959Z";  // RFC 5280, section 4.1.2.5.

// Both identifiers are under the arc of UUIDs (ITU-T X.667), which needs no registration.
OpenSslPointer<ASN1_OBJECT> make_revocations_extension_id() {
  return adopt_object(OBJ_txt2obj("2.25.120211137894626111548300776971009136629", 1));
}

OpenSslPointer<ASN1_OBJECT> make_limits_extension_id() {
  return adopt_object(OBJ_txt2obj("2.25.203681920247472555630385576613435150108", 1));
}

OpenSslPointer<ASN1_TIME> make_time(const char* text) {
  auto time = adopt_object(ASN1_TIME_new());
  check_openssl(ASN1_TIME_set_string_X509(time.get(), text) == 1);
  return time;
}

void add_subject_field(X509& certificate, int field_id, std::string_view value) {
  check_openssl(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
                                           reinterpret_cast<const uint8_t*>(value.data()),
                                           static_cast<int>(value.size()), -1, 0) == 1);
}

std::string read_subject_field(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {ASN1_STRING_get0_data(value), ASN1_STRING_get0_data(value) + ASN1_STRING_length(value)};
}

void add_extension(X509& certificate, const X509& issuer, int extension_id, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, const_cast<X509*>(&issuer), &certificate, nullptr, nullptr, 0);
  const auto extension = adopt_object(X509V3_EXT_nconf_nid(nullptr, &context, extension_id, value));
  check_openssl(X509_add_ext(&certificate, extension.get(), -1) == 1);
}

OpenSslPointer<X509> create_unsigned_certificate(EVP_PKEY& key, CredentialSerial serial) {
  auto certificate = adopt_object(X509_new());
  check_openssl(X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
                ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), static_cast<uint64_t>(serial)) == 1 &&
                X509_set1_notBefore(certificate.get(), make_validity_start().get()) == 1 &&
                X509_set1_notAfter(certificate.get(), make_time(kNoExpiry).get()) == 1 &&
                X509_set_pubkey(certificate.get(), &key) == 1);
  return certificate;
}

void add_string_extension(X509& certificate, const ASN1_OBJECT& extension_id, const ASN1_ITEM* type, bool is_critical,
                          std::string_view content) {
  const auto text = adopt_object(ASN1_STRING_new());
  check_openssl(ASN1_STRING_set(text.get(), content.data(), static_cast<int>(content.size())) == 1);
  const auto value = adopt_object(ASN1_item_pack(text.get(), type, nullptr));
  const auto extension =
      adopt_object(X509_EXTENSION_create_by_OBJ(nullptr, &extension_id, is_critical ? 1 : 0, value.get()));
  check_openssl(X509_add_ext(&certificate, extension.get(), -1) == 1);
}

// Returns null unless the value of the extension at `index` is a string of that type.
OpenSslPointer<ASN1_STRING> read_string_extension(const X509& certificate, int index, const ASN1_ITEM* type) {
  return OpenSslPointer<ASN1_STRING>(
      static_cast<ASN1_STRING*>(ASN1_item_unpack(X509_EXTENSION_get_data(X509_get_ext(&certificate, index)), type)));
}

void add_revocation_ids(X509& certificate, std::span<const RevocationId> ids) {
  std::string bytes;
  for (const RevocationId id : ids) {
    for (const int shift : {24, 16, 8, 0}) bytes += static_cast<char>(static_cast<uint32_t>(id) >> shift);
  }
  add_string_extension(certificate, *make_revocations_extension_id(), ASN1_ITEM_rptr(ASN1_OCTET_STRING),
                       /*is_critical=*/false, bytes);
}

std::optional<std::vector<RevocationId>> read_revocation_ids(const X509& certificate) {
  std::vector<RevocationId> ids;
  const int index = X509_get_ext_by_OBJ(&certificate, make_revocations_extension_id().get(), -1);
  if (index < 0) return ids;
  const auto value = read_string_extension(certificate, index, ASN1_ITEM_rptr(ASN1_OCTET_STRING));
  if (!value || ASN1_STRING_length(value.get()) % sizeof(RevocationId) != 0) return std::nullopt;
  const ByteSpan bytes(ASN1_STRING_get0_data(value.get()), ASN1_STRING_length(value.get()));
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(RevocationId)) {
    uint32_t id = 0;
    for (const uint8_t byte : bytes.subspan(offset, sizeof(RevocationId))) id = (id << 8) | byte;
    ids.push_back(RevocationId{id});
  }
  return ids;
}

void add_limits(X509& certificate, const ViewerLimits& limits) {
  add_string_extension(certificate, *make_limits_extension_id(), ASN1_ITEM_rptr(ASN1_UTF8STRING), /*is_critical=*/true,
                       format_limit_names(limits));
  if (!limits.expiry_time) return;
  check_openssl(ASN1_TIME_set(X509_getm_notAfter(&certificate), limits.expiry_time->time_since_epoch().count()) !=
                nullptr);
}

std::optional<ViewerLimits> read_limits(const X509& certificate) {
  ViewerLimits limits;
  const int index = X509_get_ext_by_OBJ(&certificate, make_limits_extension_id().get(), -1);
  if (index < 0) return limits;
  const auto text = read_string_extension(certificate, index, ASN1_ITEM_rptr(ASN1_UTF8STRING));
  if (!text) return std::nullopt;
  const ByteSpan names(ASN1_STRING_get0_data(text.get()), ASN1_STRING_length(text.get()));
  for (const auto name : std::views::split(names, uint8_t{','})) {
    if (std::ranges::equal(name, kDirectorMark)) {
      limits.is_director = true;
    } else if (!is_valid_name(limits.site_names.emplace_back(name.begin(), name.end()))) {
      return std::nullopt;
    }
  }
  const ASN1_TIME* expiry = X509_get0_notAfter(&certificate);
  if (ASN1_TIME_compare(expiry, make_time(kNoExpiry).get()) == 0) return limits;
  int day_count = 0;
  int second_count = 0;
  if (ASN1_TIME_diff(&day_count, &second_count, make_time("19700101000000Z").get(), expiry) != 1) return std::nullopt;
  limits.expiry_time = std::chrono::sys_days(std::chrono::days(day_count)) + std::chrono::seconds(second_count);
  return limits;
}

void sign_certificate(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key) {
  check_openssl(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1 &&
                X509_sign(&certificate, &issuer_key, nullptr) > 0);
}

OpenSslPointer<BIO> open_text(std::string_view text) {
  return adopt_object(BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())));
}

// Keeps OpenSSL from prompting on the terminal for an encrypted block.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) {
  return -1;
}

}  // namespace

std::string format_limit_names(const ViewerLimits& limits) {
  std::vector<std::string> names = limits.site_names;
  if (limits.is_director) names.emplace_back(kDirectorMark);
  return fmt::format("{}", fmt::join(names, ","));
}

uint64_t generate_random_bits() {
  uint64_t bits = 0;
  check_openssl(RAND_bytes(reinterpret_cast<uint8_t*>(&bits), sizeof(bits)) == 1);
  return bits;
}

CredentialSerial generate_serial() {
  return make_credential_serial(generate_random_bits());  // Always 8 bytes in DER, so flights have fixed sizes.
}

OpenSslPointer<EVP_PKEY> generate_signing_key() {
  return adopt_object(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
}

OpenSslPointer<ASN1_TIME> make_validity_start() {
  return make_time("20000101000000Z");
}

OpenSslPointer<X509> create_authority_certificate(std::string_view space_name, EVP_PKEY& authority_key) {
  auto certificate = create_unsigned_certificate(authority_key, generate_serial());
  add_subject_field(*certificate, NID_commonName, space_name);
  add_extension(*certificate, *certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*certificate, *certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  add_extension(*certificate, *certificate, NID_subject_key_identifier, "hash");
  sign_certificate(*certificate, *certificate, authority_key);
  return certificate;
}

OpenSslPointer<X509> create_member_certificate(const Identity& identity, EVP_PKEY& member_key,
                                               const X509& authority_certificate, EVP_PKEY& authority_key,
                                               std::optional<CredentialSerial> serial) {
  auto certificate = create_unsigned_certificate(member_key, serial.value_or(generate_serial()));
  add_subject_field(*certificate, NID_organizationName, identity.site_name);
  add_subject_field(*certificate, NID_organizationalUnitName, format_role(identity.role));
  add_subject_field(*certificate, NID_commonName,
                    is_named_role(identity.role) ? identity.viewer_name : std::to_string(identity.index));
  // RFC 5280 requires the key identifier, which an authority of release 0.1.0 lacks.
  if (X509_get_ext_by_NID(&authority_certificate, NID_subject_key_identifier, -1) >= 0) {
    add_extension(*certificate, authority_certificate, NID_authority_key_identifier, "keyid:always");
  }
  if (identity.limits != ViewerLimits{}) add_limits(*certificate, identity.limits);
  if (!identity.revocation_ids.empty()) add_revocation_ids(*certificate, identity.revocation_ids);
  sign_certificate(*certificate, authority_certificate, authority_key);
  return certificate;
}

std::optional<PeerCredential> read_member_certificate(const X509& certificate) {
  const std::optional<Role> role = parse_role(read_subject_field(certificate, NID_organizationalUnitName));
  uint64_t serial = 0;
  if (!role || ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(&certificate)) != 1) return std::nullopt;
  std::optional<Identity> identity = parse_identity(*role, read_subject_field(certificate, NID_organizationName) + "/" +
                                                               read_subject_field(certificate, NID_commonName));
  std::optional<ViewerLimits> limits = read_limits(certificate);
  std::optional<std::vector<RevocationId>> revocation_ids = read_revocation_ids(certificate);
  if (!identity || !limits || !revocation_ids) return std::nullopt;
  identity->revocation_ids = std::move(*revocation_ids);
  identity->limits = std::move(*limits);
  return PeerCredential{std::move(*identity), CredentialSerial{serial}};
}

bool has_only_known_critical_extensions(const X509& certificate) {
  const int index = X509_get_ext_by_OBJ(&certificate, make_limits_extension_id().get(), -1);
  return X509_get_ext_by_critical(&certificate, 1, -1) == index && X509_get_ext_by_critical(&certificate, 1, index) < 0;
}

PemBundle parse_pem_bundle(std::string_view pem_text, size_t certificate_count, std::string_view source_name) {
  if (pem_text.size() > kMaxPemSize) {
    throw InputError(fmt::format("{}: {} bytes exceed the limit of {}", source_name, pem_text.size(), kMaxPemSize));
  }
  PemBundle bundle;
  bundle.private_key.reset(PEM_read_bio_PrivateKey(open_text(pem_text).get(), nullptr, refuse_passphrase, nullptr));
  const OpenSslPointer<BIO> input = open_text(pem_text);
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr)) {
    bundle.certificates.emplace_back(certificate);
  }
  const bool has_key = bundle.private_key && EVP_PKEY_is_a(bundle.private_key.get(), "ED25519") == 1;
  const bool is_matching = has_key && !bundle.certificates.empty() &&
                           X509_check_private_key(bundle.certificates[0].get(), bundle.private_key.get()) == 1;
  ERR_clear_error();
  if (!has_key) {
    throw InputError(fmt::format("{}: found no unencrypted Ed25519 PRIVATE KEY block in ASCII PEM form", source_name));
  }
  if (bundle.certificates.size() != certificate_count) {
    throw InputError(fmt::format(
        "{}: found {} CERTIFICATE blocks, expected {}; an authority's file has 1, and an issued credential has 2",
        source_name, bundle.certificates.size(), certificate_count));
  }
  if (!is_matching)
    throw InputError(fmt::format("{}: the private key does not match the first certificate", source_name));
  return bundle;
}

std::string format_pem_bundle(const EVP_PKEY& private_key, std::initializer_list<const X509*> certificates) {
  const auto output = adopt_object(BIO_new(BIO_s_secmem()));
  check_openssl(PEM_write_bio_PrivateKey(output.get(), &private_key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  for (const X509* certificate : certificates) check_openssl(PEM_write_bio_X509(output.get(), certificate) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(output.get(), &text);
  return {text, static_cast<size_t>(size)};
}

}  // namespace viewcast
