#include "core/gateway/last_hop_admission.h"

#include <algorithm>

#include "core/forest/admission.h"
#include "core/forest/valuation.h"

namespace viewcast {
namespace {

// The layers that the site has. Without all of them, a viewer that needs whole frames gets none.
std::span<const TrackDescriptor> get_available_layers(const LastHopStream& stream, bool accepts_partial_frames) {
  if (stream.available_layer_count >= stream.layers.size()) return stream.layers;
  return stream.layers.first(accepts_partial_frames ? stream.available_layer_count : 0);
}

// Admits the whole view if all of it fits. Its order of values then does not matter.
bool admit_whole_view(std::span<const LastHopStream> streams, bool accepts_partial_frames, const Budget& budget,
                      OutsideViewerBudget* outside_budget) {
  BitRate base_rate;
  BitRate upper_rate;
  for (const LastHopStream& stream : streams) {
    std::span layers = get_available_layers(stream, accepts_partial_frames);
    if (accepts_partial_frames)
      layers = layers.first(std::min<size_t>(layers.size(), std::max<size_t>(stream.layer_limit, 1)));
    for (size_t layer = 0; layer < layers.size(); ++layer)
      (layer == 0 && (accepts_partial_frames || layers.size() == 1) ? base_rate : upper_rate) += layers[layer].rate;
  }
  const auto fits_budget = [](BitRate rate, const Budget& limit) {
    return !limit.min_skipped_rate && rate <= limit.get_spare_rate();
  };
  if (!fits_budget(base_rate + upper_rate, budget)) return false;
  if (outside_budget == nullptr) return true;
  if (!fits_budget(base_rate, outside_budget->base_layers) || !fits_budget(upper_rate, outside_budget->upper_layers))
    return false;
  outside_budget->base_layers.admitted_rate += base_rate;
  outside_budget->upper_layers.admitted_rate += upper_rate;
  return true;
}

std::vector<StreamValuation> value_streams(std::span<const LastHopStream> streams, bool accepts_partial_frames) {
  std::vector<StreamValuation> valuations;
  for (const LastHopStream& stream : streams) {
    valuations.push_back(value_stream(stream.weight, get_available_layers(stream, accepts_partial_frames),
                                      accepts_partial_frames, stream.layer_limit));
  }
  enforce_rank_order(valuations);
  return valuations;
}

}  // namespace

std::vector<uint8_t> admit_last_hop(std::span<const LastHopStream> streams, bool accepts_partial_frames,
                                    BitRate capacity, OutsideViewerBudget* outside_budget) {
  Budget budget = make_budget(capacity);
  std::vector<uint8_t> limits(streams.size(), kMaxLayerCount);
  if (admit_whole_view(streams, accepts_partial_frames, budget, outside_budget)) return limits;
  const std::vector<StreamValuation> valuations = value_streams(streams, accepts_partial_frames);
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
  for (const Claim& claim : claims) {
    uint8_t& limit = limits[claim.index / kMaxLayerCount];
    if (claim.full_budget != nullptr) limit = std::min<uint8_t>(limit, claim.index % kMaxLayerCount);
  }
  return limits;
}

}  // namespace viewcast
