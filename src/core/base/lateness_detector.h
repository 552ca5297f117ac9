// Detects that the messages of a track keep missing their deadline, as opposed to a few late copies or a backlog.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace viewcast {

class LatenessDetector {
 public:
  static constexpr Duration kMinLateDuration = 1s;

  void record_arrival(TimePoint now, bool is_late) {
    first_late_time_ = is_late ? std::min(first_late_time_, now) : kNever;
    is_late_ = is_late && now >= first_late_time_ + kMinLateDuration;
  }
  // Whether the arrivals since the last timely one span kMinLateDuration.
  [[nodiscard]] bool is_late() const { return is_late_; }

 private:
  TimePoint first_late_time_ = kNever;
  bool is_late_ = false;
};

}  // namespace viewcast
