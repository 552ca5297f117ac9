#include "core/data_tracks/data_track_service.h"

#include <algorithm>
#include <ranges>

#include "core/privacy/access_control.h"
#include "core/session/session_table.h"

namespace viewcast {
namespace {

// Updates follow new state after the first interval, and links, delays and timeouts after the second.
constexpr Duration kMinUpdateInterval = 20ms;
constexpr Duration kMaxUpdateInterval = 100ms;
// The gateway at the other end of a new link has sent its current state by then.
constexpr Duration kPredecessorTimeout = 2s;
constexpr Duration kMaxCaptureLead = 100ms;
// Between a late packet that is forwarded and the capture of the last forwarded one, whether late or not.
constexpr Duration kLateSampleInterval = 250ms;
// The downlink's estimate rises by this ratio whenever the line is not full, without a measurement.
constexpr double kMaxDownlinkOverestimate = 4.0 / 3;
// A longer run of lost packets is an outage, and no sign of a full downlink.
constexpr uint64_t kMaxOverflowPacketCount = 8;
constexpr size_t kMaxEpochCount = 4 * kMaxDataTrackCount;

bool has_valid_names(std::span<const DataTrackId> tracks) {
  return std::ranges::all_of(tracks, is_valid_name, &DataTrackId::name);
}

bool is_valid_pattern(const DataTrackId& pattern) {
  return pattern.name == kDataWildcard || is_valid_name(pattern.name);
}

DataRouteMap make_route_map(std::span<const DataRoute> routes) {
  DataRouteMap map;
  for (const DataRoute& route : routes) map.emplace(route.descriptor.get_id(), route);
  return map;
}

uint8_t count_preceding_packets(const ReplayWindow& window, uint64_t packet_number) {
  uint8_t count = 0;
  while (count < UINT8_MAX && count < packet_number && !window.is_acceptable(packet_number - count - 1)) ++count;
  return count;
}

}  // namespace

DataTrackService::DataTrackService(GatewayContext& context, const NeighborTable& neighbors,
                                   const SiteDirectory& directory, PageTracks::PacketStamper stamp_packet,
                                   uint64_t seed)
    : context_(context),
      neighbors_(neighbors),
      directory_(directory),
      publishers_(context),
      page_tracks_(context, std::move(stamp_packet), seed),
      commands_(context),
      epoch_table_(context),
      router_(context.site),
      ended_router_(context.site),
      sender_(context, allocator_),
      repairs_(context, neighbors, publishers_, page_tracks_, epoch_table_, router_, ended_router_, sender_),
      dancers_(context) {}

void DataTrackService::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  if (topic == Topic::kLayoutRequest) return dancers_.receive_layout_request(peer, bytes);
  is_in_use_ = true;
  if (topic == Topic::kDataRepairRequest) return repairs_.receive_request(now, peer, bytes);
  if (topic == Topic::kDataRepair) return repairs_.receive_repair(now, peer, bytes);
  if (topic == Topic::kDataReplica) {
    if (!receive_replica(now, peer, bytes)) ++context_.rejections.malformed_message_count;
  } else if (topic != Topic::kDataPacket) {
    has_new_state_ = true;
    if (!receive_state(now, peer, topic, bytes)) ++context_.rejections.malformed_message_count;
  } else if (auto packet = parse_data_packet(bytes)) {
    receive_packet(now, peer, std::move(*packet));
  } else {
    ++context_.rejections.malformed_message_count;
  }
}

