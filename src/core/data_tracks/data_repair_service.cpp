#include "core/data_tracks/data_repair_service.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

// For each subscriber: several times what it needs to catch up with the fastest track.
constexpr Duration kMinRequestInterval = 2ms;
// An edge or a gateway requests the tracks of many subscribers.
constexpr Duration kMinProxyRequestInterval = kMinRequestInterval / 10;
constexpr Duration kMaxRequestBurst = 500ms;

static_assert(kMaxGatewaysPerSite <= 8 * sizeof(DataRepairRequest::visited_gateway_mask));

// While routes converge, a request can travel in a cycle.
bool may_forward(const DataRepairRequest& request) {
  return request.return_path.size() <= kMaxDataHopCount + kMaxProxyHopCount;
}

}  // namespace

void DataRepairService::remove_expired_packets(TimePoint now) {
  cache_.remove_expired_packets(now);
  merger_.remove_expired_requests(now);
}

bool DataRepairService::charge_request(TimePoint now, PeerId peer) {
  const Peer& entry = context_.peers.at(peer);
  // The LastHop has charged the request to its browser.
  if (entry.is_in_process) return true;
  LeakyBucket& bucket = request_buckets_[peer];
  if (bucket.get_backlog(now) > kMaxRequestBurst) return false;
  bucket.add_cost(now, entry.is_client() && !entry.is_edge() ? kMinRequestInterval : kMinProxyRequestInterval);
  return true;
}

void DataRepairService::receive_request(TimePoint now, PeerId peer, ByteSpan bytes) {
  std::optional<DataRepairRequest> request = parse_repair_request(bytes);
  const bool is_viewer = context_.peers.at(peer).kind == PeerKind::kViewer;
  const bool is_sibling = context_.peers.at(peer).kind == PeerKind::kSibling;
  if (!request || (is_viewer ? request->return_path.size() > kMaxProxyHopCount : request->return_path.empty())) {
    ++context_.rejections.malformed_message_count;
    return;
  }
  if (is_viewer && !context_.access->is_permitted(peer, request->track)) return;
  // A sibling has charged the request to its own peer.
  if (!may_forward(*request) ||
      (is_sibling ? request->track.site != context_.site : !context_.is_serving() || !charge_request(now, peer)))
    return;
  request->return_path.push_back(peer);
  if (!is_sibling) request->is_from_outside = is_outside(peer);
  if (request->subscription_age) *request->subscription_age += context_.transport.get_path_status(peer).round_trip_time;

  if (std::optional<std::vector<DataRepair>> repairs = page_tracks_.answer_request(now, *request)) {
    for (DataRepair& repair : *repairs) return_repair(now, std::move(repair));
    return;
  }
  for (DataRepair& repair : cache_.answer_request(now, *request)) return_repair(now, std::move(repair));
  if (request->track.site != context_.site) merger_.merge_request(now, *request);
  if (request->is_answered()) return;
  const PeerId upstream_peer = find_upstream_peer(now, *request);
  if (upstream_peer == PeerId::kNone && request->track.site == context_.site)
    return answer_without_publisher(now, std::move(*request));
  context_.transport.send_event(now, upstream_peer, Topic::kDataRepairRequest, encode_message(*request),
                                /*is_redundant=*/false);
}

bool DataRepairService::is_outside(PeerId peer) const {
  const auto entry = context_.peers.find(peer);
  if (entry == context_.peers.end() || entry->second.kind == PeerKind::kSibling) return false;
  return entry->second.kind != PeerKind::kViewer || context_.access->is_outside(peer);
}

PeerId DataRepairService::find_upstream_peer(TimePoint now, const DataRepairRequest& request) const {
  if (request.track.site == context_.site) {
    const PeerId publisher = publishers_.find_peer(request.track, request.epoch);
    const bool is_running =
        is_client_alive(now, context_, publisher) && !epochs_.has_successor(now, request.track, request.epoch);
    return is_running ? publisher : PeerId::kNone;
  }
  for (const DataRouter* router : {&router_, &ended_router_}) {
    const auto selection = router->get_selections().find(request.track);
    if (selection != router->get_selections().end()) return neighbors_.get_link_peer(selection->second.parent);
  }
  return neighbors_.get_link_peer(request.track.site);
}

PeerId DataRepairService::find_next_sibling(TimePoint now, const DataRepairRequest& request) const {
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.kind == PeerKind::kSibling && entry.identity.index < kMaxGatewaysPerSite &&
        (request.visited_gateway_mask & (1U << entry.identity.index)) == 0 && is_client_alive(now, context_, peer))
      return peer;
  }
  return PeerId::kNone;
}

