#include "frame_assembler.h"

#include <stdexcept>
#include <utility>

namespace viewcast::gstreamer {

void FrameAssembler::add_picture(int64_t now_us, int64_t running_time, int64_t capture_time_us, size_t layer_count) {
  newest_running_time_ = running_time;
  if (layer_count == 0) return;
  pictures_[running_time] = {capture_time_us, std::vector<std::optional<EncodedLayer>>(layer_count),
                             std::exchange(newest_layer_count_, layer_count)};
  for (size_t index = 0; index < layer_count; ++index) {
    if (!layers_.at(index).wait_start_time_us) layers_.at(index).wait_start_time_us = now_us;
  }
}

bool FrameAssembler::expects_layer(int64_t running_time, size_t layer_index) const {
  const auto entry = pictures_.find(running_time);
  return entry != pictures_.end() && layer_index < entry->second.layers.size();
}

void FrameAssembler::add_layer(int64_t now_us, int64_t running_time, size_t layer_index, EncodedLayer layer) {
  LayerState& state = layers_.at(layer_index);
  if (running_time <= std::exchange(state.last_running_time, running_time)) {
    throw std::runtime_error("the timestamps do not rise; turn off the encoder's B-frames");
  }
  state.wait_start_time_us.reset();
  if (!expects_layer(running_time, layer_index)) {
    state.is_decodable = false;
    return;
  }
  Picture& picture = pictures_[running_time];
  picture.layers[layer_index] = std::move(layer);
  if (!picture.first_arrival_time_us) picture.first_arrival_time_us = now_us;
}

std::optional<AssembledFrame> FrameAssembler::take_frame(int64_t now_us) {
  while (!pictures_.empty() && is_due(now_us, pictures_.begin()->first, pictures_.begin()->second)) {
    if (auto frame = assemble_frame(std::move(pictures_.extract(pictures_.begin()).mapped()))) return frame;
  }
  return std::nullopt;
}

bool FrameAssembler::is_due(int64_t now_us, int64_t running_time, const Picture& picture) const {
  if (pictures_.size() > kMaxPictureCount || now_us - picture.first_arrival_time_us.value_or(now_us) > kMaxWaitUs)
    return true;
  for (size_t index = 0; index < picture.layers.size(); ++index) {
    if (layers_.at(index).last_running_time < running_time) return false;
  }
  return true;
}

std::optional<AssembledFrame> FrameAssembler::assemble_frame(Picture picture) {
  std::vector<EncodedLayer> layers;
  for (size_t index = 0; index < layers_.size(); ++index) {
    LayerState& state = layers_[index];
    if (index >= picture.layers.size()) {
      state = {.last_running_time = state.last_running_time};
      continue;
    }
    std::optional<EncodedLayer>& layer = picture.layers[index];
    state.miss_count = layer ? 0 : state.miss_count + 1;
    const bool is_usable = layer && layers.size() == index;
    state.is_decodable = is_usable && (layer->is_keyframe || state.is_decodable);
    state.needs_keyframe = is_usable && !state.is_decodable;
    if (layer && state.is_decodable) layers.push_back(*std::move(layer));
  }
  if (layers.empty()) return std::nullopt;
  AssembledFrame frame{std::move(layers.front()), {}, picture.capture_time_us};
  frame.upper_layers.assign(std::move_iterator(layers.begin() + 1), std::move_iterator(layers.end()));
  return frame;
}

bool FrameAssembler::take_keyframe_request(size_t layer_index) {
  return std::exchange(layers_.at(layer_index).needs_keyframe, false);
}

int64_t FrameAssembler::get_stall_time_us(int64_t now_us, size_t layer_index) const {
  return now_us - layers_.at(layer_index).wait_start_time_us.value_or(now_us);
}

}  // namespace viewcast::gstreamer