bool DataTrackService::receive_state(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  if (topic == Topic::kDataPublication) {
    publishers_.receive_publication(peer, bytes);
  } else if (topic == Topic::kDataRequest) {
    const auto request = decode_message<DataRequest>(bytes);
    if (!request || request->tracks.size() > kMaxDataTrackCount || !has_valid_names(request->tracks)) return false;
    if (request->patterns.size() > kMaxDataTrackCount || !std::ranges::all_of(request->patterns, is_valid_pattern))
      return false;
    refused_tracks_[peer].clear();
    for (const size_t index : request->refused_track_indices) {
      if (index < request->tracks.size()) refused_tracks_[peer].insert(request->tracks[index]);
    }
    if (!subscribers_.contains(peer)) {
      for (const DataTrackId& track : request->tracks) {
        if (context_.access->is_permitted(peer, track))
          downlink_.record_initial_request(now, track, refused_tracks_[peer].contains(track));
      }
    }
    subscribers_[peer] = {request->tracks.begin(), request->tracks.end()};
    patterns_[peer] = {request->patterns.begin(), request->patterns.end()};
    apply_patterns(peer);
  } else if (topic == Topic::kDataSubscriptions) {
    auto message = decode_message<DataSubscriptions>(bytes);
    if (!message || message->tracks.size() + message->backup_tracks.size() > kMaxDataTrackCount) return false;
    if (!has_valid_names(message->tracks) || !has_valid_names(message->backup_tracks)) return false;
    if (message->dual_route_tracks.size() > kMaxDataTrackCount || !has_valid_names(message->dual_route_tracks))
      return false;
    remote_gateways_[peer].subscriptions = std::move(message);
  } else {
    std::optional<DataCatalog> catalog = parse_data_catalog(bytes);
    if (!catalog) return false;
    remote_gateways_[peer].routes = make_route_map(catalog->routes);
    remote_gateways_[peer].ended_routes = make_route_map(catalog->ended_routes);
  }
  return true;
}

bool DataTrackService::receive_replica(TimePoint now, PeerId sibling, ByteSpan bytes) {
  std::optional<DataReplica> replica = decode_message<DataReplica>(bytes);
  if (!replica || !std::ranges::all_of(replica->command_packets, &DataPacket::is_valid) ||
      !epoch_table_.merge_entries(now, sibling, replica->epochs))
    return false;
  commands_.receive_replica(sibling, *replica);
  has_new_state_ |= !replica->command_packets.empty();  // A page awaits the acknowledgement.
  for (DataPacket& packet : replica->command_packets) receive_packet(now, sibling, std::move(packet));
  return true;
}

void DataTrackService::remove_peer(PeerId peer) {
  publishers_.remove_peer(peer);
  dancers_.remove_peer(peer);
  repairs_.remove_peer(peer);
  commands_.remove_peer(peer);
  remote_gateways_.erase(peer);
  subscribers_.erase(peer);
  patterns_.erase(peer);
  refused_tracks_.erase(peer);
  sender_.remove_peer(peer);
}

void DataTrackService::apply_patterns(PeerId peer, const DataTrackId& track) {
  std::set<DataTrackId>& tracks = subscribers_.at(peer);
  if (tracks.size() < kMaxDataTrackCount && matches_data_pattern(patterns_.at(peer), track) &&
      context_.access->is_permitted(peer, track)) {
    tracks.insert(track);
  }
}

void DataTrackService::apply_patterns(PeerId peer) {
  for (const DataTrackId& track : std::views::keys(router_.get_selections())) apply_patterns(peer, track);
}

void DataTrackService::receive_packet(TimePoint now, PeerId peer, DataPacket packet) {
  if (publishers_.acknowledge_duplicate(now, peer, packet)) return;
  if (!authorize_packet(now, peer, packet)) {
    ++context_.rejections.unauthorized_message_count;
    has_new_state_ = true;  // A publisher that returns from a stall awaits its admission.
    return;
  }
  context_.access->import_packet(peer, packet);
  forward_packet(now, std::move(packet), context_.peers.at(peer).kind == PeerKind::kSibling);
}

PageResponse DataTrackService::receive_page_request(TimePoint now, uint64_t session_id, const PageRequest& request) {
  is_in_use_ = true;
  if (page_tracks_.open_track(session_id, request.track_name)) update_tracks(now);
  PageResponse response = page_tracks_.publish_message(now, session_id, request);
  forward_page_packets(now);
  return response;
}

void DataTrackService::forward_page_packets(TimePoint now) {
  for (DataPacket& packet : page_tracks_.take_packets(now)) {
    has_new_state_ |= commands_.add_packet(packet);
    forward_packet(now, std::move(packet), /*is_from_sibling=*/false);
  }
}

