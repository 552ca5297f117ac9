#pragma once

#include "viewcast/viewcast.h"

namespace viewcast {

// Whether `event` refuses a stream whose next frame is expected.
inline bool is_transient_refusal(const viewcast_event& event) {
  return event.detail != nullptr && (event.detail->cause == VIEWCAST_CAUSE_BETWEEN_CAPTURES ||
                                     event.detail->cause == VIEWCAST_CAUSE_FRAME_MISSING);
}

}  // namespace viewcast
