#include "platform/security/guest_token.h"

#include "core/base/error.h"
#include "platform/security/base64url.h"
#include "platform/security/certificate.h"

namespace viewcast {
namespace {

constexpr std::string_view kPrefix = "guest.";
constexpr size_t kKeySize = 32;
constexpr size_t kMinTokenLength = 257;
constexpr size_t kMaxTokenLength = 2048;

}  // namespace

bool is_guest_token(std::string_view token) {
  return token.starts_with(kPrefix) && token.size() >= kMinTokenLength;
}

std::string format_guest_token(const Credential& viewer_credential) {
  const Credential::KeyMaterial& material = viewer_credential.get_key_material();
  ByteVector bytes(kKeySize + i2d_X509(material.certificate.get(), nullptr));
  size_t key_size = kKeySize;
  uint8_t* certificate_bytes = bytes.data() + kKeySize;
  check_openssl(EVP_PKEY_get_raw_private_key(material.private_key.get(), bytes.data(), &key_size) == 1 &&
                i2d_X509(material.certificate.get(), &certificate_bytes) > 0);
  bytes.resize((bytes.size() + 2) / 3 * 3);  // A WebSocket's subprotocol cannot hold the padding character.
  std::string text(bytes.size() / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), bytes.data(), static_cast<int>(bytes.size()));
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return std::string(kPrefix) + text;
}

std::optional<Credential> parse_guest_token(std::string_view token, const Credential& member_credential) {
  if (!is_guest_token(token) || token.size() > kMaxTokenLength) return std::nullopt;
  const std::string decoded_text = decode_base64url(token.substr(kPrefix.size())).value_or("");
  const ByteVector bytes(decoded_text.begin(), decoded_text.end());
  const long size = std::ssize(bytes);
  if (size <= long{kKeySize}) return std::nullopt;
  const auto key = adopt_object(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, bytes.data(), kKeySize));
  const uint8_t* certificate_bytes = bytes.data() + kKeySize;
  const OpenSslPointer<X509> certificate(d2i_X509(nullptr, &certificate_bytes, size - long{kKeySize}));
  ERR_clear_error();
  if (!certificate) return std::nullopt;
  try {
    const X509* authority = member_credential.get_key_material().authority_certificate.get();
    Credential credential = Credential::parse_pem(format_pem_bundle(*key, {certificate.get(), authority}), "token");
    if (credential.get_identity().role != Role::kViewer) return std::nullopt;
    return credential;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace viewcast
