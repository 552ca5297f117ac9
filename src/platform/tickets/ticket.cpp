#include "platform/tickets/ticket.h"

#include <fmt/core.h>
#include <jwt.h>
#include <openssl/core_names.h>
#include <openssl/pem.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "platform/files/json_field.h"
#include "platform/files/read_file.h"
#include "platform/security/base64url.h"
#include "platform/security/openssl_objects.h"
#include "platform/security/private_file.h"

namespace viewcast {
namespace {

constexpr size_t kMaxKeyFileSize = 1 << 16;
constexpr size_t kMaxShowCount = 64;

using JwtPointer = std::unique_ptr<jwt_t, decltype(&jwt_free)>;

std::string adopt_text(char* text) {
  const std::unique_ptr<char, decltype(&std::free)> owner(text, std::free);
  if (!owner) throw std::runtime_error("libjwt returned no text");
  return text;
}

const unsigned char* get_key_bytes(const std::string& key) {
  return reinterpret_cast<const unsigned char*>(key.data());
}

// read_key is one of OpenSSL's PEM readers. Returns null if it fails.
OpenSslPointer<EVP_PKEY> parse_key(const std::string& pem_text, const auto& read_key) {
  const OpenSslGuard guard;
  const auto input = adopt_object(BIO_new_mem_buf(pem_text.data(), static_cast<int>(pem_text.size())));
  // The callback keeps OpenSSL from prompting for a passphrase.
  return OpenSslPointer<EVP_PKEY>(read_key(input.get(), nullptr, [](char*, int, int, void*) { return -1; }, nullptr));
}

bool is_p256_key(const std::string& pem_text, const auto& read_key) {
  const OpenSslPointer<EVP_PKEY> key = parse_key(pem_text, read_key);
  std::array<char, 64> name{};
  const bool has_group = key && EVP_PKEY_get_group_name(key.get(), name.data(), name.size(), nullptr) == 1;
  ERR_clear_error();
  return has_group && std::string_view(name.data()) == SN_X9_62_prime256v1;
}

// The result is the same for every encoding of the key: line ends, comments, and a compressed point or explicit curve.
std::string format_public_key(EVP_PKEY& key) {
  const OpenSslGuard guard;
  const auto output = adopt_object(BIO_new(BIO_s_mem()));
  check_openssl(EVP_PKEY_set_utf8_string_param(&key, OSSL_PKEY_PARAM_EC_POINT_CONVERSION_FORMAT,
                                               OSSL_PKEY_EC_POINT_CONVERSION_FORMAT_UNCOMPRESSED) == 1 &&
                EVP_PKEY_set_utf8_string_param(&key, OSSL_PKEY_PARAM_EC_ENCODING, OSSL_PKEY_EC_ENCODING_GROUP) == 1 &&
                PEM_write_bio_PUBKEY(output.get(), &key) == 1);
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size};
}

// An ES256 signature is two numbers of 32 bytes in base64url (RFC 7518, section 3.4), and OpenSSL expects them in DER.
// Returns no bytes if `text` is malformed.
std::vector<uint8_t> convert_signature(std::string_view text) {
  constexpr int kNumberSize = 32;
  const std::string bytes = decode_base64url(text).value_or("");
  if (std::ssize(bytes) != 2 * kNumberSize) return {};
  const std::unique_ptr<ECDSA_SIG, decltype(&ECDSA_SIG_free)> signature(ECDSA_SIG_new(), ECDSA_SIG_free);
  check_openssl(signature && ECDSA_SIG_set0(signature.get(), BN_bin2bn(get_key_bytes(bytes), kNumberSize, nullptr),
                                            BN_bin2bn(get_key_bytes(bytes) + kNumberSize, kNumberSize, nullptr)) == 1);
  std::vector<uint8_t> der(static_cast<size_t>(i2d_ECDSA_SIG(signature.get(), nullptr)));
  uint8_t* output = der.data();
  i2d_ECDSA_SIG(signature.get(), &output);
  return der;
}

bool has_es256_signature(std::string_view token, EVP_PKEY& key) {
  const size_t signed_size = token.rfind('.');
  if (signed_size == std::string_view::npos) return false;
  const std::vector<uint8_t> signature = convert_signature(token.substr(signed_size + 1));
  if (signature.empty()) return false;
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  check_openssl(context && EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, &key) == 1);
  const int status = EVP_DigestVerify(context.get(), signature.data(), signature.size(),
                                      reinterpret_cast<const uint8_t*>(token.data()), signed_size);
  ERR_clear_error();
  return status == 1;
}

std::chrono::sys_seconds read_time(const JsonField& field) {
  constexpr double kYear3000 = 32'503'680'000;  // A larger value is most likely in milliseconds.
  return std::chrono::sys_seconds(std::chrono::seconds(static_cast<int64_t>(field.get_number({0, kYear3000}))));
}

