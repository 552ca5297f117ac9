// The state of a stream for one viewer: that of each layer at the site, restricted by the viewer's last hop and
// deadline.
#pragma once

#include <span>

#include "core/forest/forest_types.h"
#include "core/wire/view_messages.h"

namespace viewcast {

// One layer as the viewer's site has it.
struct SiteLayer {
  TrackStatus status;
  const TrackDescriptor* descriptor = nullptr;        // Null until the source has described the stream.
  Duration arrival_delay{};                           // From capture, of the fastest recent frame; 0 without one.
  Duration arrival_delay_error{};                     // By how much arrival_delay may be too low.
  Duration route_delay{};                             // Of the fastest path from the source.
  Duration route_delay_increase{};                    // As in Forest.
  Duration route_delay_error{};                       // As in Forest.
  Duration clock_margin{};                            // By how much route_delay may be too low.
  Duration delay_uncertainty{};                       // As in Forest.
  std::optional<QuotedBottleneck> parent_bottleneck;  // As in Forest.
  bool has_recent_source_frames = true;               // As in Forest.
  bool is_clock_settled = true;                       // False while a suspected clock step widens clock_margin.
};

struct ViewerConstraints {
  SiteId site = SiteId::kNone;
  bool accepts_partial_frames = false;
  uint8_t last_hop_limit = kMaxLayerCount;  // The first layer that does not fit.
  std::optional<Duration> deadline;         // Only if it is shorter than the space's.
  BitRate last_hop_capacity;
  Duration space_deadline = Duration::max();
  std::optional<BitRate> full_uplink_capacity;  // If the uplink to a viewer outside the studio has set last_hop_limit.
  bool is_cpu_full = false;                     // The CpuAdmission has set last_hop_limit.
};

// `layers` holds at least layer 0.
StreamStatus make_stream_status(StreamId stream, std::span<const SiteLayer> layers, const ViewerConstraints& viewer);

}  // namespace viewcast