void DataTrackService::forward_packet(TimePoint now, DataPacket packet, bool is_from_sibling) {
  Transport& transport = context_.transport;
  const Duration age = now - packet.capture_time;
  const bool is_late = age > context_.config.deadline;
  if (age >= -kMaxCaptureLead) {
    repairs_.cache_packet(now, packet);
    if (packet.track.site == context_.site) epoch_table_.record_packet(now, packet);
  }
  if (is_lateness_monitored(packet.track)) record_lateness(now, packet, is_late);
  if (is_late || age < -kMaxCaptureLead || !record_packet(now, packet)) return;

  packet.preceding_packet_count =
      count_preceding_packets(epochs_.at({packet.track, packet.epoch}).window, packet.packet_number);
  ByteVector bytes = encode_message(packet);
  for (const auto& [subscriber, tracks] : subscribers_) {
    if (context_.is_open_to_clients && tracks.contains(packet.track) && is_client_alive(now, context_, subscriber) &&
        !context_.access->is_outside(subscriber) && context_.access->may_send(subscriber, packet)) {
      transport.send_event(now, subscriber, Topic::kDataPacket, bytes);
    }
  }
  if (context_.is_open_to_clients && !is_from_sibling) {
    for (const PeerId sibling : siblings_)
      transport.send_event(now, sibling, Topic::kDataPacket, bytes, /*is_redundant=*/false);
  }
  dancers_.receive_packet(packet);
  // The packets of a returning track overtake its route, without which a relay has no edges. A sibling's packets
  // also overtake the admission of this site's track.
  if (!router_.get_selections().contains(packet.track) &&
      (packet.track.site == context_.site || subscription_history_.has_track(packet.track)))
    sender_.start_backlog(now, packet.track);
  sender_.send_packet(now, packet, std::move(bytes));
}

bool DataTrackService::is_lateness_monitored(const DataTrackId& track) const {
  return track.site == context_.site ? router_.get_selections().contains(track) : downlink_.is_admitted(track);
}

void DataTrackService::record_lateness(TimePoint now, const DataPacket& packet, bool is_late) {
  Lateness& lateness = lateness_[packet.track];
  lateness.detector.record_arrival(now, is_late);
  // Capture times, unlike arrival times, also reject a sample that returns through a cycle of backup routes.
  if (packet.capture_time > now) return;
  if (is_late && packet.capture_time < lateness.capture_time + kLateSampleInterval) return;
  lateness.capture_time = std::max(lateness.capture_time, packet.capture_time);
  if (is_late) sender_.send_late_sample(now, packet);
}

bool DataTrackService::authorize_packet(TimePoint now, PeerId peer, const DataPacket& packet) {
  const PeerKind kind = context_.peers.at(peer).kind;
  if (kind == PeerKind::kRemoteGateway) return packet.track.site != context_.site;
  if (kind == PeerKind::kSibling) publishers_.record_sibling_packet(packet);
  if (kind == PeerKind::kSibling && !context_.is_serving()) downlink_.record_sibling_packet(now, packet.track);
  return kind == PeerKind::kSibling || publishers_.accept_packet(now, peer, packet);
}

bool DataTrackService::record_packet(TimePoint now, const DataPacket& packet) {
  const std::pair key(packet.track, packet.epoch);
  if (!epochs_.contains(key)) {
    if (epochs_.size() == kMaxEpochCount) return false;
    // A sibling's packet may precede the track's admission here.
    for (const PeerId peer : std::views::keys(patterns_)) apply_patterns(peer, packet.track);
  }
  Epoch& epoch = epochs_[key];
  if (!epoch.window.is_acceptable(packet.packet_number)) return false;
  epoch.window.record_number(packet.packet_number);
  epoch.receive_time = now;
  if (packet.packet_number > epoch.max_packet_number && packet.track.site != context_.site) {
    const uint64_t packet_count = std::min(packet.packet_number - epoch.max_packet_number, kMaxOverflowPacketCount);
    downlink_meter_.add_bytes(
        now, static_cast<double>(packet_count * get_data_wire_size(packet.track.name, packet.payload.size())));
    epoch.max_packet_number = packet.packet_number;
  }
  return true;
}

TimePoint DataTrackService::advance(TimePoint now, TimePoint predecessor_time) {
  if (!is_in_use_) return kNever;
  const bool has_new_role = std::exchange(was_serving_, context_.is_serving()) != context_.is_serving();
  if (has_new_role || now >= update_time_ + (has_new_state_ ? kMinUpdateInterval : kMaxUpdateInterval)) {
    has_new_state_ = false;
    update_time_ = now;
    update_tracks(now);
    repairs_.remove_expired_packets(now);
    // Any later copy is past its deadline.
    const TimePoint oldest_time = now - (2 * context_.config.deadline) - kMaxCaptureLead;
    std::erase_if(epochs_, [oldest_time](const auto& entry) { return entry.second.receive_time < oldest_time; });
  }
  forward_page_packets(now);
  commands_.confirm_commands(now);
  dancers_.advance(now);
  return sender_.advance(now, predecessor_time);
}

