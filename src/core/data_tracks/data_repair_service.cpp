#include "core/data_tracks/data_repair_service.h"

#include <algorithm>
#include <ranges>

#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

// Past this, the largest log loses its oldest packets.
constexpr size_t kMaxCacheByteCount = size_t{64} << 20;
constexpr size_t kMaxLogCount = 4 * kMaxDataTrackCount;
// For each peer: several times what a subscriber needs to catch up with the fastest track.
constexpr Duration kMinRequestInterval = 2ms;
constexpr Duration kMaxRequestBurst = 500ms;

}  // namespace

void DataRepairService::cache_packet(const DataPacket& packet) {
  const std::pair key(packet.track, packet.epoch);
  if (packet.sequence == 0 || (logs_.size() == kMaxLogCount && !logs_.contains(key))) return;
  DataLog& log = logs_[key];
  byte_count_ -= log.get_byte_count();
  log.add_packet(packet);
  byte_count_ += log.get_byte_count();
  while (byte_count_ > kMaxCacheByteCount) {
    DataLog& largest_log = *std::ranges::max_element(std::views::values(logs_), {}, &DataLog::get_byte_count);
    byte_count_ -= largest_log.get_byte_count();
    largest_log.remove_oldest_packet();
    byte_count_ += largest_log.get_byte_count();
  }
}

void DataRepairService::remove_expired_packets(TimePoint now) {
  byte_count_ = 0;
  for (DataLog& log : std::views::values(logs_)) {
    log.remove_expired_packets(now);
    byte_count_ += log.get_byte_count();
  }
  std::erase_if(logs_, [](const auto& entry) { return entry.second.get_byte_count() == 0; });
}

bool DataRepairService::charge_request(TimePoint now, PeerId peer) {
  LeakyBucket& bucket = request_buckets_[peer];
  if (bucket.get_backlog(now) > kMaxRequestBurst) return false;
  bucket.add_cost(now, kMinRequestInterval);
  return true;
}

void DataRepairService::receive_request(TimePoint now, PeerId peer, ByteSpan bytes) {
  std::optional<DataRepairRequest> request = parse_repair_request(bytes);
  const bool is_viewer = context_.peers.at(peer).kind == PeerKind::kViewer;
  if (!request || (is_viewer ? request->return_path.size() > kMaxProxyHopCount : request->return_path.empty())) {
    ++context_.rejections.malformed_message_count;
    return;
  }
  if (is_viewer && !context_.access->is_permitted(peer, request->track)) return;
  // While routes converge, a request can travel in a cycle.
  if (!context_.is_serving() || request->return_path.size() > kMaxDataHopCount + kMaxProxyHopCount ||
      !charge_request(now, peer))
    return;
  request->return_path.push_back(peer);
  request->is_from_outside = !is_viewer || context_.access->is_outside(peer);
  if (request->subscription_age) *request->subscription_age += context_.transport.get_path_status(peer).round_trip_time;

  if (std::optional<std::vector<DataRepair>> repairs = page_tracks_.answer_request(now, *request)) {
    for (DataRepair& repair : *repairs) return_repair(now, std::move(repair));
    return;
  }
  static const DataLog kEmptyLog;
  const auto entry = logs_.find({request->track, request->epoch});
  const DataLog& log = entry != logs_.end() ? entry->second : kEmptyLog;
  for (DataRepair& repair : log.answer_request(now, *request)) return_repair(now, std::move(repair));
  if (request->is_answered()) return;
  if (publishers_.is_replaced(request->track, request->epoch) || page_tracks_.is_publishing(request->track))
    return answer_for_replaced_publisher(now, *request, log);
  context_.transport.send_event(now, find_upstream_peer(*request), Topic::kDataRepairRequest, encode_message(*request),
                                /*is_redundant=*/false);
}

PeerId DataRepairService::find_upstream_peer(const DataRepairRequest& request) const {
  if (request.track.site == context_.site) return publishers_.find_peer(request.track, request.epoch);
  // The track of a publisher that has exited has no route, and its site's cache may still have the messages.
  const auto selection = router_.get_selections().find(request.track);
  const bool has_route = selection != router_.get_selections().end();
  return neighbors_.get_link_peer(has_route ? selection->second.parent : request.track.site);
}

void DataRepairService::answer_for_replaced_publisher(TimePoint now, const DataRepairRequest& request,
                                                      const DataLog& log) {
  if (request.subscription_age) {
    const uint64_t sequence = log.find_first_sequence_since(now - *request.subscription_age);
    return_repair(now, make_gap_repair(request, 1, sequence, DataGapReason::kBeforeSubscription));
  }
  uint64_t gap_end_sequence = 0;
  for (const MissingDataMessage& message : request.messages) {
    if (message.sequence < gap_end_sequence) continue;
    gap_end_sequence = log.find_sequence_after(message.sequence);
    return_repair(now, make_gap_repair(request, message.sequence, gap_end_sequence, DataGapReason::kLost));
  }
}

void DataRepairService::receive_repair(TimePoint now, PeerId peer, ByteSpan bytes) {
  std::optional<DataRepair> repair = parse_repair(bytes);
  if (!repair || repair->return_path.empty()) {
    ++context_.rejections.malformed_message_count;
    return;
  }
  const DataTrackId& track = repair->get_track();
  const bool is_authorized = track.site == context_.site ? publishers_.find_peer(track, repair->get_epoch()) == peer
                                                         : context_.peers.at(peer).kind == PeerKind::kRemoteGateway;
  if (!is_authorized) {
    ++context_.rejections.unauthorized_message_count;
    return;
  }
  if (std::optional<DataPacket>& packet = repair->packet) {
    context_.access->import_packet(peer, *packet);
    if (packet->capture_time <= now) cache_packet(*packet);
  }
  return_repair(now, std::move(*repair));
}

void DataRepairService::return_repair(TimePoint now, DataRepair repair) {
  const PeerId peer = repair.return_path.back();
  repair.return_path.pop_back();
  if (!context_.peers.contains(peer)) return;
  const PeerKind kind = context_.peers.at(peer).kind;
  if (kind != PeerKind::kViewer && (kind != PeerKind::kRemoteGateway || repair.return_path.empty())) return;
  // An unmarked message from before the last `air on` stays inside too, and its subscriber must not wait for it.
  if (const std::optional<DataPacket>& packet = repair.packet; packet && context_.access->is_withheld(peer, *packet)) {
    DataRepairRequest request{.track = packet->track, .epoch = packet->epoch};
    request.return_path = repair.return_path;
    repair = make_gap_repair(request, packet->sequence, packet->sequence + 1, DataGapReason::kWithheld);
  }
  sender_.send_repair(now, peer, repair);
}

}  // namespace viewcast
