#include "platform/files/sync_file.h"

#include <fcntl.h>

namespace viewcast {
namespace {

constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

}  // namespace

void sync_file(int descriptor) {
  // EINVAL: this kind of file has no synchronization.
  if (const int result = fsync(descriptor); errno != EINVAL) check_system_call(result, "cannot synchronize");
}

void close_file(FileDescriptor file) {
  check_system_call(close(file.release()), "cannot close");
}

void sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent_path = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(open(parent_path.c_str(), kDirectoryFlags));
  // A directory can be writable and not readable.
  if (directory.get() < 0 && errno == EACCES) return sync();
  sync_file(check_system_call(directory.get(), "cannot open its directory"));
}

void sync_file_system(const std::filesystem::path& directory) {
  const FileDescriptor file(check_system_call(open(directory.c_str(), kDirectoryFlags), "cannot open"));
  check_system_call(syncfs(file.get()), "cannot synchronize");
}

bool create_synced_directories(const std::filesystem::path& path) {
  bool is_created = false;
  std::filesystem::path directory;
  for (const std::filesystem::path& name : std::filesystem::absolute(path)) {
    directory /= name;
    if (std::filesystem::is_directory(directory) || !std::filesystem::create_directory(directory)) continue;
    is_created = true;
    try {
      sync_parent_directory(directory);
    } catch (const std::system_error&) {
      rmdir(directory.c_str());  // A retry would otherwise skip the synchronization.
      throw;
    }
  }
  return is_created;
}

}  // namespace viewcast
