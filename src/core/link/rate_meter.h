#pragma once

#include <cmath>

#include "core/base/units.h"

namespace viewcast {

// An exponentially weighted mean of a byte rate.
class RateMeter {
 public:
  void add_bytes(TimePoint now, double byte_count) {
    rate_ = get_rate(now) + BitRate::from_transfer(byte_count, kTimeConstant);
    update_time_ = now;
  }
  [[nodiscard]] BitRate get_rate(TimePoint now) const {
    return rate_ * std::exp(-to_seconds(now - update_time_) / to_seconds(kTimeConstant));
  }

 private:
  static constexpr Duration kTimeConstant = 500ms;

  BitRate rate_;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace viewcast
