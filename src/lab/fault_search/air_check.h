// Runs a schedule again, with a power cut at its end, while one studio goes off and on the air, and checks the promise
// of docs/privacy.md.
//
// The commands come shortly before and after the schedule's faults, and wait in a gateway that is paused. Every gateway
// has a disk. The studio's gateways restart with an old or empty one whenever the other sites' disks hold the state.
#pragma once

#include "lab/fault_search/schedule_check.h"

namespace viewcast::fault_search {

// The failure kinds are "air.leak", "air.forgotten" and "air.stuck".
std::optional<Verdict> check_air_promise(const scenario::Scenario& original_schedule);

}  // namespace viewcast::fault_search
