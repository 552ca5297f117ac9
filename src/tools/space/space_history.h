// What no signed record shows, one fact per line of history.txt. The space's directory has the birth times of its token
// files and its authority, and the machines for which each credential was bundled. The bundles' directory has the
// tokens that were replaced. Lines of any other kind are kept and ignored.
#pragma once

#include <set>

#include "platform/security/credential.h"

namespace viewcast {

class AuthorityHistory {
 public:
  // Empty if `directory` is empty or has no history. Throws InputError, as store_file() does.
  static AuthorityHistory load_file(const std::filesystem::path& directory);
  void store_file(const std::filesystem::path& directory) const;

  void add_replaced_token(std::string_view site_name, std::string_view token);
  [[nodiscard]] bool has_replaced_token(std::string_view site_name, std::string_view token) const;

  void add_token_file(std::string_view site_name, int64_t birth_time_ns);
  [[nodiscard]] bool has_token_file(std::string_view site_name, int64_t birth_time_ns) const;

  // Records that `bundle` has checked the tokens of the copy whose authority.pem has that birth time.
  void add_bundled_copy(int64_t birth_time_ns);
  [[nodiscard]] bool has_bundled_copy(int64_t birth_time_ns) const;

  // `address` is the machine's entry in the space file's `gateways` or `edges`.
  void add_machine(CredentialSerial serial, std::string_view address);
  [[nodiscard]] std::vector<std::string> list_machines(CredentialSerial serial) const;

 private:
  std::set<std::string> lines_;
};

// 32 random bytes in hexadecimal.
std::string generate_random_text();

}  // namespace viewcast
