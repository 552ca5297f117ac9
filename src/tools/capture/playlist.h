// Aligns the directories of a rig by the numbers in their file names, so that an image that one camera lacks does not
// shift its later ones.
//
// Directories are of one take if they have the same frames_per_second, a similar step between their numbers, and ranges
// of numbers that mostly overlap. The take has one position for each number that any of them has. Timestamps that are
// less than a step apart share a position. Any other directory, such as one with an unrelated counter, is its own take.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

namespace viewcast::capture {

struct ImageSeries {
  std::vector<double> numbers;  // They rise. Empty for a camera without a directory.
  std::optional<double> frames_per_second;
};

// For each position of a take, the index of a directory's image, or none if the directory lacks it.
using Playlist = std::vector<std::optional<size_t>>;

// Returns one playlist for each series. Those of one take have the same length.
std::vector<Playlist> build_playlists(const std::vector<ImageSeries>& series);

}  // namespace viewcast::capture
