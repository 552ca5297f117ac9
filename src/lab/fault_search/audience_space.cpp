#include "lab/fault_search/audience_space.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "lab/fault_search/draws.h"

namespace viewcast::fault_search {
namespace {

using scenario::Scenario;

size_t add_site(Scenario& scenario, scenario::Site site, double mbps, Random& random) {
  site.uplink_mbps = site.downlink_mbps = mbps;
  site.clock_skew_ppm = draw_rounded(random, -400, 400);
  scenario.sites.push_back(std::move(site));
  return scenario.sites.size() - 1;
}

void add_link(Scenario& scenario, std::array<size_t, 2> site_indexes, double mbps, Random& random) {
  scenario.links.push_back({site_indexes,
                            {.mbps = mbps,
                             .delay_ms = draw_rounded(random, 2, 50),
                             .jitter_ms = draw_element(random, {0.0, 1.0, 4.0}),
                             .loss_percent = draw_element(random, {0.0, 0.0, 0.02, 0.2})}});
}

// The parent of each running edge, by the edge's identity as text. It is empty for an edge without one.
std::map<std::string, std::string> list_edge_parents(const simulator::Simulation& simulation) {
  std::map<std::string, std::string> parents;
  const std::vector<scenario::Site>& sites = simulation.get_scenario().sites;
  for (size_t site_index = 0; site_index < sites.size(); ++site_index) {
    for (int index = 0; sites[site_index].is_edge() && index < sites[site_index].gateway_count; ++index) {
      if (const std::optional<EdgeStatus> status = simulation.find_edge_status(site_index, index))
        parents[fmt::format("edge {}/{}", sites[site_index].name, index)] = status->parent_name;
    }
  }
  return parents;
}

}  // namespace

void add_audience(Scenario& scenario, double link_mbps, Random& random) {
  // An edge must be able to dial its origin.
  scenario.sites.back().is_behind_nat = false;
  scenario.audience_deadline_ms = draw_element(random, {500.0, 600.0, 600.0, 1000.0});
  std::vector<size_t> origin_indexes{random.draw_index(2)};  // The first two sites have cameras.
  if (draw_boolean(random, 0.7)) {
    const size_t relay_index =
        add_site(scenario, {.name = "hub", .gateway_count = draw_element(random, {1, 2, 2})}, 4 * link_mbps, random);
    for (size_t index = 0; index < relay_index; ++index) add_link(scenario, {index, relay_index}, link_mbps, random);
    if (draw_boolean(random, 0.5)) origin_indexes.clear();
    origin_indexes.push_back(relay_index);
  }
  std::vector<size_t> edge_indexes;
  for (size_t count = draw_element<size_t>(random, {1, 2, 2}); edge_indexes.size() < count;) {
    const size_t site_index = add_site(scenario,
                                       {.name = fmt::format("e{}", edge_indexes.size()),
                                        .gateway_count = draw_element(random, {1, 2, 2, 3}),
                                        .role = scenario::SiteRole::kEdge},
                                       4 * link_mbps, random);
    const bool has_origin_links = edge_indexes.empty() || draw_boolean(random, 0.6);
    for (const size_t index : has_origin_links ? origin_indexes : std::vector<size_t>())
      add_link(scenario, {index, site_index}, 4 * link_mbps, random);
    for (const size_t index : edge_indexes) add_link(scenario, {index, site_index}, 4 * link_mbps, random);
    edge_indexes.push_back(site_index);
  }
  for (size_t count = 2 + random.draw_index(4); count > 0; --count) {
    const size_t position = random.draw_index(edge_indexes.size());
    scenario::Viewer& viewer = scenario.viewers.emplace_back(
        scenario::Viewer{.name = fmt::format("spectator{}", count), .site_index = edge_indexes[position]});
    viewer.last_hop = {.mbps = link_mbps, .delay_ms = draw_rounded(random, 2, 30), .jitter_ms = 1};
    if (edge_indexes.size() > 1 && draw_boolean(random, 0.7))
      viewer.fallback_site_indexes = {edge_indexes[1 - position]};
  }
}

std::optional<std::string> find_edge_loop(const simulator::Simulation& simulation) {
  const std::map<std::string, std::string> parents = list_edge_parents(simulation);
  for (const auto& [name, parent] : parents) {
    auto ancestor = parents.find(parent);
    for (size_t count = 0; ancestor != parents.end() && count < parents.size(); ++count) {
      if (ancestor->first == name) return fmt::format("{} is its own ancestor, through {}", name, parent);
      ancestor = parents.find(ancestor->second);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_edge_without_parent(const simulator::Simulation& simulation) {
  for (const auto& [name, parent] : list_edge_parents(simulation)) {
    if (parent.empty()) return name + " has no parent";
  }
  return std::nullopt;
}

std::optional<std::string> find_second_audience_copy(const simulator::Simulation& simulation) {
  const std::map<std::string, std::string> parents = list_edge_parents(simulation);
  for (const scenario::Site& site : simulation.get_scenario().sites) {
    for (int index = 0; site.camera_count > 0 && index < site.gateway_count; ++index) {
      const std::string name = fmt::format("gateway {}/{}", site.name, index);
      const auto count = std::ranges::count_if(parents, [&](const auto& entry) { return entry.second == name; });
      if (count > 1) return fmt::format("{} is the parent of {} edges", name, count);
    }
  }
  return std::nullopt;
}

}  // namespace viewcast::fault_search
