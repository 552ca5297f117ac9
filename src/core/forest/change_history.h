// The hysteresis of one node: each recent change of its parent makes the next one cost more, which ends any cycle.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/forest/decay_timer.h"

namespace viewcast {

class ChangeHistory {
 public:
  ChangeHistory() = default;
  // Continues from a snapshot, which has already counted the grant at grant_time.
  ChangeHistory(float change_count, TimePoint grant_time) : change_count_(change_count), grant_time_(grant_time) {}

  // A move has failed, or a standing request has moved.
  void record_change(TimePoint now) {
    ++change_count_;
    decay_timer_.record_rise(now);
  }
  // Counts each grant_time once.
  void record_grant(TimePoint grant_time) {
    if (std::exchange(grant_time_, grant_time) != grant_time) record_change(grant_time);
  }
  // Earlier changes say less about the new demand.
  void record_view_change() {
    change_count_ /= 2;
    decay_timer_.clear_cycle();
  }
  // Call it periodically. A continuous decay would release moves at arbitrary times.
  void decay_count(TimePoint now) {
    if (decay_timer_.poll_expiry(now)) change_count_ /= 2;
  }

  [[nodiscard]] float get_change_count() const { return change_count_; }
  // The changes beyond a join and one correction of it.
  [[nodiscard]] float count_excess_changes() const { return std::clamp(std::ceil(change_count_) - 2, 0.F, 16.F); }

 private:
  float change_count_ = 0;
  TimePoint grant_time_ = kDistantPast;
  DecayTimer decay_timer_;
};

}  // namespace viewcast
