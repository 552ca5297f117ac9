// Recognizes the start of a flash crowd from the number of sites that request a source's tracks.
//
// While viewers are still turning to the source, their reported values understate the demand many times over. Trees
// that grow meanwhile are rooted at whichever site asks first, and must be rebuilt. The number of requesting sites
// rises much earlier, since one viewer of each site suffices.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/forest/parameters.h"

namespace viewcast {

class SurgeDetector {
 public:
  void record_audience(TimePoint now, size_t site_count, bool is_publishing) {
    publish_time_ = is_publishing ? std::min(publish_time_, now) : kNever;
    const Duration elapsed = now - std::exchange(sample_time_, now);
    // The audience that a new gateway or camera finds is no surge.
    const bool is_starting = !is_publishing || now - publish_time_ < kSurgeTime;
    const double gain = is_starting ? 1 : std::min(to_seconds(elapsed) / to_seconds(kTimeConstant), 1.0);
    mean_site_count_ = std::lerp(mean_site_count_, static_cast<double>(site_count), gain);
    if (site_count > forest_parameters::kPreferredNeighborCount &&
        static_cast<double>(site_count) > 2 * mean_site_count_)
      end_time_ = now + kSurgeTime;
  }

  // Whether the audience has recently exceeded both one neighbourhood and twice its mean.
  [[nodiscard]] bool is_surging(TimePoint now) const { return now < end_time_; }

 private:
  static constexpr Duration kTimeConstant = 2s;
  static constexpr Duration kSurgeTime = 1500ms;  // For an audience to form and report its values.

  double mean_site_count_ = 0;
  TimePoint sample_time_ = kDistantPast;
  TimePoint publish_time_ = kNever;  // Since when the source has had a camera that publishes.
  TimePoint end_time_ = kDistantPast;
};

}  // namespace viewcast
