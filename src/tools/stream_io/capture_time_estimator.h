// Estimates when the frames of a live encoder were captured, from when they arrive.
//
// Arrival times have the encoder's jitter, and its timestamps an unknown origin. The least delayed recent frame gives
// that origin; the window is short enough to follow the drift between the two clocks.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "core/base/units.h"

namespace viewcast {

class CaptureTimeEstimator {
 public:
  // `capture_delay` is the shortest time from a capture to its arrival.
  explicit CaptureTimeEstimator(Duration capture_delay, size_t window_frame_count = 64)
      : capture_delay_(capture_delay), window_frame_count_(window_frame_count) {}

  // The results rise strictly.
  TimePoint estimate_capture_time(TimePoint arrival_time, std::optional<Duration> timestamp) {
    if (timestamp <= std::exchange(last_timestamp_, timestamp)) origins_.clear();
    origins_.push_back(arrival_time - timestamp.value_or(0us));
    if (origins_.size() > window_frame_count_) origins_.pop_front();
    last_time_ = std::max(std::ranges::min(origins_) + timestamp.value_or(0us) - capture_delay_, last_time_ + 1us);
    return last_time_;
  }

 private:
  Duration capture_delay_;
  size_t window_frame_count_;
  std::deque<TimePoint> origins_;
  std::optional<Duration> last_timestamp_;
  TimePoint last_time_ = kDistantPast;
};

}  // namespace viewcast
