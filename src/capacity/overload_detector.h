// Reacts to an overflowing queue, which the delay model cannot fit: the delay stands still and packets are lost.
//
// Loss beyond the random loss, while no packet passes without queueing, means that a bottleneck was busy throughout, so
// the delivery rate is its capacity. The bottleneck is the uplink if the packets of other paths queued at the same
// time, the peer's downlink if the peer says so, and otherwise the link.
#pragma once

#include "capacity/uplink.h"

namespace viewcast {

// Queueing beyond what pacing and jitter cause.
inline constexpr Duration kCongestedDelay = 16ms;

// Call it after new samples were added to `path`.
void detect_overload(TimePoint now, Path& path, Uplink& uplink);

}  // namespace viewcast
