// Finds and decodes pieces of music, with libsndfile, libmpg123 and libsoxr.
#pragma once

#include <filesystem>
#include <vector>

#include "core/base/units.h"

namespace viewcast::music {

inline constexpr int kChannelCount = 2;
// A decoded piece takes 11.5 MB of memory a minute.
inline constexpr Duration kMaxPieceDuration = 3h;

struct Piece {
  std::string name;              // The file's name.
  std::vector<int16_t> samples;  // Interleaved stereo at 48 kHz.

  [[nodiscard]] int64_t count_samples() const { return std::ssize(samples) / kChannelCount; }
};

// Decodes the whole file, so that damage is found before the piece plays. Throws InputError, naming the cause.
Piece load_piece(const std::filesystem::path& path);

// Each of `paths` is a file, or a directory whose audio files are listed by name. Throws InputError.
std::vector<std::filesystem::path> list_pieces(const std::vector<std::filesystem::path>& paths);

// `selector` is a file's name, with or without its extension and in any letter case, or else its number from 1. A
// command therefore never names a file outside `pieces`. Returns the index. Throws InputError.
size_t find_piece(const std::vector<std::filesystem::path>& pieces, const std::string& selector);

}  // namespace viewcast::music
