// No text is a ticket by itself. As claims that the shop has signed, it is either refused with an InputError, or gives
// a ticket that can be signed again.
#include <jwt.h>
#include <openssl/pem.h>

#include "core/base/error.h"
#include "platform/security/openssl_objects.h"
#include "platform/tickets/ticket.h"

namespace viewcast {
namespace {

std::string format_key(bool is_private) {
  // OpenSSL frees no object once the process exits, so the two static ones stay reachable instead.
  static EVP_PKEY* const key = EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256");
  const auto output = adopt_object(BIO_new(BIO_s_mem()));
  check_openssl((is_private ? PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr)
                            : PEM_write_bio_PUBKEY(output.get(), key)) == 1);
  std::string text(BIO_ctrl_pending(output.get()), '\0');
  BIO_read(output.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

// Returns nothing unless `claims` is a JSON object.
std::optional<std::string> sign_claims(const std::string& claims, const std::string& private_key) {
  jwt_t* new_jwt = nullptr;
  VIEWCAST_ASSERT(jwt_new(&new_jwt) == 0);
  const std::unique_ptr<jwt_t, decltype(&jwt_free)> jwt(new_jwt, jwt_free);
  if (jwt_add_grants_json(jwt.get(), claims.c_str()) != 0) return std::nullopt;
  VIEWCAST_ASSERT(jwt_set_alg(jwt.get(), JWT_ALG_ES256, reinterpret_cast<const unsigned char*>(private_key.data()),
                              static_cast<int>(private_key.size())) == 0);
  const std::unique_ptr<char, decltype(&std::free)> token(jwt_encode_str(jwt.get()), std::free);
  return token.get();
}

void run_input(const std::string& text) {
  static const std::string private_key = format_key(/*is_private=*/true);
  static const TicketVerifier& verifier = *new TicketVerifier(format_key(/*is_private=*/false));
  try {
    VIEWCAST_ASSERT(!verifier.verify_ticket(text));
    const std::optional<std::string> token = sign_claims(text, private_key);
    if (!token) return;
    const std::optional<Ticket> ticket = verifier.verify_ticket(*token);
    VIEWCAST_ASSERT(ticket && verifier.verify_ticket(sign_ticket(*ticket, private_key)) == ticket);
  } catch (const InputError&) {
    return;
  }
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
