#include "checker/score_collector.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace viewcast::checker {
namespace {

// Nearest-rank percentiles.
Distribution summarize_distribution(std::vector<double>& values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  const auto get_percentile = [&](double fraction) {
    return values[static_cast<size_t>(std::ceil(fraction * static_cast<double>(values.size()))) - 1];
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

DelayMatrix compute_shortest_delays_ms(const scenario::Scenario& scenario) {
  const size_t site_count = scenario.sites.size();
  DelayMatrix delays(site_count, std::vector(site_count, std::numeric_limits<double>::infinity()));
  for (size_t site = 0; site < site_count; ++site) delays[site][site] = 0;
  for (const scenario::Link& link : scenario.links) {
    const auto [first, second] = link.site_indexes;
    delays[first][second] = delays[second][first] = link.settings.delay_ms;
  }
  for (size_t relay = 0; relay < site_count; ++relay) {
    for (std::vector<double>& row : delays) {
      for (size_t site = 0; site < site_count; ++site)
        row[site] = std::min(row[site], row[relay] + delays[relay][site]);
    }
  }
  return delays;
}

Scores summarize_samples(const scenario::Scenario& scenario, ScoreSamples samples) {
  Scores scores;
  Ratio quality;
  std::map<std::string, Ratio> quality_by_site;
  for (const scenario::Viewer& viewer : scenario.viewers) {
    const auto found = samples.quality_by_viewer.find(viewer.name);
    if (found == samples.quality_by_viewer.end()) continue;
    quality.add_sample(found->second);
    quality_by_site[scenario.sites[viewer.site_index].name].add_sample(found->second);
  }
  for (const auto& [name, ratio] : quality_by_site) scores.quality_by_site[name] = ratio.get_value();
  scores.quality_by_viewer = std::move(samples.quality_by_viewer);
  scores.view_quality = quality.get_value();
  scores.worst_site_quality = find_minimum(scores.quality_by_site);
  scores.worst_viewer_quality = find_minimum(scores.quality_by_viewer);
  for (const Ratio& ratio : samples.quality_by_second) scores.quality_by_second.push_back(ratio.get_value());
  for (const Ratio& ratio : samples.delivery_by_rank)
    scores.delivery_by_rank.push_back(std::min(1.0, ratio.get_value()));
  scores.switch_ms = summarize_distribution(samples.switch_ms);
  scores.blank_ms = summarize_distribution(samples.blank_ms);
  scores.latency_ms = summarize_distribution(samples.latency_ms);
  scores.excess_latency_ms = summarize_distribution(samples.excess_latency_ms);
  scores.view_refused_share = samples.refused_views.get_value();
  scores.refusal_count = samples.refusal_count;
  const double viewer_minutes =
      static_cast<double>(scenario.viewers.size()) * (scenario.duration_s - scenario.warmup_s) / 60;
  scores.status_flips_per_viewer_minute = Ratio{static_cast<double>(samples.flip_count), viewer_minutes}.get_value();
  return scores;
}

}  // namespace viewcast::checker