void DataTrackService::update_tracks(TimePoint now) {
  SiteSessions sessions;
  siblings_.clear();
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.kind == PeerKind::kSibling) siblings_.push_back(peer);
    if (entry.kind != PeerKind::kRemoteGateway) continue;
    sessions[entry.site].push_back(peer);
    if (peer != neighbors_.get_link_peer(entry.site)) remote_gateways_[peer].unlinked_time = now;
  }
  const auto is_remote = [this](const auto& entry) { return entry.first.site != context_.site; };
  const size_t remote_track_count = std::ranges::count_if(router_.get_selections(), is_remote);
  std::vector<DataTrackDescriptor> local_tracks = publishers_.admit_tracks(now, remote_track_count);
  page_tracks_.admit_tracks(now, publishers_, remote_track_count, local_tracks);
  const DataEpochTable::Routes local_routes = epoch_table_.update_epochs(now, local_tracks);
  send_replicas(now);
  // The neighbours use a draining gateway's last state until they have its successor's.
  if (context_.is_draining) return;

  sender_.set_max_route_delay(get_max_route_delay());
  downlink_limit_.update_limit(now, downlink_meter_.get_rate(now) * kMaxDownlinkOverestimate,
                               context_.transport.get_site_seed().downlink_rate);
  const std::vector<DataNeighbor> neighbors = list_neighbors(now, sessions);
  router_.select_routes(local_routes.running_routes, neighbors, context_.config.deadline);
  std::vector<DataNeighbor> ended_neighbors = neighbors;
  for (DataNeighbor& neighbor : ended_neighbors) neighbor.routes = neighbor.ended_routes;
  ended_router_.select_routes(local_routes.ended_routes, ended_neighbors, context_.config.deadline);
  for (const PeerId peer : std::views::keys(patterns_)) apply_patterns(peer);
  allocator_.allocate_copies(now, sender_.get_uplink_share(), router_.get_selections(), neighbors);
  allocator_.allocate_viewer_copies(list_outside_requests(now));
  // A packet overtakes the frames in this process, and not those that pacing has queued in the network.
  context_.transport.set_low_latency(
      std::ranges::any_of(std::views::keys(router_.get_selections()), [this](const DataTrackId& track) {
        return track.name != kDancerTrackName && !allocator_.get_edges(track).empty();
      }));
  std::map<SiteId, DataSubscriptions> subscriptions = make_subscriptions(now, neighbors);
  std::erase_if(lateness_, [this](const auto& entry) { return !is_lateness_monitored(entry.first); });
  for (const auto& [site, peers] : sessions) {
    const PeerId link_peer = neighbors_.get_link_peer(site);
    if (link_peer != PeerId::kNone) sender_.set_link(now, site, link_peer, peers);
    DataCatalog catalog = link_peer != PeerId::kNone ? make_catalog(site) : DataCatalog{};
    // A closed gateway forwards no packet, so it offers no relayed route.
    if (!context_.is_open_to_clients)
      catalog.erase_tracks_if([this](const DataTrackId& track) { return track.site != context_.site; });
    send_remote_state(now, peers, Topic::kDataRoutes, encode_message(catalog),
                      catalog.routes.empty() && catalog.ended_routes.empty());
    const DataSubscriptions& message = subscriptions[site];
    send_remote_state(now, peers, Topic::kDataSubscriptions, encode_message(message),
                      message.tracks.empty() && message.backup_tracks.empty());
  }
  sender_.update_rates(now);
  if (!context_.is_serving() || !context_.is_open_to_clients) return;
  const DataCatalog whole_catalog = make_catalog(context_.site);
  if (subscribers_.empty()) return;
  const std::map<SiteId, std::string> unreachable_sites = list_unreachable_sites();
  const auto is_silent = [&](PeerId peer) { return context_.failure_detector.is_silent(now, peer, kMinSiteSilence); };
  for (const auto& [peer, tracks] : subscribers_) {
    DataCatalog catalog = whole_catalog;
    for (const auto& [site, name] : unreachable_sites) {
      if (!context_.access->is_permitted(peer, site) ||
          catalog.unreachable_site_names.size() == kMaxUnreachableSiteCount)
        continue;
      catalog.unreachable_site_names.push_back(name);
      if (sessions.contains(site) && std::ranges::all_of(sessions.at(site), is_silent))
        catalog.silent_site_names.push_back(name);
    }
    catalog.erase_tracks_if([&](const DataTrackId& track) { return !context_.access->is_permitted(peer, track); });
    for (DataRoute& route : catalog.routes) {
      const DataTrackId track = route.descriptor.get_id();
      if (tracks.contains(track) && context_.access->is_outside(peer) &&
          !allocator_.get_viewer_copy_counts(track).contains(peer)) {
        route.state = std::max(route.state, DataTrackState::kBandwidth);
      }
      if (track.site == context_.site && context_.access->is_outside(peer) &&
          (context_.access->is_off_air(std::nullopt) || context_.access->is_track_withheld(track.name))) {
        route.state = DataTrackState::kOffAir;
      }
    }
    context_.send_state(now, peer, Topic::kDataCatalog, catalog);
  }
}

