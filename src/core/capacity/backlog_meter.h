// Closes the loop from a send queue to admission.
//
// A queue that fits its bottleneck empties in every frame period. One that does not has been given more than really
// leaves, whatever the estimates say, and delays every frame until some are dropped. While that lasts, the capacity
// that admission sees is reduced by the rate that would drain the standing backlog. See journal/send-order.md.
//
// After an overload a small margin remains, or admission would take the same marginal stream again at once.
// A radio that has paused will pause again. The rate that clears the backlog of such a pause stays reserved.
#pragma once

#include <algorithm>

#include "core/capacity/path_statistics.h"

namespace viewcast {

class BacklogMeter {
 public:
  // `backlog` is the time that the bottleneck needs for the queue. An empty queue need not be recorded.
  void record_backlog(TimePoint now, Duration backlog) {
    if (now - sample_time_ > kMaxSampleInterval) minimum_.add_value(now, 0us);
    minimum_.add_value(now, backlog);
    sample_time_ = now;
    if (minimum_.get_minimum() > kToleratedBacklog) record_overload(now);
  }

  void record_overload(TimePoint now) { overload_time_ = now; }

  void record_pause(TimePoint now, Duration duration) {
    pause_duration_ = now - pause_time_ < kEvidenceLifetime ? (pause_duration_ + duration) / 2 : duration;
    pause_time_ = now;
  }

  [[nodiscard]] BitRate reduce_capacity(TimePoint now, BitRate capacity) const {
    const Duration backlog = std::max(now - sample_time_ <= kMaxSampleInterval ? minimum_.get_minimum() : 0us,
                                      now - pause_time_ < kEvidenceLifetime ? pause_duration_ : 0us);
    const Duration margin = now - overload_time_ < kEvidenceLifetime ? kToleratedBacklog : 0us;
    const Duration excess = std::clamp<Duration>(backlog - kToleratedBacklog, margin, kShortWindow);
    return capacity * (1 - (to_seconds(excess) / to_seconds(kLongWindow)));
  }

 private:
  static constexpr Duration kMaxSampleInterval = 30ms;
  static constexpr Duration kToleratedBacklog = 15ms;

  WindowedMinimum minimum_{WindowedMinimum::kShortBucket};
  TimePoint sample_time_ = kDistantPast;
  TimePoint overload_time_ = kDistantPast;
  TimePoint pause_time_ = kDistantPast;
  Duration pause_duration_{};
};

}  // namespace viewcast
