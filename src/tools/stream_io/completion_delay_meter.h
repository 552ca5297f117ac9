// Measures by how much a frame is completed later than usual.
//
// Annex B marks only the start of a frame, so each is complete one interval after its bytes have arrived. The last one
// before a pause of the source waits for the whole pause, and must not be dated as new then.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/units.h"

namespace viewcast {

class CompletionDelayMeter {
 public:
  // Call it after each read that leaves a picture incomplete.
  void record_pending_picture(TimePoint now) { start_time_ = start_time_.value_or(now); }

  // Returns the completed frame's delay beyond the usual one, or 0 if that may be jitter.
  Duration finish_frame(TimePoint now) {
    const Duration delay = now - std::exchange(start_time_, std::nullopt).value_or(now);
    std::vector<Duration> sorted_delays(delays_.begin(), delays_.end());
    std::ranges::sort(sorted_delays);
    const Duration usual_delay = delays_.empty() ? delay : sorted_delays[delays_.size() / 2];
    delays_.push_back(delay);
    if (delays_.size() > kMaxDelayCount) delays_.pop_front();
    return delay > (2 * usual_delay) + kMaxJitter ? delay - usual_delay : 0us;
  }

 private:
  static constexpr size_t kMaxDelayCount = 9;
  static constexpr Duration kMaxJitter = 50ms;

  std::optional<TimePoint> start_time_;  // Of the read with the first bytes of the pending picture.
  std::deque<Duration> delays_;
};

}  // namespace viewcast
