#include "tools/stream_io/frame_backlog.h"

#include <utility>

#include "tools/stream_io/frame_layers.h"

namespace viewcast {

void FrameBacklog::add_frame(EncodedFrame frame) {
  if (needs_keyframe_ && !frame.is_keyframe) return skip_frame();
  if (std::exchange(needs_keyframe_, false)) upper_layer_count_ = 0;
  upper_layer_count_ = trim_undecodable_layers(frame.upper_layers, upper_layer_count_);
  frames_.push_back(std::move(frame));
}

void FrameBacklog::skip_frame() {
  needs_keyframe_ = true;
  ++dropped_frame_count_;
}

void FrameBacklog::drop_frames() {
  while (take_frame()) skip_frame();
}

std::optional<EncodedFrame> FrameBacklog::take_frame() {
  if (frames_.empty()) return std::nullopt;
  EncodedFrame frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

}  // namespace viewcast
