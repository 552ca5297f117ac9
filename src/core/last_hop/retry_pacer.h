// Computes when a refused browser may dial again. Each retry costs the server a TLS handshake, so the delay grows with
// the number of refused browsers: each one gets the next free time of a schedule with a fixed rate.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace viewcast {

class RetryPacer {
 public:
  static constexpr Duration kRetryInterval = 10ms;  // Handshakes at this rate take about 7% of a core.
  static constexpr Duration kMaxDelay = 20s;

  // core_share is as in LastHopConfig.
  explicit RetryPacer(double core_share) : interval_(std::chrono::round<Duration>(kRetryInterval / core_share)) {}

  Duration take_retry_delay(TimePoint now) {
    retry_time_ = std::clamp(retry_time_ + interval_, now, now + kMaxDelay);
    return retry_time_ - now;
  }

 private:
  Duration interval_;
  TimePoint retry_time_ = kDistantPast;  // Of the newest refusal.
};

}  // namespace viewcast
