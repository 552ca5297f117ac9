#include "core/data_tracks/data_publishers.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/data_tracks/data_allocator.h"

namespace viewcast {
namespace {

// After a gateway's start or an outage, the running publishers all connect within this time. A later one was silent.
constexpr Duration kMaxConnectionSkew = 2s;
// A publisher that lost its share was silent for four heartbeats, and a running one for at most one.
constexpr Duration kMaxConfirmationSkew = 2 * kClientHeartbeatInterval;

}  // namespace

void DataPublishers::receive_publication(PeerId peer, ByteSpan bytes) {
  auto publication = context_.parse_message<DataPublication>(bytes);
  if (!publication) return;
  const Identity& identity = context_.peers.at(peer).identity;
  const DataTrackId track = publication->descriptor.get_id();
  std::optional<TimePoint>& confirmation_time = publication->confirmation_time;
  if (publication->descriptor.find_error() || !is_valid_clock_value(publication->start_time.time_since_epoch()) ||
      (confirmation_time && !is_valid_clock_value(confirmation_time->time_since_epoch()))) {
    ++context_.rejections.malformed_message_count;
  } else if (track != make_data_track_id(identity.site_name, identity.viewer_name)) {
    ++context_.rejections.unauthorized_message_count;
  } else {
    publication->start_time = context_.transport.to_local_time(peer, publication->start_time);
    if (confirmation_time) confirmation_time = context_.transport.to_local_time(peer, *confirmation_time);
    publication->descriptor.epoch = publication->epoch;
    publishers_.try_emplace(
        peer, Publisher{.publication = *publication, .track = track, .priority_time = publication->start_time});
    publishers_.at(peer).publication.is_refused = publication->is_refused;
  }
}

std::vector<DataTrackDescriptor> DataPublishers::admit_tracks(TimePoint now, size_t remote_track_count) {
  std::vector<PeerId> peers;
  for (const auto& [peer, publisher] : publishers_) {
    if (is_client_alive(now, context_, peer) && context_.is_open_to_clients) peers.push_back(peer);
  }
  std::ranges::stable_sort(peers, {}, [this](PeerId peer) { return publishers_.at(peer).publication.start_time; });
  std::map<DataTrackId, PeerId> newest_peers;
  for (const PeerId peer : peers) newest_peers[publishers_.at(peer).track] = peer;
  for (auto& [peer, publisher] : publishers_) {
    publisher.connection_time = std::ranges::count(peers, peer) > 0 ? std::min(publisher.connection_time, now) : kNever;
    publisher.is_established = std::exchange(publisher.is_admitted, false) && !publisher.is_newly_connected(now);
    if (!publisher.publication.is_refused) continue;
    publisher.priority_time = now;
    publisher.is_running = publisher.is_established = false;
  }
  demote_stalled_publishers(now, peers);
  std::ranges::stable_sort(peers, {}, [this](PeerId peer) {
    const Publisher& publisher = publishers_.at(peer);
    return std::tuple(!publisher.is_running, !publisher.is_established, publisher.priority_time);
  });

  std::vector<DataTrackDescriptor> tracks;
  for (const PeerId peer : peers) {
    Publisher& publisher = publishers_.at(peer);
    DataGrant grant{.is_replaced = newest_peers.at(publisher.track) != peer};
    grant.error = grant.is_replaced
                      ? "a newer publisher has this track's credential"
                      : find_admission_error(publisher.publication.descriptor, tracks, remote_track_count);
    publisher.is_admitted = grant.error.empty();
    publisher.publication.descriptor.is_closed = context_.peers.at(peer).is_closed;
    if (publisher.is_admitted) tracks.push_back(publisher.publication.descriptor);
    send_grant(now, peer, std::move(grant));
  }
  for (auto& [peer, publisher] : publishers_) {
    if (publisher.is_admitted || !context_.is_open_to_clients) continue;
    publisher.priority_time = now;
    publisher.is_running = false;
  }
  return tracks;
}

bool DataPublishers::Publisher::is_newly_connected(TimePoint now) const {
  return now - kMaxConnectionSkew <= connection_time;
}

void DataPublishers::demote_stalled_publishers(TimePoint now, std::vector<PeerId> peers) {
  std::erase_if(peers, [&](PeerId peer) { return !publishers_.at(peer).is_newly_connected(now); });
  TimePoint newest_time = kDistantPast;
  for (const PeerId peer : peers)
    newest_time = std::max(newest_time, publishers_.at(peer).publication.confirmation_time.value_or(kDistantPast));
  newest_time = std::min(newest_time, now);
  for (const PeerId peer : peers) {
    Publisher& publisher = publishers_.at(peer);
    const std::optional<TimePoint>& time = publisher.publication.confirmation_time;
    if (time && *time + kMaxConfirmationSkew < newest_time)
      publisher.priority_time = std::max(publisher.priority_time, newest_time);
  }
}

void DataPublishers::record_sibling_packet(const DataPacket& packet) {
  if (context_.is_serving() || packet.track.site != context_.site) return;
  for (auto& [peer, publisher] : publishers_)
    publisher.is_running |= publisher.track == packet.track && publisher.publication.epoch == packet.epoch;
}

PeerId DataPublishers::find_peer(const DataTrackId& track, uint32_t epoch) const {
  PeerId newest_peer = PeerId::kNone;
  for (const auto& [peer, publisher] : publishers_) {
    if (publisher.track == track && publisher.publication.epoch == epoch &&
        context_.transport.get_last_receive_time(peer) > context_.transport.get_last_receive_time(newest_peer)) {
      newest_peer = peer;
    }
  }
  return newest_peer;
}

const DataTrackDescriptor* DataPublishers::find_descriptor(PeerId peer) const {
  const auto entry = publishers_.find(peer);
  return entry != publishers_.end() ? &entry->second.publication.descriptor : nullptr;
}

void DataPublishers::send_grant(TimePoint now, PeerId peer, DataGrant grant) {
  grant.deadline = context_.config.deadline;
  grant.receipt = publishers_.at(peer).receipt;
  context_.send_state(now, peer, Topic::kDataGrant, grant);
}

std::string DataPublishers::find_admission_error(const DataTrackDescriptor& descriptor,
                                                 std::span<const DataTrackDescriptor> admitted_tracks,
                                                 size_t remote_track_count) const {
  if (admitted_tracks.size() == kMaxDataTracksPerSite) {
    return fmt::format("site {} already has the maximum of {} tracks", descriptor.site_name, kMaxDataTracksPerSite);
  }
  if (admitted_tracks.size() + remote_track_count >= kMaxDataTrackCount) {
    return fmt::format("the space already has the maximum of {} tracks", kMaxDataTrackCount);
  }
  const BitRate reserved_rate = get_reserved_data_rate(context_.config);
  BitRate free_rate = reserved_rate;
  for (const DataTrackDescriptor& track : admitted_tracks) free_rate -= track.get_allocated_rate() * kMinDataCopyCount;
  const BitRate rate = descriptor.get_allocated_rate() * kMinDataCopyCount;
  if (rate <= free_rate) return {};
  return fmt::format(
      "track {}/{} needs {:.0f} kbit/s with headers and copies, and {:.0f} of the {:.0f} kbit/s that the uplink "
      "reserves "
      "for tracks are free; lower bits_per_second = {} or messages_per_second = {}",
      descriptor.site_name, descriptor.name, rate.to_bps() / 1e3, free_rate.to_bps() / 1e3,
      reserved_rate.to_bps() / 1e3, descriptor.bits_per_second, descriptor.messages_per_second);
}

bool DataPublishers::acknowledge_duplicate(TimePoint now, PeerId peer, const DataPacket& packet) {
  const auto entry = publishers_.find(peer);
  if (entry == publishers_.end() || !entry->second.receipt.has_number(packet.packet_number)) return false;
  if (entry->second.is_admitted) send_grant(now, peer);
  return true;
}

void DataPublishers::acknowledge_packet(PeerId peer, const DataPacket& packet) {
  DataReceipt& receipt = publishers_.at(peer).receipt;
  if (!receipt.has_number(packet.packet_number)) receipt.record_number(packet.packet_number);
}

bool DataPublishers::accept_packet(TimePoint now, PeerId peer, const DataPacket& packet) {
  const auto entry = publishers_.find(peer);
  if (entry == publishers_.end()) return false;
  Publisher& publisher = entry->second;
  if (!publisher.is_admitted || packet.track != publisher.track || packet.epoch != publisher.publication.epoch) {
    return false;
  }
  const BitRate rate = publisher.publication.descriptor.get_wire_rate();
  // The limit applies to the start of a message, as it does in the publisher.
  const size_t earlier_size = get_data_wire_size(packet.track.name, packet.fragment_index * kDataFragmentSize);
  const Duration max_burst =
      get_max_gateway_data_burst(context_.config.deadline) + rate.get_transfer_time(static_cast<double>(earlier_size));
  const size_t wire_size = get_data_wire_size(packet.track.name, packet.payload.size());
  if (parse_idle_report(packet)) {
    if (publisher.idle_report_bucket.get_backlog(now) > max_burst) return false;
    publisher.idle_report_bucket.add_cost(now, kIdleReportInterval / 2);  // With slack for a fast clock.
  } else if (!charge_data_bytes(publisher.bucket, now, wire_size, rate, max_burst)) {
    return false;
  }
  const bool changes_gaps = packet.packet_number != publisher.receipt.next_number;
  publisher.receipt.record_number(packet.packet_number);
  if (changes_gaps) send_grant(now, peer);
  return true;
}

}  // namespace viewcast
