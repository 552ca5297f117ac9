// Reads and stores a gateway's revocation lists. Every call may wait for the disk.
//
//   revocations.crl beside the gateway file       the operator's input, which the gateway never writes
//   SITE-gateway-INDEX.HASH.crl (state directory)  a copy of each list in force; HASH starts the SHA-256 of the content
//   revocations.HASH.crl (state directory)         the same, for an input that viewcast-install-bundle replaced
//   gateway.revocations or SITE-gateway-INDEX.crl  the list with the highest version, which older releases read
//
// The state files of every INDEX are read, so a gateway keeps its lists when its index changes. At the start, so are
// the valid ones of every SITE, because the site may have been renamed.
#pragma once

#include <filesystem>
#include <map>

#include "core/session/security_provider.h"
#include "daemon/config/gateway_file.h"

namespace viewcast {

// For a gateway that holds more than one list.
std::string format_divergence(const SecurityProvider& security);
inline constexpr const char* kDivergenceRemedy =
    "copy the *.crl files of the state directory into the space's directory under new names, and sign a list with "
    "`viewcast bundle` or `viewcast credential revoke`";

class RevocationFile {
 public:
  // Also adds the lists to `security`. Throws InputError if a file is damaged or unreadable and no other replaces it.
  RevocationFile(const GatewayFile& file, const std::filesystem::path& file_path, SecurityProvider& security);

  // Reads the files that changed. Returns a message for each of them that holds no list of the space.
  std::vector<std::string> load_lists();
  void add_list(RevocationList list) { lists_.add_list(std::move(list)); }
  // Writes each state file that the last load_lists() found missing or outdated. Returns the error, if any.
  std::string store_lists();

  [[nodiscard]] const RevocationSet& get_lists() const { return lists_; }

 private:
  struct FollowedFile {
    std::array<int64_t, 4> stamp{};  // The inode, the size and the time of the last change.
    size_t unchanged_poll_count = 0;
    ByteVector list;  // Empty unless the space's authority signed the content.
    std::string problem;
  };

  [[nodiscard]] std::set<std::filesystem::path> list_paths() const;
  void load_lists_of_other_sites();
  FollowedFile read_list(const std::filesystem::path& path);
  [[nodiscard]] bool is_replaceable(const std::filesystem::path& damaged_path) const;
  [[nodiscard]] bool has_content(const std::filesystem::path& path, const RevocationList& list) const;
  [[nodiscard]] std::filesystem::path get_copy_path(ByteSpan list) const;
  void remove_contained_copies() const;

  std::filesystem::path state_path_;
  std::filesystem::path stored_path_;
  std::filesystem::path adjacent_path_;
  SiteId site_;
  const SecurityProvider& security_;
  RevocationSet lists_;
  std::map<std::filesystem::path, FollowedFile> files_;
  uint64_t stored_version_ = 0;
};

}  // namespace viewcast
