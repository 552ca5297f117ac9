#include "platform/files/write_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "core/base/error.h"
#include "platform/files/sync_file.h"

namespace viewcast {

void write_all_bytes(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    bytes.remove_prefix(check_system_call(write(descriptor, bytes.data(), bytes.size()), "cannot be written"));
  }
}

void write_text_file(const std::filesystem::path& path, std::string_view text, SyncMode mode) {
  try {
    FileDescriptor file(
        check_system_call(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), "cannot be written"));
    write_all_bytes(file.get(), text);
    if (mode == SyncMode::kImmediate) {
      sync_file(file.get());
      sync_parent_directory(path);
    }
    close_file(std::move(file));
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace viewcast
