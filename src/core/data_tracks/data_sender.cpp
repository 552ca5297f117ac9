#include "core/data_tracks/data_sender.h"

#include "core/data_tracks/data_publishers.h"
#include "core/gateway_context/election_timeout.h"
#include "core/privacy/access_control.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr Duration kCopySpacing = 3ms;
// An active sibling that is heard this long after a packet's arrival here has sent that packet.
constexpr Duration kRetentionTime = 2 * ElectionTimeout::kMaxTimeout;
constexpr size_t kMaxRetainedPacketCount = 4096;
// After a takeover, a closed link opens and its site subscribes again within two round trips.
constexpr Duration kResubscriptionTime = 1s;
// The subscriber has repeated its request by then.
constexpr Duration kRepairTimeout = 300ms;
// Two of a standby's heartbeats.
constexpr Duration kStandbyTimeout = 2600ms;
// Beyond a round trip: one of a standby's heartbeats.
constexpr Duration kPredecessorMargin = 1200ms;
// A low estimate may be stale, so pacing adds at most this delay per hop.
constexpr Duration kMaxPacingDelay = 40ms;
constexpr Duration kMaxPacingBurst = 1ms;
// Such a message fits a queue of two full-size packets.
constexpr int kMaxUnpacedFragmentCount = 3;
// Between the fragments of a later copy: about 0.9 Mbps, and 72 ms for the largest message.
constexpr Duration kSpreadInterval = 8ms;
// Once a further message follows. The largest message then fits a subscriber's reorder timeout of 30 ms.
constexpr Duration kShortSpreadInterval = 2500us;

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
  const auto previous_peers = std::exchange(link.peers, {active_peer, active_peer});
  // A replaced gateway counts as crashed until it is heard again.
  TimePoint newest_receive_time = std::max(link.takeover_time, now - kStandbyTimeout);
  for (const PeerId peer : sessions) {
    const TimePoint receive_time = context_.transport.get_last_receive_time(peer);
    if (peer == active_peer || receive_time <= newest_receive_time) continue;
    link.peers[1] = peer;
    newest_receive_time = receive_time;
  }
  PathStatus path = context_.transport.get_path_status(active_peer);
  // A full queue may pass each first copy and drop the standby's.
  if (link.peers[1] != active_peer)
    path.lost_packet_count += context_.transport.get_path_status(link.peers[1]).lost_packet_count;
  const int64_t lost_count = path.lost_packet_count - std::exchange(link.lost_packet_count, path.lost_packet_count);
  if (link.peers == previous_peers) uplink_status_.lost_packet_count += lost_count;
  uplink_status_.last_receive_time = std::max(uplink_status_.last_receive_time, path.last_receive_time);
  uplink_status_.mtu = path.mtu;
  if (const std::optional<BitRate> capacity = link.limiter.update_limit(now, path)) {
    path.seed.capacity = *capacity;
    context_.transport.seed_path(now, active_peer, path.seed);
  }
}

void DataSender::update_uplink_limit(TimePoint now, bool has_shared_queue) {
  if (uplink_status_.mtu == 0) return;
  SiteSeed seed = context_.transport.get_site_seed();
  uplink_status_.capacity = seed.uplink_rate;
  if (const std::optional<BitRate> capacity = uplink_limiter_.update_limit(now, uplink_status_, has_shared_queue)) {
    seed.uplink_rate = *capacity;
    context_.transport.seed_site(now, seed);
  }
}

BitRate DataSender::get_uplink_share() const {
  const BitRate reserved_rate = get_reserved_data_rate(context_.config);
  return std::min(reserved_rate, uplink_limiter_.get_limit().value_or(reserved_rate));
}

std::optional<BitRate> DataSender::get_rate_limit(SiteId site) const {
  const auto link = links_.find(site);
  const std::optional<BitRate> link_limit = link == links_.end() ? std::nullopt : link->second.limiter.get_limit();
  const std::optional<BitRate> uplink_limit = uplink_limiter_.get_limit();
  return link_limit ? std::min(*link_limit, uplink_limit.value_or(*link_limit)) : uplink_limit;
}

