// Detects an application that takes longer for an instant than the ticks last, so that its backlog keeps expiring.
//
// A pause or a few slow instants do not count, and neither does an application that polls rarely but takes all events.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "core/base/units.h"

namespace viewcast {

class BacklogMonitor {
 public:
  void record_instant(TimePoint now, size_t frame_count) {
    instant_time_ = now;
    frame_count_ = frame_count;
  }
  void record_poll(TimePoint now, Duration tick_period) {
    if (!instant_time_) return;
    const Duration time = std::min(now - *instant_time_, 3 * tick_period);
    processing_time_ += (time - processing_time_) / kSmoothingInstantCount;
    times_by_frame_count_.resize(std::max(times_by_frame_count_.size(), frame_count_ + 1));
    RecentTimes& times = times_by_frame_count_[frame_count_];
    std::shift_right(times.begin(), times.end(), 1);
    times.front() = time;
    instant_time_.reset();
  }
  void record_expiry(TimePoint now) { expiry_time_ = now; }
  [[nodiscard]] bool is_overloaded(TimePoint now, Duration tick_period) const {
    return processing_time_ > tick_period && now - expiry_time_ < kExpiryLifetime;
  }
  // Lower ranks were omitted to prevent an expiry.
  void record_shedding(TimePoint now) { shedding_time_ = now; }
  // A few slow instants that let no frame expire justify no shedding.
  [[nodiscard]] bool is_shedding_allowed(TimePoint now) const {
    return now - std::max(expiry_time_, shedding_time_) < kExpiryLifetime;
  }
  // The least time that the last three instants of frame_count frames took; 0 if there were fewer.
  [[nodiscard]] Duration get_processing_time(size_t frame_count) const {
    return frame_count < times_by_frame_count_.size() ? std::ranges::min(times_by_frame_count_[frame_count]) : 0us;
  }

 private:
  using RecentTimes = std::array<Duration, 3>;  // Newest first.

  static constexpr int kSmoothingInstantCount = 16;
  // It covers the wait for the key frame that an expiry makes necessary.
  static constexpr Duration kExpiryLifetime = 5s;

  std::optional<TimePoint> instant_time_;  // Of an instant that no poll has followed yet.
  size_t frame_count_ = 0;                 // Of that instant.
  Duration processing_time_{};             // The smoothed time from an instant to the next poll.
  std::vector<RecentTimes> times_by_frame_count_;
  TimePoint expiry_time_ = kDistantPast;
  TimePoint shedding_time_ = kDistantPast;
};

}  // namespace viewcast
