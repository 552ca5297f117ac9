#include "core/capacity/capacity_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>

namespace viewcast {
namespace {

constexpr std::array kIncreaseRatios{1.015, 1.05, 1.1, 1.2, 1.35, 1.6, 2.0};
// A constant paced backlog resembles no backlog at all, so the error can have a second minimum far above the estimate.
constexpr std::array kLargeIncreaseRatios{4.0, 2.6, 2.0, 1.6, 1.35, 1.2};
constexpr std::array kDecreaseRatios{0.985, 0.95, 0.9, 0.8, 0.68, 0.55, 0.42, 0.3, 0.2, 0.12, 0.06, 0.03, 0.01};
constexpr Duration kBurstResolution = 2ms;
constexpr double kMinChange = 0.01;
constexpr double kMinNoiseUs = 100;
// Periodic traffic repeats its errors, so a large number of samples proves no small effect.
constexpr double kMinErrorReduction = 0.15;

struct Candidate {
  double ratio = 1;
  double error_us = 0;
};

class Search {
 public:
  Search(const ErrorFunction& compute_errors, size_t degrees_of_freedom, const BottleneckModel& current_model)
      : compute_errors_(&compute_errors),
        degrees_of_freedom_(static_cast<double>(degrees_of_freedom)),
        current_model_(current_model),
        current_errors_us_(compute_errors(current_model)),
        current_{.error_us = sum_errors(current_errors_us_)},
        best_(current_) {}

  SearchResult run(SearchDirection direction) {
    if (direction != SearchDirection::kDown) {
      scan_ratios(kIncreaseRatios);
      scan_ratios(kLargeIncreaseRatios);
    }
    if (direction != SearchDirection::kUp && !is_significant(current_.error_us - best_.error_us))
      scan_ratios(kDecreaseRatios);
    SearchResult result{.capacity = current_model_.rate};
    Candidate chosen = current_;
    if (is_significant(current_.error_us - best_.error_us)) {
      refine_minimum();
      chosen = best_.ratio > 1 ? find_lowest_equivalent() : best_;
      if (std::abs(chosen.ratio - 1) < kMinChange) chosen = current_;
    }
    if (chosen.ratio != 1) result = evaluate_change(chosen);
    const auto fits_worse = [&](double ratio) {
      return sum_errors(compute_errors(chosen.ratio * ratio, get_burst_time(chosen.ratio))) - chosen.error_us >
             kSignificance * get_noise_us();
    };
    result.noise_us = get_noise_us();
    result.is_upper_bound = fits_worse(1.1) && fits_worse(3);
    if (chosen.ratio > 1 || current_model_.burst_time > 0us) search_burst_time(chosen, result);
    return result;
  }

 private:
  [[nodiscard]] std::vector<double> compute_errors(double ratio, Duration burst_time) const {
    BottleneckModel model = current_model_;
    model.rate = model.rate * ratio;
    model.burst_time = burst_time;
    return (*compute_errors_)(model);
  }

  // The largest allowance stands for a bucket that has never run empty. A higher rate is the alternative to it.
  [[nodiscard]] Duration get_burst_time(double ratio) const {
    return ratio > 1 && current_model_.burst_time == kMaxBurstTime ? 0us : current_model_.get_scaled_burst_time(ratio);
  }

  // The error is flat above the largest backlog that the traffic built, and the largest allowance then tests further.
  void search_burst_time(const Candidate& chosen, SearchResult& result) const {
    double least_error_us = current_.error_us;
    Duration best_time{};
    for (Duration time = 0us; time <= kMaxBurstTime; time += kBurstResolution) {
      const double error_us = sum_errors(compute_errors(1, time));
      if (error_us > least_error_us) continue;
      least_error_us = error_us;
      best_time = time;
    }
    if (!is_significant(current_.error_us - least_error_us)) return;
    result.burst_time = best_time;
    result.burst_error_ratio = (least_error_us + get_noise_us()) / (chosen.error_us + get_noise_us());
  }

