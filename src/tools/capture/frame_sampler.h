// Keeps kFrameCount frames of a live camera, whose capture times are at least min_interval apart.
//
// The first frames fill the sample, and later ones replace them. So the sample is also full if the source ends early.
#pragma once

#include "core/base/units.h"
#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

class FrameSampler {
 public:
  static constexpr size_t kFrameCount = 30;

  // Only the first color_count frames of the sample keep their colours.
  FrameSampler(Duration min_interval, size_t color_count) : min_interval_(min_interval), color_count_(color_count) {}

  // Ignores the frame once the sample is complete. All frames get the sensor model of the first, and one with a clearly
  // different model starts the sample again.
  void add_frame(DepthFrame frame);

  [[nodiscard]] bool is_full() const { return frames_.size() == kFrameCount; }
  // Whether the sample is full, and all of its intervals are long enough.
  [[nodiscard]] bool is_complete() const { return spaced_count_ == kFrameCount; }
  std::vector<DepthFrame> take_frames() { return std::move(frames_); }

 private:
  Duration min_interval_;
  size_t color_count_;
  std::vector<DepthFrame> frames_;
  size_t spaced_count_ = 0;  // The leading frames whose intervals are long enough.
};

}  // namespace viewcast::capture