void DataTrackService::send_replicas(TimePoint now) {
  if (!context_.is_open_to_clients) return;
  const std::vector<DataEpochEntry> epochs = epoch_table_.list_entries(now);
  if (epochs.empty()) return;
  for (const PeerId sibling : siblings_) {
    DataReplica replica = commands_.make_replica(sibling);
    replica.epochs = epochs;
    context_.send_state(now, sibling, Topic::kDataReplica, replica);
  }
}

std::vector<DataAllocator::ViewerRequest> DataTrackService::list_outside_requests(TimePoint now) const {
  std::vector<DataAllocator::ViewerRequest> requests;
  for (const auto& [peer, tracks] : subscribers_) {
    if (!context_.access->is_outside(peer) || !is_client_alive(now, context_, peer)) continue;
    // Copies serve only against loss.
    const bool has_loss = context_.transport.get_path_status(peer).loss_ratio > 0;
    const int max_copy_count = has_loss ? kMaxDataCopyCount : kMinDataCopyCount;
    const auto first_index = std::ssize(requests);
    for (const DataTrackId& track : tracks) {
      const auto selection = router_.get_selections().find(track);
      if (selection == router_.get_selections().end() || !context_.access->is_permitted(peer, track)) continue;
      requests.push_back({.viewer = peer,
                          .track = track,
                          .wire_rate = selection->second.route.descriptor.get_allocated_rate(),
                          .max_copy_count = max_copy_count,
                          .is_refused_by_sibling = !context_.is_serving() && refused_tracks_.at(peer).contains(track)});
    }
    // On a line that is too slow for one copy of each track, the smallest come first.
    if (std::optional<BitRate> free_rate = sender_.get_viewer_rate_limit(peer)) {
      auto request = requests.begin() + first_index;
      std::ranges::stable_sort(request, requests.end(), {}, &DataAllocator::ViewerRequest::wire_rate);
      for (; request != requests.end() && request->wire_rate <= *free_rate; ++request) *free_rate -= request->wire_rate;
      requests.erase(request, requests.end());
    }
  }
  std::ranges::stable_partition(requests, [this](const DataAllocator::ViewerRequest& request) {
    return !refused_tracks_.at(request.viewer).contains(request.track);
  });
  return requests;
}

