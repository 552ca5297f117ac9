// The frames that were read and wait for their ticks. Whatever is dropped, the frames that leave are decodable in
// order.
#pragma once

#include <deque>
#include <optional>

#include "tools/stream_io/frame_splitter.h"

namespace viewcast {

class FrameBacklog {
 public:
  // A live backlog skips to a new key frame once this many frames wait. Fewer are the writer's jitter.
  static constexpr size_t kMaxJitterFrameCount = 2;
  // Unless they state their times and are a burst within both of these limits, whose frames get the ticks they missed.
  static constexpr Duration kMaxBurstDuration = 250ms;
  static constexpr size_t kMaxBurstFrameCount = 16;
  // At either limit a live backlog drops new frames until a key frame.
  static constexpr size_t kMaxFrameCount = 256;
  static constexpr size_t kMaxByteCount = size_t{64} << 20;

  // A backlog that is not live drops nothing after the first key frame; its reader stops while is_full.
  explicit FrameBacklog(bool is_live) : is_live_(is_live) {}

  void add_frame(EncodedFrame frame);
  std::optional<EncodedFrame> take_frame();
  // Counts the last taken frame as dropped and returns true, if the next one waits and does not depend on it.
  bool omit_taken_frame();
  // Drops the waiting frames, and the later ones that depend on them.
  void drop_frames();
  // Drops added frames until a key frame.
  void skip_to_keyframe() { needs_keyframe_ = true; }
  [[nodiscard]] bool is_empty() const { return frames_.empty(); }
  [[nodiscard]] bool is_full() const { return !is_live_ && !frames_.empty(); }
  [[nodiscard]] uint64_t get_dropped_frame_count() const { return dropped_frame_count_; }

 private:
  // Whether `frame` and the waiting frames, of which there must be one, are such a burst.
  [[nodiscard]] bool continues_burst(const EncodedFrame& frame) const;

  bool is_live_;
  bool needs_keyframe_ = true;
  std::deque<EncodedFrame> frames_;
  size_t upper_layer_count_ = 0;  // Of the last added frame.
  size_t byte_count_ = 0;
  uint64_t dropped_frame_count_ = 0;
};

}  // namespace viewcast
