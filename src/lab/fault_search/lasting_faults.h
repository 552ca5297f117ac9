// Draws and recognizes faults that never heal.
#pragma once

#include <algorithm>

#include "core/base/random.h"
#include "lab/scenario/scenario.h"

namespace viewcast::fault_search {

// Appends one event. It names each gateway by its index, so that what survives follows from the scenario alone.
void add_lasting_fault(scenario::Scenario& scenario, double start_s, Random& random);

// Whether `event` takes down a gateway, a camera or a route for the rest of the run.
bool is_lasting_outage(const scenario::Event& event);

// Whether `is_selected` accepts the action of an event of this kind that has no end.
template <typename Kind>
bool has_endless_event(const scenario::Scenario& scenario, const auto& is_selected) {
  return std::ranges::any_of(scenario.events, [&](const scenario::Event& event) {
    const auto* action = std::get_if<Kind>(&event.action);
    return action != nullptr && !event.duration_s && is_selected(*action);
  });
}

// Whether the gateway may be down, or cut from its clients or from all other sites, for the rest of the run.
bool is_gateway_lost(const scenario::Scenario& scenario, size_t site_index, int gateway_index);

// Whether the gateway may be cut from a single gateway of another site for the rest of the run.
bool has_lasting_remote_cut(const scenario::Scenario& scenario, size_t site_index, int gateway_index);

// Whether the gateway may be cut from both a sibling and the site's cameras for the rest of the run.
bool may_lose_own_site(const scenario::Scenario& scenario, size_t site_index, int gateway_index);

// Whether the gateway may be down, or cut from at least one gateway of another site, for the rest of the run.
bool may_lose_other_site(const scenario::Scenario& scenario, size_t site_index, int gateway_index);

// Whether two gateways of the site lose each other for the rest of the run.
bool has_lasting_sibling_cut(const scenario::Scenario& scenario, size_t site_index);

}  // namespace viewcast::fault_search
