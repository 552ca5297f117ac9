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

}  // namespace viewcast