std::shared_ptr<const DataSender::Packet> DataSender::make_packet(TimePoint now, const DataPacket& packet,
                                                                  ByteVector bytes) const {
  const bool is_large = packet.fragment_count > kMaxUnpacedFragmentCount;
  return std::make_shared<Packet>(
      Packet{.track = packet.track,
             .sequence = packet.sequence,
             .earliest_capture_time = packet.capture_time - packet.clock_error,
             .receive_time = now,
             .expiry_time = packet.capture_time + context_.config.deadline,
             .wire_size = get_data_wire_size(packet.track.name, packet.payload.size()),
             .fragment_count = packet.fragment_count,
             .delays_next_packet = is_large && packet.fragment_index + 1 < packet.fragment_count,
             .spread_index = is_large ? packet.fragment_index : 0,
             .bytes = std::move(bytes)});
}

void DataSender::send_packet(TimePoint now, const DataPacket& packet, ByteVector bytes) {
  if (packets_.size() == kMaxRetainedPacketCount) packets_.pop_front();
  packets_.push_back(make_packet(now, packet, std::move(bytes)));
}

void DataSender::start_backlog(TimePoint now, const DataTrackId& track) {
  backlogs_.try_emplace(track, Backlog{.end_time = now + kResubscriptionTime});
}

void DataSender::send_late_sample(TimePoint now, const DataPacket& packet) {
  if (!context_.is_serving()) return;
  const auto sample = make_packet(now, packet, encode_message(packet));
  for (const auto& [child, edge] : allocator_.get_edges(packet.track))
    schedule_copy(now, sample, links_[child].peers[0], 0);
}

TimePoint DataSender::advance(TimePoint now, TimePoint predecessor_time) {
  if (!context_.is_serving()) standby_time_ = now;
  const bool is_backlog_needed = context_.is_serving() && now < standby_time_ + kResubscriptionTime;
  if (!is_backlog_needed) std::erase_if(backlogs_, [now](const auto& entry) { return now >= entry.second.end_time; });
  if (context_.is_serving()) {
    schedule_backlogs(now);
    for (const auto& packet : packets_) {
      if (now > packet->expiry_time) continue;
      shorten_spread(now, *packet);
      schedule_copies(now, packet);
      if (is_backlog_needed || backlogs_.contains(packet->track)) record_backlog_packet(packet);
    }
    packets_.clear();
  }
  const auto is_obsolete = [&](const Packet& packet) {
    return now > packet.expiry_time || predecessor_time > packet.receive_time + kRetentionTime;
  };
  while (!packets_.empty() && is_obsolete(*packets_.front())) packets_.pop_front();
  const auto is_past = [now](const auto& entry) { return entry.second <= now; };
  std::erase_if(next_send_times_, is_past);
  std::erase_if(spread_end_times_, is_past);
  for (; !copies_.empty() && copies_.begin()->first <= now; copies_.erase(copies_.begin())) {
    const Copy& copy = copies_.begin()->second;
    context_.transport.send_event(now, copy.peer, Topic::kDataPacket, copy.packet->bytes, /*is_redundant=*/false);
  }
  return std::min(send_due_repairs(now), copies_.empty() ? kNever : copies_.begin()->first);
}

void DataSender::send_repair(TimePoint now, PeerId peer, const DataRepair& repair) {
  const std::optional<DataPacket>& packet = repair.packet;
  const bool is_plain_packet = packet && repair.return_path.empty();
  Repair entry{.source = repair.get_track().site,
               .earliest_capture_time = packet ? packet->capture_time - packet->clock_error : now,
               .expiry_time = now + kRepairTimeout,
               .topic = is_plain_packet ? Topic::kDataPacket : Topic::kDataRepair,
               .wire_size = get_data_wire_size(repair.get_track().name, packet ? packet->payload.size() : 0),
               .bytes = is_plain_packet ? encode_message(*packet) : encode_message(repair)};
  std::deque<Repair>& repairs = repair_queues_[peer].repairs;
  if (repairs.size() < kMaxRetainedPacketCount) repairs.push_back(std::move(entry));
}

