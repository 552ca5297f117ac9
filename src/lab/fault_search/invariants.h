// Internal invariants of a running simulation, one function each. A function returns what is wrong, or nothing.
#pragma once

#include <optional>
#include <string>

#include "lab/simulator/simulation.h"

namespace viewcast::fault_search {

// At any time: no sites form a cycle in which each has granted a stream to the next, and the next takes it as parent.
std::optional<std::string> find_forwarding_loop(const simulator::Simulation& simulation);

// At any time: a gateway holds no more frames than all cameras produce within the deadline and a margin.
std::optional<std::string> find_unbounded_queue(const simulator::Simulation& simulation);

// Once faults have healed: each site with a running gateway has exactly one active gateway. A site with a
// lasting cut between one pair of its gateways may have more.
std::optional<std::string> find_role_conflict(const simulator::Simulation& simulation);

// Apart from transitions: a site that relays an upper layer to nobody receives it only with the layer below it.
std::optional<std::string> find_useless_layer(const simulator::Simulation& simulation);

// Once every view has been empty for a while: no site has a parent or a child. A site with a lasting cut between
// siblings is exempt, and so is one that serves only exempt sites: the superseded gateway keeps edges on which it sends
// nothing, and a one-way cut causes a takeover only when its session times out, which starts the lingering again.
std::optional<std::string> find_leaked_subscription(const simulator::Simulation& simulation);

}  // namespace viewcast::fault_search
