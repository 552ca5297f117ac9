// Detects an application that takes longer for an instant than the ticks last, so that its backlog keeps expiring.
//
// A pause or a few slow instants do not count, and neither does an application that polls rarely but takes all events.
#pragma once

#include <algorithm>
#include <optional>

#include "core/base/units.h"

namespace viewcast {

class BacklogMonitor {
 public:
  void record_instant(TimePoint now) { instant_time_ = now; }
  void record_poll(TimePoint now, Duration tick_period) {
    if (!instant_time_) return;
    processing_time_ += (std::min(now - *instant_time_, 3 * tick_period) - processing_time_) / kSmoothingInstantCount;
    instant_time_.reset();
  }
  void record_expiry(TimePoint now) { expiry_time_ = now; }
  [[nodiscard]] bool is_overloaded(TimePoint now, Duration tick_period) const {
    return processing_time_ > tick_period && now - expiry_time_ < kExpiryLifetime;
  }

 private:
  static constexpr int kSmoothingInstantCount = 16;
  // It covers the wait for the key frame that an expiry makes necessary.
  static constexpr Duration kExpiryLifetime = 5s;

  std::optional<TimePoint> instant_time_;  // Of an instant that no poll has followed yet.
  Duration processing_time_{};             // The smoothed time from an instant to the next poll.
  TimePoint expiry_time_ = kDistantPast;
};

}  // namespace viewcast
