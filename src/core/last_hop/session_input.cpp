#include "core/last_hop/session_input.h"

#include "core/wire/view_request.h"

namespace viewcast {
namespace {

constexpr Duration kMaxUndecidedDuration = 1s;
constexpr Duration kPingInterval = 50ms;
// For requests of key frames and repairs: several times what a subscriber needs to catch up with the fastest track.
constexpr Duration kMinRequestInterval = 2ms;
constexpr Duration kMaxRequestBurst = 500ms;

bool charge_request(TimePoint now, ViewerSession& session) {
  if (session.request_bucket.get_backlog(now) > kMaxRequestBurst) return false;
  session.request_bucket.add_cost(now, kMinRequestInterval);
  return true;
}

bool is_data_request(const WireRecord& record) {
  return (record.type == RecordType::kState || record.type == RecordType::kEvent) && !record.content.empty() &&
         Topic{record.content[0]} == Topic::kDataRequest;
}

}  // namespace

bool SessionInput::receive_message(TimePoint now, ViewerSession& session, ByteSpan message) {
  // A short request for tracks can cost time for each track, and only the newest value of a state counts.
  std::optional<WireRecord> data_request;
  while (!message.empty() && session.phase < SessionPhase::kEnding) {
    const std::optional<WireRecord> record = take_record(message);
    if (record && session.phase == SessionPhase::kOpen && is_data_request(*record)) {
      data_request = record;
    } else if (!record || !receive_record(now, session, *record)) {
      return false;
    }
  }
  return !data_request || receive_record(now, session, *data_request);
}

bool SessionInput::receive_record(TimePoint now, ViewerSession& session, const WireRecord& record) {
  if (!std::exchange(session.link.has_checked_versions, true)) {
    if (record.type != RecordType::kVersions) return false;
    const bool is_compatible = !check_stream_versions(record.content, {}, {});
    if (!is_compatible) ++context_.statistics.version_mismatch_count;
    return is_compatible;
  }
  if (record.type == RecordType::kAcknowledgment) return receive_acknowledgment(now, session, record.content);
  if (record.type != RecordType::kState && record.type != RecordType::kEvent) return true;
  return session.phase == SessionPhase::kOpen && !record.content.empty() &&
         receive_control(now, session, Topic{record.content[0]}, record.content.subspan(1));
}

bool SessionInput::receive_acknowledgment(TimePoint now, ViewerSession& session, ByteSpan content) {
  const auto acknowledgment = decode_message<StreamAcknowledgment>(content);
  if (!acknowledgment || !is_valid_clock_value(acknowledgment->send_time.time_since_epoch())) return false;
  StreamLink& link = session.link;
  link.clock.add_sample(now, acknowledgment->send_time);
  session.phase = SessionPhase::kOpen;
  if (session.awaits_acknowledgment) context_.mark_session_due(session);
  if (acknowledgment->token == 0) return !link.clock.is_void();
  const auto delivery = link.model.record_acknowledgment(now, acknowledgment->token, acknowledgment->send_time);
  if (!delivery) return false;
  if (link.budget.record_delivery(now, *delivery, session.link_demand)) context_.mark_view_stale(session);
  if (session.address_location == AddressLocation::kInsideWithEvidence &&
      link.lan_evidence.record_round_trip(delivery->send_time, now)) {
    ++link.near_acknowledgment_count;
    update_location(now, session);
  }
  return !link.clock.is_void();
}

bool SessionInput::receive_control(TimePoint now, ViewerSession& session, Topic topic, ByteSpan message) {
  if (session.phase != SessionPhase::kOpen) return true;
  session.is_standby = false;
  if (topic == Topic::kViewRequest) {
    auto request = decode_message<ViewRequest>(message);
    if (!request || !is_valid_request(*request)) return false;
    views_.set_request(now, session, std::move(*request));
  } else if (topic == Topic::kViewerReport) {
    auto report = decode_message<ViewerReport>(message);
    if (!report) return false;
    std::vector<StreamStatus>& streams = report->unsynchronized_streams;
    streams.resize(std::min(streams.size(), kMaxRankingLength));
    session.report = std::move(*report);
  } else if (topic == Topic::kLayoutRequest) {
    const bool needs_layout = !message.empty() && message[0] == 1;
    if (!session.needs_layout && needs_layout) {
      for (const SessionState state : {SessionState::kLayout, SessionState::kDancers}) session.mark_state_due(state);
      context_.mark_session_due(session);
    }
    context_.set_layout_need(session, needs_layout);
  } else if (topic == Topic::kDataRequest) {
    context_.mark_session_due(session);
    return tracks_.receive_request(session, message);
  } else if (topic == Topic::kDataRepairRequest) {
    return !charge_request(now, session) || tracks_.receive_repair_request(session, message);
  } else if (topic == Topic::kKeyframeRequest) {
    const auto request = decode_message<KeyframeRequest>(message);
    if (!request || request->track.layer >= kMaxLayerCount) return false;
    if (charge_request(now, session)) receive_keyframe_request(session, *request);
  }
  return true;
}

// The session's own view sets the weight, whatever the viewer sends.
void SessionInput::poll_keyframe_waits(ViewerSession& session) {
  for (ViewEntry& entry : session.entries) {
    const StreamStatus& status = entry.source->status;
    for (size_t layer = 0; layer < std::min<size_t>(entry.layer_count, status.layers.size()); ++layer) {
      TrackCursor& cursor = entry.cursors.at(layer);
      const LayerStatus& upstream = status.layers[layer];
      const bool is_waiting = cursor.chain != ChainState::kFlowing && upstream.descriptor.is_inter_coded &&
                              upstream.state == StreamState::kFlowing;
      if (std::exchange(cursor.has_stated_wait, is_waiting) != is_waiting) {
        context_.mark_view_stale(session);
      } else if (is_waiting && layer == 0) {
        receive_keyframe_request(session, {.track = make_track_id(status.stream, 0)});
      }
    }
  }
}

void SessionInput::receive_keyframe_request(const ViewerSession& session, KeyframeRequest request) {
  const StreamId stream = request.track.get_stream();
  if (request.kind == KeyframeRequestKind::kPredicted) {
    if (!context_.sources.streams.contains(stream) || !session.is_permitted(stream.site) ||
        (context_.is_private(stream) && !session.is_inside()))
      return;
    request.weight = std::clamp(request.weight, 0.0F, 1.0F);
    request.is_optional = true;
    return context_.request_keyframe(request);
  }
  const auto entry =
      std::ranges::find(session.entries, stream, [](const ViewEntry& other) { return other.source->status.stream; });
  if (entry == session.entries.end() || !entry->is_ranked || request.track.layer >= entry->layer_count) return;
  request.is_optional = session.accepts_partial_frames() && request.track.layer > 0;
  const std::vector<LayerStatus>& layers = entry->source->status.layers;
  float utility = 0;
  for (size_t layer = request.track.layer; layer < std::min<size_t>(layers.size(), entry->layer_count); ++layer)
    utility += layers[layer].descriptor.utility;
  request.weight = get_rank_weight(entry->rank_index) * (request.is_optional ? utility : 1);
  context_.request_keyframe(request);
}

std::optional<std::string> SessionInput::take_ping(TimePoint now, ViewerSession& session) {
  StreamLink& link = session.link;
  if (link.near_acknowledgment_count < LanEvidence::kSampleCount || now < link.ping_time + kPingInterval ||
      link.lan_evidence.is_valid_at(now + (LanEvidence::kSampleLifetime / 2)))
    return std::nullopt;
  link.ping_time = now;
  // It is unpredictable, so that no pong can be sent early.
  link.ping_payload = std::to_string(static_cast<uint32_t>(random_.draw_bits()));
  return link.ping_payload;
}

void SessionInput::receive_pong(TimePoint now, ViewerSession& session, std::string_view payload) {
  StreamLink& link = session.link;
  if (payload == link.ping_payload && link.lan_evidence.record_round_trip(link.ping_time, now))
    update_location(now, session);
}

AddressLocation SessionInput::locate_session(const ViewerSessionConfig& config) const {
  const std::optional<LocationRules>& rules = context_.location_rules;
  if (config.location == SessionLocation::kInside) return AddressLocation::kInside;
  if (config.location == SessionLocation::kOutside || !rules) return AddressLocation::kOutside;
  return locate_address(config.address, config.is_guest, rules->local_networks, rules->lan_addresses);
}

void SessionInput::update_location(TimePoint now, ViewerSession& session) {
  LocationState location = LocationState::kOutside;
  if (session.address_location == AddressLocation::kInsideWithEvidence) {
    StreamLink& link = session.link;
    // Evidence that expires during a pause or an outage says nothing about the distance, so it is measured again.
    if (!session.is_outside() && link.near_acknowledgment_count >= LanEvidence::kSampleCount &&
        now > link.model.get_oldest_send_time() + kMaxUndecidedDuration)
      link.stall_time = now;
    if (now < std::max(session.open_time, link.stall_time) + kMaxUndecidedDuration)
      location = LocationState::kUndecided;
    if (link.lan_evidence.is_valid_at(now)) location = LocationState::kInside;
  }
  if (session.address_location == AddressLocation::kInside) location = LocationState::kInside;
  if (std::exchange(session.location, location) == location) return;
  if (session.needs_layout) session.mark_state_due(SessionState::kDancers);
  if (session.data_request) session.mark_state_due(SessionState::kCatalog);
  context_.mark_view_stale(session);
}

void SessionInput::set_paused(ViewerSession& session, bool is_paused) {
  if (std::exchange(session.is_paused, is_paused) == is_paused) return;
  tracks_.update_subscriptions(session);
  context_.mark_view_stale(session);
}

}  // namespace viewcast