Ticket read_claims(const std::string& text) {
  JsonField::Document document{.file_name = "the ticket"};
  const nlohmann::json root = parse_json(text, document.file_name);
  const JsonField claims(root, "", document);
  Ticket ticket{.id = claims.get_member("jti").get_string(), .expiry_time = read_time(claims.get_member("exp"))};
  if (!is_valid_ticket_id(ticket.id)) {
    claims.get_member("jti").reject_value(
        fmt::format("1 to {} printable ASCII characters, without spaces", kMaxTicketIdLength));
  }
  const JsonField shows = claims.get_member("aud");
  for (const JsonField& show :
       shows.get_value().is_array() ? shows.get_elements(1, kMaxShowCount) : std::vector{shows}) {
    ticket.show_names.push_back(show.get_string());
  }
  if (const auto field = claims.find_member("nbf")) ticket.start_time = read_time(*field);
  if (const auto field = claims.find_member("sites")) {
    for (const JsonField& site : field->get_elements(1, kMaxTicketSiteCount)) {
      if (!is_valid_name(ticket.site_names.emplace_back(site.get_string()))) site.reject_value("a site's name");
    }
  }
  ticket.max_session_count = claims.find_integer("max_sessions", {1, kMaxSessionsPerTicket}).value_or(1);
  return ticket;
}

}  // namespace

bool is_valid_ticket_id(std::string_view id) {
  return !id.empty() && id.size() <= kMaxTicketIdLength &&
         std::ranges::all_of(id, [](char letter) { return letter > ' ' && letter <= '~'; });
}

std::string load_public_ticket_key(const std::filesystem::path& path) {
  const std::string key = read_file(path, kMaxKeyFileSize);
  if (key.find("PRIVATE KEY") != std::string::npos || !is_p256_key(key, PEM_read_bio_PUBKEY)) {
    throw InputError(fmt::format(
        "{}: expected only a public P-256 key in PEM form; `openssl pkey -in PRIVATE_KEY -pubout` prints one",
        path.string()));
  }
  return format_public_key(*parse_key(key, PEM_read_bio_PUBKEY));
}

std::string load_private_ticket_key(const std::filesystem::path& path) {
  std::string key = read_private_file(path, kMaxKeyFileSize);
  if (!is_p256_key(key, PEM_read_bio_PrivateKey)) {
    throw InputError(
        fmt::format("{}: expected a private P-256 key in PEM form, without a passphrase; `openssl genpkey "
                    "-algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out FILE` writes one",
                    path.string()));
  }
  return key;
}

std::string sign_ticket(const Ticket& ticket, const std::string& private_key) {
  nlohmann::json claims = {{"jti", ticket.id},
                           {"aud", ticket.show_names},
                           {"exp", ticket.expiry_time.time_since_epoch().count()},
                           {"max_sessions", ticket.max_session_count}};
  if (ticket.start_time) claims["nbf"] = ticket.start_time->time_since_epoch().count();
  if (!ticket.site_names.empty()) claims["sites"] = ticket.site_names;
  const std::string text = claims.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  read_claims(text);
  jwt_t* new_jwt = nullptr;
  if (jwt_new(&new_jwt) != 0) throw std::bad_alloc();
  const JwtPointer jwt(new_jwt, jwt_free);
  if (jwt_add_grants_json(jwt.get(), text.c_str()) != 0 ||
      jwt_set_alg(jwt.get(), JWT_ALG_ES256, get_key_bytes(private_key), static_cast<int>(private_key.size())) != 0) {
    throw std::runtime_error("libjwt refused the claims or the key");
  }
  std::string token = adopt_text(jwt_encode_str(jwt.get()));
  if (token.size() > kMaxTicketSize) {
    throw InputError(fmt::format("the ticket has {} bytes, and the limit is {}", token.size(), kMaxTicketSize));
  }
  return token;
}

TicketVerifier::TicketVerifier(const std::string& public_key) : key_(parse_key(public_key, PEM_read_bio_PUBKEY)) {
  check_openssl(key_ != nullptr);
}

std::optional<Ticket> TicketVerifier::verify_ticket(const std::string& token) const {
  if (token.size() > kMaxTicketSize) throw InputError(fmt::format("the ticket exceeds {} bytes", kMaxTicketSize));
  // libjwt would parse the key for each token, which takes six times as long as the check. It would also use the
  // algorithm that the token names, and refuse a "typ" other than JWT and any integer of over 64 bits.
  if (!has_es256_signature(token, *key_)) return std::nullopt;
  const std::string_view signed_text(token.data(), token.rfind('.'));
  const size_t header_size = signed_text.find('.');
  const std::optional<std::string> claims =
      header_size == std::string_view::npos ? std::nullopt : decode_base64url(signed_text.substr(header_size + 1));
  if (!claims) throw InputError("the ticket is signed, but is no JSON Web Token");
  return read_claims(*claims);
}

}  // namespace viewcast
