#include "core/forest/routes.h"

#include <algorithm>

#include "core/wire/time_reference.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr uint8_t kMaxHopCount = 12;
constexpr Duration kSilenceTimeout = 250ms;
// A new link counts as reachable for a round trip. Before that, its session had a standby's heartbeat every 1.2 s.
constexpr Duration kStandbySilenceTimeout = 1300ms;
// From a withdrawal's arrival until it leaves again: the next update of the topology, and the control queue.
constexpr Duration kWithdrawalHopTime = 40ms;
// Senders detect and drain a queue of their own frames within this time.
constexpr Duration kMaxStandingQueueTime = 2s;

Duration get_route_cost(const Route& route) {
  return route.delay + (kRouteDelayHysteresis * route.hop_count);
}

std::optional<CoarseNumber> get_route_price(const SiteState& site, const Route& route, const Neighbor& last_hop) {
  const auto upstream = last_hop.routes.find(route.source);
  const std::optional upstream_price = upstream == last_hop.routes.end() ? CoarseNumber() : upstream->second.price;
  if (!upstream_price || !last_hop.is_preferred || !last_hop.quote ||
      site.catalog.find_site_catalog(route.source) == nullptr)
    return std::nullopt;
  const double capacity_share = site.catalog.get_max_track_rate(route.source) / last_hop.quote->get_capacity();
  const float price =
      upstream_price->get_value() + last_hop.quote->firm_prices.get_price(capacity_share) + site.downlink.get_price();
  const float previous = route.price.value_or(CoarseNumber()).get_value();
  return route.price && std::abs(price - previous) < previous / 4 ? *route.price : CoarseNumber(price);
}

bool is_withdrawn(const SiteState& site, const Route& route) {
  if (!route.first_relay) return false;
  const Neighbor* relay = site.find_neighbor(*route.first_relay);
  if (relay == nullptr || !relay->is_preferred || relay->routes.empty()) return route.first_relay == site.config.site;
  const auto first_hop = relay->routes.find(route.source);
  return first_hop == relay->routes.end() || first_hop->second.hop_count > 1;
}

// A link that has fallen silent stays down until its next packet, also if its use and its fast heartbeats end.
bool is_link_up(const Neighbor& neighbor, TimePoint now) {
  const NeighborPath& path = neighbor.path;
  return path.last_packet_time > neighbor.silence_start_time && !is_silent(neighbor, now) &&
         neighbor.path_time - path.last_receive_time < kIdleSilenceTimeout &&
         neighbor.path_time - path.last_packet_time <= kStandbySilenceTimeout;
}

uint16_t round_delay_error(Duration error) {
  const auto error_ms = std::chrono::ceil<std::chrono::milliseconds>(error).count();
  return static_cast<uint16_t>(std::clamp<int64_t>(error_ms, 0, UINT16_MAX));
}

// The route that continues `upstream` over the link from last_hop, whose state is `neighbor`.
std::optional<Route> extend_route(const SiteState& site, const Route& upstream, SiteId last_hop,
                                  const Neighbor& neighbor) {
  const Duration delay = upstream.delay + neighbor.path.inbound_delay;
  if (upstream.source == site.config.site || upstream.hop_count >= kMaxHopCount || delay > kMaxTrackDelay ||
      is_withdrawn(site, upstream))
    return std::nullopt;
  const Duration hop_error = site.get_delay_uncertainty(last_hop);
  return Route{.source = upstream.source,
               .delay = delay,
               .hop_count = static_cast<uint8_t>(upstream.hop_count + 1),
               .first_relay =
                   upstream.source == last_hop ? std::nullopt : std::optional(upstream.first_relay.value_or(last_hop)),
               .delay_error_ms =
                   round_delay_error(upstream.get_delay_error() + (hop_error > kAsymmetryMargin ? hop_error : 0us))};
}

// Whether `route` is so close to `previous` that the neighbours need no update.
bool has_same_delay(const Route& route, const Route& previous) {
  return std::chrono::abs(previous.delay - route.delay) < kRouteDelayHysteresis;
}

// Repeats the delay of `previous`, and also its error while the least delay that it implies has moved by less than
// kRouteDelayHysteresis.
void keep_delay(Route& route, const Route& previous) {
  const Duration least_delay = route.delay - route.get_delay_error();
  const bool has_same_error =
      std::chrono::abs(previous.delay - previous.get_delay_error() - least_delay) < kRouteDelayHysteresis;
  route.delay = previous.delay;
  route.delay_error_ms = has_same_error ? previous.delay_error_ms : round_delay_error(route.delay - least_delay);
}

