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
  // The refused browsers whose time to dial again has not come yet.
  [[nodiscard]] size_t count_pending_retries(TimePoint now) const {
    return static_cast<size_t>((std::max(retry_time_, now) - now) / interval_);
  }

 private:
  Duration interval_;
  TimePoint retry_time_ = kDistantPast;  // Of the newest refusal.
};

}  // namespace viewcast
