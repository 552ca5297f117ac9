#pragma once

#include <filesystem>
#include <string_view>

namespace viewcast {

// Replaces an existing file atomically and durably, and keeps its owner and mode. After an error or a crash the file
// has either its old or its new content. Follows symbolic links.
void replace_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace viewcast