TimePoint DataSender::send_due_repairs(TimePoint now) {
  TimePoint next_time = kNever;
  std::erase_if(repair_queues_, [this](const auto& entry) { return !context_.peers.contains(entry.first); });
  for (auto& [peer, queue] : repair_queues_) {
    const bool is_inside = context_.peers.at(peer).kind == PeerKind::kViewer && !context_.access->is_outside(peer);
    for (; !queue.repairs.empty() && queue.send_time <= now; queue.repairs.pop_front()) {
      const Repair& repair = queue.repairs.front();
      if (now > repair.expiry_time ||
          !context_.access->may_send(peer, repair.source, std::nullopt, repair.earliest_capture_time)) {
        continue;
      }
      if (!is_inside) {
        if (!charge_data_bytes(bucket_, now, repair.wire_size, get_uplink_share(), kMaxDataBurst / 4)) continue;
        const BitRate rate = std::min(get_uplink_share(), context_.transport.get_path_status(peer).capacity * 0.5);
        queue.send_time = now + rate.get_transfer_time(static_cast<double>(repair.wire_size));
      }
      context_.transport.send_event(now, peer, repair.topic, repair.bytes, /*is_redundant=*/false);
    }
    if (!queue.repairs.empty()) next_time = std::min(next_time, queue.send_time);
  }
  return next_time;
}

void DataSender::record_backlog_packet(const std::shared_ptr<const Packet>& packet) {
  Backlog& backlog = backlogs_[packet->track];
  if (backlog.packets.size() < kMaxRetainedPacketCount) backlog.packets.push_back(packet);
  for (const auto& [child, edge] : allocator_.get_edges(packet->track)) backlog.served_sites.insert(child);
}

void DataSender::schedule_backlogs(TimePoint now) {
  for (auto& [track, backlog] : backlogs_) {
    for (const auto& [child, edge] : allocator_.get_edges(track)) {
      if (!backlog.served_sites.insert(child).second) continue;
      for (const auto& packet : backlog.packets) {
        if (now <= packet->expiry_time) schedule_site_copies(now, packet, child, edge.copy_count);
      }
    }
  }
}

void DataSender::schedule_site_copies(TimePoint now, const std::shared_ptr<const Packet>& packet, SiteId site,
                                      int copy_count) {
  Link& link = links_[site];
  const Duration pacing_delay = pace_copies(now, *packet, link.peers[0], copy_count);
  for (int index = 0; index < copy_count; ++index) {
    if (!schedule_copy(now, packet, link.peers.at(index % 2), index, pacing_delay)) continue;
    link.limiter.record_packet(packet->wire_size);
    uplink_limiter_.record_packet(packet->wire_size);
  }
  // This copy has no allocation, so it must not displace one that has. With a second one on a backup route, the
  // copies would exceed the downlink that admitted the track.
  if (copy_count >= kMinDataCopyCount && now < link.predecessor_end_time && link.predecessor != link.peers[1] &&
      !get_rate_limit(site) && context_.peers.contains(link.predecessor) && bucket_.get_backlog(now) < kMaxDataBurst) {
    schedule_copy(now, packet, link.predecessor, copy_count, pacing_delay);
  }
}

