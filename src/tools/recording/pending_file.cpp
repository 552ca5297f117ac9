#include "tools/recording/pending_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "core/base/error.h"
#include "platform/files/sync_file.h"
#include "platform/runtime/process_clock.h"

namespace viewcast::recording {
namespace {

namespace fs = std::filesystem;

// Leaves room for the suffix within NAME_MAX.
constexpr size_t kMaxPrefixSize = 220;

}  // namespace

void check_new_file(const fs::path& path) {
  if (exists(symlink_status(path))) throw InputError(fmt::format("{}: the file exists", path.string()));
  if (!is_directory(absolute(path).parent_path()))
    throw InputError(fmt::format("{}: no such directory", path.parent_path().string()));
}

PendingFile::PendingFile(fs::path path)
    : path_(std::move(path)),
      temporary_path_(path_.parent_path() / fmt::format("{}.{:012x}.partial",
                                                        path_.filename().string().substr(0, kMaxPrefixSize),
                                                        generate_seed() >> 16)) {
  check_new_file(path_);
}

PendingFile::~PendingFile() {
  unlink(temporary_path_.c_str());
}

void PendingFile::commit_file() {
  const FileDescriptor file(check_system_call(open(temporary_path_.c_str(), O_RDONLY | O_CLOEXEC), path_.c_str()));
  sync_file(file.get());
  // O_EXCL reserves the name on every file system, whereas NFS lacks RENAME_NOREPLACE, and exFAT lacks link().
  if (FileDescriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)).get() < 0)
    throw InputError(fmt::format("{}: {}", path_.string(), std::generic_category().message(errno)));
  try {
    fs::rename(temporary_path_, path_);
    sync_parent_directory(path_);
  } catch (const std::system_error&) {
    unlink(path_.c_str());
    throw;
  }
}

PendingDirectory::PendingDirectory(fs::path path) : path_(std::move(path)), temporary_path_(path_ / "export.partial") {
  try {
    create_synced_directories(path_);
    // Of two concurrent exports, only one creates the subdirectory.
    if (create_directory(temporary_path_)) {
      if (std::ranges::distance(fs::directory_iterator(path_)) == 1) return;
      fs::remove(temporary_path_);
    }
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: {}", path_.string(), error.code().message()));
  }
  throw InputError(fmt::format("{}: the directory is not empty", path_.string()));
}

PendingDirectory::~PendingDirectory() {
  std::error_code ignored_error;
  remove_all(temporary_path_, ignored_error);
}

void PendingDirectory::commit_files() {
  sync_file_system(path_);
  const std::vector<fs::path> files(fs::directory_iterator(temporary_path_), {});
  size_t moved_count = 0;
  try {
    // On a full disk, a rename fails when the directory has to grow.
    for (; moved_count < files.size(); ++moved_count)
      fs::rename(files[moved_count], path_ / files[moved_count].filename());
    sync_parent_directory(temporary_path_);
  } catch (const std::system_error&) {
    for (size_t index = 0; index < moved_count; ++index) unlink((path_ / files[index].filename()).c_str());
    throw;
  }
}

}  // namespace viewcast::recording
