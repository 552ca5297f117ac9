#include "lab/planner/plan.h"

#include <algorithm>
#include <atomic>
#include <boost/math/distributions/students_t.hpp>
#include <cmath>
#include <mutex>
#include <numeric>

#include "core/base/error.h"
#include "lab/checker/checker.h"
#include "lab/simulator/simulation.h"
#include "lab/simulator/worker_pool.h"

namespace viewcast::planner {
namespace {

// A smaller gain is printed as 0.0 points.
constexpr double kMinGain = 0.0005;

checker::Report simulate_seed(scenario::Scenario scenario, size_t seed_index) {
  scenario.seed += seed_index;
  simulator::Simulation simulation(scenario);
  simulation.run_to_end();
  return checker::check_run(scenario, simulation.collect_history(), {.scores_camera_periods = true});
}

}  // namespace

bool Gain::is_significant() const {
  return mean > std::max(margin, kMinGain);
}

double compute_mean(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

Gain estimate_gain(std::span<const double> values, std::span<const double> baseline_values, size_t comparison_count) {
  VIEWCAST_ASSERT(values.size() == baseline_values.size() && values.size() >= 2);
  const double mean = compute_mean(values) - compute_mean(baseline_values);
  const auto count = static_cast<double>(values.size());
  double variance = 0;
  for (size_t index = 0; index < values.size(); ++index)
    variance += std::pow(values[index] - baseline_values[index] - mean, 2) / (count - 1);
  const double tail_probability = (1 - kConfidence) / 2 / static_cast<double>(comparison_count);
  return {mean, quantile(boost::math::students_t(count - 1), 1 - tail_probability) * std::sqrt(variance / count)};
}

void rank_options(Plan& plan) {
  const auto compare_samples = [&](const OptionSamples& samples, const OptionSamples& baseline) {
    return estimate_gain(samples.view_qualities, baseline.view_qualities, plan.options.size());
  };
  for (OptionResult& option : plan.options) option.gain = compare_samples(option.samples, plan.baseline);
  std::ranges::stable_sort(plan.options, std::greater{}, [](const OptionResult& option) { return option.gain.mean; });
  const OptionResult* best = nullptr;
  for (OptionResult& option : plan.options) {
    if (!option.gain.is_significant()) continue;
    if (best == nullptr) best = &option;
    option.ties_with_best = !compare_samples(best->samples, option.samples).is_significant();
  }
}

Plan make_plan(const scenario::Scenario& scenario, const std::vector<Upgrade>& upgrades, const PlanOptions& options) {
  const std::vector<double> zeros(options.seed_count);
  Plan plan{.baseline = {zeros, zeros}};
  for (const Upgrade& upgrade : upgrades)
    plan.options.push_back({upgrade.kind, upgrade.site_name, upgrade.description, plan.baseline});
  const size_t run_count = (upgrades.size() + 1) * options.seed_count;
  size_t finished_count = 0;
  std::mutex mutex;
  std::atomic has_requests = true;
  simulator::WorkerPool(std::min(options.thread_count, run_count)).run_tasks(run_count, [&](size_t run_index) {
    if (!has_requests) return;
    const size_t option_number = run_index / options.seed_count;  // 0 is the baseline.
    const size_t seed_index = run_index % options.seed_count;
    const checker::Report report =
        simulate_seed(option_number == 0 ? scenario : upgrades[option_number - 1].scenario, seed_index);
    if (report.scores.quality_by_viewer.empty()) has_requests = false;
    const std::scoped_lock lock(mutex);
    OptionSamples& samples = option_number == 0 ? plan.baseline : plan.options[option_number - 1].samples;
    samples.view_qualities[seed_index] = report.scores.view_quality;
    samples.worst_site_qualities[seed_index] = report.scores.worst_site_quality;
    if (!report.violation_counts.empty()) ++samples.violating_run_count;
    if (options.report_progress) options.report_progress(++finished_count, run_count);
  });
  if (!has_requests) throw InputError("no viewer requests a stream after warmup_s, so there is no quality to improve");
  rank_options(plan);
  return plan;
}

}  // namespace viewcast::planner
