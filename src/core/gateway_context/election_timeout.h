// The silence after which an active gateway counts as failed.
//
// An overloaded machine deschedules its processes again and again. Replacing a gateway there costs the whole space a
// round trip of frames, and its successor stalls as often. So the timeout grows with the recent stalls of the site's
// gateways. It follows the second longest of them, because a single stall predicts no other.
// A CPU quota stops a gateway without warning, so the timeout always covers that quota's period.
#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "core/base/units.h"

namespace viewcast {

class ElectionTimeout {
 public:
  static constexpr Duration kMinTimeout = 50ms;
  // With a round trip to the farthest parent and a deadline, this stays within the 1 s in which a view must resume.
  static constexpr Duration kMaxTimeout = 200ms;
  // A stall counts for one to two of these.
  static constexpr Duration kWindow = 15s;

  void record_stall(Duration stall) {
    stalls_[1] = std::max(stalls_[1], std::min(stalls_[0], stall));
    stalls_[0] = std::max(stalls_[0], stall);
  }

  void advance(TimePoint now) {
    if (now < window_end_time_) return;
    window_end_time_ = now + kWindow;
    stalls_ = {0us, 0us, stalls_[0], stalls_[1]};
  }

  [[nodiscard]] Duration get_timeout(Duration cpu_quota_period = {}) const {
    std::array stalls = stalls_;
    std::ranges::sort(stalls, std::greater());
    return kMinTimeout + std::min(std::max(kStallFactor * stalls[1], cpu_quota_period), kMaxTimeout - kMinTimeout);
  }

 private:
  // Of n stalls whose durations have a tail like 1 / x^2, the next n exceed this multiple of the second longest less
  // than one time in four.
  static constexpr int kStallFactor = 3;

  // The two longest stalls of the current window, and then those of the previous window.
  std::array<Duration, 4> stalls_{};
  TimePoint window_end_time_ = kDistantPast;
};

}  // namespace viewcast
