// Turns a viewer's request into its demand on the Forest.
#pragma once

#include <span>
#include <vector>

#include "core/forest/forest_types.h"
#include "core/wire/client_messages.h"
#include "core/wire/view_messages.h"

namespace viewcast {

constexpr float get_rank_weight(size_t rank_index) {
  return 1.0F / static_cast<float>(rank_index + 1);
}

// Whether each list of `request` is within its limit and has no duplicates, and its expected weights bid no more
// than a ranking could.
bool is_valid_request(const ViewRequest& request);

// last_hop_limits holds, for each stream of the ranking, the most layers that the viewer's last hop carries; streams
// past its end have no limit. A stream with a limit of 0 counts as predicted, like the retained streams.
ViewDemand make_view_demand(const ViewRequest& request, std::span<const uint8_t> last_hop_limits);

// The most layers that the viewer needs of the stream at rank_index.
uint8_t get_layer_limit(const ViewRequest& request, size_t rank_index);

}  // namespace viewcast