// Whether `route` cannot be `previous`, or an equally fast path, with another measurement of its delay.
bool is_slower(const Route& route, const Route& previous) {
  return get_route_cost(route) >= get_route_cost(previous) + kRouteDelayHysteresis &&
         (route.hop_count != previous.hop_count || route.first_relay != previous.first_relay);
}

// Whether the last hop of `entry` has fallen silent, has withdrawn the route, or has replaced it with a slower one.
bool is_broken(const SiteState& site, TimePoint now, const RouteEntry& entry) {
  const Neighbor* neighbor = site.find_neighbor(entry.last_hop);
  if (neighbor == nullptr || !is_link_up(*neighbor, now)) return true;
  if (entry.last_hop == entry.route.source) return false;
  const auto upstream = neighbor->routes.find(entry.route.source);
  if (upstream == neighbor->routes.end()) return true;
  const std::optional route = extend_route(site, upstream->second, entry.last_hop, *neighbor);
  return !route || is_slower(*route, entry.route);
}

// When the withdrawal of `route` has arrived, if its first link is already down. The last hop of a route of two hops
// receives from the source itself, so such a route cannot be the echo of another.
TimePoint get_hold_down_end_time(TimePoint now, const Route& route) {
  return route.hop_count <= 2 ? now : now + route.delay + (kWithdrawalHopTime * route.hop_count);
}

std::map<SiteId, RouteEntry> select_routes(const SiteState& site, TimePoint now) {
  std::map<SiteId, RouteEntry> entries;
  std::map<SiteId, Route> fastest_uncertain_routes;
  for (const auto& [id, neighbor] : site.neighbors) {
    const auto add_route = [&, id = id, &neighbor = neighbor](const Route& upstream) {
      const std::optional route = extend_route(site, upstream, id, neighbor);
      if (!route) return;
      const RouteEntry entry{*route, id, now, get_hold_down_end_time(now, *route)};
      RouteEntry& best = entries.try_emplace(route->source, entry).first->second;
      if (get_route_cost(*route) < get_route_cost(best.route)) best = entry;
      if (route->delay_error_ms == 0) return;
      Route& fastest = fastest_uncertain_routes.try_emplace(route->source, *route).first->second;
      if (route->delay < fastest.delay) fastest = *route;
    };
    if (!is_link_up(neighbor, now)) continue;
    add_route({.source = id});
    if (neighbor.path.is_following_sibling) continue;
    for (const auto& [source, route] : neighbor.routes) add_route(route);
  }
  for (const auto& [source, route] : fastest_uncertain_routes) {
    RouteEntry& entry = entries.at(source);
    if (route.delay < entry.route.delay) entry.min_detour_delay = route.delay - route.get_delay_error();
  }
  return entries;
}

// The value of entry.direct_route. A route of one hop cannot form a loop.
std::optional<Route> find_direct_route(const SiteState& site, TimePoint now, const RouteEntry& entry) {
  const SiteId source = entry.route.source;
  const Neighbor* neighbor = site.find_neighbor(source);
  if (entry.last_hop == source || neighbor == nullptr || !is_link_up(*neighbor, now)) return std::nullopt;
  std::optional route = extend_route(site, {.source = source}, source, *neighbor);
  if (!route) return std::nullopt;
  if (const auto known = site.routes.find(source); known != site.routes.end()) {
    const std::optional<Route>& previous = known->second.direct_route;
    if (previous && has_same_delay(*route, *previous)) keep_delay(*route, *previous);
  }
  route->price = get_route_price(site, *route, *neighbor);
  return route;
}

}  // namespace

void choose_preferred_neighbors(SiteState& site) {
  std::vector<std::pair<Duration, SiteId>> delays;
  delays.reserve(site.neighbors.size());
  for (const auto& [id, neighbor] : site.neighbors) {
    delays.emplace_back(neighbor.path.inbound_delay - (neighbor.is_preferred ? kRouteDelayHysteresis : Duration()), id);
  }
  std::ranges::sort(delays);
  site.preferred_neighbors.clear();
  site.advert_receivers.clear();
  std::vector<float> prices;
  for (const auto& [delay, id] : delays) {
    Neighbor& neighbor = site.neighbors.at(id);
    neighbor.is_preferred = site.preferred_neighbors.size() < kPreferredNeighborCount;
    neighbor.receives_routes = neighbor.requests_adverts.value_or(neighbor.is_preferred);
    neighbor.receives_adverts = neighbor.receives_routes && site.advert_receivers.size() < kMaxAdvertReceiverCount;
    if (neighbor.is_preferred) site.preferred_neighbors.push_back(id);
    if (neighbor.receives_adverts) site.advert_receivers.push_back(id);
    if (neighbor.is_preferred && neighbor.quote) prices.push_back(neighbor.quote->uplink_price.get_value());
  }
  std::ranges::sort(prices);
  site.routed_price = 0;
  for (const SiteId id : site.preferred_neighbors)
    site.routed_price += site.neighbors.at(id).routing.price / static_cast<float>(site.preferred_neighbors.size());
  site.market_price = prices.empty() ? 0 : prices[(prices.size() - 1) / 2];
}

