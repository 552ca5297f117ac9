// The frames that were read and wait for publication. Whatever is dropped, the frames that leave are decodable in
// order. InputReader reads only while the backlog is empty, which bounds it.
#pragma once

#include <deque>
#include <optional>

#include "tools/stream_io/frame_splitter.h"

namespace viewcast {

class FrameBacklog {
 public:
  // Drops the frames before the first key frame.
  void add_frame(EncodedFrame frame);
  // Counts a frame that is not added, and drops the later ones that depend on it.
  void skip_frame();
  std::optional<EncodedFrame> take_frame();
  // Drops the waiting frames, and the later ones that depend on them.
  void drop_frames();
  [[nodiscard]] bool is_empty() const { return frames_.empty(); }
  [[nodiscard]] uint64_t get_dropped_frame_count() const { return dropped_frame_count_; }

 private:
  bool needs_keyframe_ = true;
  std::deque<EncodedFrame> frames_;
  size_t upper_layer_count_ = 0;  // Of the last added frame.
  uint64_t dropped_frame_count_ = 0;
};

}  // namespace viewcast
