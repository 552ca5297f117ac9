// The share of a downlink that admission leaves free for bursts.
//
// Each sender paces to the whole downlink, and admission counts mean rates. Key frames, joins and steps in the cameras'
// rates at several senders therefore add up in the downlink's queue, which drops packets of every rank when it is full.
// A round trip is too long to stop such a burst, and a downlink that is admitted in full never drains it. The headroom
// rises with each interval in which a busy downlink has a long or overflowing queue, and falls slowly. Smooth traffic
// thus keeps the whole capacity. See journal/downlink-headroom.md.
#pragma once

#include <algorithm>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {

class DownlinkHeadroom {
 public:
  void record_congestion(TimePoint now) {
    if (now - congestion_time_ < kTimestampInterval) return;
    percent_ = std::min(get_percent(now) + kStepPercent, kMaxPercent);
    congestion_time_ = now;
  }

  // It changes in steps of 1%, since each change is sent to the other sites.
  [[nodiscard]] double get_share(TimePoint now) const { return static_cast<double>(get_percent(now)) / 100; }

 private:
  static constexpr int64_t kStepPercent = 5;
  static constexpr int64_t kMaxPercent = 15;
  static constexpr Duration kDecayTimePerPercent = kEvidenceLifetime / kMaxPercent;

  [[nodiscard]] int64_t get_percent(TimePoint now) const {
    return std::max<int64_t>(percent_ - ((now - congestion_time_) / kDecayTimePerPercent), 0);
  }

  int64_t percent_ = 0;  // At congestion_time_.
  TimePoint congestion_time_ = kDistantPast;
};

}  // namespace viewcast