  [[nodiscard]] double get_noise_us() const { return std::max(kMinNoiseUs, best_.error_us / degrees_of_freedom_); }

  // For Laplace noise, a reduction in units of the mean residual is the logarithm of a likelihood ratio.
  [[nodiscard]] bool is_significant(double reduction_us) const {
    return reduction_us > kSignificance * get_noise_us() && reduction_us > kMinErrorReduction * current_.error_us;
  }

  [[nodiscard]] Candidate evaluate_ratio(double ratio) const {
    return {.ratio = ratio, .error_us = sum_errors(compute_errors(ratio, get_burst_time(ratio)))};
  }

  // Walks away from the current estimate until the error has clearly passed its minimum.
  void scan_ratios(std::span<const double> ratios) {
    if (current_.error_us <= kSignificance * kMinNoiseUs) return;  // Not even an exact fit would be significant.
    for (size_t index = 0; index < ratios.size(); ++index) {
      const Candidate candidate = evaluate_ratio(ratios[index]);
      if (candidate.error_us > (1.05 * best_.error_us) + get_noise_us()) return;
      if (candidate.error_us >= best_.error_us) continue;
      best_ = candidate;
      bracket_ = std::minmax(
          {index > 0 ? ratios[index - 1] : 1.0, ratios[index], ratios[std::min(index + 1, ratios.size() - 1)]});
    }
  }

  void refine_minimum() {
    auto [low, high] = bracket_;
    while (high / low > 1 + (2 * kRateResolution)) {
      const bool is_above = high / best_.ratio > best_.ratio / low;
      const Candidate candidate = evaluate_ratio(std::sqrt(best_.ratio * (is_above ? high : low)));
      if (candidate.error_us < best_.error_us) {
        (is_above ? low : high) = best_.ratio;
        best_ = candidate;
      } else {
        (is_above ? high : low) = candidate.ratio;
      }
    }
  }

  [[nodiscard]] Candidate find_lowest_equivalent() const {
    const double max_error_us = best_.error_us + std::max(get_noise_us(), 0.03 * best_.error_us);
    Candidate high = best_;
    for (double low = 1; high.ratio / low > 1 + kRateResolution;) {
      const Candidate middle = evaluate_ratio(std::sqrt(low * high.ratio));
      if (middle.error_us <= max_error_us) {
        high = middle;
      } else {
        low = middle.ratio;
      }
    }
    return high;
  }

  [[nodiscard]] SearchResult evaluate_change(const Candidate& chosen) const {
    const std::vector<double> errors_us = compute_errors(chosen.ratio, get_burst_time(chosen.ratio));
    double largest_reduction_us = 0;
    for (size_t index = 0; index < errors_us.size(); ++index) {
      largest_reduction_us = std::max(largest_reduction_us, current_errors_us_[index] - errors_us[index]);
    }
    const double reduction_us = current_.error_us - chosen.error_us;
    const bool is_repeated = is_significant(reduction_us - largest_reduction_us);
    return {.verdict = is_repeated ? SearchResult::Verdict::kChanged : SearchResult::Verdict::kSuspected,
            .capacity = current_model_.rate * chosen.ratio,
            .error_reduction_us = reduction_us,
            .mean_reduction_us = reduction_us / degrees_of_freedom_};
  }

  const ErrorFunction* compute_errors_;
  double degrees_of_freedom_;
  BottleneckModel current_model_;
  std::vector<double> current_errors_us_;
  Candidate current_;
  Candidate best_;
  std::pair<double, double> bracket_{1, 1};
};

}  // namespace

double sum_errors(std::span<const double> errors_us) {
  return std::accumulate(errors_us.begin(), errors_us.end(), 0.0);
}

SearchResult search_capacity(const ErrorFunction& compute_errors, size_t degrees_of_freedom,
                             const BottleneckModel& current_model, SearchDirection direction) {
  return Search(compute_errors, degrees_of_freedom, current_model).run(direction);
}

}  // namespace viewcast
