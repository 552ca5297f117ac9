// Runs a schedule again, with a power cut at its end, while one studio goes off and on the air, and checks the promise
// of docs/privacy.md.
//
// The commands come shortly before and after the schedule's faults, and wait in a gateway that is paused. In half of
// the runs the studio has site.starts_off_air, and its gateways then restart with old or empty disks.
#pragma once

#include "lab/fault_search/schedule_check.h"

namespace viewcast::fault_search {

// The failure kinds are "air.leak", "air.forgotten" and "air.stuck".
std::optional<Verdict> check_air_promise(const scenario::Scenario& original_schedule);

}  // namespace viewcast::fault_search
