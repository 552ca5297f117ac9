// Synchronizes a gateway's revocation list with two files. The gateway reads both, and adopts a newer list from either.
// It writes each new list, including one from a peer, to stored_file_.
#pragma once

#include <filesystem>
#include <functional>

#include "core/session/security_provider.h"
#include "daemon/config/gateway_file.h"

namespace viewcast {

class RevocationFile {
 public:
  // Returns false unless the list is newer, and signed by the space's authority.
  using ListUpdater = std::function<bool(ByteSpan signed_list)>;

  // The stored file is gateway.revocations, or else in the state directory. The other is revocations.crl beside
  // file_path, where a bundle has it. Throws InputError if gateway.revocations exists and neither file holds a list.
  RevocationFile(const GatewayFile& file, const std::filesystem::path& file_path, const SecurityProvider& security,
                 ListUpdater update_list);

  // Throws InputError, once per change, if a file cannot be read or written, or holds an older or foreign list.
  void synchronize_list();

 private:
  struct FollowedFile {
    std::filesystem::path path;
    std::array<int64_t, 4> loaded_stamp{};  // The inode, the size and the time of the last change.
  };

  void load_changed_list(FollowedFile& file);

  FollowedFile stored_file_;
  FollowedFile adjacent_file_;
  const SecurityProvider& security_;
  ListUpdater update_list_;
  uint64_t stored_version_ = 0;
};

}  // namespace viewcast
