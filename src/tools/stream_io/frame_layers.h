// The layers of a frame as one list, which the C API splits into layer 0 and the upper layers.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "viewcast/viewcast.hpp"

namespace viewcast {

inline std::vector<viewcast_layer> get_layers(const viewcast_frame& frame) {
  std::vector<viewcast_layer> layers = {{frame.payload, frame.payload_size, frame.is_keyframe}};
  for (const viewcast_layer& layer : std::span(frame.upper_layers, frame.upper_layer_count)) layers.push_back(layer);
  return layers;
}

// Whether the frame has the depth-plus-colour payload, whose upper layers only refine those below them.
inline bool has_rgbd_payload(const viewcast_frame& frame) {
  return std::string_view(static_cast<const char*>(frame.payload), frame.payload_size).starts_with("VCDC");
}

// `frame` and each of its upper_layers have a contiguous `payload`, and `is_keyframe`.
template <typename Frame>
void publish_layers(Publisher& publisher, const Frame& frame, int64_t capture_time_us, int64_t tick_time_us,
                    int64_t capture_time_error_us = 0) {
  std::vector<viewcast_layer> layers;
  layers.reserve(frame.upper_layers.size());
  for (const auto& layer : frame.upper_layers)
    layers.push_back({layer.payload.data(), layer.payload.size(), layer.is_keyframe});
  publisher.publish_frame({frame.payload.data(), frame.payload.size(), capture_time_us, tick_time_us, frame.is_keyframe,
                           layers.data(), layers.size(), capture_time_error_us});
}

// Removes the first layer that depends on one that the previous frame lacked, and all above it. The previous frame had
// previous_count of these layers. Returns the remaining count.
template <typename Layer>
size_t trim_undecodable_layers(std::vector<Layer>& layers, size_t previous_count) {
  size_t count = 0;
  while (count < layers.size() && (count < previous_count || layers[count].is_keyframe)) ++count;
  layers.resize(count);
  return count;
}

// The cumulative utilities of layers that add equal shares.
inline std::vector<double> make_equal_utilities(size_t layer_count) {
  std::vector<double> utilities(layer_count);
  for (size_t index = 0; index < layer_count; ++index)
    utilities[index] = static_cast<double>(index + 1) / static_cast<double>(layer_count);
  return utilities;
}

}  // namespace viewcast
