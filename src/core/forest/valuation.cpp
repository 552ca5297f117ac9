#include "core/forest/valuation.h"

#include <algorithm>
#include <vector>

#include "core/forest/admission.h"

namespace viewcast {
namespace {

// Orders the members of a pool, and is far above the rounding error of a float.
constexpr float kTieBreakFactor = 0.999F;

// Consecutive items that share their value.
struct Pool {
  float value = 0;
  BitRate rate;
  size_t item_count = 1;
};

// Pools adjacent violators. Returns a strictly falling density for each of `items`.
std::vector<float> compute_falling_densities(std::span<const Pool> items) {
  std::vector<Pool> pools;
  for (Pool pool : items) {
    while (!pools.empty() && get_density(pool.value, pool.rate) >= get_density(pools.back().value, pools.back().rate)) {
      pool = {pool.value + pools.back().value, pool.rate + pools.back().rate,
              pool.item_count + pools.back().item_count};
      pools.pop_back();
    }
    pools.push_back(pool);
  }
  std::vector<float> densities;
  for (const Pool& pool : pools) densities.insert(densities.end(), pool.item_count, get_density(pool.value, pool.rate));
  for (size_t index = 1; index < densities.size(); ++index) {
    densities[index] = std::min(densities[index], densities[index - 1] * kTieBreakFactor);
  }
  return densities;
}

Pool get_base(const StreamValuation& stream) {
  Pool base;
  for (size_t layer = 0; layer < stream.base_layer_count; ++layer) {
    base.value += stream.values.at(layer);
    base.rate += stream.layers[layer].rate;
  }
  return base;
}

void set_density(StreamValuation& stream, size_t layer, float density) {
  stream.values.at(layer) = density / get_density(1, stream.layers[layer].rate);
}

void set_base_density(StreamValuation& stream, float density) {
  for (size_t layer = 0; layer < stream.layers.size(); ++layer) {
    if (layer >= stream.base_layer_count) {
      density = std::min(density * kTieBreakFactor, get_density(stream.values.at(layer), stream.layers[layer].rate));
    }
    set_density(stream, layer, density);
  }
}

}  // namespace

StreamValuation value_stream(float weight, std::span<const TrackDescriptor> layers, bool accepts_partial_frames,
                             size_t layer_limit) {
  if (layers.size() <= 1) return {.layers = layers, .base_layer_count = layers.size(), .values = {weight}};
  StreamValuation stream{.layers = layers, .base_layer_count = accepts_partial_frames ? 1 : layers.size()};
  if (accepts_partial_frames) stream.layers = layers.first(std::clamp<size_t>(layer_limit, 1, layers.size()));
  std::vector<Pool> items;
  for (const TrackDescriptor& layer : stream.layers) {
    items.push_back({accepts_partial_frames ? weight * layer.utility : 0, layer.rate});
  }
  if (!accepts_partial_frames) items.back().value = weight;
  const std::vector<float> densities = compute_falling_densities(items);
  for (size_t layer = 0; layer < items.size(); ++layer) set_density(stream, layer, densities[layer]);
  return stream;
}

void add_base_value(StreamValuation& stream, float value) {
  const float base_value = get_base(stream).value;
  if (stream.base_layer_count <= 1 || base_value <= 0) {
    stream.values[0] += value;
    return;
  }
  for (size_t layer = 0; layer < stream.base_layer_count; ++layer) stream.values.at(layer) *= 1 + (value / base_value);
}

void enforce_rank_order(std::span<StreamValuation> streams) {
  std::vector<Pool> bases;
  for (const StreamValuation& stream : streams) {
    if (!stream.layers.empty()) bases.push_back(get_base(stream));
  }
  const std::vector<float> densities = compute_falling_densities(bases);
  auto density = densities.begin();
  for (StreamValuation& stream : streams) {
    if (!stream.layers.empty()) set_base_density(stream, *density++);
  }
}

}  // namespace viewcast
