// What each layer of each stream of one view is worth, such that admission by value per bit keeps the view's order.
//
// A layer is worth the stream's weight times the utility that it adds. The layers that the viewer cannot do without are
// the stream's base: layer 0, or all layers for a viewer of whole frames. Where a base has more value per bit than the
// one ranked above it, the two share their value in proportion to their rates. That is the optimum of the fractional
// knapsack with this precedence, and it leaves the view's total, with which it competes against others, unchanged.
#pragma once

#include <array>
#include <span>

#include "core/base/identifiers.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

struct StreamValuation {
  std::span<const TrackDescriptor> layers;  // Those that are of use to the viewer.
  size_t base_layer_count = 0;
  std::array<float, kMaxLayerCount> values{};
};

// `layers` is empty if the stream's source has not described it yet; layer 0 then has the whole weight. layer_limit
// applies only if accepts_partial_frames.
StreamValuation value_stream(float weight, std::span<const TrackDescriptor> layers, bool accepts_partial_frames,
                             size_t layer_limit);

// Makes value per bit fall strictly from each base to the next one in `streams`, and from each layer to the next.
// Streams without layers keep their values.
void enforce_rank_order(std::span<StreamValuation> streams);

// Divides `value` among the layers of the stream's base, in proportion to their values.
void add_base_value(StreamValuation& stream, float value);

}  // namespace viewcast
