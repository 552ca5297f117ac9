// Checks that a ranked stream arrives if it has an idle, timely path. The paths follow from the scenario alone, so this
// also finds a stream that is missing with and without the faults.
//
// A path counts only if it is beyond doubt:
//
// - Each of its sites has a gateway that runs and reaches its clients and the other sites.
// - At one end of each link, such a gateway has no cut to a single remote gateway. One choice of active gateways then
//   serves all paths at once.
// - Each uplink has room for a copy of every stream to every site that ranks it, and each link and downlink for every
//   ranked stream, with a margin.
// - It has at most three links with next to no loss, and the largest frame crosses it well within the deadline.
#pragma once

#include <optional>
#include <string>

#include "lab/history/history.h"
#include "lab/scenario/scenario.h"

namespace viewcast::fault_search {

// Returns a stream of which a viewer gets fewer than half of the frames, with all layers, during kMeasurementTime.
// Applies only to lasting schedules: the others have rigs and clock errors that justify refusals.
std::optional<std::string> find_unused_path(const scenario::Scenario& schedule, const history::RunHistory& history);

}  // namespace viewcast::fault_search
