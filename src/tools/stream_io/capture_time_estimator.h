// Estimates when the frames of a live encoder were captured, from when they arrive.
//
// Arrival times have the encoder's jitter, and its timestamps an unknown origin. The least delayed recent frame gives
// that origin; the window is short enough to follow the drift between the two clocks.
//
// Many encoders derive timestamps from the frame count, so a pause or a slow source moves the origin. Frames then stay
// late, whereas those behind a stalled pipe catch up at once.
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
    const Duration interval = timestamp.value_or(0us) - last_timestamp_.value_or(0us);
    if (timestamp <= std::exchange(last_timestamp_, timestamp)) origins_.clear();
    const TimePoint origin = arrival_time - timestamp.value_or(0us);
    if (!origins_.empty() && origin > origins_.back() - (interval / 2)) {
      const TimePoint min_origin = std::min(origin, origins_.back()) - kMaxJitter;
      std::erase_if(origins_, [min_origin](TimePoint earlier_origin) { return earlier_origin < min_origin; });
    }
    origins_.push_back(origin);
    if (origins_.size() > window_frame_count_) origins_.pop_front();
    last_time_ = std::max(std::ranges::min(origins_) + timestamp.value_or(0us) - capture_delay_, last_time_ + 1us);
    return last_time_;
  }

 private:
  static constexpr Duration kMaxJitter = 30ms;

  Duration capture_delay_;
  size_t window_frame_count_;
  std::deque<TimePoint> origins_;
  std::optional<Duration> last_timestamp_;
  TimePoint last_time_ = kDistantPast;
};

}  // namespace viewcast
