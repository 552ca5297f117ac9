#include "lab/checker/path_delays.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "lab/checker/fault_schedule.h"

namespace viewcast::checker {
namespace {

using namespace scenario;

constexpr double kNoPath = std::numeric_limits<double>::infinity();

// By source and destination.
std::map<std::array<size_t, 2>, LinkSettings> get_link_settings(const Scenario& scenario, Duration time) {
  std::map<std::array<size_t, 2>, LinkSettings> links;
  for (const auto& [sites, settings] : scenario.links) links[sites] = links[{sites[1], sites[0]}] = settings;
  for (const Event& event : scenario.events) {
    const auto* action = std::get_if<SetLink>(&event.action);
    if (action == nullptr || event.get_start_time() > time) continue;
    action->change.apply_to(links[action->site_indexes]);
    if (!action->is_one_way) action->change.apply_to(links[{action->site_indexes[1], action->site_indexes[0]}]);
  }
  return links;
}

void apply_outages(const Scenario& scenario, Duration time, std::vector<std::vector<double>>& delays_ms) {
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    const auto* partition = std::get_if<Partition>(&scenario.events[index].action);
    if (partition == nullptr || !get_event_interval(scenario, index).contains(time)) continue;
    for (const size_t first : partition->sides[0]) {
      for (const size_t second : partition->sides[1]) {
        delays_ms[second][first] = kNoPath;
        if (!partition->is_one_way) delays_ms[first][second] = kNoPath;
      }
    }
  }
  for (size_t site = 0; site < delays_ms.size(); ++site) {
    if (!is_site_down(scenario, site, time)) continue;
    for (size_t peer = 0; peer < delays_ms.size(); ++peer) delays_ms[site][peer] = delays_ms[peer][site] = kNoPath;
  }
}

}  // namespace

PathDelays::PathDelays(const Scenario& scenario, Outages outages) : scenario_(scenario), outages_(outages) {
  epochs_.try_emplace(Duration::min());
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    const Action& action = scenario.events[index].action;
    const bool is_outage = std::holds_alternative<Partition>(action) || std::holds_alternative<GatewayFault>(action);
    if (is_outage ? outages == Outages::kIgnored : !std::holds_alternative<SetLink>(action)) continue;
    const Interval interval = get_event_interval(scenario, index);
    for (const Duration time : {interval.start, interval.end}) epochs_.try_emplace(time);
  }
}

PathDelays::Matrix PathDelays::compute_link_delays_ms(Duration time) const {
  Matrix delays_ms(scenario_.sites.size(), std::vector(scenario_.sites.size(), kNoPath));
  for (size_t site = 0; site < delays_ms.size(); ++site) delays_ms[site][site] = 0;
  for (const auto& [sites, settings] : get_link_settings(scenario_, time)) {
    const bool is_up = settings.mbps > 0 && settings.loss_percent < 100;
    // No frame leaves an edge toward a gateway.
    if (scenario_.sites[sites[0]].is_edge() && !scenario_.sites[sites[1]].is_edge()) continue;
    if (is_up || outages_ == Outages::kIgnored) delays_ms[sites[1]][sites[0]] = settings.delay_ms;
  }
  if (outages_ == Outages::kApplied) apply_outages(scenario_, time, delays_ms);
  return delays_ms;
}

const std::vector<double>& PathDelays::compute_delays_ms(size_t destination, Duration time) {
  Epoch& epoch = std::prev(epochs_.upper_bound(time))->second;
  if (epoch.link_delays_ms.empty()) epoch.link_delays_ms = compute_link_delays_ms(time);
  const auto [entry, is_new] = epoch.path_delays_ms.try_emplace(destination, epoch.link_delays_ms[destination]);
  std::vector<double>& delays_ms = entry->second;
  // Bellman-Ford: in a mesh it ends after a few rounds.
  for (bool has_changed = is_new; std::exchange(has_changed, false);) {
    for (size_t relay = 0; relay < delays_ms.size(); ++relay) {
      for (size_t source = 0; source < delays_ms.size(); ++source) {
        const double delay_ms = epoch.link_delays_ms[relay][source] + delays_ms[relay];
        has_changed = has_changed || delay_ms < delays_ms[source];
        delays_ms[source] = std::min(delays_ms[source], delay_ms);
      }
    }
  }
  return delays_ms;
}

double PathDelays::compute_max_delay_ms(size_t source, size_t destination, Duration start_time, Duration end_time) {
  double delay_ms = 0;
  for (auto epoch = std::prev(epochs_.upper_bound(start_time)); epoch != epochs_.upper_bound(end_time); ++epoch)
    delay_ms = std::max(delay_ms, compute_delays_ms(destination, epoch->first)[source]);
  return delay_ms;
}

}  // namespace viewcast::checker
