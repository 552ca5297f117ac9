// Measures a sensor's phase and period from its exposure times, which may have jitter and gaps.
//
// The median interval numbers the recent exposures, and a least-squares line through them removes the jitter.
#pragma once

#include <deque>
#include <vector>

#include "core/base/units.h"

namespace viewcast {

class ExposureModel {
 public:
  // nominal_period_s serves until the period is measured, and may be 0.
  explicit ExposureModel(double nominal_period_s) : period_s_(nominal_period_s), is_regular_(nominal_period_s > 0) {}

  // `time` is later than that of the previous call.
  void record_exposure(TimePoint time);

  // 0 while it is unknown.
  [[nodiscard]] double get_period_s() const { return period_s_; }
  // The interval in which the sensor has recently spent most of its time. It exceeds the period after a drop of the
  // rate, and if the exposures have the times of batches. A single pause does not count.
  [[nodiscard]] Duration compute_dominant_interval() const;
  // Whether the exposures keep a phase.
  [[nodiscard]] bool is_regular() const { return is_regular_; }
  // Of the last exposure; without its jitter if is_regular.
  [[nodiscard]] TimePoint get_exposure_time() const { return exposure_time_; }

 private:
  // The newest first.
  [[nodiscard]] std::vector<Duration> list_intervals() const;
  [[nodiscard]] double compute_median_interval_s() const;
  void fit_line();

  std::deque<TimePoint> times_;
  TimePoint exposure_time_;
  double period_s_;
  bool is_regular_;
};

}  // namespace viewcast
