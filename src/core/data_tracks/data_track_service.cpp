#include "core/data_tracks/data_track_service.h"

#include <algorithm>
#include <ranges>

#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

// Updates follow new state after the first interval, and links, delays and timeouts after the second.
constexpr Duration kMinUpdateInterval = 20ms;
constexpr Duration kMaxUpdateInterval = 100ms;
constexpr Duration kMaxCaptureLead = 100ms;
// Between a late packet that is forwarded and the capture of the last forwarded one, whether late or not.
constexpr Duration kLateSampleInterval = 250ms;
// The downlink's estimate rises by this ratio whenever the line is not full, without a measurement.
constexpr double kMaxDownlinkOverestimate = 4.0 / 3;
// A longer run of lost packets is an outage, and no sign of a full downlink.
constexpr uint64_t kMaxOverflowPacketCount = 8;
constexpr size_t kMaxEpochCount = 4 * kMaxDataTrackCount;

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
      dancers_(context),
      data_neighbors_(context, neighbors, directory, sender_),
      subscribers_(context, router_, sender_, downlink_) {}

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
  if (topic == Topic::kDataRequest) return subscribers_.receive_request(now, peer, bytes);
  if (topic == Topic::kDataSubscriptions) return data_neighbors_.receive_subscriptions(peer, bytes);
  if (topic != Topic::kDataPublication) return data_neighbors_.receive_catalog(peer, bytes);
  publishers_.receive_publication(peer, bytes);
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

void DataTrackService::restore_epochs(TimePoint now, std::span<const DataEpochRecord> records) {
  epoch_table_.restore_records(now, records);
  epoch_store_.enable_writes();
  is_in_use_ |= !epoch_table_.list_records().empty();
}

void DataTrackService::close_epoch(PeerId publisher) {
  const DataTrackDescriptor* descriptor = publishers_.find_descriptor(publisher);
  if (descriptor != nullptr && epoch_table_.close_epoch(descriptor->get_id(), descriptor->epoch))
    epoch_store_.request_write();
}

void DataTrackService::remove_peer(PeerId peer) {
  if (context_.peers.at(peer).is_closed) close_epoch(peer);
  publishers_.remove_peer(peer);
  dancers_.remove_peer(peer);
  repairs_.remove_peer(peer);
  commands_.remove_peer(peer);
  data_neighbors_.remove_peer(peer);
  subscribers_.remove_peer(peer);
  sender_.remove_peer(peer);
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
  for (const DataPacket& packet : page_tracks_.take_packets(now)) {
    forward_packet(now, packet, /*is_from_sibling=*/false);
    epoch_table_.close_epoch(packet.track, packet.epoch);  // This gateway is its publisher.
    if (!commands_.add_packet(now, packet, epoch_table_.get_revision())) continue;
    has_new_state_ = true;
    epoch_store_.request_write();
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
  for (const auto& [subscriber, tracks] : get_subscribers()) {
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
    subscribers_.apply_patterns(packet.track);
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
  commands_.confirm_commands(now, epoch_store_.get_written_revision());
  dancers_.advance(now);
  return sender_.advance(now, predecessor_time);
}

void DataTrackService::update_tracks(TimePoint now) {
  const DataNeighborTable::SiteSessions sessions = data_neighbors_.update_sessions(now);
  siblings_.clear();
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.kind == PeerKind::kSibling) siblings_.push_back(peer);
    if (entry.is_closed) close_epoch(peer);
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
  const std::vector<DataNeighbor> neighbors = data_neighbors_.list_neighbors(now, sessions);
  router_.select_routes(local_routes.running_routes, neighbors, context_.config.deadline);
  std::vector<DataNeighbor> ended_neighbors = neighbors;
  for (DataNeighbor& neighbor : ended_neighbors) neighbor.routes = neighbor.ended_routes;
  ended_router_.select_routes(local_routes.ended_routes, ended_neighbors, context_.config.deadline);
  subscribers_.apply_patterns();
  allocator_.allocate_copies(now, sender_.get_uplink_share(), router_.get_selections(), neighbors);
  allocator_.allocate_viewer_copies(subscribers_.list_outside_requests(now));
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
    data_neighbors_.send_state(now, peers, Topic::kDataRoutes, encode_message(catalog),
                               catalog.routes.empty() && catalog.ended_routes.empty());
    const DataSubscriptions& message = subscriptions[site];
    data_neighbors_.send_state(now, peers, Topic::kDataSubscriptions, encode_message(message),
                               message.tracks.empty() && message.backup_tracks.empty());
  }
  sender_.update_rates(now);
  if (context_.is_serving() && context_.is_open_to_clients && !get_subscribers().empty()) send_catalogs(now, sessions);
}

void DataTrackService::send_catalogs(TimePoint now, const DataNeighborTable::SiteSessions& sessions) {
  const DataCatalog whole_catalog = make_catalog(context_.site);
  const std::map<SiteId, std::string> unreachable_sites = data_neighbors_.list_unreachable_sites(router_);
  const std::vector<AbsentSite> absent_sites = data_neighbors_.list_absent_sites(unreachable_sites);
  const auto is_silent = [&](PeerId peer) { return context_.failure_detector.is_silent(now, peer, kMinSiteSilence); };
  for (const auto& [peer, tracks] : get_subscribers()) {
    DataCatalog catalog = whole_catalog;
    for (const auto& [site, name] : unreachable_sites) {
      if (!context_.access->is_permitted(peer, site) ||
          catalog.unreachable_site_names.size() == kMaxUnreachableSiteCount)
        continue;
      catalog.unreachable_site_names.push_back(name);
      if (sessions.contains(site) && std::ranges::all_of(sessions.at(site), is_silent))
        catalog.silent_site_names.push_back(name);
    }
    for (const AbsentSite& site : absent_sites) {
      if (context_.access->is_permitted(peer, make_site_id(site.site_name)) &&
          catalog.absent_sites.size() < kMaxUnreachableSiteCount)
        catalog.absent_sites.push_back(site);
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
  for (const auto& [peer, tracks] : get_subscribers()) {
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
  subscription_history_.update_subscriptions(now, router_.get_selections(), ended_router_.get_selections(), is_needed,
                                             subscriptions);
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

}  // namespace viewcast
