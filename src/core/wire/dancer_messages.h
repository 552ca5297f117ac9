// Live positions of dancers: the payload of a site's data track "dancers", and the summary that viewers get.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "core/wire/compact_codec.h"

namespace viewcast {

inline constexpr std::string_view kDancerTrackName = "dancers";
inline constexpr size_t kMaxLiveDancerCount = 64;
// Starts a payload whose positions are relative to the site's stage. Its size is then no multiple of a position's.
inline constexpr std::array<uint8_t, 4> kStageDancerTag{'S', 'T', 'G', '1'};

// On the floor.
using DancerPositions = std::vector<std::array<float, 3>>;

inline bool has_stage_dancer_tag(ByteSpan payload) {
  return payload.size() % sizeof(DancerPositions::value_type) == kStageDancerTag.size() &&
         std::ranges::equal(payload.first(kStageDancerTag.size()), kStageDancerTag);
}

// After an optional tag, the payload is x, y and z of each dancer, as finite little-endian 32-bit floats.
inline std::optional<DancerPositions> parse_dancer_positions(ByteSpan payload) {
  DancerPositions positions;
  MessageReader reader(payload.subspan(has_stage_dancer_tag(payload) ? kStageDancerTag.size() : 0));
  while (reader.is_valid() && reader.get_remaining_size() > 0) reader.read(positions.emplace_back());
  if (!reader.is_valid() || positions.size() > kMaxLiveDancerCount) return std::nullopt;
  return positions;
}

struct SiteDancers {
  SiteId site = SiteId::kNone;
  DancerPositions positions;
  bool is_stage_relative = false;  // Otherwise `positions` are in the shared space.

  static auto tie_fields(auto& self) { return std::tie(self.site, self.positions, self.is_stage_relative); }
};

// A site that is not listed has the dancers of its layout.
struct SpaceDancers {
  static constexpr bool kIsCompact = true;

  std::vector<SiteDancers> sites;

  static auto tie_fields(auto& self) { return std::tie(self.sites); }
};

}  // namespace viewcast
