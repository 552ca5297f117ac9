#include "core/link/peer_link.h"

#include <algorithm>

namespace viewcast {
namespace {

// Until the clock offset is known.
constexpr Duration kConnectingHeartbeatInterval = 100ms;

}  // namespace

PeerLink::PeerLink(TimePoint now, const Host& host, PeerId peer, Identity identity, PathKind kind)
    : host_(host),
      identity_(std::move(identity)),
      path_(now, host.context, peer, kind, identity_.role),
      local_queue_(host.context, PathKind::kLocal),
      uplink_queue_(host.uplink_queue),
      frame_sender_(path_, mtu_prober_, local_queue_, uplink_queue_),
      frame_receiver_(path_, host.frame_listener) {
  host.context.capacity.set_peer_site(path_.get_id(), identity_.get_site_id());
  path_.request_timer(now);
}

void PeerLink::close_link() {
  cancel_transfers([&](const Transfer& transfer) { return transfer.sender == &frame_sender_; });
  path_.close_path();
}

void PeerLink::receive_packet(TimePoint now, uint64_t packet_number, ByteSpan packet) {
  if (!is_symbol_packet(packet)) {
    const PacketKind kind = is_padding_packet(packet) ? PacketKind::kProbe : PacketKind::kControl;
    path_.record_received_packet(now, packet_number, packet.size(), kind);
    loss_detector_.record_packet(now, packet_number);
    receive_control_packet(now, packet);
    if (revocation_gate_.is_closed() && path_.is_open()) advance_revocation_gate(now);
    return;
  }
  path_.record_received_packet(now, packet_number, packet.size(), PacketKind::kFrame);
  // Without the clock offset a symbol cannot be used. It is reported as lost instead.
  if (!is_connected_) return;
  loss_detector_.record_packet(now, packet_number);
  frame_receiver_.receive_symbol(now, packet_number, packet);
}

void PeerLink::receive_control_packet(TimePoint now, ByteSpan packet) {
  MessageReader reader(packet);
  while (reader.get_remaining_size() > 0 && path_.is_open()) {
    const std::optional<ControlChunk> chunk = read_chunk(reader);
    if (!chunk) return host_.context.statistics.count_drop(DropCause::kPacketMalformed);
    if (const auto* padding = std::get_if<PaddingChunk>(&*chunk)) {
      if (padding->is_mtu_probe) mtu_prober_.receive_probe(now, packet.size());
      return;
    }
    receive_chunk(now, *chunk);
  }
}

void PeerLink::receive_chunk(TimePoint now, const ControlChunk& chunk) {
  if (const auto* feedback = std::get_if<FeedbackChunk>(&chunk)) return receive_feedback(now, feedback->block);
  if (const auto* nack = std::get_if<NackChunk>(&chunk)) return frame_sender_.receive_nack(now, *nack);
  if (const auto* ack = std::get_if<StateAckChunk>(&chunk)) return control_sender_.receive_ack(now, ack->id);
  if (const auto* ack = std::get_if<MtuAckChunk>(&chunk)) return mtu_prober_.receive_ack(*ack);
  if (!is_connected_) return;  // The peer repeats a value that is not acknowledged.
  if (const auto* state = std::get_if<StateChunk>(&chunk)) {
    receive_state(now, *state);
  } else if (const auto* event = std::get_if<EventChunk>(&chunk); event && control_receiver_.receive_event(*event)) {
    host_.listener.on_message(now, path_.get_peer(), event->topic, event->bytes);
  }
}

void PeerLink::receive_state(TimePoint now, const StateChunk& chunk) {
  const auto value = control_receiver_.receive_state(now, chunk);
  if (!value || revocation_gate_.receive_state(chunk.id.topic, *value)) return;
  const uint64_t revocation_version = host_.security.get_revocation_version();
  host_.listener.on_message(now, path_.get_peer(), chunk.id.topic, *value);
  host_.context.has_overdue_list |= chunk.is_urgent && revocation_version != host_.security.get_revocation_version();
}

void PeerLink::advance_revocation_gate(TimePoint now) {
  for (const RevocationGate::DeferredData& data : revocation_gate_.advance(now)) {
    if (const auto* deferred = std::get_if<RevocationGate::DeferredFrame>(&data.item)) {
      send_frame(now, deferred->frame, deferred->options);
    } else {
      const auto& event = std::get<RevocationGate::DeferredEvent>(data.item);
      send_event(now, event.topic, event.bytes, event.is_redundant);
    }
  }
}

void PeerLink::receive_feedback(TimePoint now, ByteSpan block) {
  CapacityController& capacity = host_.context.capacity;
  if (!capacity.read_feedback(now, path_.get_id(), block)) {
    return host_.context.statistics.count_drop(DropCause::kPacketMalformed);
  }
  path_.refresh_estimate();
  if (is_connected_ || !capacity.is_path_ready(path_.get_id())) return;
  is_connected_ = true;
  host_.listener.on_peer_connected(now, path_.get_peer(), identity_);
  revocation_gate_.follow_lists(now, /*should_close=*/true);
}

void PeerLink::run_timers(TimePoint now, bool is_feedback_due) {
  advance_revocation_gate(now);
  ControlWriter& writer = host_.writer;
  writer.begin_packets(now, path_);
  if (host_.context.capacity.is_feedback_due(now, path_.get_id()) || is_feedback_due || now >= get_heartbeat_time())
    writer.add_feedback();
  mtu_prober_.write_due_chunks(writer);
  TimePoint next_time = loss_detector_.write_due_chunks(now, writer);
  next_time = std::min(next_time, control_sender_.write_due_chunks(now, writer));
  frame_sender_.write_due_chunks(now, writer);
  next_time = std::min(next_time, control_receiver_.write_due_chunks(now, writer));
  writer.flush_packet();
  next_time = std::min(next_time, mtu_prober_.send_due_probe(now));
  frame_sender_.remove_expired_transfers(now);
  frame_receiver_.remove_expired_segments(now);

  // Sent frames postpone the ping and the heartbeat.
  if (!path_.is_in_batch_queue()) next_time = std::min(next_time, local_queue_.send_transfers(now));
  path_.set_timer(std::max(now + 1us, std::min({next_time, frame_sender_.get_timer_time(), get_heartbeat_time()})));
}

TimePoint PeerLink::get_heartbeat_time() const {
  return path_.get_last_send_time() +
         (is_connected_ ? heartbeat_interval_ : std::min(heartbeat_interval_, kConnectingHeartbeatInterval));
}

void PeerLink::send_padding(TimePoint now, size_t byte_count) {
  frame_sender_.send_padding(now, byte_count);
}

void PeerLink::set_heartbeat_interval(TimePoint now, Duration interval) {
  heartbeat_interval_ = interval;
  path_.request_timer(std::max(now, get_heartbeat_time()));
}

void PeerLink::set_probing(TimePoint now, bool is_enabled) {
  host_.context.capacity.set_probing(path_.get_id(), is_enabled);
  mtu_prober_.set_enabled(now, is_enabled);
}

void PeerLink::seed_path(TimePoint now, const PathSeed& seed) {
  path_.seed_estimate(now, seed);
  frame_sender_.seed_wire_overhead(now, seed.wire_overhead);
}

void PeerLink::send_frame(TimePoint now, const FramePointer& frame, const SendOptions& options) {
  if (revocation_gate_.is_closed()) return revocation_gate_.defer_frame(frame, options);
  FrameStore::Entry* entry = host_.context.store.find_entry(frame->get_info());
  if (entry == nullptr) return host_.context.statistics.count_drop(DropCause::kSendDeadline);
  const auto position = std::ranges::lower_bound(entry->recipients, path_.get_peer());
  if (position != entry->recipients.end() && *position == path_.get_peer()) return;
  entry->recipients.insert(position, path_.get_peer());
  frame_sender_.add_frame(now, frame, options);
}

void PeerLink::send_event(TimePoint now, Topic topic, ByteSpan event, bool is_redundant) {
  if (revocation_gate_.is_closed() && is_content_topic(topic))
    return revocation_gate_.defer_event(now, topic, event, is_redundant);
  control_sender_.send_event(now, topic, event, is_redundant);
}

void PeerLink::cancel_track(TrackId track) {
  revocation_gate_.cancel_track(track);
  frame_sender_.get_decode_state().remove_track(track);
  cancel_transfers([&](const Transfer& transfer) {
    return transfer.sender == &frame_sender_ && transfer.frame->get_info().track == track &&
           std::ranges::none_of(transfer.segments,
                                [](const OutgoingSegment& segment) { return segment.first_packet_number.has_value(); });
  });
}

PathStatus PeerLink::get_status(TimePoint now) const {
  const PathEstimate estimate = host_.context.capacity.get_path_estimate(path_.get_id());
  const double wire_overhead = frame_sender_.get_wire_overhead(now);
  const double extra_bytes = (wire_overhead - 1) * host_.context.store.get_mean_frame_size();
  return {.one_way_delay = estimate.one_way_delay,
          .inbound_delay = estimate.inbound_delay,
          .queue_delay = estimate.queue_delay,
          .round_trip_time = estimate.round_trip_time,
          .capacity = host_.context.capacity.get_admissible_capacity(now, path_.get_id()),
          .loss_ratio = estimate.loss_ratio,
          .lost_packet_count = estimate.lost_packet_count,
          .loss_counts = estimate.loss_counts,
          .wire_overhead = wire_overhead,
          .repair_delay = estimate.capacity > BitRate() ? estimate.capacity.get_transfer_time(extra_bytes) : 0ms,
          .clock_error = host_.context.capacity.get_clock_error(now, path_.get_id()),
          .last_receive_time = path_.get_last_receive_time(),
          .address = host_.context.sessions.get_address(path_.get_peer()),
          .mtu = mtu_prober_.get_mtu(),
          .condition = host_.context.capacity.get_condition(path_.get_id()),
          .seed = {.capacity = estimate.capacity,
                   .loss_ratio = static_cast<float>(estimate.loss_ratio),
                   .mean_loss_burst_length = static_cast<float>(estimate.mean_loss_burst_length),
                   .packet_count_since_loss = path_.get_packet_count_since_loss(),
                   .wire_overhead = static_cast<float>(wire_overhead),
                   .one_way_delay = estimate.one_way_delay}};
}

}  // namespace viewcast
