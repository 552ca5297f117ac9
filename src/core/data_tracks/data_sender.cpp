#include "core/data_tracks/data_sender.h"

#include "core/data_tracks/data_publishers.h"
#include "core/gateway_context/election_timeout.h"
#include "core/privacy/access_control.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr Duration kCopySpacing = 3ms;
// An active sibling that sends this long after a packet's arrival here has sent that packet.
constexpr Duration kRetentionTime = 2 * ElectionTimeout::kMaxTimeout;
constexpr size_t kMaxRetainedPacketCount = 4096;
// After a takeover, a closed link opens and its site subscribes again within two round trips.
constexpr Duration kResubscriptionTime = 1s;
// Two of a standby's heartbeats.
constexpr Duration kStandbyTimeout = 2600ms;
// Beyond a round trip: one of a standby's heartbeats.
constexpr Duration kPredecessorMargin = 1200ms;
// A subscriber with a backlog sends requests more often.
constexpr Duration kRepairTimeout = kIdleReportTimeout;
// While repairs are sent, these backlogs of the uplink's share set the order in which packets are dropped. Other copies
// are dropped only past update_max_burst.
constexpr Duration kMaxBackupBacklog = kMaxDataBurst / 2;
constexpr Duration kMaxSecondCopyBacklog = kMaxDataBurst * 3 / 4;
constexpr Duration kMaxRepairBacklog = kMaxDataBurst;

// A subscriber's clock error takes a further one-way delay from the deadline.
Duration get_hop_delay(const PathStatus& path, PeerKind kind) {
  return path.one_way_delay + (kind == PeerKind::kRemoteGateway ? Duration() : path.inbound_delay);
}

}  // namespace

void DataSender::set_link(TimePoint now, SiteId site, PeerId active_peer, std::span<const PeerId> sessions) {
  Link& link = links_[site];
  if (link.peers[0] != PeerId::kNone && link.peers[0] != active_peer) {
    link.takeover_time = now;
    link.predecessor = link.peers[0];
    link.predecessor_end_time =
        now + context_.transport.get_path_status(active_peer).round_trip_time + kPredecessorMargin;
  }
  link.peers = {active_peer, active_peer};
  // A replaced gateway counts as crashed until it is reachable again.
  TimePoint newest_receive_time = std::max(link.takeover_time, now - kStandbyTimeout);
  for (const PeerId peer : sessions) {
    const TimePoint receive_time = context_.transport.get_last_receive_time(peer);
    if (peer == active_peer || receive_time <= newest_receive_time) continue;
    link.peers[1] = peer;
    newest_receive_time = receive_time;
  }
}

void DataSender::Line::update_limit(TimePoint now, const PathStatus& path, BitRate capacity) {
  // An excess without a queue or a loss shows only that the estimate is stale.
  if (std::exchange(lost_packet_count, path.lost_packet_count) < path.lost_packet_count || hop.has_queue())
    congestion_time = now;
  limit.update_limit(now, is_congested(now) ? hop.get_first_copy_rate(now) : BitRate(), capacity);
}

void DataSender::update_rates(TimePoint now) {
  const BitRate uplink_capacity = context_.transport.get_site_seed().uplink_rate;
  BitRate first_copy_rate;
  bool has_limited_link = false;
  bool has_congested_link = false;  // Without a limit.
  for (auto& [site, link] : links_) {
    if (!context_.peers.contains(link.peers[0])) continue;
    const PathStatus path = context_.transport.get_path_status(link.peers[0]);
    const BitRate capacity = path.seed.capacity;
    link.hop.set_rates(std::min(capacity, uplink_capacity), allocator_.get_site_rate(site));
    link.update_limit(now, path, capacity);
    first_copy_rate += link.hop.get_first_copy_rate(now);
    has_limited_link |= link.limit.get_limit().has_value();
    has_congested_link |= !link.limit.get_limit() && link.is_congested(now);
  }
  // Congestion that follows a refused track to a relay's link lies on the uplink, which both links share.
  uplink_limit_.update_limit(now, first_copy_rate, uplink_capacity, has_limited_link && has_congested_link);
  for (const auto& [viewer, rate] : allocator_.get_viewer_rates()) {
    const BitRate capacity = context_.transport.get_path_status(viewer).seed.capacity;
    viewer_lines_[viewer].hop.set_rates(std::min(capacity, uplink_capacity), rate);
  }
  for (auto& [viewer, line] : viewer_lines_) {
    const PathStatus path = context_.transport.get_path_status(viewer);
    // A viewer's tracks may use its whole line, since it has no other route.
    line.update_limit(now, path, path.seed.capacity * (1 / kDataLineShare));
  }
}

