#include "daemon/web_bridge/browser_outbox.h"

#include <algorithm>

namespace viewcast {

void BrowserOutbox::push_hello(const BridgeHello& hello) {
  drop_tracker_.set_site_name(hello.site_name);
  push_control(BridgeMessageType::kHello, {}, kBridgeVersions, encode_message(hello));
}

void BrowserOutbox::push_state(Topic topic, ByteSpan value) {
  if (topic == Topic::kViewStatus) drop_tracker_.set_view_status(decode_message<ViewStatus>(value));
  push_control(BridgeMessageType::kState, topic, encode_message(BridgeTopic{topic}), value);
}

void BrowserOutbox::push_heartbeat() {
  push_control(BridgeMessageType::kHeartbeat, {}, {}, {});
}

void BrowserOutbox::push_control(BridgeMessageType type, Topic topic, ByteSpan header, ByteSpan body) {
  control_messages_[{type, topic}] = encode_bridge_message(type, header, body);
}

void BrowserOutbox::push_frame(const FrameInfo& info, ByteVector bytes, TimePoint expiry_time) {
  if (viewer_deadline_ > Duration() && viewer_deadline_ < expiry_time - info.capture_time)
    expiry_time = info.capture_time + viewer_deadline_;
  forecast_.record_frame(info.track, bytes.size(), expiry_time, info.is_keyframe);
  queued_size_ += bytes.size();
  frames_.push_back({info, std::move(bytes), expiry_time});
  while (queued_size_ > kMaxQueuedSize || frames_.size() > kMaxQueuedFrameCount) {
    const auto frame = std::ranges::max_element(frames_, {}, [&](const QueuedFrame& other) {
      return accepts_partial_frames_ ? other.info.track.layer : get_priority(other.info.track).second;
    });
    queued_size_ -= frame->bytes.size();
    frames_.erase(frame);
    ++dropped_frame_count_;
  }
}

void BrowserOutbox::push_data_packet(const CaptureStamp& stamp, ByteSpan bytes, TimePoint expiry_time) {
  if (data_packets_.size() == kMaxQueuedFrameCount) data_packets_.pop_front();
  data_packets_.push_back({stamp, ByteVector(bytes.begin(), bytes.end()), expiry_time});
}

void BrowserOutbox::receive_acknowledgment(TimePoint now, const BridgeAcknowledgment& acknowledgment) {
  clock_.add_sample(now, acknowledgment.send_time);
  if (const auto message = recent_send_times_.extract(acknowledgment.received_size)) {
    if (lan_evidence_.record_round_trip(message.mapped(), now)) ++near_acknowledgment_count_;
  }
  acknowledged_size_ = std::clamp(acknowledgment.received_size, acknowledged_size_, sent_size_);
  const size_t previous_frame_count = frames_in_flight_.size();
  while (!frames_in_flight_.empty() && frames_in_flight_.front().first <= acknowledged_size_)
    frames_in_flight_.pop_front();
  window_.record_acknowledgment(now, acknowledged_size_, frames_in_flight_.size() < previous_frame_count);
  limiter_.record_acknowledgment(now, acknowledged_size_, window_);
}

bool BrowserOutbox::start_due_ping(TimePoint now) {
  constexpr Duration kPingInterval = 50ms;
  if (near_acknowledgment_count_ < LanEvidence::kSampleCount || now < ping_time_ + kPingInterval ||
      lan_evidence_.is_valid_at(now + (LanEvidence::kSampleLifetime / 2))) {
    return false;
  }
  ping_time_ = now;
  return true;
}

std::optional<ByteVector> BrowserOutbox::take_message(TimePoint now) {
  constexpr Duration kUpperLayerTransferTime = 50ms;  // On a link that barely carries one stream.
  window_.set_min_time_left(forecast_.update_time_left(now) -
                            (accepts_partial_frames_ ? 0ms : kUpperLayerTransferTime));
  // Behind a full window, a frame that would arrive late takes the capacity of one that would not. BrowserClock adds
  // the return path to a frame's age.
  const Duration transit_time =
      window_.has_capacity(now, 0) ? Duration() : window_.get_round_trip_time() + BrowserWindow::kMaxQueueDelay;
  dropped_frame_count_ += std::erase_if(frames_, [&](const QueuedFrame& frame) {
    if (frame.expiry_time > now + transit_time) return false;
    if (window_.is_congested(now) || limiter_.is_active(now)) drop_tracker_.record_drop(now, frame.info.track);
    queued_size_ -= frame.bytes.size();
    return true;
  });
  if (const auto status = drop_tracker_.take_view_status(now)) {
    push_control(BridgeMessageType::kState, Topic::kViewStatus, encode_message(BridgeTopic{Topic::kViewStatus}),
                 encode_message(*status));
  }
  if (sent_size_ - acknowledged_size_ >= kBridgeWindowSize) return std::nullopt;
  std::optional<ByteVector> message = control_messages_.empty()
                                          ? take_data_message(now)
                                          : std::move(control_messages_.extract(control_messages_.begin()).mapped());
  if (!message) message = take_frame_message(now);
  if (!message) return std::nullopt;
  sent_size_ += message->size();
  window_.record_message(now, sent_size_);
  recent_send_times_[sent_size_] = now;
  while (recent_send_times_.begin()->second + LanEvidence::kMaxRoundTripTime < now) {
    recent_send_times_.erase(recent_send_times_.begin());
  }
  return message;
}

std::optional<ByteVector> BrowserOutbox::take_data_message(TimePoint now) {
  if (data_packets_.empty() || !clock_.has_estimate()) return std::nullopt;
  auto [stamp, bytes, expiry_time] = std::move(data_packets_.front());
  data_packets_.pop_front();
  limiter_.record_data_packet(now, sent_size_, expiry_time);
  stamp.capture_time = clock_.to_browser_time(now, stamp.capture_time);
  return encode_bridge_message(BridgeMessageType::kDataPacket, encode_message(BridgeCapture{stamp}), bytes);
}

std::pair<uint8_t, ptrdiff_t> BrowserOutbox::get_priority(TrackId track) const {
  return {accepts_partial_frames_ ? track.layer : 0,
          std::ranges::find(ranking_, track.get_stream()) - ranking_.begin()};
}

bool BrowserOutbox::has_capacity_for(TimePoint now, const QueuedFrame& frame) const {
  const auto priority = get_priority(frame.info.track);
  const bool is_required = priority.first == 0;
  const Duration max_delay = is_required ? kMaxAcknowledgmentDelay : kMaxAcknowledgmentDelay / 2;
  if (!frames_in_flight_.empty() && now - frames_in_flight_.front().second > max_delay + window_.get_round_trip_time())
    return false;
  if (!window_.is_congested(now)) return true;
  // A required layer may exceed the window by one frame, so that upper layers never exclude it.
  if (!window_.has_capacity(now, is_required ? 0 : frame.bytes.size())) return false;
  if (!window_.exceeds_time_left()) return true;
  // The frame would arrive late, unless acknowledgments show that the link is faster.
  if (!window_.can_deliver(now, 0, frame.expiry_time)) return false;
  // The next frames of a higher priority may arrive with less time left than the window's queue takes.
  const auto demand = forecast_.get_demand(now + window_.get_round_trip_time(),
                                           [&](TrackId track) { return get_priority(track) < priority; });
  return demand.size == 0 || window_.can_deliver(now, frame.bytes.size() + demand.size, demand.expiry_time);
}

std::optional<ByteVector> BrowserOutbox::take_frame_message(TimePoint now) {
  const auto frame = std::ranges::min_element(frames_, {}, [&](const QueuedFrame& candidate) {
    const FrameInfo& info = candidate.info;
    return std::tuple(get_priority(info.track), info.capture_time, info.track.layer);
  });
  if (frame == frames_.end() || !clock_.has_estimate() || !has_capacity_for(now, *frame)) return std::nullopt;
  // An inter-coded track loses all frames with a key frame, so a timely one may delay track packets.
  const bool has_dependent_frames = frame->info.is_keyframe && forecast_.is_inter_coded(frame->info.track);
  if (!limiter_.admit_frame(now, frame->bytes.size(), has_dependent_frames ? frame->expiry_time - now : Duration()))
    return std::nullopt;
  BridgeFrame header{frame->info};
  header.info.capture_time = clock_.to_browser_time(now, frame->info.capture_time);
  ByteVector message = encode_bridge_message(BridgeMessageType::kFrame, encode_message(header), frame->bytes);
  queued_size_ -= frame->bytes.size();
  frames_.erase(frame);
  frames_in_flight_.emplace_back(sent_size_ + message.size(), now);
  limiter_.record_frame(now, sent_size_, message.size());
  return message;
}

}  // namespace viewcast
