// Why a delivered frame lacks an upper layer that its camera published.
#pragma once

#include "core/playout/playout_types.h"
#include "core/wire/view_messages.h"

namespace viewcast {

// Explains the lowest missing layer of `frame`. layer_limit is the number of layers that the viewer requests, and
// `statuses` are the active gateway's. The cause is kNone if the frame is complete.
RefusalDetail explain_missing_layer(const PlayoutFrame& frame, uint8_t layer_limit,
                                    std::span<const StreamStatus> statuses, SiteId viewer_site);

}  // namespace viewcast
