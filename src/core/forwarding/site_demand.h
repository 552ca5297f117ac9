// Turns a viewer's request into its demand on the Forest.
#pragma once

#include <span>
#include <vector>

#include "core/forest/forest_types.h"
#include "core/wire/client_messages.h"
#include "core/wire/view_request.h"

namespace viewcast {

// last_hop_limits holds, for each stream of the ranking, the most layers that the viewer's last hop carries; streams
// past its end have no limit. A stream with a limit of 0 counts as predicted, like the retained streams.
ViewDemand make_view_demand(const ViewRequest& request, std::span<const uint8_t> last_hop_limits);

}  // namespace viewcast
