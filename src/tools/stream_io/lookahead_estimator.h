// Bounds how long an encoder has buffered a picture whose frame states no capture time.
//
// An encoder that buffers N pictures emits frame n - N after it has taken picture n. So picture n is newer than the
// arrival of a frame that precedes it by a few more than N. A pipe does not reveal N, unless the stream states it.
#pragma once

#include <deque>

#include "tools/stream_io/frame_splitter.h"

namespace viewcast {

class LookaheadEstimator {
 public:
  // Assumed of any encoder, in addition to what x264 states in its first frame.
  static constexpr size_t kDefaultFrameCount = 16;

  // Of each frame that was read, with its estimated_capture_time.
  void record_frame(const EncodedFrame& frame);
  // For the frames that are published at `now`. 0 if the last recorded frame states its capture time.
  [[nodiscard]] Duration get_lookahead(TimePoint now, double frames_per_second) const;

 private:
  size_t frame_count_ = kDefaultFrameCount;
  std::deque<TimePoint> capture_times_;  // Of the last frame_count_ + 1 frames.
  bool has_stated_time_ = false;
};

}  // namespace viewcast
