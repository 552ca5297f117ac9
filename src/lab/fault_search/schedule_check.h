// Runs one schedule, and checks the promises, the internal invariants and liveness.
#pragma once

#include <optional>
#include <string>

#include "lab/checker/checker.h"
#include "lab/scenario/scenario.h"

namespace viewcast::fault_search {

// After recovery, quality must be at least this share of that of a run without faults.
inline constexpr double kMinRecoveredShare = 0.9;
// The share that the product aims for. A miss is counted, and is not a failure.
inline constexpr double kTargetRecoveredShare = 0.98;

struct Verdict {
  std::string failure_kind;  // Empty if the schedule passed.
  std::string detail;
  bool meets_recovery_target = true;
};

// The earliest of the most severe violations. `report` must hold one.
Verdict describe_worst_violation(const checker::Report& report);

// `schedule` has the phases of schedule_generator.h. Throws InputError if it is too short for them.
Verdict check_schedule(const scenario::Scenario& schedule);

// Runs check_schedule in a child process, so that a failed assertion, a crash or a hang becomes a Verdict too. The
// calling process must have no other thread.
Verdict check_schedule_isolated(const scenario::Scenario& schedule);

// Removes faults and view changes for as long as the schedule still fails in the same way.
scenario::Scenario shrink_schedule(scenario::Scenario schedule, const std::string& failure_kind);

}  // namespace viewcast::fault_search