void DataRepairService::answer_without_publisher(TimePoint now, DataRepairRequest request) {
  const auto return_gap = [&](uint64_t first_sequence, uint64_t end_sequence, DataGapReason reason) {
    DataRepair repair = make_gap_repair(request, first_sequence, end_sequence, reason);
    DataGap& gap = repair.gap.value();
    cache_.trim_gap(gap);
    apply_summary(now, gap, request.is_from_outside);
    end_sequence = gap.end_sequence;
    return_repair(now, std::move(repair));
    return end_sequence;
  };
  const DataSummary* summary = epochs_.find_summary(request.track, request.epoch);
  if (request.subscription_age && summary != nullptr &&
      !summary->find_start(now - *request.subscription_age).is_in_hole) {
    return_gap(1, 1, DataGapReason::kBeforeSubscription);
    request.subscription_age.reset();
  }
  if (request.is_answered()) return;
  request.visited_gateway_mask |= static_cast<uint8_t>(1U << context_.config.gateway_index);
  if (const PeerId sibling = find_next_sibling(now, request); sibling != PeerId::kNone && may_forward(request)) {
    return context_.transport.send_event(now, sibling, Topic::kDataRepairRequest, encode_message(request),
                                         /*is_redundant=*/false);
  }
  // A publisher that has only stalled, or is reconnecting, still has the messages. So may a sibling that is cut off.
  const bool has_visited_site =
      std::cmp_greater_equal(std::popcount(request.visited_gateway_mask), context_.config.site_gateways.size());
  if (!(has_visited_site && epochs_.is_closed(request.track, request.epoch)) &&
      !epochs_.has_successor(now, request.track, request.epoch) &&
      !epochs_.is_log_expired(now, request.track, request.epoch))
    return;
  if (request.subscription_age) return_gap(1, 1, DataGapReason::kBeforeSubscription);
  uint64_t gap_end_sequence = 0;
  for (const MissingDataMessage& message : request.messages) {
    if (message.sequence >= gap_end_sequence && message.received_fragment_mask != UINT16_MAX)
      gap_end_sequence = return_gap(message.sequence, kMaxDataSequence, DataGapReason::kLost);
  }
}

void DataRepairService::apply_summary(TimePoint now, DataGap& gap, bool is_outside) const {
  const DataSummary* summary = epochs_.find_summary(gap.track, gap.epoch);
  if (summary == nullptr) return;
  if (gap.reason == DataGapReason::kLost) summary->classify_gap(gap, is_outside);
  if (gap.reason == DataGapReason::kBeforeSubscription)
    gap.end_sequence = std::max(gap.end_sequence, summary->find_start(now - gap.min_age).sequence);
}

void DataRepairService::receive_repair(TimePoint now, PeerId peer, ByteSpan bytes) {
  std::optional<DataRepair> repair = parse_repair(bytes);
  if (!repair || repair->return_path.empty()) {
    ++context_.rejections.malformed_message_count;
    return;
  }
  const DataTrackId& track = repair->get_track();
  const PeerKind kind = context_.peers.at(peer).kind;
  const bool is_authorized = track.site == context_.site ? kind == PeerKind::kSibling ||
                                                               publishers_.find_peer(track, repair->get_epoch()) == peer
                                                         : kind == PeerKind::kRemoteGateway;
  if (!is_authorized) {
    ++context_.rejections.unauthorized_message_count;
    return;
  }
  if (std::optional<DataPacket>& packet = repair->packet) {
    context_.access->import_packet(peer, *packet);
    if (packet->capture_time <= now) {
      cache_packet(now, *packet);
      if (track.site == context_.site && kind != PeerKind::kSibling) record_publisher_repair(now, peer, *packet);
    }
  }
  if (std::optional<DataGap>& gap = repair->gap) {
    cache_.trim_gap(*gap);
    if (kind == PeerKind::kSibling) apply_summary(now, *gap, is_outside(repair->return_path.back()));
  }
  for (DataRepair& copy : merger_.distribute_repair(std::move(*repair))) return_repair(now, std::move(copy));
}

void DataRepairService::record_publisher_repair(TimePoint now, PeerId publisher, const DataPacket& packet) {
  const DataSummary* summary = epochs_.find_summary(packet.track, packet.epoch);
  if (summary != nullptr && packet.sequence > summary->get_last_sequence()) epochs_.record_packet(now, packet);
  // The publisher must still resend a timely packet, which live subscribers need too.
  if (now > packet.capture_time + context_.config.deadline) publishers_.acknowledge_packet(publisher, packet);
}

void DataRepairService::return_repair(TimePoint now, DataRepair repair) {
  const PeerId peer = repair.return_path.back();
  repair.return_path.pop_back();
  if (!context_.peers.contains(peer)) return;
  const PeerKind kind = context_.peers.at(peer).kind;
  // The sibling that has the requester decides whether that one may get the packet.
  if (kind == PeerKind::kSibling && context_.is_open_to_clients && repair.get_track().site == context_.site)
    return context_.transport.send_event(now, peer, Topic::kDataRepair, encode_message(repair), /*is_redundant=*/false);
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
