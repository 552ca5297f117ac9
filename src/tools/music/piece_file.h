// Decodes pieces of music, with FFmpeg's libraries and libsoxr.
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

}  // namespace viewcast::music
