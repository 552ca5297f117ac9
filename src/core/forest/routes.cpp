#include "core/forest/routes.h"

#include <algorithm>

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kDelayHysteresis = 8ms;  // Also what each hop counts.
constexpr uint8_t kMaxHopCount = 12;
constexpr Duration kSilenceTimeout = 250ms;
constexpr Duration kIdleSilenceTimeout = 1100ms;  // An idle link has a heartbeat every second.

Duration get_route_cost(const Route& route) {
  return route.delay + (kDelayHysteresis * route.hop_count);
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

bool is_link_up(const Neighbor& neighbor, TimePoint now) {
  return !is_silent(neighbor, now) && neighbor.path_time - neighbor.path.last_receive_time <= kIdleSilenceTimeout;
}

}  // namespace

void choose_preferred_neighbors(SiteState& site) {
  std::vector<std::pair<Duration, SiteId>> delays;
  delays.reserve(site.neighbors.size());
  for (const auto& [id, neighbor] : site.neighbors) {
    delays.emplace_back(neighbor.path.inbound_delay - (neighbor.is_preferred ? kDelayHysteresis : Duration()), id);
  }
  std::ranges::sort(delays);
  site.preferred_neighbors.clear();
  site.advert_receivers.clear();
  std::vector<float> prices;
  for (const auto& [delay, id] : delays) {
    Neighbor& neighbor = site.neighbors.at(id);
    neighbor.is_preferred = site.preferred_neighbors.size() < kPreferredNeighborCount;
    neighbor.receives_adverts = neighbor.requests_adverts.value_or(neighbor.is_preferred) &&
                                site.advert_receivers.size() < kMaxAdvertReceiverCount;
    if (neighbor.is_preferred) site.preferred_neighbors.push_back(id);
    if (neighbor.receives_adverts) site.advert_receivers.push_back(id);
    if (neighbor.is_preferred && neighbor.quote) prices.push_back(neighbor.quote->uplink_price.get_value());
  }
  std::ranges::sort(prices);
  site.market_price = prices.empty() ? 0 : prices[(prices.size() - 1) / 2];
}

bool update_routes(SiteState& site, TimePoint now) {
  std::map<SiteId, RouteEntry> entries;
  const auto add_route = [&](const Route& route, SiteId last_hop) {
    if (route.source == site.config.site || route.hop_count > kMaxHopCount || route.delay > kMaxTrackDelay) return;
    const auto [entry, is_new] = entries.try_emplace(route.source, RouteEntry{route, last_hop, now});
    if (!is_new && get_route_cost(route) < get_route_cost(entry->second.route)) entry->second = {route, last_hop, now};
  };
  for (const auto& [id, neighbor] : site.neighbors) {
    if (!is_link_up(neighbor, now)) continue;
    add_route({id, neighbor.path.inbound_delay, 1}, id);
    for (const auto& [source, route] : neighbor.routes) {
      const auto hop_count = static_cast<uint8_t>(std::min(route.hop_count, kMaxHopCount) + 1);
      if (!is_withdrawn(site, route))
        add_route({source, route.delay + neighbor.path.inbound_delay, hop_count, route.first_relay.value_or(id)}, id);
    }
  }
  for (auto& [source, entry] : entries) {
    const auto previous = site.routes.find(source);
    if (previous != site.routes.end() &&
        std::chrono::abs(previous->second.route.delay - entry.route.delay) < kDelayHysteresis) {
      entry.route.delay = previous->second.route.delay;
      entry.change_time = previous->second.change_time;
      entry.route.price = previous->second.route.price;
    }
    entry.route.price = get_route_price(site, entry.route, site.neighbors.at(entry.last_hop));
  }
  const bool has_lost_route = std::ranges::any_of(site.routes, [&](const auto& previous) {
    const auto& [source, entry] = previous;
    const Neighbor* neighbor = site.find_neighbor(source);
    return !entries.contains(source) ||
           (entry.last_hop == source && (neighbor == nullptr || !is_link_up(*neighbor, now)));
  });
  site.routes = std::move(entries);
  return has_lost_route;
}

RoutesMessage make_routes_message(const SiteState& site, SiteId receiver) {
  RoutesMessage message;
  for (const auto& [source, entry] : site.routes) {
    if (entry.last_hop != receiver && source != receiver) message.routes.push_back(entry.route);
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

bool is_silent(const Neighbor& neighbor, TimePoint now) {
  const TimePoint first_heartbeat_time = neighbor.use_start_time + neighbor.path.get_round_trip_time();
  return std::min(now, neighbor.path_time) - std::max(neighbor.path.last_receive_time, first_heartbeat_time) >
         kSilenceTimeout;
}

}  // namespace viewcast
