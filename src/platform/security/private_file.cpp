#include "platform/security/private_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/files/sync_file.h"
#include "platform/files/write_file.h"

namespace viewcast {

void write_private_file(const std::filesystem::path& path, std::string_view content) {
  write_private_file(path, [content](const std::filesystem::path& /*temporary_path*/) { return std::string(content); });
}

void write_private_file(const std::filesystem::path& path,
                        const std::function<std::string(const std::filesystem::path& temporary_path)>& make_content) {
  std::string temporary_path = path.string() + ".XXXXXX";
  try {
    FileDescriptor file(check_system_call(mkostemp(temporary_path.data(), O_CLOEXEC), "cannot create"));
    write_all_bytes(file.get(), make_content(temporary_path));
    sync_file(file.get());
    close_file(std::move(file));
    check_system_call(rename(temporary_path.c_str(), path.c_str()), "cannot replace");
    sync_parent_directory(path);
  } catch (const std::system_error& error) {
    unlink(temporary_path.c_str());
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::string read_private_file(const std::filesystem::path& path, size_t max_size) {
  std::string content = read_file(path, max_size);
  const std::filesystem::perms permissions = std::filesystem::status(path).permissions();
  if ((permissions & std::filesystem::perms::others_all) != std::filesystem::perms::none) {
    throw InputError(fmt::format("{0}: mode {1:04o} gives every user access; run: chmod o= {0}", path.string(),
                                 static_cast<unsigned>(permissions)));
  }
  return content;
}

}  // namespace viewcast
