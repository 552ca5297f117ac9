// Warns about each property of an input that degrades what viewers get.
#pragma once

#include <map>
#include <string>

#include "tools/stream_io/frame_splitter.h"

namespace viewcast {

class InputMonitor {
 public:
  // `frame` was published.
  void record_frame(const EncodedFrame& frame, double frames_per_second);
  // max_age is the time since the earliest possible capture of what was published.
  void check_age(Duration max_age, Duration deadline);
  // Call it regularly, from the first connection on.
  void check_stall();
  // Logs `message`, unless its cause has also occurred within the last minute.
  void log_warning(const std::string& message);

 private:
  std::map<std::string, TimePoint> warning_times_;
  std::optional<TimePoint> progress_time_;
  int64_t dependent_frame_count_ = 0;
  bool has_recovery_points_ = false;
};

}  // namespace viewcast
