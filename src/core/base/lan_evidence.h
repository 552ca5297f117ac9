// Decides from recent round trips whether a peer is on the same LAN.
//
// Both ends of a sample are read from the own clock, so the peer's clock and any queue can only lengthen it. A pause of
// the own machine together with its clock can shorten one sample, so several are required.
#pragma once

#include <algorithm>
#include <array>

#include "core/base/units.h"

namespace viewcast {

class LanEvidence {
 public:
  // Wi-Fi takes 1 to 5 ms at best, and a path through two access lines rarely less than this.
  static constexpr Duration kMaxRoundTripTime = 10ms;
  static constexpr Duration kSampleLifetime = 10s;
  static constexpr size_t kSampleCount = 3;

  // Returns whether the sample counts: it is short enough, and began after the previous one that counted had ended.
  bool record_round_trip(TimePoint send_time, TimePoint now) {
    if (now > send_time + kMaxRoundTripTime || send_time < sample_times_.back()) return false;
    std::ranges::rotate(sample_times_, sample_times_.begin() + 1);
    sample_times_.back() = now;
    return true;
  }

  [[nodiscard]] bool is_valid_at(TimePoint time) const { return time < sample_times_.front() + kSampleLifetime; }

 private:
  std::array<TimePoint, kSampleCount> sample_times_{kDistantPast, kDistantPast, kDistantPast};  // Oldest first.
};

}  // namespace viewcast
