// What the project's own tools read of a publisher, beyond the C API.
#pragma once

#include "core/base/units.h"
#include "viewcast/tracks.h"

namespace viewcast {

struct GatewaySilence {
  Duration duration{};  // Since the active gateway's last packet. 0 without an active gateway.
  Duration deadline{};  // Of the space.
  // The least age that the active gateway can prove for a payload: the path's delay plus its clock error.
  Duration arrival_age{};
};

GatewaySilence get_gateway_silence(viewcast_publisher& publisher);
GatewaySilence get_gateway_silence(viewcast_track_client& client);

// Makes the gateways acknowledge the publisher's frames. Call it before the first frame.
void request_receipts(viewcast_publisher& publisher);
// The frames since then that no active gateway has acknowledged as complete within the deadline.
uint64_t count_unacknowledged_frames(viewcast_publisher& publisher);

}  // namespace viewcast
