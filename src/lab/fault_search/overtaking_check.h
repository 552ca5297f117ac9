// Runs the start of a schedule again with two more cuts, and checks that no frame overtakes the state that forbids it.
//
// - A studio's cameras, which are inter-coded, miss an `air off` and its `air on`. No other site may get a frame that
//   is or depends on a picture from after the confirmed `off`.
// - A site is cut off while all other sites learn that one of its viewers is revoked. That viewer may get no frame of
//   another site after the cut.
#pragma once

#include "lab/fault_search/schedule_check.h"

namespace viewcast::fault_search {

// The failure kinds are "air.overtaken" and "revocation.overtaken".
std::optional<Verdict> check_overtaking(scenario::Scenario schedule);

}  // namespace viewcast::fault_search
