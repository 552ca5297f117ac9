#include "security/private_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace viewcast {

void write_private_file(const std::filesystem::path& path, std::string_view content) {
  std::string temporary_path = path.string() + ".XXXXXX";
  try {
    const FileDescriptor file(check_system_call(mkostemp(temporary_path.data(), O_CLOEXEC), "cannot create"));
    while (!content.empty()) {
      content.remove_prefix(check_system_call(write(file.get(), content.data(), content.size()), "cannot write"));
    }
    check_system_call(fsync(file.get()), "cannot write");
    check_system_call(rename(temporary_path.c_str(), path.c_str()), "cannot replace");
    const std::filesystem::path directory_path = std::filesystem::absolute(path).parent_path();
    const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    check_system_call(fsync(directory.get()), "cannot synchronize its directory");
  } catch (const std::system_error& error) {
    unlink(temporary_path.c_str());
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::string read_private_file(const std::filesystem::path& path, size_t max_size) {
  try {
    const FileDescriptor file(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open"));
    std::string content(max_size + 1, '\0');
    size_t size = 0;
    while (const auto count =
               check_system_call(read(file.get(), &content[size], content.size() - size), "cannot read")) {
      size += count;
    }
    if (size > max_size) throw InputError(fmt::format("{}: is larger than {} bytes", path.string(), max_size));
    struct stat status{};
    check_system_call(fstat(file.get(), &status), "cannot read");
    if ((status.st_mode & S_IRWXO) != 0) {
      throw InputError(fmt::format("{0}: mode {1:04o} gives every user access; run: chmod o= {0}", path.string(),
                                   status.st_mode & ALLPERMS));
    }
    return content.substr(0, size);
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace viewcast
