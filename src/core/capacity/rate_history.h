// The recent increases and decreases of one bottleneck's rate.
//
// An increase is on trial for kTrialTime. If a decrease takes it back within that time, it has failed, and the next
// increases are cautious until the rate is far from that range. Decreases that follow each other within
// kReactionTime have one cause.
#pragma once

#include "core/capacity/estimator_parameters.h"

namespace viewcast {

// Evidence for or against a change arrives within this time.
inline constexpr Duration kTrialTime = 1500ms;
// A rate below this share of an earlier one is a change of the bottleneck, and no correction of the estimate.
inline constexpr double kMinRevertedRatio = 0.75;
// CUBIC takes this long to regain its window.
inline constexpr Duration kCompetitionTimeout = 10s;

class RateHistory {
 public:
  void record_increase(TimePoint now, BitRate old_rate);
  // For a seed, which replaces no measured rate, old_rate is new_rate.
  void record_decrease(TimePoint now, BitRate old_rate, BitRate new_rate);
  // `rate` counts toward get_peak_rate.
  void record_peak(TimePoint now, BitRate rate) {
    peak_rate_ = get_peak_rate(now, rate);
    peak_time_ = now;
  }
  // The decreases that follow a sudden overload only refine its rate, and are no decline.
  void record_sudden_overload() { decrease_count_ = -1; }
  // The bottleneck has carried safe_rate, but not failed_rate.
  void record_failure(TimePoint now, BitRate safe_rate, BitRate failed_rate) {
    failure_ = {has_increase_failed(now) ? failure_.first_time : now, now, safe_rate, failed_rate};
  }
  // Withdraws a decrease at or after start_time, and returns the rate before it. Returns 0 if there was none.
  BitRate withdraw_decrease(TimePoint start_time);

  [[nodiscard]] bool is_increase_on_trial(TimePoint now) const { return now - increase_time_ < kTrialTime; }
  [[nodiscard]] bool has_increase_failed(TimePoint now) const { return now - failure_.time < kEvidenceLifetime; }
  // How long an increase that only frames can test waits after a decrease. It grows while failures repeat.
  [[nodiscard]] Duration get_retry_interval(TimePoint now) const {
    return std::max(kTrialTime, has_increase_failed(now) ? (failure_.time - failure_.first_time) / 3 : 0us);
  }
  // Whether the rate has just fallen, and not for the first time.
  [[nodiscard]] bool is_declining(TimePoint now) const {
    return now - decrease_time_ < kReactionTime && decrease_count_ >= 2;
  }
  // The higher of current_rate and the rate before the decreases of the last minute.
  [[nodiscard]] BitRate get_peak_rate(TimePoint now, BitRate current_rate) const;
  [[nodiscard]] TimePoint get_decrease_time() const { return decrease_time_; }

 private:
  struct Failure {
    TimePoint first_time = kDistantPast;  // Of failures that followed each other within kEvidenceLifetime.
    TimePoint time = kDistantPast;
    BitRate safe_rate;
    BitRate failed_rate;
  };

  TimePoint increase_time_ = kDistantPast;  // Unless a decrease has followed.
  BitRate rate_before_increase_;
  Failure failure_;
  TimePoint decrease_time_ = kDistantPast;
  BitRate rate_before_decrease_;
  BitRate peak_rate_;
  TimePoint peak_time_ = kDistantPast;  // Unlike decrease_time_, withdraw_decrease leaves it.
  TimePoint counted_decrease_time_ = kDistantPast;
  int decrease_count_ = 0;  // Of consecutive decreases with separate causes.
};

}  // namespace viewcast
