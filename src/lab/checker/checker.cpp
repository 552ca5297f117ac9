#include "lab/checker/checker.h"

#include <algorithm>
#include <array>

#include "lab/checker/promise_checks.h"
#include "lab/checker/score_collector.h"

namespace viewcast::checker {

Report check_run(const scenario::Scenario& scenario, const history::RunHistory& history, const CheckOptions& options) {
  Report report{.scenario_name = scenario.name};
  RunIndex run(scenario, history);
  check_camera_load(run, report);

  const std::vector<Duration> fault_times = options.recovery_times.value_or(find_single_gateway_faults(scenario));
  PathDelays path_delays(scenario, PathDelays::Outages::kIgnored);
  PathDelays working_path_delays(scenario, PathDelays::Outages::kApplied);
  const std::vector<history::ViewerEvent> no_events;
  std::optional<CauseOracle> oracle;
  if (options.is_network_exact) oracle.emplace(run, history, working_path_delays);
  ScoreSamples studio_samples;
  ScoreSamples audience_samples;
  for (size_t viewer_index = 0; viewer_index < scenario.viewers.size(); ++viewer_index) {
    const scenario::Viewer& viewer = scenario.viewers[viewer_index];
    ScoreSamples& samples = scenario.is_spectator(viewer) ? audience_samples : studio_samples;
    ++samples.viewer_count;
    const auto found = history.viewers.find(viewer.name);
    const auto& events = found == history.viewers.end() ? no_events : found->second;
    ViewerState state = make_viewer_state(run, report, viewer_index, events);
    const std::array observers{make_integrity_check(state, options),
                               make_synchronization_check(state, options),
                               make_rank_order_check(state),
                               make_starvation_check(state),
                               make_reason_check(state),
                               make_standing_status_check(state, working_path_delays, oracle ? &*oracle : nullptr),
                               make_view_change_check(state),
                               make_recovery_check(state, fault_times, path_delays),
                               make_viewer_load_check(state),
                               make_quality_scorer(state, options, samples),
                               make_switch_scorer(state, samples),
                               make_continuity_scorer(state, path_delays, samples)};
    replay_viewer(events, state, observers);
    samples.stall_count += std::ranges::count_if(
        events, [](const history::ViewerEvent& event) { return std::holds_alternative<history::Stall>(event.detail); });
  }
  std::ranges::stable_sort(report.violations, {}, &Violation::time);
  report.scores = summarize_samples(scenario, std::move(studio_samples));
  if (audience_samples.viewer_count > 0)
    report.audience_scores = summarize_samples(scenario, std::move(audience_samples));
  return report;
}

}  // namespace viewcast::checker
