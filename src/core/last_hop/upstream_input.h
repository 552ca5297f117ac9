// Stores what upstream sends, and tells the sessions that it concerns.
#pragma once

#include "core/last_hop/session.h"

namespace viewcast {

// Takes every input but packets, repairs and the LocationRules, which belong to other parts.
void apply_upstream_input(TimePoint now, LastHopContext& context, std::span<ViewerSession* const> sessions,
                          const LastHopInput& input);

}  // namespace viewcast
