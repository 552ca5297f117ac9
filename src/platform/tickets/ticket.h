// A spectator's ticket: a JSON Web Token (RFC 7519) that a ticket shop signs with ES256. docs/public-show.md lists its
// claims. The shop's key is unrelated to the space's authority, and an edge holds only its public half.
#pragma once

#include <openssl/types.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace viewcast {

inline constexpr size_t kMaxTicketSize = 4096;
inline constexpr size_t kMaxTicketIdLength = 128;
inline constexpr size_t kMaxTicketSiteCount = 64;
inline constexpr size_t kMaxSessionsPerTicket = 100'000;

struct Ticket {
  std::string id;                                      // "jti": printable ASCII without spaces.
  std::vector<std::string> show_names;                 // "aud".
  std::chrono::sys_seconds expiry_time;                // "exp".
  std::optional<std::chrono::sys_seconds> start_time;  // "nbf".
  std::vector<std::string> site_names;                 // "sites". Empty for every site.
  size_t max_session_count = 1;                        // "max_sessions".

  bool operator==(const Ticket&) const = default;
};

bool is_valid_ticket_id(std::string_view id);

// Each returns the key in PEM form, and throws InputError unless the file holds such a key on the curve P-256.
// Equal public keys have equal texts, however their files encode them.
std::string load_public_ticket_key(const std::filesystem::path& path);
std::string load_private_ticket_key(const std::filesystem::path& path);

// Throws InputError if verify_ticket would refuse the result.
std::string sign_ticket(const Ticket& ticket, const std::string& private_key);

// A shop's public key. Its functions are thread-safe.
class TicketVerifier {
 public:
  // `public_key` is a result of load_public_ticket_key.
  explicit TicketVerifier(const std::string& public_key);

  // Returns nothing unless this key has signed `token`. Throws InputError if the token is too large or its signed
  // claims are malformed. It checks neither the show nor the times.
  [[nodiscard]] std::optional<Ticket> verify_ticket(const std::string& token) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
};

}  // namespace viewcast
