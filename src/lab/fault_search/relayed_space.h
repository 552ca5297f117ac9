// Draws a space whose studios meet through one or two relays, which have no cameras. A studio may only dial out, and
// the direct link between two studios may be missing, late or thin. A few spaces exceed a size at which gateways change
// their behaviour: 17 sites, or 28 dial-out sites at one relay.
#pragma once

#include "core/base/random.h"
#include "lab/scenario/scenario.h"

namespace viewcast::fault_search {

// Adds sites, links and viewers without rankings. `scenario` must have its stream settings and its deadline.
void add_relayed_space(scenario::Scenario& scenario, Random& random);

}  // namespace viewcast::fault_search
