// Keeps the revocation lists that a client receives beside its credential, as CREDENTIAL.HASH.revoked. HASH is
// format_hash() of the content, so processes that share a credential never overwrite each other's lists.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "core/session/security_provider.h"

namespace viewcast {

class ClientRevocationStore {
 public:
  // Loads the lists that `security` verifies. Throws InputError if a stored list is damaged or unreadable.
  ClientRevocationStore(const std::filesystem::path& credential_path, const SecurityProvider& security);
  // Waits for one attempt to write each unstored list.
  ~ClientRevocationStore();

  [[nodiscard]] RevocationSet get_revocations() const;
  // Never waits for the disk: a thread, started by the first list with a serial, writes the file and retries.
  void add_list(const RevocationList& list);

 private:
  struct ListFile {
    ByteVector content;
    bool is_stored = false;
  };

  // Returns false if another process replaced a file meanwhile.
  bool load_files(const SecurityProvider& security);
  // Releases `lock` during I/O. Returns false if a write failed.
  bool store_files(std::unique_lock<std::mutex>& lock);
  void run_writer();

  std::filesystem::path credential_path_;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  RevocationSet revocations_;
  std::map<std::filesystem::path, ListFile> files_;
  bool has_new_list_ = false;
  bool should_stop_ = false;
  std::thread thread_;
};

}  // namespace viewcast
