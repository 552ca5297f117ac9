#include "sdk/client/publisher_layers.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "core/base/error.h"

namespace viewcast {
namespace {

bool are_all_keyframes(std::span<const viewcast_layer> layers) {
  return std::ranges::all_of(layers, &viewcast_layer::is_keyframe);
}

}  // namespace

void PublisherLayers::record_request(const KeyframeRequest& request) {
  if (request.track.layer >= limiters_.size()) return;
  const bool is_joint = request.track.layer > 0 && !request.is_optional;
  (is_joint ? joint_limiter_ : limiters_[request.track.layer]).record_request(request.newest_frame_number);
}

bool PublisherLayers::take_request(size_t layer_index) {
  if (layer_index >= limiters_.size()) return false;
  // A joint request uses the credit of every layer. The layers' own requests wait for it, since it satisfies them too.
  const bool is_joint_due = limiters_.size() > 1 && joint_limiter_.is_request_due();
  if (is_joint_due &&
      std::ranges::all_of(limiters_ | std::views::take(previous_layer_count_), &KeyframeLimiter::has_credit)) {
    joint_limiter_.charge_request();
    std::ranges::for_each(limiters_, &KeyframeLimiter::charge_request);
    untaken_joint_requests_.set();
  }
  const bool is_requested =
      untaken_joint_requests_[layer_index] || (!is_joint_due && limiters_[layer_index].take_request());
  untaken_joint_requests_.reset(layer_index);
  return is_requested;
}

void PublisherLayers::validate_dependencies(std::span<const viewcast_layer> layers) const {
  for (size_t index = previous_layer_count_; index < layers.size(); ++index) {
    if (layers[index].is_keyframe) continue;
    throw InputError(
        fmt::format("upper_layers[{}].is_keyframe is false, and the previous frame omitted that layer", index - 1));
  }
}

bool PublisherLayers::try_skip_frame(std::span<const viewcast_layer> layers) {
  if (!has_sent_frame_ || is_inter_coded_ || !are_all_keyframes(layers)) return false;
  previous_layer_count_ = layers.size();
  is_previous_skipped_ = true;
  return true;
}

bool PublisherLayers::depends_on_skipped_frame(std::span<const viewcast_layer> layers) const {
  return is_previous_skipped_ && !are_all_keyframes(layers);
}

void PublisherLayers::record_sent_frame(uint32_t frame_number, std::span<const viewcast_layer> layers) {
  for (size_t index = 0; index < layers.size(); ++index) {
    if (is_previous_skipped_) limiters_[index].record_request(std::nullopt);
    limiters_[index].record_frame(frame_number, layers[index].is_keyframe);
  }
  joint_limiter_.record_frame(frame_number, are_all_keyframes(layers));
  if (are_all_keyframes(layers)) untaken_joint_requests_.reset();
  previous_layer_count_ = layers.size();
  has_sent_frame_ = true;
  is_inter_coded_ |= !are_all_keyframes(layers);
  is_previous_skipped_ = false;
}

}  // namespace viewcast
