// What the project's own tools read of a publisher, beyond the C API.
#pragma once

#include "core/base/units.h"
#include "viewcast/tracks.h"

namespace viewcast {

// The space's deadline, or its default until a gateway has stated it.
Duration get_space_deadline(viewcast_publisher& publisher);
Duration get_space_deadline(viewcast_track_client& client);

// Makes the gateways acknowledge the publisher's frames. Call it before the first frame.
void request_receipts(viewcast_publisher& publisher);
// The frames since then that no active gateway has acknowledged as complete within the deadline.
uint64_t count_unacknowledged_frames(viewcast_publisher& publisher);

}  // namespace viewcast
