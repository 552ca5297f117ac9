#include "lab/workload/synthetic_encoder.h"

#include <algorithm>
#include <cmath>

namespace viewcast::workload {
namespace {

// Enough random bytes that no two payloads are equal.
constexpr double kMinPayloadSize = 16;

}  // namespace

// The seed shortens each layer's first interval, which staggers the key frames.
SyntheticEncoder::SyntheticEncoder(const scenario::Scenario& scenario, viewcast_publisher* publisher, Random random)
    : scenario_(scenario), publisher_(publisher), random_(random) {
  for (const scenario::LayerSettings& settings : scenario.stream.list_layers()) {
    layers_.push_back({settings, 1 + static_cast<int>(random_.draw_index(settings.keyframe_interval))});
  }
}

bool SyntheticEncoder::decide_keyframe(size_t layer_index) {
  const bool is_requested = viewcast_publisher_take_layer_keyframe_request(publisher_, layer_index);
  if (layer_index >= previous_layer_count_) return true;
  Layer& layer = layers_[layer_index];
  if (--layer.frames_until_keyframe > 0 && !is_requested) return false;
  layer.frames_until_keyframe = layer.settings.keyframe_interval;
  return true;
}

std::vector<LayerRequest> SyntheticEncoder::plan_next_frame(double rate_factor) {
  const double jitter = scenario_.stream.size_jitter;
  std::vector<LayerRequest> requests;
  for (size_t index = 0; index < layers_.size(); ++index) {
    viewcast_layer_advice advice{.is_requested = true};
    if (scenario_.stream.follows_advice) viewcast_publisher_get_layer_advice(publisher_, index, &advice);
    if (index > 0 && !advice.is_requested) break;
    const bool is_keyframe = decide_keyframe(index);
    double size = scenario_.get_mean_layer_size(layers_[index].settings, is_keyframe) * rate_factor *
                  random_.draw_uniform(1 - jitter, 1 + jitter);
    const double bits_per_second = layers_[index].settings.mbps * 1e6 * scenario_.rate_scale * rate_factor;
    if (advice.target_bits_per_second > 0)
      size *= std::min(static_cast<double>(advice.target_bits_per_second) / bits_per_second, 1.0);
    if (const size_t max_size = is_keyframe ? advice.max_keyframe_size : advice.max_frame_size)
      size = std::min(size, static_cast<double>(max_size));
    requests.push_back({static_cast<size_t>(std::llround(std::max(size, kMinPayloadSize))), is_keyframe});
  }
  previous_layer_count_ = requests.size();
  return requests;
}

}  // namespace viewcast::workload
