#include "lab/fault_search/invariants.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "lab/fault_search/lasting_faults.h"
#include "lab/scenario/camera_timeline.h"
#include "lab/simulator/forest_snapshot.h"
#include "lab/simulator/status_names.h"

namespace viewcast::fault_search {
namespace {

using simulator::ForestSnapshot;
using simulator::Simulation;

// Frames may outlive their deadline by a cleanup interval, and a paused gateway reads a backlog at once.
constexpr double kCacheTimeMarginS = 0.5;
// A frame's buffer may be rounded up, and holds a header.
constexpr double kCacheSizeFactor = 2;

std::string format_track(const Simulation& simulation, const ForestSnapshot& snapshot, TrackId track) {
  return simulator::format_track_name(simulation.get_scenario().sites[snapshot.get_site_index(track.site)].name, track);
}

std::vector<const Gateway*> list_running_gateways(const Simulation& simulation, size_t site_index) {
  std::vector<const Gateway*> gateways;
  for (int index = 0; index < simulation.get_scenario().sites[site_index].gateway_count; ++index) {
    if (const Gateway* gateway = simulation.find_gateway(site_index, index)) gateways.push_back(gateway);
  }
  return gateways;
}

// The sites with a lasting cut between siblings and, if there is one, each site whose children are all in the result or
// have released the track. The last release of such a chain may still be in flight.
std::set<size_t> find_sites_serving_sibling_cuts(const Simulation& simulation, const ForestSnapshot& snapshot,
                                                 const ForestSnapshot::Tree& tree) {
  std::set<size_t> site_indexes;
  for (size_t site_index = 0; site_index < simulation.get_scenario().sites.size(); ++site_index) {
    if (has_lasting_sibling_cut(simulation.get_scenario(), site_index)) site_indexes.insert(site_index);
  }
  if (site_indexes.empty()) return {};
  const auto is_included = [&](SiteId site) {
    const size_t site_index = snapshot.get_site_index(site);
    const auto node = tree.find(site_index);
    return site_indexes.contains(site_index) || node == tree.end() || node->second.parent == SiteId::kNone;
  };
  for (size_t previous_size = 0; std::exchange(previous_size, site_indexes.size()) != site_indexes.size();) {
    for (const auto& [site_index, node] : tree) {
      if (!node.children.empty() && std::ranges::all_of(node.children, is_included)) site_indexes.insert(site_index);
    }
  }
  return site_indexes;
}

}  // namespace

std::optional<std::string> find_forwarding_loop(const Simulation& simulation) {
  const ForestSnapshot snapshot(simulation);
  const auto& sites = simulation.get_scenario().sites;
  for (const auto& [track, tree] : snapshot.get_trees()) {
    for (const auto& [site_index, node] : tree) {
      const std::vector<size_t> path = snapshot.trace_path(track, site_index);
      if (path.size() < 2 || path.back() != site_index) continue;
      const auto is_not_granted = [&nodes = tree, &sites](size_t child_index, size_t parent_index) {
        return std::ranges::count(nodes.at(parent_index).children, make_site_id(sites[child_index].name)) == 0;
      };
      if (std::ranges::adjacent_find(path, is_not_granted) != path.end()) continue;
      return fmt::format("{} loops through the sites with indexes {}", format_track(simulation, snapshot, track),
                         fmt::join(path, ", "));
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_unbounded_queue(const Simulation& simulation) {
  const scenario::Scenario& scenario = simulation.get_scenario();
  double byte_rate = 0;
  for (const scenario::Site& site : scenario.sites) {
    for (int index = 0; index < site.camera_count; ++index) {
      const scenario::CameraTimeline camera(scenario, format_stream_name(site, index));
      const auto largest = std::ranges::max(camera.get_entries(), {}, &scenario::CameraSettings::rate_factor);
      byte_rate += scenario.get_max_frame_size(largest.rate_factor) * scenario.stream.fps;
    }
  }
  const double max_byte_count = byte_rate * ((scenario.deadline_ms / 1000) + kCacheTimeMarginS) * kCacheSizeFactor;
  for (size_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    for (const Gateway* gateway : list_running_gateways(simulation, site_index)) {
      const uint64_t byte_count = gateway->get_transport_statistics().cache_bytes;
      if (static_cast<double>(byte_count) <= max_byte_count) continue;
      return fmt::format("a gateway of {} holds {} bytes of frames, expected at most {:.0f}",
                         scenario.sites[site_index].name, byte_count, max_byte_count);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_role_conflict(const Simulation& simulation) {
  const auto& sites = simulation.get_scenario().sites;
  for (size_t site_index = 0; site_index < sites.size(); ++site_index) {
    const auto gateways = list_running_gateways(simulation, site_index);
    const auto active_count = std::ranges::count_if(gateways, &Gateway::is_active);
    if (active_count > 1 && has_lasting_sibling_cut(simulation.get_scenario(), site_index)) continue;
    if (!gateways.empty() && active_count != 1) {
      return fmt::format("{} has {} active gateways", sites[site_index].name, active_count);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_useless_layer(const Simulation& simulation) {
  const ForestSnapshot snapshot(simulation);
  for (const auto& [track, tree] : snapshot.get_trees()) {
    for (const auto& [site_index, node] : tree) {
      if (track.layer == 0 || node.state != StreamState::kFlowing || node.parent == SiteId::kNone ||
          !node.children.empty())
        continue;
      const TreeNodeStatus* lower = snapshot.find_node(make_track_id(track.get_stream(), track.layer - 1), site_index);
      if (lower != nullptr && !is_refusal(lower->state)) continue;
      return fmt::format("{} receives {} without the layer below", simulation.get_scenario().sites[site_index].name,
                         format_track(simulation, snapshot, track));
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_leaked_subscription(const Simulation& simulation) {
  const ForestSnapshot snapshot(simulation);
  for (const auto& [track, tree] : snapshot.get_trees()) {
    const std::set<size_t> exempt_site_indexes = find_sites_serving_sibling_cuts(simulation, snapshot, tree);
    for (const auto& [site_index, node] : tree) {
      if ((node.parent == SiteId::kNone && node.children.empty()) || exempt_site_indexes.contains(site_index)) continue;
      return fmt::format("{} still has {} children and {} parent for {}",
                         simulation.get_scenario().sites[site_index].name, node.children.size(),
                         node.parent == SiteId::kNone ? "no" : "a", format_track(simulation, snapshot, track));
    }
  }
  return std::nullopt;
}

}  // namespace viewcast::fault_search
