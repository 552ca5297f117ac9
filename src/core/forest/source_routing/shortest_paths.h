// Dijkstra's algorithm on the links of a small space.
#pragma once

#include <limits>

#include "core/forest/source_routing/site_tree.h"
#include "core/forest/source_routing/space_load.h"

namespace viewcast {

inline constexpr float kUnreachableCost = std::numeric_limits<float>::infinity();

struct ShortestPaths {
  SiteTree tree;
  PerSite<float> costs{};  // kUnreachableCost for a site outside `tree`.
};

// get_cost(sender, receiver) is not negative, and kUnreachableCost for a link that must not be used.
ShortestPaths find_shortest_paths(const SpaceLoad& load, SiteIndex root, const auto& get_cost) {
  ShortestPaths paths{SiteTree(root)};
  paths.costs.fill(kUnreachableCost);
  paths.costs[root] = 0;
  PerSite<bool> is_visited{};
  for (SiteIndex next = root; !is_visited[next];) {
    const SiteIndex sender = next;
    is_visited[sender] = true;
    float next_cost = kUnreachableCost;
    for (SiteIndex site = 0; site < load.get_site_count(); ++site) {
      if (is_visited[site]) continue;
      const float cost = load.has_link(sender, site) ? paths.costs[sender] + get_cost(sender, site) : kUnreachableCost;
      if (cost < paths.costs[site]) {
        paths.costs[site] = cost;
        paths.tree.set_parent(site, sender);
      }
      if (paths.costs[site] < next_cost) {
        next = site;
        next_cost = paths.costs[site];
      }
    }
  }
  return paths;
}

}  // namespace viewcast
