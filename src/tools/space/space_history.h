// Operations that no signed record shows, one per line of history.txt. The space's directory has the revoke commands,
// and the birth times of its token files and its authority. The bundles' directory has those that its bundles reflect,
// and the tokens that were replaced. After a restore, the difference shows which of the two directories is newer.
#pragma once

#include <set>

#include "platform/security/credential.h"

namespace viewcast {

class SpaceHistory {
 public:
  // Empty if `directory` is empty or has no history. Throws InputError, as store_file() does.
  static SpaceHistory load_file(const std::filesystem::path& directory);
  void store_file(const std::filesystem::path& directory) const;

  // Each call adds a unique line, even for a repeated command.
  void add_member_revocation(const Identity& member);
  void add_site_revocation(std::string_view site_name);
  // True if a revocation of `member` or of its site is in this history and not in `other`.
  [[nodiscard]] bool has_revocation_since(const SpaceHistory& other, const Identity& member) const;

  void add_replaced_token(std::string_view site_name, std::string_view token);
  [[nodiscard]] bool has_replaced_token(std::string_view site_name, std::string_view token) const;

  void add_token_file(std::string_view site_name, int64_t birth_time_ns);
  [[nodiscard]] bool has_token_file(std::string_view site_name, int64_t birth_time_ns) const;

  // The first recorded birth time is that of the original authority.pem. Any other one shows a restore.
  void add_authority_file(int64_t birth_time_ns);
  // Records that `bundle` has checked the tokens of the copy whose authority.pem has that birth time.
  void add_bundled_copy(int64_t birth_time_ns);
  [[nodiscard]] bool has_bundled_copy(int64_t birth_time_ns) const;
  void add_restore();
  [[nodiscard]] bool has_restore() const;

  void merge_history(const SpaceHistory& other) { lines_.insert(other.lines_.begin(), other.lines_.end()); }

 private:
  std::set<std::string> lines_;
};

// 32 random bytes in hexadecimal.
std::string generate_random_text();

}  // namespace viewcast