std::vector<DataNeighbor> DataTrackService::list_neighbors(TimePoint now, const SiteSessions& sessions) const {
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

Duration DataTrackService::get_max_route_delay() const {
  Duration max_delay{};
  if (!context_.forest) return max_delay;
  for (const SiteId site : std::views::keys(directory_.get_entries())) {
    const Duration delay = context_.forest->get_route_delay(site);
    if (delay < context_.config.deadline) max_delay = std::max(max_delay, delay);
  }
  return max_delay;
}

// A backup route serves only subscribers of this site or of a neighbour. Two relays could otherwise keep each other
// subscribed forever.
std::map<SiteId, DataSubscriptions> DataTrackService::make_subscriptions(TimePoint now,
                                                                         std::span<const DataNeighbor> neighbors) {
  std::set<DataTrackId> requested_tracks;
  for (const auto& [peer, tracks] : subscribers_) {
    if (!is_client_alive(now, context_, peer)) continue;
    for (const DataTrackId& track : tracks) {
      if (context_.access->is_permitted(peer, track)) requested_tracks.insert(track);
    }
  }
  std::set<DataTrackId> dual_route_tracks;
  for (const DataNeighbor& neighbor : neighbors) {
    if (neighbor.subscriptions == nullptr) continue;
    for (const DataTrackId& track : neighbor.subscriptions->dual_route_tracks) {
      if (allocator_.get_edges(track).contains(neighbor.site)) dual_route_tracks.insert(track);
    }
  }
  const auto get_demand = [&](const DataTrackId& track) {
    if (requested_tracks.contains(track) || dancers_.needs_track(track)) return DataDownlink::Demand::kLocal;
    return allocator_.get_edges(track).empty() ? DataDownlink::Demand::kNone : DataDownlink::Demand::kRelay;
  };
  downlink_.admit_tracks(now, context_.config.downlink_capacity, downlink_limit_.get_limit(), router_.get_selections(),
                         get_demand);
  std::map<SiteId, DataSubscriptions> subscriptions;
  for (const auto& [track, selection] : router_.get_selections()) {
    if (!downlink_.is_admitted(track)) continue;
    const auto edges = std::views::values(allocator_.get_edges(track));
    const bool is_requested = requested_tracks.contains(track);
    if (is_requested || dancers_.needs_track(track) || std::ranges::any_of(edges, &DataAllocator::Edge::is_admitted)) {
      subscriptions[selection.parent].tracks.push_back(track);
    } else if (!edges.empty()) {
      subscriptions[selection.parent].backup_tracks.push_back(track);
    }
    if (is_requested && selection.is_indirect) subscriptions[selection.parent].dual_route_tracks.push_back(track);
    const bool needs_backup = is_requested || (dual_route_tracks.contains(track) && !selection.is_backup_indirect);
    if (!needs_backup || selection.backup_parent == SiteId::kNone) continue;
    DataSubscriptions& backup = subscriptions[selection.backup_parent];
    if (selection.backup_parent != selection.parent) backup.backup_tracks.push_back(track);
    if (selection.is_backup_indirect) backup.dual_route_tracks.push_back(track);
  }
  const auto is_needed = [&](const DataTrackId& track, BitRate wire_rate) {
    const auto is_subscribed = [&track](const DataNeighbor& neighbor) {
      return neighbor.subscriptions != nullptr && std::ranges::count(neighbor.subscriptions->tracks, track) > 0;
    };
    return downlink_.can_admit(track, wire_rate) &&
           (get_demand(track) == DataDownlink::Demand::kLocal || std::ranges::any_of(neighbors, is_subscribed));
  };
  subscription_history_.update_subscriptions(now, router_.get_selections(), is_needed, subscriptions);
  return subscriptions;
}

DataCatalog DataTrackService::make_catalog(SiteId site) const {
  DataCatalog catalog;
  for (const auto& [track, selection] : router_.get_selections()) {
    const std::vector<SiteId>& backup_path = selection.route.backup_path;
    const bool offers_backup = !backup_path.empty() && std::ranges::count(backup_path, site) == 0;
    if (std::ranges::count(selection.route.path, site) > 0 && !offers_backup) continue;
    DataRoute& route = catalog.routes.emplace_back(selection.route);
    if (track.site != context_.site && !downlink_.can_admit(track, route.descriptor.get_allocated_rate())) {
      route.state = std::max(route.state, DataTrackState::kBandwidth);
    }
    if (site == context_.site) {
      // The track stays subscribed, so the next timely message ends this state.
      const auto lateness = lateness_.find(track);
      if (lateness != lateness_.end() && lateness->second.detector.is_late())
        route.state = DataTrackState::kUnreachable;
      continue;
    }
    if (track.site == context_.site && context_.access->is_off_air(std::nullopt)) route.state = DataTrackState::kOffAir;
    if (!allocator_.can_admit(track, route.descriptor.get_allocated_rate(), site)) {
      route.state = std::max(route.state, DataTrackState::kBandwidth);
    }
  }
  for (const DataRouter::Selection& selection : std::views::values(ended_router_.get_selections())) {
    if (std::ranges::count(selection.route.path, site) > 0) continue;
    // Repairs need no backup route.
    DataRoute& route = catalog.ended_routes.emplace_back(selection.route);
    route.backup_delay = {};
    route.backup_path.clear();
  }
  return catalog;
}

std::map<SiteId, std::string> DataTrackService::list_unreachable_sites() const {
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
  for (const DataTrackId& track : std::views::keys(router_.get_selections())) names.erase(track.site);
  return names;
}

void DataTrackService::send_remote_state(TimePoint now, std::span<const PeerId> peers, Topic topic, ByteSpan value,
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
