// Decides when a damping term decays. A decay may restart the cycle that the term had ended. If the term rises again
// right after a decay, the next one therefore comes much later, so that trees with constant inputs stay at rest.
#pragma once

#include "core/base/units.h"

namespace viewcast {

class DecayTimer {
 public:
  // Call it periodically. Returns whether the term decays now.
  bool poll_expiry(TimePoint now) {
    if (start_time_ == kDistantPast) start_time_ = now;
    if (now - start_time_ < (has_cycle_ ? kCycleInterval : kInterval)) return false;
    start_time_ = now;
    expiry_time_ = now;
    has_cycle_ = false;
    return true;
  }
  void record_rise(TimePoint now) { has_cycle_ = has_cycle_ || now < expiry_time_ + kCycleRestartTime; }
  // The inputs have changed, so an earlier cycle may be gone.
  void clear_cycle() { has_cycle_ = false; }

 private:
  static constexpr Duration kInterval = 30s;
  static constexpr Duration kCycleInterval = 10min;
  static constexpr Duration kCycleRestartTime = 5s;

  TimePoint start_time_ = kDistantPast;
  TimePoint expiry_time_ = kDistantPast;
  bool has_cycle_ = false;
};

}  // namespace viewcast