BitRate DataSender::get_uplink_share() const {
  const BitRate reserved_rate = get_reserved_data_rate(context_.config);
  return std::min(reserved_rate, uplink_limit_.get_limit().value_or(reserved_rate));
}

std::optional<BitRate> DataSender::get_rate_limit(SiteId site) const {
  const auto link = links_.find(site);
  const std::optional<BitRate> link_limit = link == links_.end() ? std::nullopt : link->second.limit.get_limit();
  const std::optional<BitRate> uplink_limit = uplink_limit_.get_limit();
  return link_limit ? std::min(*link_limit, uplink_limit.value_or(*link_limit)) : uplink_limit;
}

std::optional<BitRate> DataSender::get_viewer_rate_limit(PeerId viewer) const {
  const auto line = viewer_lines_.find(viewer);
  return line == viewer_lines_.end() ? std::nullopt : line->second.limit.get_limit();
}

DataSender::PacketPointer DataSender::make_packet(TimePoint now, DataPacket packet, Topic topic, ByteVector bytes) {
  const size_t wire_size = get_data_wire_size(packet.track.name, packet.payload.size());
  packet.payload = ByteVector();
  return std::make_shared<Packet>(Packet{std::move(packet), topic, now, wire_size, std::move(bytes)});
}

bool DataSender::is_expired(TimePoint now, const Packet& packet) const {
  return now > packet.header.capture_time + context_.config.deadline;
}

DataSender::Line& DataSender::get_line(PeerId peer) {
  const Peer& entry = context_.peers.at(peer);
  return entry.kind == PeerKind::kViewer ? viewer_lines_[peer] : links_[entry.site];
}

void DataSender::send_packet(TimePoint now, const DataPacket& packet, ByteVector bytes) {
  if (packets_.size() == kMaxRetainedPacketCount) packets_.pop_front();
  packets_.push_back(make_packet(now, packet, Topic::kDataPacket, std::move(bytes)));
}

void DataSender::start_backlog(TimePoint now, const DataTrackId& track) {
  backlogs_.try_emplace(track, Backlog{.end_time = now + kResubscriptionTime});
}

void DataSender::send_late_sample(TimePoint now, const DataPacket& packet) {
  if (!context_.is_serving()) return;
  const auto sample = make_packet(now, packet, Topic::kDataPacket, encode_message(packet));
  for (const auto& [child, edge] : allocator_.get_edges(packet.track))
    schedule_copy(now, now, {sample, links_[child].peers[0]}, update_max_burst(now));
}

void DataSender::send_repair(TimePoint now, PeerId peer, const DataRepair& repair) {
  const DataPacket packet = repair.packet.value_or(DataPacket{.track = repair.get_track(), .capture_time = now});
  Copy copy{.packet = repair.packet && repair.return_path.empty()
                          ? make_packet(now, packet, Topic::kDataPacket, encode_message(packet))
                          : make_packet(now, packet, Topic::kDataRepair, encode_message(repair)),
            .peer = peer};
  const Peer& entry = context_.peers.at(peer);
  if (entry.is_in_process || (entry.kind == PeerKind::kViewer && !context_.access->is_outside(peer)))
    return send_copy(now, copy);
  Line& line = get_line(peer);
  line.repair_time = now;
  if (entry.kind == PeerKind::kRemoteGateway) site_repair_time_ = now;
  const bool yields_to_sites = entry.kind == PeerKind::kViewer && now < site_repair_time_ + kRepairTimeout;
  const Duration max_backlog = yields_to_sites ? kMaxBackupBacklog : kMaxRepairBacklog;
  if (bucket_.get_backlog(now) > max_backlog) return;
  const TimePoint send_time = line.hop.schedule_repair(now, copy.packet->wire_size);
  if (send_time == kNever) return;
  // The messages age while the answer waits. A subscriber rejects an answer whose min_age omits that time.
  if (repair.gap && repair.gap->reason == DataGapReason::kBeforeSubscription) {
    DataRepair delayed_repair = repair;
    delayed_repair.gap.value().min_age += send_time - now;
    copy.packet = make_packet(now, packet, Topic::kDataRepair, encode_message(delayed_repair));
  }
  schedule_copy(now, send_time, copy, max_backlog);
}

