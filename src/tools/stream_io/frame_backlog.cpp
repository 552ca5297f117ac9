#include "tools/stream_io/frame_backlog.h"

#include <algorithm>
#include <utility>

#include "tools/stream_io/frame_layers.h"

namespace viewcast {

void FrameBacklog::add_frame(EncodedFrame frame) {
  if (frame.is_keyframe) {
    if (is_live_ && frames_.size() >= kMaxJitterFrameCount && !continues_burst(frame)) drop_frames();
    if (std::exchange(needs_keyframe_, false)) upper_layer_count_ = 0;
  } else if (is_live_ && (frames_.size() >= kMaxFrameCount || byte_count_ >= kMaxByteCount)) {
    needs_keyframe_ = true;
  }
  if (needs_keyframe_) {
    ++dropped_frame_count_;
    return;
  }
  upper_layer_count_ = trim_undecodable_layers(frame.upper_layers, upper_layer_count_);
  byte_count_ += frame.get_size();
  frames_.push_back(std::move(frame));
}

bool FrameBacklog::continues_burst(const EncodedFrame& frame) const {
  const EncodedFrame& first = frames_.front();
  Duration duration{};
  if (first.capture_time && frame.capture_time) {
    duration = *frame.capture_time - *first.capture_time;
  } else if (first.timestamp && frame.timestamp) {
    duration = *frame.timestamp - *first.timestamp;
  }
  return duration > 0us && duration <= kMaxBurstDuration && frames_.size() < kMaxBurstFrameCount;
}

bool FrameBacklog::omit_taken_frame() {
  if (frames_.empty() || !frames_.front().is_keyframe ||
      !std::ranges::all_of(frames_.front().upper_layers, &EncodedLayer::is_keyframe)) {
    return false;
  }
  ++dropped_frame_count_;
  return true;
}

void FrameBacklog::drop_frames() {
  needs_keyframe_ |= !frames_.empty();
  while (take_frame()) ++dropped_frame_count_;
}

std::optional<EncodedFrame> FrameBacklog::take_frame() {
  if (frames_.empty()) return std::nullopt;
  EncodedFrame frame = std::move(frames_.front());
  frames_.pop_front();
  byte_count_ -= frame.get_size();
  return frame;
}

}  // namespace viewcast
