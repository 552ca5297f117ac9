// Chooses one payload of one frame of each instant, so that a single decoder can decode the result.
//
// The choice is the highest layer of the best-ranked frame that is a key frame or follows the previous choice in its
// track. The output therefore changes streams and layers, and resumes after a gap, only at key frames. It stays with a
// stream that an instant omits, unless that stream has a refusal that is not transient.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/stream_io/frame_layers.h"
#include "tools/stream_io/transient_refusal.h"

namespace viewcast {

class StreamSelector {
 public:
  // Call it for every event of the viewer.
  void record_event(const viewcast_event& event) {
    if (event.type == VIEWCAST_EVENT_VIEW_SENT) {
      if (rankings_.size() == kMaxViewCount) rankings_.erase(std::next(rankings_.begin()));
      rankings_[event.view_id].assign(event.ranking, event.ranking + event.ranking_length);
    }
    if (event.type == VIEWCAST_EVENT_INSTANT && rankings_.contains(event.view_id))
      rankings_.erase(rankings_.begin(), rankings_.find(event.view_id));
    if (event.type == VIEWCAST_EVENT_STREAM_STATUS && event.stream == stream_) {
      is_next_frame_expected_ = event.is_granted || is_transient_refusal(event);
    }
  }

  // Call it after each choice among `frames`. The library holds every stream's chain, so by itself it requests no key
  // frame for the layers of the best frame that this output could not take. The output holds layer_count layers of its
  // chosen frame, or by default those up to the chosen one.
  void request_keyframes(auto& viewer, std::span<const viewcast_frame> frames,
                         std::optional<size_t> layer_count = {}) const {
    if (frames.empty() || is_outranked(frames.front())) return;
    const viewcast_frame& frame = frames.front();
    const bool is_chosen = frame.stream == stream_ && frame.epoch == epoch_ && frame.sequence == sequence_;
    for (size_t index = is_chosen ? layer_count.value_or(layer_index_ + 1) : 0; index <= frame.upper_layer_count;
         ++index)
      viewer.request_keyframe(frame.stream, index);
  }

  struct Selection {
    const viewcast_frame* frame = nullptr;
    // Their concatenation is the decoder's input: one layer, or all layers of a depth-plus-colour payload.
    std::vector<viewcast_layer> layers;
  };

  // `frames` are in rank order.
  std::optional<Selection> select_layers(std::span<const viewcast_frame> frames) {
    for (const viewcast_frame& frame : frames) {
      const std::vector<viewcast_layer> layers = get_layers(frame);
      for (size_t index = layers.size(); index-- > 0;) {
        if (accept_layer(frame, index, layers[index].is_keyframe))
          return Selection{&frame, has_rgbd_payload(frame) ? layers : std::vector{layers[index]}};
      }
    }
    return std::nullopt;
  }

  // For an output of all layers: chooses by layer 0. Returns null if no frame qualifies.
  const viewcast_frame* select_frame(std::span<const viewcast_frame> frames) {
    for (const viewcast_frame& frame : frames) {
      if (accept_layer(frame, 0, frame.is_keyframe)) return &frame;
    }
    return nullptr;
  }

  // Whether the last choice followed the one before it in its track.
  [[nodiscard]] bool is_continuous() const { return is_continuous_; }

 private:
  // More than the library keeps while no instant arrives.
  static constexpr size_t kMaxViewCount = 256;

  // Whether the chosen stream is expected to continue, and ranks above that of `frame` in the view in effect.
  [[nodiscard]] bool is_outranked(const viewcast_frame& frame) const {
    if (!is_next_frame_expected_ || rankings_.empty()) return false;
    const std::vector<std::string>& ranking = rankings_.begin()->second;
    return std::ranges::find(ranking, stream_) < std::ranges::find(ranking, frame.stream);
  }

  bool accept_layer(const viewcast_frame& frame, size_t layer_index, bool is_keyframe) {
    const bool is_successor = frame.stream == stream_ && layer_index == layer_index_ && frame.epoch == epoch_ &&
                              frame.sequence == sequence_ + 1;
    if (frame.stream == stream_) is_next_frame_expected_ = false;  // Unless a layer of `frame` is accepted.
    if ((!is_keyframe && !is_successor) || is_outranked(frame)) return false;
    is_next_frame_expected_ = true;
    stream_ = frame.stream;
    layer_index_ = layer_index;
    epoch_ = frame.epoch;
    sequence_ = frame.sequence;
    is_continuous_ = is_successor;
    return true;
  }

  std::map<uint64_t, std::vector<std::string>> rankings_;  // By view_id, from the view of the last instant on.
  std::string stream_;
  bool is_next_frame_expected_ = false;  // Of stream_.
  size_t layer_index_ = 0;
  uint64_t epoch_ = 0;
  uint64_t sequence_ = 0;
  bool is_continuous_ = false;
};

}  // namespace viewcast
