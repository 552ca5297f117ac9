#include "lab/fault_search/soak.h"

#include <fmt/core.h>
#include <malloc.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "lab/checker/checker.h"
#include "lab/fault_search/draws.h"
#include "lab/fault_search/fault_generator.h"
#include "lab/fault_search/schedule_generator.h"
#include "lab/simulator/simulation.h"

namespace viewcast::fault_search {
namespace {

using scenario::Scenario;

constexpr double kSkewPpm = 400;
constexpr int kFaultIntervalS = 15;
constexpr double kMaxQualityDecay = 0.02;
constexpr double kMaxHeapGrowth = 1.1;

void add_period(Scenario& scenario, double start_s, int period_s) {
  Random random(derive_seed(scenario, "soak period"));
  const auto shift_time = [start_s](double time_s) { return start_s + time_s; };
  for (scenario::Viewer& viewer : scenario.viewers) {
    for (int time_ms = 0; time_ms < period_s * 1000; time_ms += 100 + static_cast<int>(random.draw_index(8000))) {
      viewer.rankings.push_back({shift_time(time_ms / 1000.0), draw_ranking(scenario, random)});
    }
  }
  // The faults of a period are drawn without sight of the earlier periods' events, so that they come out the same.
  std::vector<scenario::Event> events = std::exchange(scenario.events, {});
  for (int time_s = 0; time_s + kFaultIntervalS <= period_s; time_s += kFaultIntervalS) {
    add_random_fault(scenario, shift_time(time_s + 1), draw_rounded(random, 0.2, 4), random);
    const scenario::ViewerFault restart{random.draw_index(scenario.viewers.size()),
                                        draw_element(random, {scenario::Signal::kKill, scenario::Signal::kTerminate})};
    scenario.events.push_back({shift_time(time_s + 7), draw_rounded(random, 0.5, 3), restart});
  }
  for (scenario::Event& event : scenario.events) {
    if (std::holds_alternative<scenario::ViewerFault>(event.action)) event.duration_s = event.duration_s.value_or(1);
  }
  std::ranges::stable_sort(scenario.events, {}, &scenario::Event::time_s);
  std::ranges::move(scenario.events, std::back_inserter(events));
  scenario.events = std::move(events);
}

Scenario make_soak_scenario(const SoakOptions& options) {
  Scenario scenario = generate_schedule(options.seed);
  scenario.duration_s = to_seconds(options.period * options.period_count);
  scenario.events.clear();
  for (scenario::Viewer& viewer : scenario.viewers) {
    viewer.rankings.clear();
    viewer.poses.clear();
  }
  for (double sign = 1; scenario::Site & site : scenario.sites) site.clock_skew_ppm = kSkewPpm * (sign = -sign);
  for (int index = 0; index < options.period_count; ++index) {
    add_period(scenario, to_seconds(options.period * index), static_cast<int>(options.period.count()));
  }
  return scenario;
}

size_t measure_heap_size() {
  const struct mallinfo2 usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

// Copies instead of moving, and returns by how much that grew the heap.
size_t append_history(const history::RunHistory& part, history::RunHistory& whole) {
  const size_t initial_size = measure_heap_size();
  whole.frames.insert(whole.frames.end(), part.frames.begin(), part.frames.end());
  for (const auto& [name, events] : part.viewers) std::ranges::copy(events, std::back_inserter(whole.viewers[name]));
  return measure_heap_size() - initial_size;
}

double compute_mean(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

Verdict check_trends(const SoakResult& result) {
  const size_t quarter_count = std::max<size_t>(1, result.qualities.size() / 4);
  const double early_quality = compute_mean(std::span(result.qualities).first(quarter_count));
  const double late_quality = compute_mean(std::span(result.qualities).last(quarter_count));
  if (late_quality < early_quality - kMaxQualityDecay) {
    return {"soak.quality_decay", fmt::format("quality fell from {:.3f} to {:.3f}", early_quality, late_quality)};
  }
  const size_t early_size = std::ranges::max(std::span(result.heap_sizes).first(result.heap_sizes.size() / 2));
  if (static_cast<double>(result.heap_sizes.back()) > static_cast<double>(early_size) * kMaxHeapGrowth) {
    return {"soak.heap_growth", fmt::format("the heap grew from {} to {} bytes", early_size, result.heap_sizes.back())};
  }
  return {};
}

}  // namespace

SoakResult run_soak(const SoakOptions& options) {
  simulator::Simulation simulation(make_soak_scenario(options));
  SoakResult result;
  history::RunHistory history;
  size_t excluded_size = measure_heap_size();
  for (int index = 1; index <= options.period_count; ++index) {
    simulation.run_until(options.period * index);
    excluded_size += append_history(std::exchange(simulation.collect_history(), {}), history);
    result.heap_sizes.push_back(measure_heap_size() - excluded_size);
  }
  const checker::Report report = checker::check_run(simulation.get_scenario(), history);
  std::vector<double> qualities = report.scores.quality_by_second;
  const auto second_count = static_cast<size_t>(options.period.count());
  qualities.resize(second_count * options.period_count);
  for (size_t start = 0; start < qualities.size(); start += second_count) {
    result.qualities.push_back(compute_mean(std::span(qualities).subspan(start, second_count)));
  }
  result.verdict = report.violations.empty() ? check_trends(result) : describe_worst_violation(report);
  return result;
}

}  // namespace viewcast::fault_search
