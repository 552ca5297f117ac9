#include "lab/checker/score_collector.h"

#include <algorithm>

namespace viewcast::checker {
namespace {

// A percentile is the smallest value above that fraction of the samples.
Distribution summarize_distribution(std::vector<double>& values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  const auto get_percentile = [&](double fraction) {
    return values[static_cast<size_t>(fraction * static_cast<double>(values.size()))];
  };
  return {.count = values.size(),
          .p50 = get_percentile(0.5),
          .p95 = get_percentile(0.95),
          .p99 = get_percentile(0.99),
          .max = values.back()};
}

double find_minimum(const std::map<std::string, double>& values) {
  const auto found = std::ranges::min_element(values, {}, [](const auto& entry) { return entry.second; });
  return found == values.end() ? 0 : found->second;
}

}  // namespace

Scores summarize_samples(const scenario::Scenario& scenario, ScoreSamples samples) {
  Scores scores;
  Ratio quality;
  std::map<std::string, Ratio> quality_by_site;
  for (const scenario::Viewer& viewer : scenario.viewers) {
    const auto found = samples.quality_by_viewer.find(viewer.name);
    if (found == samples.quality_by_viewer.end()) continue;
    quality.add_samples(found->second);
    scores.quality_by_viewer[viewer.name] = found->second.get_value();
    quality_by_site[scenario.sites[viewer.site_index].name].add_samples(found->second);
  }
  for (const auto& [name, ratio] : quality_by_site) scores.quality_by_site[name] = ratio.get_value();

  scores.view_quality = quality.get_value();
  scores.view_coverage = samples.coverage.get_value();
  scores.deadline_verified_share = samples.verified_deadlines.get_value();
  scores.window_verified_share = samples.verified_windows.get_value();
  scores.worst_site_quality = find_minimum(scores.quality_by_site);
  scores.worst_viewer_quality = find_minimum(scores.quality_by_viewer);
  while (!samples.quality_by_second.empty() && samples.quality_by_second.back().denominator == 0)
    samples.quality_by_second.pop_back();
  for (const Ratio& ratio : samples.quality_by_second)
    scores.quality_by_second.push_back(std::min(1.0, ratio.get_value()));
  for (const Ratio& ratio : samples.delivery_by_rank)
    scores.delivery_by_rank.push_back(std::min(1.0, ratio.get_value()));
  scores.switch_ms = summarize_distribution(samples.switch_ms);
  scores.blank_ms = summarize_distribution(samples.blank_ms);
  scores.latency_ms = summarize_distribution(samples.latency_ms);
  scores.excess_latency_ms = summarize_distribution(samples.excess_latency_ms);
  scores.view_refused_share = samples.refused_views.get_value();
  for (const auto& [reason, count] : samples.refusals_by_reason) scores.refusal_count += count;
  scores.refusals_by_reason = samples.refusals_by_reason;
  scores.refusals_by_cause = samples.refusals_by_cause;
  scores.stall_count = samples.stall_count;
  const double viewer_minutes =
      static_cast<double>(samples.viewer_count) * (scenario.duration_s - scenario.warmup_s) / 60;
  scores.status_flips_per_viewer_minute = Ratio{static_cast<double>(samples.flip_count), viewer_minutes}.get_value();
  scores.layer_drops_per_viewer_minute =
      Ratio{static_cast<double>(samples.layer_drop_count), viewer_minutes}.get_value();
  return scores;
}

}  // namespace viewcast::checker
