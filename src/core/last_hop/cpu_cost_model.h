// Predicts an event loop's load for another audience than its present one, from the measured load.
//
// Work is counted in viewers: a session with frames is 1, a session without is kIdleSessionWork, and each
// kRatePerWork of frame bytes is 1 more. These ratios only scale a prediction. The time that a unit takes is measured,
// so the error vanishes as the audience approaches the predicted one.
#pragma once

#include <algorithm>
#include <limits>

#include "core/base/units.h"

namespace viewcast {

class CpuCostModel {
 public:
  // Both are from the measurements in journal/edge-admission.md.
  static constexpr double kIdleSessionWork = 0.5;
  static constexpr BitRate kRatePerWork = BitRate::from_mbps(5);

  static double compute_work(size_t session_count, size_t receiving_count, BitRate rate) {
    return static_cast<double>(receiving_count) +
           (kIdleSessionWork * static_cast<double>(session_count - receiving_count)) + (rate / kRatePerWork);
  }

  // Call it about every 100 ms.
  void record_load(double busy_share, double work) {
    load_ += kSampleWeight * (busy_share - load_);
    work_ += kSampleWeight * (work - work_);
  }

  [[nodiscard]] double predict_load(double work) const {
    return work < work_ ? load_ * work / work_ : load_ + (get_marginal_load() * (work - work_));
  }
  // The inverse of predict_load. It is infinite while the loop is too idle for a measurement.
  [[nodiscard]] double get_max_work(double load) const {
    if (load < load_) return work_ * load / load_;
    const double marginal_load = get_marginal_load();
    return marginal_load > 0 ? work_ + ((load - load_) / marginal_load) : std::numeric_limits<double>::infinity();
  }

 private:
  static constexpr double kSampleWeight = 0.15;
  // A loop has this load without sessions, for its inputs and timers.
  static constexpr double kFixedLoad = 0.05;
  // Ten times that of a current server. A load above it is that of the thread's other work.
  static constexpr double kMaxMarginalLoad = 0.004;

  [[nodiscard]] double get_marginal_load() const {
    return std::clamp((load_ - kFixedLoad) / std::max(work_, 1.0), 0.0, kMaxMarginalLoad);
  }

  double load_ = 0;
  double work_ = 0;
};

}  // namespace viewcast
