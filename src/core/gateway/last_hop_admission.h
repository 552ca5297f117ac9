// Which layers of a viewer's streams its last hop carries.
#pragma once

#include <span>
#include <vector>

#include "core/base/identifiers.h"
#include "core/gateway/outside_viewer_budget.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

struct LastHopStream {
  std::span<const TrackDescriptor> layers;  // Forest::get_layers.
  float weight = 0;                         // 1 / rank; 0 for a retained stream, which gets only what is left.
  uint8_t layer_limit = kMaxLayerCount;     // The viewer's own.
  // The leading layers that the site is not refused. The others take no capacity.
  uint8_t available_layer_count = kMaxLayerCount;
  uint8_t previous_limit = kMaxLayerCount;  // The stream's last result.
};

// Returns, for each of `streams`, the first layer that does not fit `capacity`, or kMaxLayerCount if there is none.
// Without accepts_partial_frames that is 0 or kMaxLayerCount. `streams` is in rank order, and `capacity` counts frame
// bytes. For a viewer outside the studio, the layers must also fit outside_budget, and are added to it.
std::vector<uint8_t> admit_last_hop(std::span<const LastHopStream> streams, bool accepts_partial_frames,
                                    BitRate capacity, OutsideViewerBudget* outside_budget = nullptr);

}  // namespace viewcast