TimePoint DataSender::advance(TimePoint now, TimePoint predecessor_time) {
  const Transport& transport = context_.transport;
  for (auto& [site, link] : links_)
    link.hop.record_acknowledgement(now, transport.get_acknowledged_send_time(link.peers[0]));
  for (auto& [viewer, line] : viewer_lines_)
    line.hop.record_acknowledgement(now, transport.get_acknowledged_send_time(viewer));
  if (!context_.is_serving()) standby_time_ = now;
  const bool is_backlog_needed = context_.is_serving() && now < standby_time_ + kResubscriptionTime;
  if (!is_backlog_needed) std::erase_if(backlogs_, [now](const auto& entry) { return now >= entry.second.end_time; });
  if (context_.is_serving()) {
    schedule_backlogs(now);
    for (const auto& packet : packets_) {
      if (is_expired(now, *packet)) continue;
      schedule_copies(now, packet);
      if (is_backlog_needed || backlogs_.contains(packet->header.track)) record_backlog_packet(packet);
    }
    packets_.clear();
  }
  const auto is_obsolete = [&](const Packet& packet) {
    return is_expired(now, packet) || predecessor_time > packet.receive_time + kRetentionTime;
  };
  while (!packets_.empty() && is_obsolete(*packets_.front())) packets_.pop_front();
  for (; !copies_.empty() && copies_.begin()->first <= now; copies_.erase(copies_.begin()))
    send_copy(now, copies_.begin()->second);
  return copies_.empty() ? kNever : copies_.begin()->first;
}

void DataSender::send_copy(TimePoint now, const Copy& copy) {
  const auto& [packet, peer] = copy;
  if (!context_.peers.contains(peer) || !context_.access->may_send(peer, packet->header)) return;
  context_.transport.send_event(now, peer, packet->topic, packet->bytes, /*is_redundant=*/false);
  const Peer& entry = context_.peers.at(peer);
  const bool is_viewer = entry.kind == PeerKind::kViewer;
  const bool is_measured = is_viewer ? viewer_lines_.contains(peer) : peer == links_[entry.site].peers[0];
  if (is_measured && get_line(peer).hop.record_sent_packet(now, packet->wire_size))
    context_.transport.request_acknowledgement(now, peer);
}

void DataSender::record_backlog_packet(const PacketPointer& packet) {
  Backlog& backlog = backlogs_[packet->header.track];
  if (backlog.packets.size() < kMaxRetainedPacketCount) backlog.packets.push_back(packet);
  for (const auto& [child, edge] : allocator_.get_edges(packet->header.track)) backlog.served_sites.insert(child);
}

void DataSender::schedule_backlogs(TimePoint now) {
  for (auto& [track, backlog] : backlogs_) {
    for (const auto& [child, edge] : allocator_.get_edges(track)) {
      if (!backlog.served_sites.insert(child).second) continue;
      for (const auto& packet : backlog.packets) {
        if (!is_expired(now, *packet)) schedule_site_copies(now, packet, child, edge.copy_count);
      }
    }
  }
}

void DataSender::schedule_site_copies(TimePoint now, const PacketPointer& packet, SiteId site, int copy_count) {
  const Link& link = links_[site];
  std::vector<PeerId> peers(copy_count);
  for (size_t index = 0; index < peers.size(); ++index) peers[index] = link.peers.at(index % 2);
  const bool is_backup = copy_count < kMinDataCopyCount;
  if (!is_backup && now < link.predecessor_end_time && link.predecessor != link.peers[1] &&
      context_.peers.contains(link.predecessor) && bucket_.get_backlog(now) < kMaxDataBurst) {
    peers.push_back(link.predecessor);
  }
  schedule_hop_copies(now, packet, peers, is_backup);
}

