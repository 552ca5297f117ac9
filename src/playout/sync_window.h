// Whether frames are certain to have been captured within 33 ms of each other.
//
// Two frames stamped by the same gateway are compared on that gateway's clock, whatever paths they took. Any other two
// are compared by their translated capture times, less both errors.
#pragma once

#include "playout/stream_track.h"

namespace viewcast {

// Both functions take the tracks' oldest queued frames.
bool are_heads_synchronized(const StreamTrack& first, const StreamTrack& second);

// Why the frame of `excluded` is left out in favour of that of `selected`. A camera is blamed only if the frames really
// differ, and not if the path may have put the difference there; nor for the first frames of another camera's fault.
RefusalReason diagnose_sync_failure(const StreamTrack& excluded, const StreamTrack& selected);

}  // namespace viewcast
