#include "core/gateway/last_hop_admission.h"

#include <algorithm>

#include "core/forest/admission.h"
#include "core/forest/valuation.h"

namespace viewcast {
namespace {

std::vector<StreamValuation> value_streams(std::span<const LastHopStream> streams, bool accepts_partial_frames) {
  std::vector<StreamValuation> valuations;
  for (const LastHopStream& stream : streams) {
    size_t layer_count = std::min<size_t>(stream.layers.size(), stream.available_layer_count);
    if (!accepts_partial_frames && layer_count < stream.layers.size()) layer_count = 0;
    valuations.push_back(
        value_stream(stream.weight, stream.layers.first(layer_count), accepts_partial_frames, stream.layer_limit));
  }
  enforce_rank_order(valuations);
  return valuations;
}

}  // namespace

std::vector<uint8_t> admit_last_hop(std::span<const LastHopStream> streams, bool accepts_partial_frames,
                                    BitRate capacity, OutsideViewerBudget* outside_budget) {
  const std::vector<StreamValuation> valuations = value_streams(streams, accepts_partial_frames);
  Budget budget = make_budget(capacity);
  // A stream's base is one claim, and each further layer another.
  std::vector<Claim> claims;
  for (size_t index = 0; index < streams.size(); ++index) {
    const StreamValuation& stream = valuations[index];
    for (size_t layer = 0; layer < stream.layers.size(); ++layer) {
      if (layer == 0 || layer >= stream.base_layer_count) {
        claims.push_back({.index = (index * kMaxLayerCount) + layer,
                          .density = get_density(stream.values.at(layer), stream.layers[layer].rate),
                          .budgets = {&budget},
                          .was_admitted = layer < streams[index].previous_limit,
                          .group = index});
        if (outside_budget != nullptr) {
          const bool has_upper_layer = layer > 0 || stream.base_layer_count > 1;
          claims.back().budgets[1] = has_upper_layer ? &outside_budget->upper_layers : &outside_budget->base_layers;
        }
      }
      claims.back().rate += stream.layers[layer].rate;
    }
  }
  admit_claims(claims);
  std::vector<uint8_t> limits(streams.size(), kMaxLayerCount);
  for (const Claim& claim : claims) {
    uint8_t& limit = limits[claim.index / kMaxLayerCount];
    if (claim.full_budget != nullptr) limit = std::min<uint8_t>(limit, claim.index % kMaxLayerCount);
  }
  return limits;
}

}  // namespace viewcast
