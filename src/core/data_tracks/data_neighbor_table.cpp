#include "core/data_tracks/data_neighbor_table.h"

#include <algorithm>
#include <ranges>

#include "core/session/session_table.h"

namespace viewcast {
namespace {

// The gateway at the other end of a new link has sent its current state by then.
constexpr Duration kPredecessorTimeout = 2s;

DataRouteMap make_route_map(std::span<const DataRoute> routes) {
  DataRouteMap map;
  for (const DataRoute& route : routes) map.emplace(route.descriptor.get_id(), route);
  return map;
}

}  // namespace

bool DataNeighborTable::receive_catalog(PeerId peer, ByteSpan bytes) {
  std::optional<DataCatalog> catalog = parse_data_catalog(bytes);
  if (!catalog) return false;
  remote_gateways_[peer].routes = make_route_map(catalog->routes);
  remote_gateways_[peer].ended_routes = make_route_map(catalog->ended_routes);
  return true;
}

bool DataNeighborTable::receive_subscriptions(PeerId peer, ByteSpan bytes) {
  auto message = decode_message<DataSubscriptions>(bytes);
  if (!message || message->tracks.size() + message->backup_tracks.size() > kMaxDataTrackCount) return false;
  if (!has_valid_names(message->tracks) || !has_valid_names(message->backup_tracks)) return false;
  if (message->dual_route_tracks.size() > kMaxDataTrackCount || !has_valid_names(message->dual_route_tracks))
    return false;
  remote_gateways_[peer].subscriptions = std::move(message);
  return true;
}

DataNeighborTable::SiteSessions DataNeighborTable::update_sessions(TimePoint now) {
  SiteSessions sessions;
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.kind != PeerKind::kRemoteGateway) continue;
    sessions[entry.site].push_back(peer);
    if (peer != neighbors_.get_link_peer(entry.site)) remote_gateways_[peer].unlinked_time = now;
  }
  return sessions;
}

std::vector<DataNeighbor> DataNeighborTable::list_neighbors(TimePoint now, const SiteSessions& sessions) const {
  std::vector<DataNeighbor> neighbors;
  for (const auto& [site, peers] : sessions) {
    const PeerId link_peer = neighbors_.get_link_peer(site);
    if (link_peer == PeerId::kNone) continue;
    const PathStatus path = context_.transport.get_path_status(link_peer);
    DataNeighbor neighbor{.site = site,
                          .inbound_delay = path.inbound_delay,
                          .loss_ratio = path.loss_ratio,
                          .mean_loss_burst_length = path.seed.mean_loss_burst_length,
                          .rate_limit = sender_.get_rate_limit(site)};
    for (const PeerId peer : peers) {
      const auto entry = remote_gateways_.find(peer);
      const bool is_link = peer == link_peer;
      if (entry == remote_gateways_.end()) continue;
      if (!is_link && now > context_.transport.get_last_receive_time(peer) + kPredecessorTimeout) continue;
      const auto& [routes, ended_routes, subscriptions, sent_topics, unlinked_time] = entry->second;
      if (is_link) neighbor.is_link_new = now < unlinked_time + kPredecessorTimeout;
      if (routes && (is_link || neighbor.routes == nullptr)) {
        neighbor.routes = &*routes;
        neighbor.ended_routes = &ended_routes;
      }
      if (subscriptions && (is_link || neighbor.subscriptions == nullptr)) neighbor.subscriptions = &*subscriptions;
    }
    neighbors.push_back(neighbor);
  }
  return neighbors;
}

std::map<SiteId, std::string> DataNeighborTable::list_unreachable_sites(const DataRouter& router) const {
  std::map<SiteId, std::string> names;
  const auto add_site = [&](const std::string& name) {
    const SiteId site = make_site_id(name);
    if (is_valid_name(name) && site != context_.site && neighbors_.get_link_peer(site) == PeerId::kNone &&
        context_.forest->get_route_delay(site) == 0us)
      names.emplace(site, name);
  };
  const auto has_known_site = [this](const SocketAddress& address) {
    const SessionTable& sessions = context_.transport.get_session_table();
    const DialStatus status = sessions.get_dial_status(address);
    return status == DialStatus::kConnected || status == DialStatus::kOwnAddress ||
           directory_.get_entries().contains(sessions.get_dialed_site(address)) ||
           std::ranges::any_of(std::views::values(directory_.get_entries()), [&](const SiteDirectory::Entry& entry) {
             return std::ranges::count(entry.record.addresses, address) > 0;
           });
  };
  for (const SiteDirectory::Entry& entry : std::views::values(directory_.get_entries())) {
    if (!entry.record.has_left) add_site(entry.record.layout.site_name);
  }
  const std::vector<std::string>& listed_names = context_.config.site_names;
  for (const std::string& name : listed_names) {
    if (!directory_.get_entries().contains(make_site_id(name))) add_site(name);
  }
  for (const PeerSiteConfig& peer : context_.config.peers) {
    if (!directory_.get_entries().contains(make_site_id(peer.site_name))) add_site(peer.site_name);
    if (listed_names.empty() && peer.site_name.empty() && !peer.is_sibling &&
        std::ranges::none_of(peer.addresses, has_known_site))
      names.emplace(SiteId::kNone, "");
  }
  for (const DataTrackId& track : std::views::keys(router.get_selections())) names.erase(track.site);
  return names;
}

std::vector<AbsentSite> DataNeighborTable::list_absent_sites(
    const std::map<SiteId, std::string>& unreachable_sites) const {
  const GatewayConfig& config = context_.config;
  const auto is_relay = [&](SiteId site) {
    return std::ranges::count(config.relay_site_names, site, make_site_id) > 0;
  };
  std::vector<AbsentSite> sites;
  for (const auto& [site, entry] : directory_.get_entries()) {
    const bool is_listed = config.site_names.empty() || std::ranges::count(config.site_names, site, make_site_id) > 0;
    if (entry.record.has_left && !entry.is_removed && is_listed && site != context_.site)
      sites.push_back({.site_name = entry.record.layout.site_name, .has_stopped = true, .is_relay = is_relay(site)});
  }
  for (const auto& [site, name] : unreachable_sites) {
    if (is_relay(site)) sites.push_back({.site_name = name, .is_relay = true});
  }
  return sites;
}

void DataNeighborTable::send_state(TimePoint now, std::span<const PeerId> peers, Topic topic, ByteSpan value,
                                   bool is_empty) {
  for (const PeerId peer : peers) {
    std::set<Topic>& sent_topics = remote_gateways_[peer].sent_topics;
    if (!is_empty) sent_topics.insert(topic);
    if (sent_topics.contains(topic)) {
      context_.transport.set_state(now, peer, topic, value, /*is_urgent=*/topic == Topic::kDataSubscriptions);
    }
  }
}

}  // namespace viewcast
