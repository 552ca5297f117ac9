// States what the parent has proved about capture times on the edge's own clock, as a gateway does for its viewers.
//
// No packet arrives before it was sent, so the session bounds the offset to the parent's clock. Each of the parent's
// bounds is shifted by that offset and widened by its error. The result stays true when the parent changes. Viewers
// compare the captures of two sites by their reference times, which this error does not affect.
#pragma once

#include <optional>
#include <span>

#include "core/clock/peer_clock.h"
#include "core/wire/time_reference.h"

namespace viewcast {

// A gateway of the parent's site. The frames of that site's cameras carry stamps on its clock.
struct OriginClock {
  uint32_t clock_id = 0;  // As in SpaceTiming.
  PacketEstimate hop;
};

// The result is true for kEdgeClockLifetime, and while is_hop_covered holds for `hop`.
GatewayClock translate_parent_clock(const GatewayClock& parent, const PacketEstimate& hop,
                                    std::span<const OriginClock> origin_clocks);

inline constexpr Duration kEdgeClockLifetime = 1s;

// Whether the bounds that were derived from `published` cover `current`, with a margin for the time that their
// replacement would take to reach the viewers.
bool is_hop_covered(const PacketEstimate& published, const PacketEstimate& current);

}  // namespace viewcast
