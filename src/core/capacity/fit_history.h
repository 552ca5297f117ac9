// How well the delay model usually fits one path. While it fits as well as that, most searches are skipped.
#pragma once

#include <algorithm>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {

class FitHistory {
 public:
  // noise_us is the mean error that the best model has left.
  void record_search(TimePoint now, double noise_us) {
    search_time_ = now;
    // It falls at once, so that a past disturbance hides no change.
    noise_us_ = std::min(noise_us, noise_us_ + (kSmoothingGain * (noise_us - noise_us_)));
  }

  [[nodiscard]] TimePoint get_search_time() const { return search_time_; }
  [[nodiscard]] double get_noise_us() const { return noise_us_; }

 private:
  TimePoint search_time_ = kDistantPast;
  double noise_us_ = 0;
};

// Limits the unsuccessful searches for a queue per flow in an uplink, which jitter would otherwise start in every
// round. After an initial allowance, their windows cover at most a quarter of the time that passes.
class DisciplineSearchBudget {
 public:
  [[nodiscard]] bool is_exhausted(TimePoint now) const { return refill_time_ - now > 4 * kLongWindow; }
  void record_failed_search(TimePoint now, Duration window_length) {
    refill_time_ = std::max(refill_time_, now) + (4 * window_length);
  }

 private:
  TimePoint refill_time_ = kDistantPast;  // When the budget is full again.
};

}  // namespace viewcast
