#pragma once

#include "capacity/path.h"

namespace viewcast {

// Updates the clock, the samples, and the delay and loss statistics of `path`. Returns whether a sample was added.
bool apply_feedback(TimePoint now, const Feedback& feedback, Path& path);

}  // namespace viewcast
