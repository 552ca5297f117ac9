#include "tools/capture/playlist.h"

#include <algorithm>
#include <cmath>

#include "tools/depth_frames/image_directory.h"

namespace viewcast::capture {
namespace {

bool is_same_take(const ImageSeries& first, const ImageSeries& second) {
  constexpr double kMaxStepRatio = 1.25;
  if (first.numbers.size() < 2 || second.numbers.size() < 2 || first.frames_per_second != second.frames_per_second)
    return false;
  const double overlap =
      std::min(first.numbers.back(), second.numbers.back()) - std::max(first.numbers.front(), second.numbers.front());
  const double shorter_range =
      std::min(first.numbers.back() - first.numbers.front(), second.numbers.back() - second.numbers.front());
  if (overlap <= shorter_range / 2) return false;
  const double step_ratio = compute_median_step(first.numbers) / compute_median_step(second.numbers);
  return std::max(step_ratio, 1 / step_ratio) <= kMaxStepRatio;
}

// Returns the indices of each take's series.
std::vector<std::vector<size_t>> group_takes(const std::vector<ImageSeries>& series) {
  std::vector<std::vector<size_t>> takes;
  for (size_t index = 0; index < series.size(); ++index) {
    std::vector<size_t> members{index};
    for (std::vector<size_t>& take : takes) {
      if (std::ranges::none_of(take, [&](size_t member) { return is_same_take(series[member], series[index]); }))
        continue;
      members.insert(members.end(), take.begin(), take.end());
      take.clear();
    }
    takes.push_back(members);
  }
  std::erase(takes, std::vector<size_t>());
  return takes;
}

// Each position starts at the lowest remaining number, and takes every member's next image if that is within a window.
// N cameras that expose at different phases leave a pause of at least 1/N of a step, so the window omits half of that.
void merge_take(const std::vector<ImageSeries>& series, const std::vector<size_t>& members,
                std::vector<Playlist>& playlists) {
  const double window =
      compute_median_step(series[members[0]].numbers) * (1 - (0.5 / static_cast<double>(members.size())));
  std::vector<size_t> next_indices(series.size());
  const auto get_next_number = [&](size_t member) -> double {
    const std::vector<double>& numbers = series[member].numbers;
    return next_indices[member] < numbers.size() ? numbers[next_indices[member]] : INFINITY;
  };
  while (true) {
    const double lowest_number = get_next_number(std::ranges::min(members, {}, get_next_number));
    if (std::isinf(lowest_number)) return;
    for (const size_t member : members) {
      const bool has_image = get_next_number(member) - lowest_number <= window;
      playlists[member].push_back(has_image ? std::optional(next_indices[member]++) : std::nullopt);
    }
  }
}

}  // namespace

std::vector<Playlist> build_playlists(const std::vector<ImageSeries>& series) {
  std::vector<Playlist> playlists(series.size());
  for (const std::vector<size_t>& members : group_takes(series)) merge_take(series, members, playlists);
  return playlists;
}

}  // namespace viewcast::capture
