#include "tools/recording/output_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include "core/base/error.h"
#include "core/base/units.h"
#include "platform/files/sync_file.h"
#include "platform/log/log.h"

namespace viewcast::recording {
namespace {

constexpr int kCreateFlags = O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC;
constexpr size_t kCopyBlockSize = size_t{1} << 30;

bool is_ready(const std::future<void>& task) {
  return task.valid() && task.wait_for(0s) == std::future_status::ready;
}

}  // namespace

OutputFile::OutputFile(const std::filesystem::path& path) : path_(path), file_(open(path.c_str(), kCreateFlags, 0666)) {
  if (file_.get() < 0) throw InputError(fmt::format("{}: {}", path.string(), std::generic_category().message(errno)));
  sync_task_ = std::async(std::launch::async, [this] { sync_parent_directory(path_); });
}

void OutputFile::restore_deleted_file() {
  struct stat status{};
  check_system_call(fstat(file_.get(), &status), path_.c_str());
  if (status.st_nlink > 0) return;
  write_log_line("warning: {} was deleted or moved to another disk while it was open, and is written again",
                 path_.string());
  create_synced_directories(absolute(path_).parent_path());
  const FileDescriptor copy(check_system_call(open(path_.c_str(), kCreateFlags, 0666), path_.c_str()));
  off_t offset = 0;
  while (check_system_call(sendfile(copy.get(), file_.get(), &offset, kCopyBlockSize), path_.c_str()) > 0) continue;
  sync_file(copy.get());
  sync_parent_directory(path_);
  // The descriptor keeps its number, because sync_task_ may be using it.
  check_system_call(dup3(copy.get(), file_.get(), O_CLOEXEC), path_.c_str());
}

void OutputFile::append_bytes(ByteSpan bytes) {
  queue_.emplace_back(bytes.begin(), bytes.end());
  queued_size_ += bytes.size();
  if (queued_size_ > kMaxQueuedSize) finish_write();
  poll_tasks();
}

void OutputFile::finish_write() {
  if (!write_task_.valid()) return;
  write_task_.get();
  needs_sync_ = true;
}

void OutputFile::poll_tasks() {
  if (is_ready(write_task_)) finish_write();
  if (!write_task_.valid() && !queue_.empty()) {
    queued_size_ = 0;
    write_task_ = std::async(std::launch::async, [this, blocks = std::exchange(queue_, {})] {
      for (ByteSpan bytes : blocks) {
        while (!bytes.empty()) {
          bytes = bytes.subspan(check_system_call(write(file_.get(), bytes.data(), bytes.size()), path_.c_str()));
        }
      }
      restore_deleted_file();
    });
  }
  if (is_ready(sync_task_)) sync_task_.get();
  if (!sync_task_.valid() && std::exchange(needs_sync_, false)) {
    sync_task_ = std::async(std::launch::async, [this] { check_system_call(fdatasync(file_.get()), path_.c_str()); });
  }
}

void OutputFile::finish_file() {
  while (write_task_.valid() || sync_task_.valid()) {
    (write_task_.valid() ? write_task_ : sync_task_).wait();
    poll_tasks();
  }
  restore_deleted_file();
  close_file(std::move(file_));
}

}  // namespace viewcast::recording
