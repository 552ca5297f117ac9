#pragma once

#include "core/capacity/path.h"
#include "core/capacity/send_delay_log.h"

namespace viewcast {

// Updates the clock, the samples, and the delay and loss statistics of `path`. Returns nothing if no sample was added,
// and otherwise the least time by which one was later than the virtual queues predicted.
std::optional<Duration> apply_feedback(TimePoint now, const Feedback& feedback, Path& path,
                                       const SendDelayLog& send_delays, bool is_queue_standing);

}  // namespace viewcast
