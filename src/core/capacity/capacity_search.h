// Finds the capacity that explains the reported delays best, and decides whether it beats the current estimate.
//
// The error is unimodal in the capacity, and flat above the highest rate that the traffic tested. An increase therefore
// stops at the lowest capacity that fits about as well as the best one: an estimate never rises beyond the evidence.
// A change must be significant without the segment that favours it most, so that one stall or delay step moves nothing.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/capacity/bottleneck_model.h"

namespace viewcast {

// The error of each segment, in microseconds, under a model.
using ErrorFunction = std::function<std::vector<double>(const BottleneckModel&)>;

enum class SearchDirection : uint8_t { kUp, kDown, kBoth };

struct SearchResult {
  enum class Verdict : uint8_t {
    kUnchanged,
    kSuspected,  // Significant only with the most favourable segment.
    kChanged,
  };

  Verdict verdict = Verdict::kUnchanged;
  BitRate capacity;
  double error_reduction_us = 0;
  double mean_reduction_us = 0;  // Per sample.
  double noise_us = 0;           // The mean error under the best capacity.
  bool is_upper_bound = false;   // A capacity 10% above `capacity` fits significantly worse.
  // The alternative: a burst allowance that fits significantly better at the current rate, and its error over that
  // under `capacity`.
  std::optional<Duration> burst_time;
  double burst_error_ratio = 1;
};

double sum_errors(std::span<const double> errors_us);
SearchResult search_capacity(const ErrorFunction& compute_errors, size_t degrees_of_freedom,
                             const BottleneckModel& current_model, SearchDirection direction);

}  // namespace viewcast
