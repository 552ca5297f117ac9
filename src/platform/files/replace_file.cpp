#include "platform/files/replace_file.h"

#include <sys/stat.h>

#include <cstdlib>

#include "platform/files/sync_file.h"
#include "platform/files/write_file.h"

namespace viewcast {

void replace_text_file(const std::filesystem::path& path, std::string_view text) {
  const std::string target = std::filesystem::canonical(path);
  struct stat status{};
  check_system_call(stat(target.c_str(), &status), target.c_str());
  std::string temporary = target + ".XXXXXX";
  FileDescriptor file(check_system_call(mkstemp(temporary.data()), temporary.c_str()));
  try {
    write_text_file(temporary, text, SyncMode::kDeferred);
    check_system_call(fchown(file.get(), status.st_uid, status.st_gid), temporary.c_str());
    check_system_call(fchmod(file.get(), status.st_mode & ALLPERMS), temporary.c_str());
    check_system_call(fsync(file.get()), temporary.c_str());
    close_file(std::move(file));
    std::filesystem::rename(temporary, target);
    sync_parent_directory(target);
  } catch (...) {
    unlink(temporary.c_str());
    throw;
  }
}

}  // namespace viewcast
