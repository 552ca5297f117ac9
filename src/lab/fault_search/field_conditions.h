// Draws the standing conditions of a schedule: layers, rigs, stream rates, viewer options, access lines, time
// references and asymmetric routes. References and routes limit which faults the promises survive, so they select the
// fault mix.
#pragma once

#include "lab/fault_search/fault_generator.h"

namespace viewcast::fault_search {

struct FieldConditions {
  std::vector<scenario::Event> initial_events;  // All at time 0.
  FaultMix fault_mix;
};

// `scenario` must have its sites, links and viewers.
FieldConditions add_field_conditions(scenario::Scenario& scenario, Random& random);

// Only conditions under which every stream with a timely path can enter an instant: layers, viewer options and fine
// references on symmetric routes.
void add_synchronized_conditions(scenario::Scenario& scenario, Random& random);

// Whether every site has a reference with which the promises hold at any asymmetry.
bool has_fine_references(const scenario::Scenario& scenario);

}  // namespace viewcast::fault_search