bool update_routes(SiteState& site, TimePoint now) {
  for (auto& [id, neighbor] : site.neighbors) {
    if (!is_link_up(neighbor, now)) neighbor.silence_start_time = neighbor.path.last_packet_time;
  }
  std::map<SiteId, RouteEntry> entries = select_routes(site, now);
  for (auto& [source, entry] : entries) {
    if (const auto known = site.routes.find(source); known != site.routes.end()) {
      const RouteEntry& previous = known->second;
      if (!is_slower(entry.route, previous.route))
        entry.hold_down_end_time = std::min(entry.hold_down_end_time, previous.hold_down_end_time);
      if (has_same_delay(entry.route, previous.route)) {
        keep_delay(entry.route, previous.route);
        entry.change_time = previous.change_time;
        entry.route.price = previous.route.price;
      }
      // A queue at the only relay changes the delay of a route, but does not replace it.
      if (entry.last_hop == previous.last_hop && entry.route.hop_count == 2 && previous.route.hop_count == 2)
        entry.change_time = previous.change_time;
      if (previous.least_delay < entry.route.delay && now < previous.least_delay_time + kMaxStandingQueueTime) {
        entry.least_delay = previous.least_delay;
        entry.least_delay_time = previous.least_delay_time;
      } else {
        entry.least_delay = entry.route.delay;
      }
    }
    entry.route.price = get_route_price(site, entry.route, site.neighbors.at(entry.last_hop));
    entry.direct_route = find_direct_route(site, now, entry);
  }
  const bool has_lost_route = has_broken_route(site, now);
  site.routes = std::move(entries);
  return has_lost_route;
}

bool has_broken_route(const SiteState& site, TimePoint now) {
  return std::ranges::any_of(site.routes, [&](const auto& entry) { return is_broken(site, now, entry.second); });
}

bool has_fallen_silent(const Neighbor& neighbor, TimePoint now) {
  return neighbor.path.last_packet_time > neighbor.silence_start_time && !is_link_up(neighbor, now);
}

RoutesMessage make_routes_message(const SiteState& site, TimePoint now, SiteId receiver) {
  RoutesMessage message;
  for (const auto& [source, entry] : site.routes) {
    if (entry.last_hop != receiver && source != receiver && now >= entry.hold_down_end_time)
      message.routes.push_back(entry.route);
    if (entry.last_hop == receiver && entry.direct_route) message.routes.push_back(*entry.direct_route);
  }
  return message;
}

SiteId find_last_hop(const SiteState& site, SiteId source) {
  const auto entry = site.routes.find(source);
  return entry != site.routes.end() && site.neighbors.contains(entry->second.last_hop) ? entry->second.last_hop
                                                                                       : SiteId::kNone;
}

std::optional<Duration> get_min_delay(const SiteState& site, SiteId source, const TrackDescriptor& descriptor) {
  if (source == site.config.site) return descriptor.publish_delay;
  const auto entry = site.routes.find(source);
  if (entry == site.routes.end()) return std::nullopt;
  return descriptor.publish_delay + entry->second.route.delay;
}

Duration get_route_delay_error(const SiteState& site, SiteId source) {
  const auto entry = site.routes.find(source);
  if (entry == site.routes.end()) return 0us;
  const Route& route = entry->second.route;
  return std::max(route.get_delay_error(), route.delay - entry->second.min_detour_delay.value_or(route.delay));
}

Duration get_route_delay_increase(const SiteState& site, SiteId source) {
  const auto entry = site.routes.find(source);
  return entry == site.routes.end() ? 0us : entry->second.route.delay - entry->second.least_delay;
}

bool is_silent(const Neighbor& neighbor, TimePoint now) {
  const TimePoint first_heartbeat_time = neighbor.use_start_time + neighbor.path.get_round_trip_time();
  return std::min(now, neighbor.path_time) - std::max(neighbor.path.last_receive_time, first_heartbeat_time) >
         kSilenceTimeout;
}

}  // namespace viewcast
