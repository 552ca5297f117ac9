// The tracks that a gateway publishes for web pages. They address the studios, so only the studios' viewers and
// directors receive them: no guest does, and no edge.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace viewcast {

struct PageTrackKind {
  std::string_view name;
  std::string_view format;
  uint32_t bits_per_second = 0;
  uint32_t messages_per_second = 0;
  bool is_exclusive = false;  // Messages of two pages must not interleave.
};

// A page can publish no other name, so it cannot replace a studio's own track.
inline constexpr std::array kPageTracks{
    PageTrackKind{"page-voice", "opus", 48'000, 50, /*is_exclusive=*/true},
    PageTrackKind{"page-view", "json", 24'000, 15, /*is_exclusive=*/true},
    PageTrackKind{"page-music", "osc", 32'000, 10},
    PageTrackKind{"page-take", "json", 32'000, 10},
};

// `track_name` is in lower case, as in a DataTrackId.
constexpr bool is_page_track(std::string_view track_name) {
  return std::ranges::count(kPageTracks, track_name, &PageTrackKind::name) > 0;
}

}  // namespace viewcast
