#include "lab/planner/upgrades.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "core/gateway_context/gateway_status.h"

namespace viewcast::planner {
namespace {

// From a studio to a data centre in its city.
constexpr double kRelayDelayMs = 2;

std::vector<size_t> find_sites(const scenario::Scenario& scenario, std::string_view option,
                               const std::vector<std::string>& names) {
  std::vector<size_t> site_indexes;
  for (const std::string& name : names) {
    const std::optional<size_t> site_index = scenario.find_site(name);
    if (!site_index) throw InputError(fmt::format("{} names \"{}\", but the space has no such site", option, name));
    if (std::ranges::count(site_indexes, *site_index) == 0) site_indexes.push_back(*site_index);
  }
  return site_indexes;
}

// The sum of both directions' delays, after the events at time 0.
double get_initial_round_trip_ms(const scenario::Scenario& scenario, const scenario::Link& link) {
  std::array directions{link.settings, link.settings};
  for (const scenario::Event& event : scenario.events) {
    const auto* change = std::get_if<scenario::SetLink>(&event.action);
    if (event.time_s > 0 || change == nullptr || !std::ranges::is_permutation(change->site_indexes, link.site_indexes))
      continue;
    for (const size_t index : {0, 1}) {
      if (!change->is_one_way || change->site_indexes[0] == link.site_indexes.at(index))
        change->change.apply_to(directions.at(index));
    }
  }
  return directions[0].delay_ms + directions[1].delay_ms;
}

// Of the sites with the most links, the one with the least total delay.
size_t find_central_site(const scenario::Scenario& scenario) {
  std::vector<std::pair<int, double>> costs(scenario.sites.size());
  for (const scenario::Link& link : scenario.links) {
    const double round_trip_ms = get_initial_round_trip_ms(scenario, link);
    for (const size_t site_index : link.site_indexes) {
      --costs[site_index].first;
      costs[site_index].second += round_trip_ms;
    }
  }
  return std::ranges::min_element(costs) - costs.begin();
}

// A line that is faster than the operator's limit gains nothing by itself.
std::string describe_upgrade(const scenario::Site& site, const UpgradeOptions& options) {
  const double uplink_mbps = site.uplink_mbps + options.added_mbps;
  std::string text =
      fmt::format("upgrade {} from {:.5g}/{:.5g} to {:.5g}/{:.5g} Mbps up/down", site.name, site.uplink_mbps,
                  site.downlink_mbps, uplink_mbps, site.downlink_mbps + options.added_mbps);
  const auto limit = options.uplink_limits_mbps.find(site.name);
  if (limit == options.uplink_limits_mbps.end() || limit->second >= uplink_mbps) return text;
  if (!is_at_uplink_limit(BitRate::from_mbps(site.uplink_mbps), BitRate::from_mbps(limit->second)))
    return fmt::format("{}, and raise its uplink_limit_mbps of {:g}", text, limit->second);
  return fmt::format("raise uplink_limit_mbps of {} from {:g} to {:.0f}, on a line of {:.0f}/{:.0f} Mbps up/down",
                     site.name, limit->second, uplink_mbps, uplink_mbps, site.downlink_mbps + options.added_mbps);
}

Upgrade upgrade_site(scenario::Scenario scenario, size_t site_index, const UpgradeOptions& options) {
  const double added_mbps = options.added_mbps;
  scenario::Site site = scenario.sites[site_index];  // Before the upgrade, after the events at time 0.
  scenario.sites[site_index].uplink_mbps += added_mbps;
  scenario.sites[site_index].downlink_mbps += added_mbps;
  for (scenario::Event& event : scenario.events) {
    auto* change = std::get_if<scenario::SetSite>(&event.action);
    if (change == nullptr || change->site_index != site_index) continue;
    if (event.time_s == 0) {
      site.uplink_mbps = change->uplink_mbps.value_or(site.uplink_mbps);
      site.downlink_mbps = change->downlink_mbps.value_or(site.downlink_mbps);
    }
    if (change->uplink_mbps) *change->uplink_mbps += added_mbps;
    if (change->downlink_mbps) *change->downlink_mbps += added_mbps;
  }
  return {"upgrade", site.name, describe_upgrade(site, options), std::move(scenario)};
}

// The relay reaches other sites over routes like those of the site near it. Every event that changes or cuts those
// routes therefore does the same to the relay's.
Upgrade add_relay(scenario::Scenario scenario, size_t site_index, double mbps) {
  const scenario::Site site = scenario.sites[site_index];
  const size_t relay_index = scenario.sites.size();
  std::string name = "relay";
  for (int number = 2; std::ranges::any_of(
           scenario.sites, [&](const scenario::Site& other) { return make_site_id(other.name) == make_site_id(name); });
       ++number)
    name = fmt::format("relay-{}", number);
  scenario.sites.push_back(
      {.name = name, .uplink_mbps = mbps, .downlink_mbps = mbps, .wall_clock_error_ms = site.wall_clock_error_ms});
  for (scenario::Link link : std::vector(scenario.links)) {
    if (std::ranges::count(link.site_indexes, site_index) == 0) continue;
    std::ranges::replace(link.site_indexes, site_index, relay_index);
    scenario.links.push_back(link);
  }
  scenario.links.push_back({{site_index, relay_index}, {.mbps = mbps, .delay_ms = kRelayDelayMs}});
  for (scenario::Event event : std::exchange(scenario.events, {})) {
    auto* change = std::get_if<scenario::SetLink>(&event.action);
    if (change != nullptr && std::ranges::count(change->site_indexes, site_index) > 0) {
      scenario.events.push_back(event);
      std::ranges::replace(change->site_indexes, site_index, relay_index);
    }
    auto* partition = std::get_if<scenario::Partition>(&scenario.events.emplace_back(std::move(event)).action);
    if (partition == nullptr) continue;
    for (std::vector<size_t>& side : partition->sides) {
      if (std::ranges::count(side, site_index) > 0) side.push_back(relay_index);
    }
  }
  return {"relay", site.name, fmt::format("add a relay of {:g} Mbps near {}", mbps, site.name), std::move(scenario)};
}

}  // namespace

std::vector<Upgrade> list_upgrades(const scenario::Scenario& scenario, const UpgradeOptions& options) {
  const std::vector<size_t> site_indexes = find_sites(scenario, "--sites", options.site_names);
  std::vector<size_t> relay_site_indexes = find_sites(scenario, "--relay-near", options.relay_site_names);
  if (relay_site_indexes.empty()) relay_site_indexes.push_back(find_central_site(scenario));
  std::vector<Upgrade> upgrades;
  for (size_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    if (site_indexes.empty() || std::ranges::count(site_indexes, site_index) > 0)
      upgrades.push_back(upgrade_site(scenario, site_index, options));
  }
  for (const size_t site_index : relay_site_indexes)
    upgrades.push_back(add_relay(scenario, site_index, options.relay_mbps));
  return upgrades;
}

}  // namespace viewcast::planner
