#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace viewcast {

enum class SyncMode : uint8_t {
  kImmediate,  // The content and the directory entry are on the disk when the call returns.
  kDeferred,   // The caller runs sync_file_system() after the last of many files, or can recompute them.
};

// Replaces the file's content. Throws InputError, naming the file and the cause.
void write_text_file(const std::filesystem::path& path, std::string_view text, SyncMode mode = SyncMode::kImmediate);

// Throws std::system_error.
void write_all_bytes(int descriptor, std::string_view bytes);

}  // namespace viewcast
