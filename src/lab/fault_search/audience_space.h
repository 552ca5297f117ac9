// Adds an audience to a drawn space, and checks the tree of its edges.
#pragma once

#include <optional>
#include <string>

#include "core/base/random.h"
#include "lab/simulator/simulation.h"

namespace viewcast::fault_search {

// Adds one or two edge sites with spectators that have no views yet, at times below a new relay site. Their links and
// lines have link_mbps. `scenario` must have its other sites and links.
void add_audience(scenario::Scenario& scenario, double link_mbps, Random& random);

// Each returns a description of the first violation.
std::optional<std::string> find_edge_loop(const simulator::Simulation& simulation);
std::optional<std::string> find_edge_without_parent(const simulator::Simulation& simulation);
// A site with cameras that feeds more than one edge.
std::optional<std::string> find_second_audience_copy(const simulator::Simulation& simulation);

}  // namespace viewcast::fault_search
