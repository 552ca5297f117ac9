// The clock offsets that established sessions have lately measured to the gateways of one site.
//
// A queue in one direction shifts a new session's offset by half of its delay. A gateway's clock outlasts its sessions
// and its process, so a new session that repeats an earlier offset has no such queue, whatever its round trip is.
#pragma once

#include <vector>

#include "core/clock/peer_clock.h"

namespace viewcast {

class RecentOffsets {
 public:
  struct Measurement {
    TimePoint time;
    Duration offset{};  // Peer time minus local time.
    double skew = 0;
    Duration error{};  // As in PeerClock::get_excess_error_bound.

    [[nodiscard]] TimeInterval extrapolate_to(TimePoint now) const {
      const double age_s = to_seconds(now - time);
      return TimeInterval::from_middle(offset + from_seconds(age_s * skew),
                                       error + from_seconds(age_s * PeerClock::kMaxSkewError));
    }
  };

  void record_offset(const Measurement& measurement) {
    std::erase_if(measurements_, [&](const Measurement& earlier) {
      const Duration distance = earlier.extrapolate_to(measurement.time).get_middle() - measurement.offset;
      return measurement.time > earlier.time + kLifetime || std::chrono::abs(distance) <= kTolerance;
    });
    measurements_.push_back(measurement);
  }

  // The new session's gateway is not known, so every offset that its packets allow must agree with `estimate`.
  [[nodiscard]] bool confirms_estimate(const PacketEstimate& estimate) const {
    bool is_confirmed = false;
    for (const Measurement& measurement : measurements_) {
      const TimeInterval earlier = measurement.extrapolate_to(estimate.time);
      if (!earlier.overlaps(estimate.causal_interval)) continue;
      is_confirmed = std::chrono::abs(earlier.get_middle() - estimate.offset) <= kTolerance &&
                     TimeInterval::from_middle(estimate.offset, kAsymmetryMargin).contains(earlier);
      if (!is_confirmed) break;
    }
    return is_confirmed;
  }

 private:
  // Two sessions on one path differ by up to this much.
  static constexpr Duration kTolerance = 4ms;
  // The unknown drift alone exceeds kAsymmetryMargin after this time.
  static constexpr Duration kLifetime = 42s;

  std::vector<Measurement> measurements_;  // At most one per second and session, for kLifetime.
};

}  // namespace viewcast
