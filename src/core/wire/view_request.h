// The rules of a ViewRequest, which gateways and edges share.
#pragma once

#include "core/wire/view_messages.h"

namespace viewcast {

constexpr float get_rank_weight(size_t rank_index) {
  return 1.0F / static_cast<float>(rank_index + 1);
}

// Whether each list of `request` is within its limit and has no duplicates, and its expected weights bid no more
// than a ranking could.
bool is_valid_request(const ViewRequest& request);

// The most layers that the viewer needs of the stream at rank_index.
uint8_t get_layer_limit(const ViewRequest& request, size_t rank_index);

}  // namespace viewcast
