// Tells a file from a copy of it. No call sets a file's birth time, and a rename or a change of owner keeps it.
#pragma once

#include <cstdint>
#include <filesystem>

namespace viewcast {

// In nanoseconds since 1970. Returns 0 if it is unavailable, as on a file system without birth times.
int64_t read_birth_time_ns(const std::filesystem::path& path);

}  // namespace viewcast
