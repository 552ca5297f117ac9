// The latest delays of one direction, and what they say about the distance of its least delay from the true one.
//
// A path without queues or stalls repeats its least delay. One whose low delays are scattered, or whose typical delay
// exceeds what a pacer queues, may never have shown it, and may hide more than it has shown.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <span>

namespace viewcast {

class DelayWindow {
 public:
  void add_delay(double delay_us) { delays_us_[total_count_++ % delays_us_.size()] = delay_us; }
  void shift_delays(double shift_us) {
    for (double& delay_us : delays_us_) delay_us += shift_us;
  }

  // The least of the last few delays, and of all in the window. Infinite without any.
  [[nodiscard]] double get_latest_minimum_us() const { return get_minimum_us(kRepetitionCount + 1); }
  [[nodiscard]] double get_minimum_us() const { return get_minimum_us(delays_us_.size()); }

  // By how much `base_us` may exceed the delay without queues and stalls. Infinite with fewer than two delays.
  [[nodiscard]] double compute_uncertainty_us(double base_us) const {
    if (total_count_ < 2) return std::numeric_limits<double>::infinity();
    auto copy = delays_us_;
    const auto sorted_us = std::span(copy).first(std::min(total_count_, copy.size()));
    std::ranges::sort(sorted_us);
    const double least_us = std::min(base_us, sorted_us.front());
    const size_t index = std::min(kRepetitionCount, sorted_us.size() - 1);
    const double shortfall_ratio = static_cast<double>(kRepetitionCount) / static_cast<double>(index);
    const double spread_us = (sorted_us[index] - least_us) * shortfall_ratio * shortfall_ratio;
    return (spread_us * (1 + (spread_us / kSpreadScaleUs))) +
           std::max(0.0, sorted_us[sorted_us.size() / 2] - least_us - kMaxPacedBacklogUs);
  }

 private:
  [[nodiscard]] double get_minimum_us(size_t delay_count) const {
    double minimum_us = std::numeric_limits<double>::infinity();
    for (size_t age = 0; age < std::min(total_count_, delay_count); ++age) {
      minimum_us = std::min(minimum_us, delays_us_[(total_count_ - 1 - age) % delays_us_.size()]);
    }
    return minimum_us;
  }

  static constexpr size_t kRepetitionCount = 3;  // Delays that must repeat the least one.
  // Stalls scatter delays so widely that they seldom agree this closely by chance. A larger spread counts
  // quadratically.
  static constexpr double kSpreadScaleUs = 2000;
  static constexpr double kMaxPacedBacklogUs = 10'000;

  std::array<double, 16> delays_us_{};
  size_t total_count_ = 0;
};

}  // namespace viewcast
