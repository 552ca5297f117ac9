// Predicts an event loop's load for another audience than its present one, from the measured load.
//
// Work is counted in viewers: a session with frames is 1, a session without is kIdleSessionWork, and each
// kRatePerWork of frame bytes is 1 more. These ratios only scale a prediction. The time that a unit takes is measured,
// so the error vanishes as the audience approaches the predicted one.
#pragma once

#include <algorithm>
#include <array>
#include <limits>

#include "core/base/units.h"

namespace viewcast {

class CpuCostModel {
 public:
  // These are from the measurements in journal/edge-admission.md.
  static constexpr double kIdleSessionWork = 0.5;
  static constexpr BitRate kRatePerWork = BitRate::from_mbps(5);
  // Opening a session and checking its ticket take as much as serving a viewer for this long.
  static constexpr Duration kOpenCost = 1500ms;

  static double compute_work(size_t session_count, size_t receiving_count, BitRate rate) {
    return static_cast<double>(receiving_count) +
           (kIdleSessionWork * static_cast<double>(session_count - receiving_count)) + (rate / kRatePerWork);
  }

  // Call it about every 100 ms.
  void record_load(double busy_share, double work) {
    // One stall of the host would otherwise look like a high cost, most of all while the audience is small.
    std::shift_left(samples_.begin(), samples_.end(), 1);
    samples_.back() = {busy_share, work};
    auto sorted_samples = samples_;
    std::ranges::sort(sorted_samples);
    const auto [median_load, median_work] = sorted_samples[sorted_samples.size() / 2];
    load_ += kSampleWeight * (median_load - load_);
    work_ += kSampleWeight * (median_work - work_);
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

  std::array<std::pair<double, double>, 5> samples_{};  // The newest loads, each with its work.
  double load_ = 0;
  double work_ = 0;
};

}  // namespace viewcast
