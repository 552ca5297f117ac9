// Measures the frame rate of a camera's input, and warns about each property of it that degrades what viewers get.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "tools/stream_io/frame_splitter.h"

namespace viewcast {

class InputMonitor {
 public:
  // Of each frame that was read, also one that is dropped later.
  void record_capture(TimePoint capture_time);
  // `frame` was published. dropped_frame_count is the total of the FrameBacklog.
  void record_frame(const EncodedFrame& frame, uint64_t dropped_frame_count, double frames_per_second);
  // Call it regularly, from the first connection on.
  void check_stall();
  // Logs `message`, unless its cause has also occurred within the last minute.
  void log_warning(const std::string& message);
  // Whether the input's frame rate is over a tenth higher.
  [[nodiscard]] bool is_faster_than(double frames_per_second) const;

 private:
  std::map<std::string, TimePoint> warning_times_;
  std::optional<TimePoint> progress_time_;
  std::deque<Duration> capture_intervals_;
  TimePoint capture_time_ = kDistantPast;
  int64_t dependent_frame_count_ = 0;
  std::optional<uint64_t> dropped_frame_count_;
  bool has_recovery_points_ = false;
};

}  // namespace viewcast
