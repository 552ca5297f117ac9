// Checks the four promises on a run's histories, and scores the run. docs/scenarios.md defines both.
//
// The checker uses only the scenario and what clients recorded. It shares no logic with the gateways or the client
// library, so a defect in them cannot hide itself here.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lab/history/history.h"
#include "lab/scenario/scenario.h"

namespace viewcast::checker {

struct Violation {
  std::string kind;     // "PROMISE.RULE", such as "integrity.late". PROMISE is integrity, rank_order, view_change,
                        // synchronization, or load for a client that did not offer the scenario's load.
  std::string subject;  // A viewer or stream name.
  Duration time{};
  std::string detail;
};

struct Distribution {
  size_t count = 0;
  double p50 = 0;
  double p95 = 0;
  double p99 = 0;
  double max = 0;
};

struct Scores {
  double view_quality = 0;
  double view_coverage = 0;
  double worst_site_quality = 0;
  double worst_viewer_quality = 0;
  std::vector<double> delivery_by_rank;
  Distribution switch_ms;
  double view_refused_share = 0;
  Distribution blank_ms;  // Over each viewer's longest gap.
  Distribution latency_ms;
  Distribution excess_latency_ms;
  size_t refusal_count = 0;
  std::map<std::string, size_t> refusals_by_reason;
  std::map<std::string, size_t> refusals_by_cause;  // Of those with a detail.
  size_t stall_count = 0;
  double status_flips_per_viewer_minute = 0;
  double layer_drops_per_viewer_minute = 0;
  // Of the instants, by their own claim.
  double deadline_verified_share = 0;
  double window_verified_share = 0;
  std::map<std::string, double> quality_by_site;
  std::map<std::string, double> quality_by_viewer;
  // view_quality of each whole second of the run, warm-up included.
  // An instant counts in the second of its deadline, so that a delay within the deadline moves nothing.
  std::vector<double> quality_by_second;
};

struct Report {
  std::string scenario_name;
  std::map<std::string, size_t> violation_counts;                // By kind. Empty if every promise held.
  std::vector<Violation> violations;                             // The first kMaxViolationsPerKind of each kind.
  std::set<std::pair<std::string, Duration>> missed_recoveries;  // By viewer name and the time of the gateway fault.
  Scores scores;                                                 // Of the viewers at sites with gateways.
  // Of those at edge sites, if there are any. Their quality is relative to the layers that they request.
  std::optional<Scores> audience_scores;
};

inline constexpr size_t kMaxViolationsPerKind = 20;

struct CheckOptions {
  // The largest error between the true times of two clients, for a run on several machines. It widens the deadline
  // and the synchronization window.
  Duration clock_tolerance{};
  // Nothing but the scenario delayed or dropped a packet, so each refusal's cause can be refuted from it.
  bool is_network_exact = false;
  // The times from which recovery is required, in place of those of the scenario's single gateway faults.
  std::optional<std::vector<Duration>> recovery_times;
  // The frame of a camera that takes every Nth tick scores for N ticks. Otherwise the ticks between count as lost.
  bool scores_camera_periods = false;
};

// `scenario` is the scenario as run. Thread-safe.
Report check_run(const scenario::Scenario& scenario, const history::RunHistory& history,
                 const CheckOptions& options = {});

std::string format_report_json(const Report& report);
// The scores, then the result of format_violations.
std::string format_report_text(const Report& report);
std::string format_violations(const Report& report);

}  // namespace viewcast::checker
