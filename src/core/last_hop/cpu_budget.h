// Turns an event loop's load into a limit on the rate of the frames that it sends.
//
// A busy loop is still in time, and it becomes more efficient as its batches grow. So only a loop that has had no idle
// time for several samples lowers the limit, and the limit returns quickly.
#pragma once

#include <algorithm>
#include <optional>

#include "core/base/units.h"

namespace viewcast {

class CpuBudget {
 public:
  // admitted_rate is that of all sessions during the sample, and requested_rate the same without this budget.
  void record_load(double busy_share, BitRate admitted_rate, BitRate requested_rate) {
    saturated_sample_count_ = busy_share > kSaturatedLoad ? saturated_sample_count_ + 1 : 0;
    is_busy_ = busy_share > kBusyLoad;
    // A reduction takes one sample to show.
    if (is_saturated() && saturated_sample_count_ % 2 == kMinSaturatedSampleCount % 2) {
      rate_ = std::min(admitted_rate, rate_.value_or(admitted_rate)) * kReductionFactor;
    } else if (rate_ && !is_busy_) {
      rate_ = std::max({*rate_, admitted_rate, kMinGrowthRate}) * kGrowthFactor;
      if (*rate_ > requested_rate * kGrowthFactor) rate_.reset();
    }
  }

  void set_rate(BitRate rate) { rate_ = rate; }
  // Empty while it is unlimited.
  [[nodiscard]] std::optional<BitRate> get_rate() const { return rate_; }
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  [[nodiscard]] bool is_saturated() const { return saturated_sample_count_ >= kMinSaturatedSampleCount; }

 private:
  static constexpr double kBusyLoad = 0.88;
  static constexpr double kSaturatedLoad = 0.97;
  static constexpr size_t kMinSaturatedSampleCount = 3;
  static constexpr double kReductionFactor = 0.8;
  static constexpr double kGrowthFactor = 1.1;
  // A loop that is saturated while it sends nothing, as during an `air off`, gets a rate of 0, which no factor raises.
  static constexpr BitRate kMinGrowthRate = BitRate::from_mbps(1);

  size_t saturated_sample_count_ = 0;
  bool is_busy_ = false;
  std::optional<BitRate> rate_;
};

}  // namespace viewcast
