// Applies a neighbour's messages, and its departure, to the site's state.
#pragma once

#include "core/forest/site_state.h"

namespace viewcast {

enum class MessageResult : uint8_t {
  kRejected,  // The message is malformed or the sender is not a neighbour. Nothing has changed.
  kApplied,
  kUrgent,  // Applied, and the change must not wait for the periodic update.
};

MessageResult apply_message(SiteState& site, TimePoint now, SiteId sender, Topic topic, ByteSpan message);

void apply_session_reset(SiteState& site, TimePoint now, SiteId neighbor);
void apply_neighbor_removal(SiteState& site, SiteId neighbor);

}  // namespace viewcast
