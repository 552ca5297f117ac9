#include "lab/fault_search/schedule_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "core/base/error.h"
#include "lab/checker/checker.h"
#include "lab/checker/fault_schedule.h"
#include "lab/fault_search/air_check.h"
#include "lab/fault_search/audience_space.h"
#include "lab/fault_search/field_conditions.h"
#include "lab/fault_search/invariants.h"
#include "lab/fault_search/lasting_faults.h"
#include "lab/fault_search/overtaking_check.h"
#include "lab/fault_search/path_check.h"
#include "lab/fault_search/recovery_checks.h"
#include "lab/fault_search/rule_severity.h"
#include "lab/fault_search/schedule_generator.h"
#include "lab/fault_search/track_schedule.h"

namespace viewcast::fault_search {
namespace {

using simulator::Simulation;

constexpr Duration kInvariantInterval = 20ms;

struct Invariant {
  std::string_view name;
  std::optional<std::string> (*find_violation)(const Simulation& simulation);
  Duration time_before_end;  // The invariant holds from this long before the end of the schedule.
  Duration tolerance{};      // For how long one violation may last.
};

constexpr std::array<Invariant, 8> kInvariants{{
    {"invariant.forwarding_loop", find_forwarding_loop, Duration::max()},
    {"invariant.unbounded_queue", find_unbounded_queue, Duration::max()},
    {"invariant.useless_layer", find_useless_layer, Duration::max(), 2s},
    {"invariant.role_conflict", find_role_conflict, kMeasurementTime + kDrainTime},
    {"invariant.leaked_subscription", find_leaked_subscription, 0s},
    {"invariant.edge_loop", find_edge_loop, Duration::max(), 1s},
    {"invariant.second_audience_copy", find_second_audience_copy, kMeasurementTime + kDrainTime},
    {"liveness.edge_without_parent", find_edge_without_parent, kMeasurementTime + kDrainTime},
}};

struct HistoryCheck {
  std::string_view name;
  std::optional<std::string> (*find_violation)(const scenario::Scenario& schedule, const history::RunHistory& history);
};

constexpr std::array<HistoryCheck, 3> kHistoryChecks{{
    {"liveness.idle_path", find_unused_path},
    {"recovery.missing_detail", find_missing_detail},
    {"recovery.unverified", find_unverified_instant},
}};

// Returns the first violation of each invariant, in the order of time. Only one of a safety rule ends the run early.
std::vector<Verdict> run_with_invariants(Simulation& simulation) {
  std::vector<Verdict> failures;
  const Duration end_time = from_seconds(simulation.get_scenario().duration_s);
  // By invariant: its latest result, and since when it has had that.
  std::map<std::string_view, std::pair<std::optional<std::string>, Duration>> results;
  for (Duration now{}; now < end_time;) {
    now = std::min(now + kInvariantInterval, end_time);
    simulation.run_until(now);
    for (const Invariant& invariant : kInvariants) {
      if (end_time - now > invariant.time_before_end) continue;
      auto& [violation, start_time] = results[invariant.name];
      const auto previous_violation = std::exchange(violation, invariant.find_violation(simulation));
      if (violation != previous_violation) start_time = now;
      if (!violation || now - start_time < invariant.tolerance ||
          std::ranges::count(failures, invariant.name, &Verdict::failure_kind) > 0)
        continue;
      failures.push_back({std::string(invariant.name), fmt::format("at {:.3f} s: {}", to_seconds(now), *violation)});
      if (get_rule_severity(invariant.name) == RuleSeverity::kSafety) return failures;
    }
  }
  return failures;
}

RuleSeverity get_verdict_severity(const Verdict& verdict) {
  return get_rule_severity(verdict.failure_kind);
}

double compute_measured_quality(const checker::Scores& scores, size_t end_second) {
  std::vector<double> qualities = scores.quality_by_second;
  qualities.resize(end_second);  // It ends with the last second in which a viewer has a ranking.
  return std::reduce(qualities.end() - kMeasurementTime.count(), qualities.end()) / kMeasurementTime.count();
}

// With an audience, it is the mean of the studios' and the audience's. The audience is promised only what the studios
// leave, so it does not count in a space with a scarce uplink.
double compute_recovered_quality(const scenario::Scenario& schedule, const checker::Report& report) {
  const auto end_second = static_cast<size_t>(schedule.duration_s) - kDrainTime.count();
  const double quality = compute_measured_quality(report.scores, end_second);
  constexpr double kMinAmpleCopyCount = 20;
  const double min_uplink_mbps = std::ranges::min(schedule.sites, {}, &scenario::Site::uplink_mbps).uplink_mbps;
  if (!report.audience_scores || min_uplink_mbps < kMinAmpleCopyCount * schedule.stream.mbps) return quality;
  return (quality + compute_measured_quality(*report.audience_scores, end_second - kAudienceLeadTime.count())) / 2;
}

// Has the schedule's final links and cameras from time 0. A viewer that leaves for good changes the demand, so it
// leaves here too. A lasting schedule also keeps its other faults that never heal, and its changes of capacity.
scenario::Scenario remove_faults(scenario::Scenario schedule) {
  const auto is_kept_fault = [is_lasting = is_lasting_schedule(schedule)](const scenario::Event& event) {
    return is_lasting && (is_lasting_outage(event) || event.is_any_of<scenario::SetSite>());
  };
  std::erase_if(schedule.events, [&](const scenario::Event& event) {
    if (is_kept_fault(event)) return false;
    return event.duration_s || !event.is_any_of<scenario::ViewerFault, scenario::SetLink, scenario::SetCamera>();
  });
  for (scenario::Event& event : schedule.events) {
    if (!event.is_any_of<scenario::ViewerFault>() && !is_lasting_outage(event)) event.time_s = 0;
  }
  std::ranges::stable_sort(schedule.events, {}, &scenario::Event::time_s);
  return schedule;
}

// Faults of clients leave every capacity as it was, so nothing has to be measured again after them.
bool has_only_client_faults(const scenario::Scenario& schedule) {
  return std::ranges::all_of(schedule.events, [](const scenario::Event& event) {
    return event.time_s == 0 || event.is_any_of<scenario::SetCamera, scenario::CameraFault, scenario::DuplicateCamera,
                                                scenario::ViewerFault>();
  });
}

Verdict compare_with_fault_free_run(const scenario::Scenario& schedule, const history::RunHistory& history,
                                    double quality) {
  const auto refusal = has_only_client_faults(schedule) ? find_refusal(schedule, history, "bandwidth") : std::nullopt;
  if (quality >= kTargetRecoveredShare && !refusal) return {};  // No run can score more than 1.
  Simulation simulation(remove_faults(schedule));
  simulation.run_to_end();
  if (refusal && !find_refusal(schedule, simulation.collect_history(), "bandwidth"))
    return {"liveness.refusal", *refusal};
  const double fault_free_quality =
      compute_recovered_quality(schedule, checker::check_run(simulation.get_scenario(), simulation.collect_history()));
  return {
      .failure_kind = quality < fault_free_quality * kMinRecoveredShare ? "liveness.quality" : "",
      .detail = fmt::format("quality is {:.3f} after recovery, and {:.3f} without faults", quality, fault_free_quality),
      .meets_recovery_target = quality >= fault_free_quality * kTargetRecoveredShare};
}

// Recovery is required whatever the links and cameras do, but a schedule may leave no timely path at all. A missed
// recovery therefore counts unless the same viewer also gets no instant in that second when no gateway fails, for
// a reason that the checker confirms.
void remove_impossible_recoveries(scenario::Scenario schedule, checker::CheckOptions options, checker::Report& report) {
  if (report.missed_recoveries.empty()) return;
  options.recovery_times = checker::find_single_gateway_faults(schedule);
  std::erase_if(
      schedule.events,
      std::mem_fn(
          &scenario::Event::is_any_of<scenario::GatewayFault, scenario::CutGateway, scenario::PartitionGateways>));
  Simulation simulation(schedule);
  simulation.run_to_end();
  const checker::Report control_report = checker::check_run(schedule, simulation.collect_history(), options);
  if (!std::ranges::includes(control_report.missed_recoveries, report.missed_recoveries)) return;
  const auto is_recovery = [](const checker::Violation& violation) { return violation.kind == "view_change.recovery"; };
  if (!std::ranges::all_of(control_report.violations, is_recovery)) return;
  for (const auto& [viewer_name, time] : report.missed_recoveries) {
    if (!is_blank_view_explained(schedule, simulation.collect_history().viewers.at(viewer_name),
                                 {time, time + checker::kRecoveryLimit}))
      return;
  }
  std::erase_if(report.violations, is_recovery);
}

}  // namespace

Verdict describe_worst_violation(const checker::Report& report) {
  const checker::Violation worst = std::ranges::max(report.violations, {}, [](const checker::Violation& violation) {
    return std::pair(get_rule_severity(violation.kind), -violation.time);
  });
  return {worst.kind, fmt::format("at {:.3f} s: {}: {}", to_seconds(worst.time), worst.subject, worst.detail)};
}

Verdict check_schedule(const scenario::Scenario& schedule) {
  if (is_track_schedule(schedule)) return check_track_schedule(schedule);
  const double min_duration_s = to_seconds(kRecoveryTime + kMeasurementTime + kDrainTime);
  if (schedule.duration_s < min_duration_s) {
    throw InputError(fmt::format("{}: duration_s is {}, expected at least {} for a fault schedule", schedule.name,
                                 schedule.duration_s, min_duration_s));
  }
  Simulation simulation(schedule);
  std::vector<Verdict> failures = run_with_invariants(simulation);
  if (!failures.empty() && get_verdict_severity(failures.back()) == RuleSeverity::kSafety) return failures.back();
  const history::RunHistory& history = simulation.collect_history();
  const checker::CheckOptions options{.is_network_exact = true};
  checker::Report report = checker::check_run(schedule, history, options);
  remove_impossible_recoveries(schedule, options, report);
  if (!report.violations.empty()) failures.push_back(describe_worst_violation(report));
  for (const HistoryCheck& check : kHistoryChecks) {
    if (const auto violation = check.find_violation(schedule, history))
      failures.push_back({std::string(check.name), *violation});
  }
  // Each of these two checks needs a second run, so it gets a quarter of the seeds.
  const uint64_t seed_class = schedule.seed % 4;
  if (const auto verdict = seed_class == 0 ? check_air_promise(schedule) : std::nullopt) failures.push_back(*verdict);
  if (const auto verdict = seed_class == 2 ? check_overtaking(schedule) : std::nullopt) failures.push_back(*verdict);
  if (!failures.empty()) return std::ranges::max(failures, {}, get_verdict_severity);
  return compare_with_fault_free_run(schedule, history, compute_recovered_quality(schedule, report));
}

}  // namespace viewcast::fault_search
