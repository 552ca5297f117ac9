#include "core/data_tracks/data_router.h"

#include <algorithm>
#include <functional>

namespace viewcast {
namespace {

// What a relay adds: its turn, and the jitter of one more link.
constexpr Duration kRelayDelay = 1ms;
// A smaller difference between two delays is measurement noise, and changes neither a parent nor an advertisement.
constexpr Duration kDelayHysteresis = 2ms;

Duration apply_hysteresis(Duration delay, Duration previous_delay) {
  return std::chrono::abs(delay - previous_delay) < kDelayHysteresis ? previous_delay : delay;
}

}  // namespace

Duration get_min_age(const DataRoute& route) {
  const EndedDataEpoch* epoch = route.merged_epoch ? &route.merged_epoch->epoch : nullptr;
  if (!route.ended_epochs.empty()) epoch = &route.ended_epochs.back();
  return epoch != nullptr && epoch->descriptor.epoch == route.descriptor.epoch ? epoch->min_age.value_or(0us) : 0us;
}

void DataRouter::select_routes(std::span<const DataRoute> local_routes, std::span<const DataNeighbor> neighbors,
                               Duration deadline) {
  Selections selections;
  for (const DataRoute& route : local_routes) selections[route.descriptor.get_id()].route = route;
  for (auto& [track, candidates] : list_candidates(neighbors, deadline)) {
    const Selection& previous = selections_[track];
    if (std::ranges::all_of(candidates, [](const Candidate& candidate) {
          return candidate.is_indirect || candidate.state != DataTrackState::kAvailable;
        })) {
      // An indirect route that already carries the track stays until its parent advertises it as the fastest.
      const SiteId incumbent = previous.is_indirect ? previous.parent : previous.backup_parent;
      std::erase_if(candidates, [incumbent](const Candidate& candidate) {
        return candidate.is_indirect && candidate.parent != incumbent;
      });
      if (candidates.empty()) continue;
    }
    selections[track] = select_route(std::move(candidates), previous);
  }
  const auto get_removal_rank = [](const Selections::value_type& entry) {
    return std::make_tuple(get_min_age(entry.second.route), entry.second.parent != SiteId::kNone,
                           std::cref(entry.first));
  };
  while (selections.size() > kMaxDataTrackCount)
    selections.erase(std::ranges::max_element(selections, {}, get_removal_rank));
  selections_ = std::move(selections);
}

std::map<DataTrackId, std::vector<DataRouter::Candidate>> DataRouter::list_candidates(
    std::span<const DataNeighbor> neighbors, Duration deadline) const {
  std::map<DataTrackId, std::vector<Candidate>> candidates;
  std::map<SiteId, const DataRouteMap*> advertised_routes;
  for (const DataNeighbor& neighbor : neighbors) {
    if (neighbor.routes != nullptr && !neighbor.is_link_new) advertised_routes[neighbor.site] = neighbor.routes;
  }
  // A relay's route is outdated once the source itself has withdrawn the track.
  const auto is_withdrawn = [&](const DataTrackId& track) {
    const auto source = advertised_routes.find(track.site);
    if (source == advertised_routes.end()) return false;
    const auto route = source->second->find(track);
    return route == source->second->end() || route->second.state == DataTrackState::kOffAir;
  };
  for (const DataNeighbor& neighbor : neighbors) {
    if (neighbor.routes == nullptr) continue;
    for (const auto& [track, route] : *neighbor.routes) {
      const bool is_relay = neighbor.site != track.site;
      if (track.site == site_ || (is_relay && is_withdrawn(track))) continue;
      for (const bool is_indirect : {false, true}) {
        Candidate candidate{.parent = neighbor.site, .route = &route, .is_indirect = is_indirect};
        const std::vector<SiteId>& path = candidate.get_path();
        if (is_indirect && path.empty()) continue;
        if (path.size() == kMaxDataHopCount || std::ranges::count(path, site_) > 0) continue;
        const Duration hop_delay = neighbor.inbound_delay + (is_relay ? kRelayDelay : 0ms);
        candidate.delay =
            std::clamp<Duration>((is_indirect ? route.backup_delay : route.delay) + hop_delay, 0ms, kMaxClockError);
        candidate.state =
            candidate.delay < deadline ? route.state : std::max(route.state, DataTrackState::kUnreachable);
        candidates[track].push_back(candidate);
      }
    }
  }
  return candidates;
}

DataRouter::Candidate DataRouter::find_best_candidate(std::span<const Candidate> candidates, SiteId incumbent) {
  return std::ranges::min(candidates, {}, [incumbent](const Candidate& candidate) {
    return std::tuple(candidate.state, candidate.is_indirect,
                      candidate.delay - (candidate.parent == incumbent ? kDelayHysteresis : 0ms));
  });
}

DataRouter::Selection DataRouter::select_route(std::vector<Candidate> candidates, const Selection& previous) {
  const Candidate best = find_best_candidate(candidates, previous.parent);
  Selection selection{.route = {best.route->descriptor, best.state, best.delay, best.get_path()},
                      .parent = best.parent,
                      .is_indirect = best.is_indirect};
  DataRoute& route = selection.route;
  route.ended_epochs = best.route->ended_epochs;
  route.merged_epoch = best.route->merged_epoch;
  route.path.push_back(best.parent);
  if (route.path == previous.route.path) route.delay = apply_hysteresis(route.delay, previous.route.delay);
  select_backup_route(std::move(candidates), previous, selection);
  return selection;
}

void DataRouter::select_backup_route(std::vector<Candidate> candidates, const Selection& previous,
                                     Selection& selection) {
  DataRoute& route = selection.route;
  const auto is_relay = [&route](SiteId site) {
    return std::ranges::count(std::span(route.path).subspan(1), site) > 0;
  };
  const auto is_through_parent = [&selection](const Candidate& candidate) {
    return candidate.parent == selection.parent;
  };
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return candidate.state != DataTrackState::kAvailable || std::ranges::any_of(candidate.get_path(), is_relay) ||
           (is_through_parent(candidate) ? !candidate.is_indirect : is_relay(candidate.parent));
  });
  if (candidates.empty()) return;
  // The parent's own backup route covers every failure but the parent's, so it is the last resort.
  if (candidates.size() > 1) std::erase_if(candidates, is_through_parent);
  const Candidate best = find_best_candidate(candidates, previous.backup_parent);
  selection.backup_parent = best.parent;
  selection.is_backup_indirect = best.is_indirect;
  route.backup_delay = apply_hysteresis(best.delay, previous.route.backup_delay);
  if (best.is_indirect) return;
  route.backup_path = best.get_path();
  route.backup_path.push_back(best.parent);
}

}  // namespace viewcast
