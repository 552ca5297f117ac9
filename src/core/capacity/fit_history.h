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

}  // namespace viewcast
