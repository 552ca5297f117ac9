// The share of a downlink that admission leaves free for bursts.
//
// Each sender paces to the whole downlink, and admission counts mean rates. Key frames, joins and steps in the cameras'
// rates at several senders therefore add up in the downlink's queue, which drops packets of every rank when it is full.
// A round trip is too long to stop such a burst, and a downlink that is admitted in full never drains it. The headroom
// rises with each interval in which a busy downlink has a long or overflowing queue, and falls slowly. Smooth traffic
// thus keeps the whole capacity. See journal/downlink-headroom.md.
//
// Routes that become longer together look like such a queue, until the delay fails to drain. A rise is therefore
// withdrawn unless the queue drains or overflows.
#pragma once

#include <algorithm>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {

class DownlinkHeadroom {
 public:
  void record_congestion(TimePoint now) {
    if (now - level_.congestion_time < kTimestampInterval) return;
    level_ = {.percent = std::min(get_percent(now) + kStepPercent, kMaxPercent), .congestion_time = now};
  }
  void confirm_congestion() { confirmed_level_ = level_; }
  // Undoes each record_congestion since the last confirm_congestion.
  void withdraw_congestion() { level_ = confirmed_level_; }

  // It changes in steps of 1%, since each change is sent to the other sites.
  [[nodiscard]] double get_share(TimePoint now) const { return static_cast<double>(get_percent(now)) / 100; }

 private:
  struct Level {
    int64_t percent = 0;  // At congestion_time.
    TimePoint congestion_time = kDistantPast;
  };

  static constexpr int64_t kStepPercent = 5;
  static constexpr int64_t kMaxPercent = 15;
  static constexpr Duration kDecayTimePerPercent = kEvidenceLifetime / kMaxPercent;

  [[nodiscard]] int64_t get_percent(TimePoint now) const {
    return std::max<int64_t>(level_.percent - ((now - level_.congestion_time) / kDecayTimePerPercent), 0);
  }

  Level level_;
  Level confirmed_level_;
};

}  // namespace viewcast
