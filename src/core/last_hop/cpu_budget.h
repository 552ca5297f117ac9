// Turns an event loop's load into a limit on the rate of the frames that it sends.
#pragma once

#include <algorithm>
#include <optional>

#include "core/base/units.h"

namespace viewcast {

class CpuBudget {
 public:
  // admitted_rate is that of all sessions during the sample, and requested_rate the same without this budget.
  void record_load(double busy_share, BitRate admitted_rate, BitRate requested_rate) {
    load_ += (std::clamp(busy_share, 0.0, 1.0) - load_) * kSmoothingFactor;
    if (is_saturated() && busy_share > kMaxLoad) {
      rate_ = std::min(admitted_rate, rate_.value_or(admitted_rate)) * (kTargetLoad / load_);
    } else if (rate_ && load_ < kTargetLoad) {
      rate_ = std::max(*rate_, admitted_rate) * (1 + (kGrowthGain * (kTargetLoad - load_)));
      if (*rate_ > requested_rate * kReleaseFactor) rate_.reset();
    }
  }

  // Empty while it is unlimited.
  [[nodiscard]] std::optional<BitRate> get_rate() const { return rate_; }
  [[nodiscard]] bool is_saturated() const { return load_ > kMaxLoad; }

 private:
  // The frames of an instant arrive together, so a loop near 1 already sends them a period late.
  static constexpr double kMaxLoad = 0.92;
  static constexpr double kTargetLoad = 0.85;
  static constexpr double kSmoothingFactor = 0.4;
  static constexpr double kGrowthGain = 0.25;
  static constexpr double kReleaseFactor = 1.2;

  double load_ = 0;
  std::optional<BitRate> rate_;
};

}  // namespace viewcast