DataHop::Packet DataSender::make_hop_packet(TimePoint now, const Packet& packet, PeerId peer) const {
  const DataPacket& header = packet.header;
  DataHop::Packet hop_packet{packet.wire_size, header.fragment_index, header.sequence > 0 ? header.fragment_count : 1};
  if (hop_packet.fragment_count == 1) return hop_packet;
  const Duration hop_delay = get_hop_delay(context_.transport.get_path_status(peer), context_.peers.at(peer).kind);
  const TimePoint arrival_time = now + std::max(hop_delay, max_route_delay_);
  hop_packet.slack = header.capture_time - header.clock_error + context_.config.deadline - arrival_time;
  return hop_packet;
}

void DataSender::schedule_hop_copies(TimePoint now, const PacketPointer& packet, std::span<const PeerId> peers,
                                     bool is_backup) {
  if (!context_.peers.contains(peers.front())) return;
  DataHop& hop = get_line(peers.front()).hop;
  const DataHop::Packet hop_packet = make_hop_packet(now, *packet, peers.front());
  TimePoint earliest_time = now;
  for (size_t index = 0; index < peers.size(); ++index, earliest_time += kCopySpacing) {
    const bool is_first_copy = index == 0 && !is_backup;
    if (!is_first_copy && is_displaced_by_repairs(now, peers.front(), index)) continue;
    const TimePoint send_time =
        is_first_copy ? hop.schedule_first_copy(now, hop_packet) : hop.schedule_redundant_copy(now, hop_packet, index);
    schedule_copy(now, std::max(send_time, earliest_time), {packet, peers[index]}, update_max_burst(now));
  }
}

bool DataSender::is_displaced_by_repairs(TimePoint now, PeerId peer, size_t copy_index) {
  const bool is_site = context_.peers.at(peer).kind == PeerKind::kRemoteGateway;
  const bool is_second_copy = is_site && copy_index == 1;
  const TimePoint repair_time = std::max(get_line(peer).repair_time, is_second_copy ? kDistantPast : site_repair_time_);
  return now < repair_time + kRepairTimeout &&
         bucket_.get_backlog(now) > (is_second_copy ? kMaxSecondCopyBacklog : kMaxBackupBacklog);
}

void DataSender::schedule_copies(TimePoint now, const PacketPointer& packet) {
  for (const auto& [child, edge] : allocator_.get_edges(packet->header.track))
    schedule_site_copies(now, packet, child, edge.copy_count);
  if (!context_.is_open_to_clients) return;
  for (const auto& [viewer, copy_count] : allocator_.get_viewer_copy_counts(packet->header.track))
    schedule_hop_copies(now, packet, std::vector(copy_count, viewer), /*is_backup=*/false);
}

// A publisher's burst limit applies to the start of a message, so each copy of a track may be one message further
// ahead.
Duration DataSender::update_max_burst(TimePoint now) {
  static const size_t kMaxWireSize = get_data_wire_size(std::string(kMaxNameLength, 'x'), kMaxDataMessageSize);
  if (bucket_.get_backlog(now) == Duration()) peak_copy_count_ = 0;
  peak_copy_count_ = std::max(peak_copy_count_, allocator_.get_total_copy_count());
  return get_max_gateway_data_burst(context_.config.deadline) +
         get_reserved_data_rate(context_.config)
             .get_transfer_time(static_cast<double>(kMaxWireSize) * peak_copy_count_);
}

void DataSender::schedule_copy(TimePoint now, TimePoint send_time, Copy copy, Duration max_burst) {
  if (send_time != kNever &&
      charge_data_bytes(bucket_, now, copy.packet->wire_size, get_reserved_data_rate(context_.config), max_burst)) {
    copies_.emplace(send_time, std::move(copy));
  }
}

}  // namespace viewcast
