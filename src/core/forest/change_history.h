// The hysteresis of one node: each recent change of its parent makes the next one cost more, which ends any cycle.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/units.h"

namespace viewcast {

class ChangeHistory {
 public:
  ChangeHistory() = default;
  // Continues from a snapshot, which has already counted the grant at grant_time.
  ChangeHistory(float change_count, TimePoint grant_time) : change_count_(change_count), grant_time_(grant_time) {}

  // A move has failed, or a standing request has moved.
  void record_change(TimePoint now) {
    ++change_count_;
    // The decay has restarted a cycle, so the next one comes later.
    if (now - decay_time_ < kCycleRestartTime && std::exchange(was_damped_, false)) half_life_ = kCycleHalfLife;
  }
  // Counts each grant_time once.
  void record_grant(TimePoint grant_time) {
    if (std::exchange(grant_time_, grant_time) != grant_time) record_change(grant_time);
  }
  // Earlier changes say less about the new demand.
  void record_view_change() {
    change_count_ /= 2;
    half_life_ = kHalfLife;
  }
  // Halves the count once per half-life. A continuous decay would release moves at arbitrary times.
  void decay_count(TimePoint now) {
    if (decay_time_ == kDistantPast) decay_time_ = now;
    if (now - decay_time_ < half_life_) return;
    was_damped_ = count_excess_changes() > 0;
    change_count_ /= 2;
    decay_time_ = now;
    half_life_ = kHalfLife;
  }

  [[nodiscard]] float get_change_count() const { return change_count_; }
  // The changes beyond a join and one correction of it.
  [[nodiscard]] float count_excess_changes() const { return std::clamp(std::ceil(change_count_) - 2, 0.F, 16.F); }

 private:
  static constexpr Duration kHalfLife = 30s;
  static constexpr Duration kCycleHalfLife = 10min;
  static constexpr Duration kCycleRestartTime = 3s;

  float change_count_ = 0;
  TimePoint grant_time_ = kDistantPast;
  TimePoint decay_time_ = kDistantPast;
  Duration half_life_ = kHalfLife;
  bool was_damped_ = false;  // The last decay lowered the cost of a change.
};

}  // namespace viewcast
