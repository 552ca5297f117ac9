// How long a drop threshold stays in a model, and whether it is reported.
//
// One episode of loss can resemble a policer by chance. A real policer drops at the same backlog whenever that backlog
// is reached. A threshold therefore expires unless a later episode reproduces it, and each reproduction multiplies the
// duration of its lease.
//
//   expired --detection--> suspected --reproduction--> confirmed
//      ^-----------------------'----------timeout----------'
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/units.h"

namespace viewcast {

class DropLease {
 public:
  void record_detection(TimePoint now, double threshold_bytes) {
    const double previous_bytes = std::exchange(threshold_bytes_, threshold_bytes);
    const bool is_similar = threshold_bytes < 2 * previous_bytes && previous_bytes < 2 * threshold_bytes;
    // Traffic needs some time after the expiry to reach the threshold again.
    if (!is_similar || now - start_time_ > 2 * duration_) {
      start_time_ = now;
      duration_ = kInitialDuration;
    } else if (now >= get_test_time()) {
      start_time_ = now;
      duration_ = std::min(duration_, kGrowthFactor * kInitialDuration) * kGrowthFactor;
    }
  }

  [[nodiscard]] bool is_active(TimePoint now) const { return now - start_time_ < duration_; }
  [[nodiscard]] bool is_confirmed() const { return duration_ > kInitialDuration; }
  // A detection from this time on is a reproduction.
  [[nodiscard]] TimePoint get_test_time() const { return start_time_ + (duration_ / 4); }
  [[nodiscard]] double get_threshold_bytes() const { return threshold_bytes_; }

 private:
  static constexpr Duration kInitialDuration = 4s;
  static constexpr int kGrowthFactor = 8;

  TimePoint start_time_ = kDistantPast;
  Duration duration_{};
  double threshold_bytes_ = 0;
};

}  // namespace viewcast
