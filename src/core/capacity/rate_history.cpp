#include "core/capacity/rate_history.h"

#include <algorithm>

namespace viewcast {

void RateHistory::record_increase(TimePoint now, BitRate old_rate) {
  if (!is_increase_on_trial(now)) rate_before_increase_ = old_rate;
  increase_time_ = now;
  if (old_rate * kMinRevertedRatio > failure_.failed_rate) failure_ = {};
}

void RateHistory::record_decrease(TimePoint now, BitRate old_rate, BitRate new_rate) {
  if (is_increase_on_trial(now) && !is_within_step(new_rate, old_rate) &&
      new_rate > rate_before_increase_ * kMinRevertedRatio) {
    record_failure(now, rate_before_increase_, old_rate);
  }
  if (new_rate < failure_.safe_rate / 2) failure_ = {};
  if (now - decrease_time_ > kCompetitionTimeout || old_rate > rate_before_decrease_) decrease_count_ = 0;
  if (now - decrease_time_ > kReactionTime) rate_before_decrease_ = old_rate;
  if (now - counted_decrease_time_ > kReactionTime) {
    counted_decrease_time_ = now;
    ++decrease_count_;
  }
  decrease_time_ = now;
  increase_time_ = kDistantPast;
}

BitRate RateHistory::withdraw_decrease(TimePoint start_time) {
  if (decrease_time_ < start_time) return {};
  decrease_time_ = kDistantPast;
  return rate_before_decrease_;
}

BitRate RateHistory::get_peak_rate(TimePoint now, BitRate current_rate) const {
  return now - peak_time_ < 2 * kEvidenceLifetime ? std::max(peak_rate_, current_rate) : current_rate;
}

}  // namespace viewcast
