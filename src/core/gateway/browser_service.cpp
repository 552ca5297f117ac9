#include "core/gateway/browser_service.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/forest/price_curve.h"
#include "core/forwarding/site_demand.h"
#include "core/gateway/guest_bids.h"
#include "core/privacy/access_control.h"
#include "core/wire/dancer_messages.h"

namespace viewcast {
namespace {

// Of TCP, TLS and the records, on a path with an MTU of 1,500 bytes.
constexpr double kBrowserWireOverhead = 1.06;
// A gateway has one clock for as long as its LastHop exists.
constexpr uint32_t kClockId = 1;
// Two and a half polls.
constexpr Duration kHeartbeatLifetime = 250ms;
// Covers the remaining round trips of a handshake that has waited.
constexpr Duration kDeferralLifetime = 500ms;
constexpr size_t kMaxSharedStreamCount = 256;

float to_weight(int64_t summed_weight) {
  return static_cast<float>(summed_weight) / static_cast<float>(kFirstRankWeight);
}

uint8_t count_layers(const auto& values) {
  return static_cast<uint8_t>(std::ranges::count_if(values, [](auto value) { return value > 0; }));
}

ViewerStatus make_viewer_status(const SessionStatus& session, SyncScope default_scope) {
  ViewerStatus status{.viewer_name = session.config.viewer_name,
                      .address = session.config.address,
                      .view_id = session.request.view_id,
                      .streams = session.streams,
                      .quality = session.report.quality,
                      .latency = session.report.latency,
                      .capacity = session.capacity,
                      .refusal_count = session.refusal_count,
                      .is_paused = session.is_paused,
                      .unsynchronized_streams = session.report.unsynchronized_streams,
                      .layer_limits = session.request.layer_limits,
                      .is_outside = session.is_outside,
                      .data_tracks = session.data_tracks,
                      .sync_scope = session.report.sync_scope.value_or(default_scope),
                      .deadline = session.request.deadline,
                      .needs_whole_frames = session.request.view_id > 0 && !session.request.accepts_partial_frames};
  status.streams.resize(std::min(status.streams.size(), session.request.ranking.size()));
  return status;
}

}  // namespace

void BrowserService::attach_sink(LastHopSink& sink, MessageHandler handle_message) {
  sink_ = &sink;
  handle_message_ = std::move(handle_message);
  context_.transport.set_in_process_peers({kInsidePeer, kOutsidePeer}, *this);
  send_location_rules();
}

void BrowserService::send_location_rules() {
  if (sink_ != nullptr) sink_->send_input(LocationRules{context_.config.local_networks, context_.config.lan_addresses});
}

void BrowserService::receive_message(PeerId peer, Topic topic, ByteSpan message) {
  const bool is_inside = peer == kInsidePeer;
  if (topic == Topic::kDancerPositions || topic == Topic::kDataCatalog) {
    sink_->send_input(UpstreamState{topic, {message.begin(), message.end()}, is_inside});
    if (topic == Topic::kDataCatalog && is_inside) is_data_request_stale_ |= shared_request_.update_catalog(message);
  } else if (topic == Topic::kDataRepair) {
    if (std::optional<DataRepair> repair = parse_repair(message)) receive_repair(std::move(*repair));
  } else if (!is_inside) {
    return;
  } else if (topic == Topic::kDataPacket) {
    if (std::optional<DataPacket> packet = parse_data_packet(message)) receive_data_packet(std::move(*packet));
  } else if (topic == Topic::kTimeReference) {
    sink_->send_input(UpstreamClock{kClockId, {message.begin(), message.end()}});
  } else if (topic == Topic::kGatewayRole || topic == Topic::kSpaceTiming || topic == Topic::kSpaceLayout) {
    sink_->send_input(UpstreamState{topic, {message.begin(), message.end()}});
  }
}

bool BrowserService::is_private(const DataPacket& packet) const {
  return !context_.access->may_send(kOutsidePeer, packet);
}

void BrowserService::receive_data_packet(DataPacket packet) {
  const CaptureStamp stamp{kClockId, packet.capture_time, packet.clock_error};
  packet.is_private = is_private(packet);
  sink_->send_input(make_shared_packet(std::move(packet), stamp));
}

void BrowserService::receive_repair(DataRepair repair) {
  CaptureStamp stamp;
  if (std::optional<DataPacket>& packet = repair.packet) {
    stamp = {kClockId, packet->capture_time, packet->clock_error};
    packet->is_private = is_private(*packet);
  }
  sink_->send_input(UpstreamRepair{std::move(repair), stamp});
}

void BrowserService::forward_frame(const FramePointer& frame) {
  FrameInfo info = frame->get_info();
  const auto layer_count = layer_counts_.find(info.track.get_stream());
  if (layer_count == layer_counts_.end() || info.track.layer >= layer_count->second || !frame->is_complete() ||
      !context_.access->may_send(kInsidePeer, info))
    return;
  info.is_private = !context_.access->may_send(kOutsidePeer, info);
  info.sender_stamp = {kClockId, info.capture_time, info.clock_error};
  sink_->send_input(make_shared_frame(info, frame->get_bytes()));
}

void BrowserService::receive_report(TimePoint now, const LastHopReport& report) {
  const AudienceDemand& change = report.demand_change;
  VIEWCAST_ASSERT(sink_ != nullptr);
  // A change of the shared weights alone waits for the next poll.
  const auto get_layer_use = [this](StreamId stream) {
    const auto entry = demand_.streams.find(stream);
    if (entry == demand_.streams.end()) return std::tuple(uint8_t{0}, uint8_t{0}, false);
    const StreamAudience& audience = entry->second;
    return std::tuple(count_layers(audience.viewer_counts), count_layers(audience.weights),
                      audience.predicted_weight > 0);
  };
  bool is_urgent = !report.views.empty();
  for (const auto& [stream, audience] : change.streams) {
    const auto previous_use = get_layer_use(stream);
    demand_.add_stream_demand(stream, audience);
    is_urgent |= get_layer_use(stream) != previous_use;
    has_new_weights_ = true;
  }
  demand_.add_track_demand(change);
  for (const auto& [session, view] : report.views) {
    views_.erase(session);
    if (view) views_.emplace(session, *view);
  }
  for (const auto& [stream, audience] : change.streams) {
    if (demand_.streams.contains(stream) != sent_statuses_.contains(stream)) changed_streams_.insert(stream);
  }
  if (is_urgent) {
    are_bids_stale_ = true;
    are_subscriptions_stale_ = true;
  }
  if (!change.data_tracks.empty() || !change.data_patterns.empty() || change.layout_count != 0 ||
      change.catalog_count != 0)
    send_requests(now);
  keyframe_requests_.insert(keyframe_requests_.end(), report.keyframe_requests.begin(), report.keyframe_requests.end());
  for (const DataRepairRequest& request : report.repair_requests) {
    handle_message_(now, request.is_from_outside ? kOutsidePeer : kInsidePeer, Topic::kDataRepairRequest,
                    encode_message(request));
  }
}

// The outside viewer subscribes to no track, because the inside one's packets serve both.
void BrowserService::send_requests(TimePoint now) {
  const std::array layout_request{static_cast<uint8_t>(demand_.layout_count > 0)};
  if (std::exchange(has_requested_layout_, demand_.layout_count > 0) != (demand_.layout_count > 0)) {
    for (const PeerId peer : {kInsidePeer, kOutsidePeer}) {
      handle_message_(now, peer, Topic::kLayoutRequest, layout_request);
      receive_message(peer, Topic::kDancerPositions, encode_message(SpaceDancers{}));
    }
  }
  has_requested_catalog_ |= demand_.catalog_count > 0;
  if (!has_requested_catalog_) return;
  const DataRequest request = shared_request_.make_request(demand_.data_tracks, demand_.data_patterns);
  handle_message_(now, kInsidePeer, Topic::kDataRequest, encode_message(request));
  handle_message_(now, kOutsidePeer, Topic::kDataRequest, encode_message(DataRequest{}));
}

void BrowserService::set_sessions(const std::vector<SessionStatus>& sessions) {
  statuses_.clear();
  has_studio_browser_ = false;
  for (const SessionStatus& session : sessions) {
    statuses_.push_back(make_viewer_status(session, context_.config.sync_scope));
    has_studio_browser_ |= !session.config.is_guest && !session.is_paused;
  }
}

void BrowserService::record_deferral(TimePoint now) {
  context_.browser_deferral_end_time = now + kDeferralLifetime;
}

void BrowserService::mark_stream_changed(StreamId stream) {
  if (demand_.streams.contains(stream)) changed_streams_.insert(stream);
}

void BrowserService::mark_access_changed() {
  poll_timer_.expire_now();
}

bool BrowserService::is_withdrawn(StreamId stream) const {
  const auto status = sent_statuses_.find(stream);
  return status != sent_statuses_.end() && is_intended_refusal(status->second.detail.cause);
}

ViewDemand BrowserService::make_shared_bid() const {
  ViewDemand view{.accepts_partial_frames = true, .viewer = kOutsidePeer};
  for (const auto& [stream, audience] : demand_.streams) {
    if (audience.weights[0] > 0)
      view.streams.push_back({stream, to_weight(audience.weights[0]), count_layers(audience.weights)});
    if (audience.predicted_weight > 0) view.predicted.push_back({stream, to_weight(audience.predicted_weight)});
  }
  limit_shared_bid(view);
  for (std::vector<StreamDemand>* demands : {&view.streams, &view.predicted}) {
    std::ranges::stable_sort(*demands, std::greater(), &StreamDemand::weight);
    demands->resize(std::min(demands->size(), kMaxSharedStreamCount));
  }
  return view;
}

void BrowserService::update_demand() {
  if (!std::exchange(are_bids_stale_, false)) return;
  std::vector<ViewDemand> bids{make_shared_bid()};
  for (const auto& [session, view] : views_) {
    ViewDemand& bid = bids.emplace_back(make_view_demand(view.request, view.layer_limits));
    bid.viewer = session;
    for (std::vector<StreamDemand>* demands : {&bid.streams, &bid.predicted}) {
      std::erase_if(*demands, [&excluded = view.excluded_streams](const StreamDemand& demand) {
        return std::ranges::count(excluded, demand.stream) > 0;
      });
    }
  }
  for (ViewDemand& bid : bids) {
    for (std::vector<StreamDemand>* demands : {&bid.streams, &bid.predicted})
      std::erase_if(*demands, [this](const StreamDemand& demand) { return is_withdrawn(demand.stream); });
  }
  std::erase_if(bids, [](const ViewDemand& bid) { return bid.streams.empty() && bid.predicted.empty(); });
  viewers_.set_browser_views(std::move(bids));
}

void BrowserService::update_last_hop(TimePoint now, Duration heartbeat_interval) {
  if (sink_ == nullptr) return;
  if (std::exchange(heartbeat_interval_, heartbeat_interval) != heartbeat_interval) poll_timer_.expire_now();
  const bool is_serving = context_.is_serving() && context_.is_open_to_clients;
  const uint64_t term = is_serving ? context_.role.term + 1 : 0;
  if (std::exchange(served_term_, term) != term) {
    poll_timer_.expire_now();
    are_subscriptions_stale_ = true;
  }
  if (poll_timer_.poll_expiry(now)) {
    sink_->send_input(UpstreamHeartbeat{heartbeat_interval, now + kHeartbeatLifetime});
    if (!context_.is_open_to_clients)
      sink_->send_input(UpstreamState{Topic::kGatewayRole, encode_message(GatewayRole{})});
    if (std::exchange(has_new_weights_, false)) are_bids_stale_ = are_subscriptions_stale_ = true;
    send_private_sources();
    update_budget();
    for (const auto& [stream, audience] : demand_.streams) changed_streams_.insert(stream);
  }
  if (is_serving) send_statuses(now);
  if (std::exchange(is_data_request_stale_, false)) send_requests(now);
  // A draining gateway forwards the frames in flight.
  if (are_subscriptions_stale_ && !context_.is_draining) update_subscriptions(now);
  for (const KeyframeRequest& request : std::exchange(keyframe_requests_, {}))
    handle_message_(now, kInsidePeer, Topic::kKeyframeRequest, encode_message(request));
  const Duration elapsed = now - std::min(std::exchange(charge_time_, now), now);
  const double size =
      (statistics_.outside_rate * kBrowserWireOverhead).get_byte_count(std::min(elapsed, kHeartbeatLifetime));
  if (is_serving) context_.transport.charge_uplink_for_viewers(now, static_cast<size_t>(size));
}

void BrowserService::send_private_sources() {
  const AccessControl& access = *context_.access;
  PrivateSources sources{.is_site_private = access.is_off_air(std::nullopt),
                         .camera_exceptions = access.list_camera_exceptions()};
  if (std::exchange(private_sources_, sources) != sources) sink_->send_input(std::move(sources));
}

void BrowserService::send_statuses(TimePoint now) {
  UpstreamStatuses statuses;
  for (const StreamId stream : std::exchange(changed_streams_, {})) {
    const bool was_withdrawn = is_withdrawn(stream);
    if (!demand_.streams.contains(stream)) {
      if (sent_statuses_.erase(stream) > 0) statuses.streams.push_back({.stream = stream});
      continue;
    }
    StreamStatus status = viewers_.get_status_builder().get_site_status(now, kInsidePeer, stream);
    const auto [sent, is_new] = sent_statuses_.try_emplace(stream, status);
    if (!is_new && encode_message(std::exchange(sent->second, status)) == encode_message(status)) continue;
    statuses.streams.push_back(std::move(status));
    are_bids_stale_ |= is_withdrawn(stream) != was_withdrawn;
  }
  if (statuses.streams.empty()) return;
  statuses.site_names = viewers_.get_status_builder().get_site_names(statuses.streams);
  sink_->send_input(std::move(statuses));
}

// The ViewerForwarder sends an in-process viewer nothing. It tells the key frames' router and the encoders' advice.
void BrowserService::update_subscriptions(TimePoint now) {
  are_subscriptions_stale_ = false;
  std::map<StreamId, float> weights;
  for (const StreamDemand& demand : make_shared_bid().streams) weights[demand.stream] = demand.weight;
  std::set<StreamId> whole_streams;
  for (const auto& [session, view] : views_) {
    for (size_t index = 0; index < view.request.ranking.size(); ++index) {
      weights[view.request.ranking[index]] += get_rank_weight(index);
      if (!view.request.accepts_partial_frames) whole_streams.insert(view.request.ranking[index]);
    }
  }
  std::vector<ViewerSubscription> subscriptions;
  for (const auto& [stream, audience] : demand_.streams) {
    if (served_term_ == 0 || audience.viewer_counts[0] == 0) continue;
    subscriptions.push_back(
        {.stream = stream,
         .layer_count = count_layers(audience.viewer_counts),
         .weight = weights[stream],
         .is_ranked = weights[stream] > 0,
         .accepts_partial_frames = audience.whole_frame_weight == 0 && !whole_streams.contains(stream),
         .deadline = context_.config.deadline});
  }
  std::map<StreamId, uint8_t> previous_counts = std::exchange(layer_counts_, {});
  for (const ViewerSubscription& subscription : subscriptions) {
    layer_counts_[subscription.stream] = subscription.layer_count;
    for (uint8_t layer = previous_counts[subscription.stream]; layer < subscription.layer_count; ++layer) {
      for (const FramePointer& frame : context_.transport.get_cached_frames(make_track_id(subscription.stream, layer)))
        forward_frame(frame);
    }
  }
  forwarder_.set_subscriptions(now, kInsidePeer, std::move(subscriptions));
}

// The browsers get what the native viewers outside the studio leave of their budget.
void BrowserService::update_budget() {
  context_.browser_uplink_share = 0;
  if (!context_.is_serving() || demand_.streams.empty()) return;
  const OutsideViewerBudget budget = viewers_.get_admission().make_outside_budget(kBrowserWireOverhead, BitRate());
  const auto subtract_native_rate = [this](BitRate rate) {
    return std::max(rate - viewers_.get_admission().get_outside_rate(), BitRate());
  };
  context_.browser_uplink_share =
      std::min(statistics_.outside_base_rate, subtract_native_rate(budget.entitled_rate)) / budget.capacity;
  sink_->set_budget({.egress_rate = subtract_native_rate(budget.upper_layers.get_spare_rate()),
                     .base_egress_rate = subtract_native_rate(budget.base_layers.get_spare_rate()),
                     .egress_refusal = RefusalDetail::make_outside_share_full(
                         context_.site, round_rate(context_.transport.get_uplink_capacity()))});
}

}  // namespace viewcast
