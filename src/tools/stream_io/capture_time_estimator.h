// Estimates when the frames of a live encoder were captured, from when they arrive.
//
// Arrival times have the encoder's jitter, and its timestamps an unknown origin. The least delayed recent frame gives
// that origin; the window is short enough to follow the drift between the two clocks.
//
// Many encoders derive timestamps from the frame count, so a pause or a slow source moves the origin. Frames then stay
// late, whereas those behind a stalled pipe or encoder catch up, and keep their age meanwhile.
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
    if (timestamp <= std::exchange(last_timestamp_, timestamp)) {
      origins_.clear();
      stall_.reset();
    }
    const TimePoint origin = arrival_time - timestamp.value_or(0us);
    if (!origins_.empty() && origin > origins_.back() - (interval / 2)) {
      const TimePoint min_origin = std::min(origin, origins_.back()) - kMaxJitter;
      std::erase_if(origins_, [min_origin](TimePoint earlier_origin) { return earlier_origin < min_origin; });
    }
    const TimePoint stall_origin = origins_.empty() ? kNever : update_stall(origin, interval);
    origins_.push_back(origin);
    if (origins_.size() > window_frame_count_) origins_.pop_front();
    const TimePoint estimated_origin = std::min(std::ranges::min(origins_), stall_origin);
    last_time_ = std::max(estimated_origin + timestamp.value_or(0us) - capture_delay_, last_time_ + 1us);
    return last_time_;
  }

 private:
  static constexpr Duration kMaxJitter = 30ms;
  // Frames catch up if their delay falls by their interval over this divisor.
  static constexpr int kCatchUpDivisor = 16;

  struct Stall {
    TimePoint previous_origin;
    TimePoint max_origin;  // Of a frame that catches up.
  };

  // Returns the origin before the last stall if the frame catches up with it, and otherwise kNever.
  TimePoint update_stall(TimePoint origin, Duration interval) {
    if (stall_ && origin <= stall_->previous_origin) stall_.reset();
    if (stall_) {
      stall_->max_origin = std::min(stall_->max_origin - (interval / kCatchUpDivisor), origin + (kMaxJitter / 2));
      if (origin <= stall_->max_origin) return stall_->previous_origin;
    }
    if (origin > origins_.back() + kMaxJitter) stall_ = {std::ranges::min(origins_), origin};
    return kNever;
  }

  Duration capture_delay_;
  size_t window_frame_count_;
  std::deque<TimePoint> origins_;
  std::optional<Stall> stall_;
  std::optional<Duration> last_timestamp_;
  TimePoint last_time_ = kDistantPast;
};

}  // namespace viewcast
