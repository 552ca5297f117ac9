// Files that hold keys or that must survive a crash whole.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace viewcast {

// Each throws InputError, naming the file and the cause.

// Replaces `path` atomically and durably with a file of mode 0600.
void write_private_file(const std::filesystem::path& path, std::string_view content);
// The same, for content that depends on the new file, which still has `temporary_path`. Not on Windows.
void write_private_file(const std::filesystem::path& path,
                        const std::function<std::string(const std::filesystem::path& temporary_path)>& make_content);
// Refuses a file that is accessible to every user, or is larger than `max_size` bytes.
std::string read_private_file(const std::filesystem::path& path, size_t max_size);

}  // namespace viewcast
