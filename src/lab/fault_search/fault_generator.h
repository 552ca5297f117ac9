// Draws single faults.
#pragma once

#include "core/base/random.h"
#include "lab/scenario/scenario.h"

namespace viewcast::fault_search {

// The relative frequencies of the groups of faults, and the sizes that keep a schedule within the promises' conditions.
struct FaultMix {
  double gateway_weight = 1;  // Crashes, stops, pauses and cuts of gateways.
  double network_weight = 1;  // Partitions, and changes of links and capacities.
  double camera_weight = 1;
  double viewer_weight = 1;
  double route_weight = 0;      // One-way steps in delay, beyond the 20 ms of asymmetry that need no time reference.
  double reference_weight = 0;  // Steps of a wall clock that is a time reference.
  double min_reference_step_ms = 10;
  double earliest_start_s = 0;
  double earliest_gateway_start_s = 0;  // The same for a schedule that has a gateway fault.
  bool has_rolling_restarts = false;
  // Without references, the promises allow only 20 ms of asymmetry. A larger one is known only to the gateways that saw
  // it begin, so each site must keep one.
  bool spares_one_gateway = false;
};

// Adds one fault of a random kind to scenario.events, with the event that undoes it if it needs one. The events are
// left unsorted.
void add_random_fault(scenario::Scenario& scenario, double start_s, double duration_s, Random& random,
                      const FaultMix& mix = {});

// Restarts the gateways of one site in turn, from `start_s` on. Does nothing if every site has a single gateway.
void add_rolling_restart(scenario::Scenario& scenario, double start_s, Random& random);

// A ranking of 1 to 4 distinct streams.
std::vector<std::string> draw_ranking(const scenario::Scenario& scenario, Random& random);

}  // namespace viewcast::fault_search
