// What a popular source and its neighbours tell each other. Each message is the sender's whole state on its topic.
// Tracks are those of the source, and rates count frame bytes.
#pragma once

#include <vector>

#include "core/forest/messages.h"

namespace viewcast {

inline constexpr size_t kMaxAudienceTrackCount = 64;  // Of one source. Its other tracks get no plan.
inline constexpr uint8_t kMaxPlannedDepth = 3;

// One site's position in the planned tree of one track.
struct Placement {
  SourceTrack track;
  SiteId parent = SiteId::kNone;
  uint8_t depth = 0;              // 1 for a child of the source.
  uint16_t parent_delay_ms = 0;   // From a frame's publication to its arrival at `parent`,
  uint16_t delay_ms = 0;          // at the site,
  uint16_t subtree_delay_ms = 0;  // and at the site's last descendant.
  CoarseNumber descendant_value;  // 0 for a leaf.

  static auto tie_fields(auto& self) {
    return std::tie(self.track, self.parent, self.depth, self.parent_delay_ms, self.delay_ms, self.subtree_delay_ms,
                    self.descendant_value);
  }
};

// From the source to each neighbour.
struct AudiencePlan {
  static constexpr bool kIsCompact = true;

  bool requests_report = false;
  std::optional<std::vector<Placement>> placements;  // Until the reports are in, the receiver keeps those that it has.

  static auto tie_fields(auto& self) { return std::tie(self.requests_report, self.placements); }
};

struct NearbySite {
  SiteId site = SiteId::kNone;
  uint16_t delay_ms = 0;

  static auto tie_fields(auto& self) { return std::tie(self.site, self.delay_ms); }
};

// To a source that requests it.
struct AudienceReport {
  static constexpr bool kIsCompact = true;

  CoarseNumber uplink_mbps;
  std::vector<NearbySite> nearby_sites;  // The sender's preferred neighbours.
  std::vector<TrackValue> values;
  std::vector<Placement> placements;  // Only for a source's new gateway, which continues its predecessor's plan.

  static auto tie_fields(auto& self) {
    return std::tie(self.uplink_mbps, self.nearby_sites, self.values, self.placements);
  }
};

}  // namespace viewcast
