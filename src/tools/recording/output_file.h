// The file of a recording. It is written and synced on other threads, since a viewer that does not poll loses frames.
#pragma once

#include <filesystem>
#include <future>
#include <vector>

#include "core/base/bytes.h"
#include "platform/files/file_descriptor.h"

namespace viewcast::recording {

// Each function throws the std::system_error of an earlier write or sync.
class OutputFile {
 public:
  // When this many bytes wait for a stalled disk, append_bytes blocks.
  static constexpr size_t kMaxQueuedSize = size_t{512} << 20;

  // Throws InputError if the file exists or cannot be created.
  explicit OutputFile(const std::filesystem::path& path);

  void append_bytes(ByteSpan bytes);
  // Starts to write and sync the queued bytes, as far as no earlier write or sync still runs. Call it frequently.
  void poll_tasks();
  // Returns when all bytes are on the disk, also if the file was deleted meanwhile.
  void finish_file();

 private:
  void finish_write();
  // Copies a file that has lost its last name to path_, and continues there. No write may run meanwhile.
  void restore_deleted_file();

  std::filesystem::path path_;
  FileDescriptor file_;
  std::vector<ByteVector> queue_;
  size_t queued_size_ = 0;
  bool needs_sync_ = false;
  std::future<void> write_task_;
  std::future<void> sync_task_;
};

}  // namespace viewcast::recording
