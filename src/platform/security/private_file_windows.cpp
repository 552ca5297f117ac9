#include <fmt/core.h>
#include <windows.h>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/security/private_file.h"

namespace viewcast {

// The file inherits the access control list of its directory.
void write_private_file(const std::filesystem::path& path, std::string_view content) {
  std::filesystem::path temporary_path = path;
  temporary_path += fmt::format(".{}", GetCurrentThreadId());
  const HANDLE file =
      CreateFileW(temporary_path.c_str(), GENERIC_WRITE, 0, nullptr, CREATE_ALWAYS, FILE_ATTRIBUTE_NORMAL, nullptr);
  DWORD written_size = 0;
  const bool is_written = file != INVALID_HANDLE_VALUE &&
                          WriteFile(file, content.data(), static_cast<DWORD>(content.size()), &written_size, nullptr) &&
                          written_size == content.size() && FlushFileBuffers(file);
  DWORD error = GetLastError();
  if (file != INVALID_HANDLE_VALUE) CloseHandle(file);
  if (is_written) {
    if (MoveFileExW(temporary_path.c_str(), path.c_str(), MOVEFILE_REPLACE_EXISTING | MOVEFILE_WRITE_THROUGH)) return;
    error = GetLastError();
  }
  DeleteFileW(temporary_path.c_str());
  throw InputError(fmt::format("{}: {}", path.string(), std::system_category().message(static_cast<int>(error))));
}

// Windows has no permission bits, and the file's access control list is not checked.
std::string read_private_file(const std::filesystem::path& path, size_t max_size) {
  return read_file(path, max_size);
}

}  // namespace viewcast
