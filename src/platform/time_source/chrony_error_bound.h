// Bounds the error of chronyd's time by its raw samples. chronyd's own error is that of a regression, and is too small
// after the route to a server has changed.
//
// At a sample, UTC was within the sample's error of its offset, on any route. Since then, chronyd's time has drifted by
// the error of its skew, which has two limits. The oscillator is within kMaxOscillatorError of its nominal frequency or
// of chronyd's estimate. And two samples bound the oscillator's mean skew between them, from which it wanders by at
// most 15 ppm. For example, samples with errors of 10 ms that are an hour apart limit the drift to 21 ppm.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "platform/time_source/chrony_protocol.h"

namespace viewcast {

class ChronyErrorBound {
 public:
  static constexpr double kMaxOscillatorError = 100e-6;

  // Returns the bound at `now`, when chronyd's time is `now` plus `offset`. `skew` is as in ChronyTracking. `samples`
  // has at least one element, and each is_used.
  Duration update_bound(TimePoint now, Duration offset, double skew, std::span<const ChronySample> samples);

 private:
  // UTC was within `error` of `time` plus `offset`.
  struct Measurement {
    TimePoint time;
    Duration offset{};
    Duration error{};
  };

  [[nodiscard]] double compute_max_drift(const Measurement& latest, double skew) const;
  void record_measurement(const Measurement& measurement);

  std::map<ChronySourceId, TimePoint> sample_times_;  // The earliest possible time of each latest sample.
  std::deque<Measurement> measurements_;
};

}  // namespace viewcast
