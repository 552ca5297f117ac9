// Estimates how long the page's next stall may be, from the delays of its recent timers. A stalled page cannot answer
// a view change, so it must answer this much before the limit.
#pragma once

#include <algorithm>

#include "core/playout/promise_limits.h"

namespace viewcast {

class StallEstimator {
 public:
  void record_timer_delay(TimePoint now, Duration delay) {
    // A timer's delay shows only the part of a stall after its due time.
    const Duration margin = std::clamp(2 * delay, kSchedulingMargin, kMaxMargin);
    if (margin < margin_ && now < margin_time_ + kMemory) return;
    margin_ = margin;
    margin_time_ = now;
  }
  [[nodiscard]] Duration get_margin() const { return margin_; }
  [[nodiscard]] bool has_long_stalls() const { return margin_ == kMaxMargin; }

 private:
  // A view still has the time in which playout completes it by refusing its missing streams.
  static constexpr Duration kMaxMargin = kViewTimeout + kSchedulingMargin - kViewCompletionAge;
  static constexpr Duration kMemory = 30s;

  Duration margin_ = kSchedulingMargin;
  TimePoint margin_time_ = kDistantPast;
};

}  // namespace viewcast
