// Pools the samples of every viewer into Scores.
#pragma once

#include <memory>

#include "checker/viewer_replay.h"

namespace viewcast::checker {

struct Ratio {
  double numerator = 0;
  double denominator = 0;

  void add_sample(double value) {
    numerator += value;
    denominator += 1;
  }
  [[nodiscard]] double get_value() const { return denominator > 0 ? numerator / denominator : 0; }
};

struct ScoreSamples {
  std::map<std::string, double> quality_by_viewer;
  std::vector<Ratio> quality_by_second;
  std::vector<Ratio> delivery_by_rank;
  std::vector<double> switch_ms;
  std::vector<double> blank_ms;
  std::vector<double> latency_ms;
  std::vector<double> excess_latency_ms;
  Ratio refused_views;
  size_t refusal_count = 0;
  size_t flip_count = 0;
};

// The one-way delay of the fastest path between each pair of sites, over the links as they are at time 0.
using DelayMatrix = std::vector<std::vector<double>>;
DelayMatrix compute_shortest_delays_ms(const scenario::Scenario& scenario);

std::unique_ptr<ViewerObserver> make_quality_scorer(const ViewerState& state, ScoreSamples& samples);
std::unique_ptr<ViewerObserver> make_switch_scorer(const ViewerState& state, ScoreSamples& samples);
std::unique_ptr<ViewerObserver> make_continuity_scorer(const ViewerState& state, const DelayMatrix& delays_ms,
                                                       ScoreSamples& samples);

Scores summarize_samples(const scenario::Scenario& scenario, ScoreSamples samples);

}  // namespace viewcast::checker