Duration DataSender::pace_copies(TimePoint now, const Packet& packet, PeerId peer, int copy_count) {
  if (!packet.delays_next_packet && next_send_times_.empty()) return {};
  if (!context_.peers.contains(peer)) return {};
  const PathStatus path = context_.transport.get_path_status(peer);
  if (path.capacity <= BitRate()) return {};
  const Duration transfer_time = path.capacity.get_transfer_time(static_cast<double>(packet.wire_size) * copy_count);
  const TimePoint arrival_time = now + std::max(get_hop_delay(path, context_.peers.at(peer).kind), max_route_delay_) +
                                 (transfer_time * packet.fragment_count);
  // The other half of the slack remains for the transfers and clock errors of further hops.
  const Duration slack = packet.earliest_capture_time + context_.config.deadline - arrival_time;
  const Duration max_delay = std::clamp(slack / 2, Duration(), std::min(kMaxPacingDelay, context_.config.deadline / 8));
  TimePoint& next_time = next_send_times_.try_emplace({peer, packet.track}, now).first->second;
  next_time = std::clamp(next_time, now, now + max_delay);
  const Duration delay = std::max(next_time - now - kMaxPacingBurst, Duration());
  if (packet.delays_next_packet) next_time += std::min(transfer_time, max_delay);
  return delay;
}

Duration DataSender::get_spread_delay(const Packet& packet, PeerId peer, TimePoint first_copy_time) const {
  if (packet.spread_index == 0 || !context_.peers.contains(peer)) return {};
  const Duration remaining_time = packet.expiry_time - first_copy_time;
  const Duration hop_slack =
      remaining_time - get_hop_delay(context_.transport.get_path_status(peer), context_.peers.at(peer).kind);
  // Queues and the pacing of further hops may need the rest of each slack.
  const Duration max_delay = std::min(hop_slack / 3, (remaining_time - max_route_delay_) / 2);
  constexpr int kMaxSpreadIndex = kMaxDataFragmentCount - 1;
  return packet.spread_index * std::clamp(max_delay / kMaxSpreadIndex, Duration(), kSpreadInterval);
}

void DataSender::shorten_spread(TimePoint now, const Packet& packet) {
  if (packet.spread_index > 0 || !spread_end_times_.contains(packet.track)) return;
  for (auto next = copies_.upper_bound(now); next != copies_.end();) {
    const auto entry = next++;
    const Copy& copy = entry->second;
    const TimePoint time = std::max(now, copy.first_copy_time) + (copy.index * kCopySpacing) +
                           (copy.packet->spread_index * kShortSpreadInterval);
    if (time >= entry->first || copy.packet->sequence >= packet.sequence || copy.packet->track != packet.track)
      continue;
    copies_.emplace(time, copy);
    copies_.erase(entry);
  }
}

void DataSender::schedule_copies(TimePoint now, const std::shared_ptr<const Packet>& packet) {
  for (const auto& [child, edge] : allocator_.get_edges(packet->track))
    schedule_site_copies(now, packet, child, edge.copy_count);
  if (!context_.is_open_to_clients) return;
  for (const auto& [viewer, copy_count] : allocator_.get_viewer_copy_counts(packet->track)) {
    if (!context_.peers.contains(viewer)) continue;
    const Duration pacing_delay = pace_copies(now, *packet, viewer, copy_count);
    for (int index = 0; index < copy_count; ++index) schedule_copy(now, packet, viewer, index, pacing_delay);
  }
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

bool DataSender::schedule_copy(TimePoint now, const std::shared_ptr<const Packet>& packet, PeerId peer, int copy_index,
                               Duration pacing_delay) {
  if (context_.access->may_send(peer, packet->track.site, std::nullopt, packet->earliest_capture_time) &&
      charge_data_bytes(bucket_, now, packet->wire_size, get_reserved_data_rate(context_.config),
                        update_max_burst(now))) {
    const TimePoint first_copy_time = now + pacing_delay;
    const Duration spread_delay = copy_index > 0 ? get_spread_delay(*packet, peer, first_copy_time) : Duration();
    const TimePoint time = first_copy_time + (copy_index * kCopySpacing) + spread_delay;
    copies_.emplace(time,
                    Copy{.packet = packet, .peer = peer, .first_copy_time = first_copy_time, .index = copy_index});
    if (spread_delay > Duration()) {
      TimePoint& end_time = spread_end_times_.try_emplace(packet->track, time).first->second;
      end_time = std::max(end_time, time);
    }
    return true;
  }
  return false;
}

}  // namespace viewcast
