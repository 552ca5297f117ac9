// Pools the samples of every viewer into Scores.
#pragma once

#include <memory>

#include "lab/checker/path_delays.h"
#include "lab/checker/viewer_replay.h"

namespace viewcast::checker {

struct Ratio {
  double numerator = 0;
  double denominator = 0;

  void add_sample(double value) {
    numerator += value;
    denominator += 1;
  }
  void add_samples(const Ratio& other) {
    numerator += other.numerator;
    denominator += other.denominator;
  }
  [[nodiscard]] double get_value() const { return denominator > 0 ? numerator / denominator : 0; }
};

struct ScoreSamples {
  std::map<std::string, Ratio> quality_by_viewer;  // Earned weight over ticks.
  Ratio coverage;
  Ratio verified_deadlines;
  Ratio verified_windows;
  std::vector<Ratio> quality_by_second;
  std::vector<Ratio> delivery_by_rank;
  std::vector<double> switch_ms;
  std::vector<double> blank_ms;
  std::vector<double> latency_ms;
  std::vector<double> excess_latency_ms;
  Ratio refused_views;
  std::map<std::string, size_t> refusals_by_reason;
  std::map<std::string, size_t> refusals_by_cause;
  size_t viewer_count = 0;
  size_t stall_count = 0;
  size_t flip_count = 0;
  size_t layer_drop_count = 0;
};

std::unique_ptr<ViewerObserver> make_quality_scorer(const ViewerState& state, const CheckOptions& options,
                                                    ScoreSamples& samples);
std::unique_ptr<ViewerObserver> make_switch_scorer(const ViewerState& state, ScoreSamples& samples);
std::unique_ptr<ViewerObserver> make_continuity_scorer(const ViewerState& state, PathDelays& path_delays,
                                                       ScoreSamples& samples);

Scores summarize_samples(const scenario::Scenario& scenario, ScoreSamples samples);

}  // namespace viewcast::checker
