// Small scenarios with an audience.
#pragma once

#include "core/gateway/simulated_run.h"

namespace viewcast::edge_test {

using scenario::Scenario;

// Returns the site's index. It has a clean 200 Mbps link to each of linked_site_indexes.
inline size_t add_site(Scenario& scenario, scenario::Site site, const std::vector<size_t>& linked_site_indexes,
                       double delay_ms) {
  site.uplink_mbps = site.downlink_mbps = 200;
  scenario.sites.push_back(std::move(site));
  for (const size_t index : linked_site_indexes)
    scenario.links.push_back({{index, scenario.sites.size() - 1}, {.mbps = 200, .delay_ms = delay_ms}});
  return scenario.sites.size() - 1;
}

inline size_t add_edge_site(Scenario& scenario, std::string name, int edge_count,
                            const std::vector<size_t>& linked_site_indexes, double delay_ms = 20) {
  return add_site(scenario, {.name = std::move(name), .gateway_count = edge_count, .role = scenario::SiteRole::kEdge},
                  linked_site_indexes, delay_ms);
}

inline scenario::Viewer& add_spectator(Scenario& scenario, size_t site_index, std::vector<std::string> streams) {
  scenario::Viewer& viewer = add_viewer(scenario, site_index, std::move(streams));
  viewer.last_hop = {.mbps = 50, .delay_ms = 10};
  return viewer;
}

inline constexpr size_t kRelayIndex = 2;
inline constexpr size_t kEdgeSiteIndex = 3;

// The studios a and b with one viewer each, the relay site "hub", and the edge site "eu" below it, with six spectators.
inline Scenario make_show_scenario(int edge_count = 2) {
  Scenario scenario = scenario::make_mesh_scenario(2);
  add_site(scenario, {.name = "hub"}, {0, 1}, 20);
  add_edge_site(scenario, "eu", edge_count, {kRelayIndex});
  add_viewer(scenario, 0, {"b/0"});
  add_viewer(scenario, 1, {"a/0"});
  for (int index = 0; index < 6; ++index)
    add_spectator(scenario, kEdgeSiteIndex, {fmt::format("a/{}", index % 4), fmt::format("b/{}", index % 3)});
  return scenario;
}

class AudienceRun : public gateway_test::SimulatedRun {
 public:
  using SimulatedRun::SimulatedRun;

  // Fails the test on any violation of a promise, or on a cause that the scenario refutes.
  checker::Report finish_audience_run() {
    simulation.run_to_end();
    checker::Report report =
        checker::check_run(simulation.get_scenario(), simulation.collect_history(), {.is_network_exact = true});
    EXPECT_TRUE(report.violations.empty()) << checker::format_violations(report);
    return report;
  }

  [[nodiscard]] EdgeStatus get_edge_status(size_t site_index, int edge_index) const {
    return simulation.find_edge_status(site_index, edge_index).value();
  }

  // The last status that `viewer` got for `stream`.
  history::StreamStatus get_last_status(const std::string& viewer, const std::string& stream) {
    history::StreamStatus last;
    for (const history::ViewerEvent& event : simulation.collect_history().viewers.at(viewer)) {
      const auto* status = std::get_if<history::StreamStatus>(&event.detail);
      if (status != nullptr && status->stream == stream) last = *status;
    }
    return last;
  }
};

}  // namespace viewcast::edge_test
