// Translates times to a viewer's clock, erring only toward the past.
//
// A message that the viewer stamped at b and the server received at r proves that the viewer's clock is at least
// b - r ahead. The estimate is the best such bound, lowered over time by the largest drift. A frame therefore looks
// older than it is, by the shortest one-way delay, and the viewer's deadline check never passes a late frame.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace viewcast {

class ViewerClockBound {
 public:
  static constexpr double kMaxDriftRatio = 1e-3;
  // The estimate is void once all samples of kMaxLagDuration have been over kMaxLag below it: the viewer's clock has
  // stood still, as during a suspend.
  static constexpr Duration kMaxLag = 100ms;
  static constexpr Duration kMaxLagDuration = 2s;

  void add_sample(TimePoint receive_time, TimePoint viewer_time) {
    const Duration offset = viewer_time - receive_time;
    const Duration estimate = has_estimate() ? get_offset(receive_time) : offset;
    if (offset >= estimate) {
      best_offset_ = offset;
      best_sample_time_ = receive_time;
    }
    lag_start_time_ = offset >= estimate - kMaxLag ? kNever : std::min(lag_start_time_, receive_time);
    is_void_ = is_void_ || receive_time - lag_start_time_ > kMaxLagDuration;
  }

  [[nodiscard]] bool has_estimate() const { return best_sample_time_ != kNever; }
  [[nodiscard]] bool is_void() const { return is_void_; }
  // The viewer's clock less the server's. Requires has_estimate.
  [[nodiscard]] Duration get_offset(TimePoint now) const {
    return best_offset_ - from_seconds(to_seconds(now - best_sample_time_) * kMaxDriftRatio);
  }

 private:
  Duration best_offset_{};
  TimePoint best_sample_time_ = kNever;
  TimePoint lag_start_time_ = kNever;
  bool is_void_ = false;
};

}  // namespace viewcast
