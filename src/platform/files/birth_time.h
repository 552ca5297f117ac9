// Tells a file from a copy of it. No call sets a file's birth time, and a rename or a change of owner keeps it.
#pragma once

#include <cstdint>
#include <filesystem>

namespace viewcast {

// In nanoseconds since 1970. Returns 0 if the file system has no birth times. Throws InputError.
int64_t read_birth_time_ns(const std::filesystem::path& path);

}  // namespace viewcast
