#include "core/viewer/frame_subscription.h"

#include <algorithm>
#include <utility>

#include "core/playout/capture_timing.h"
#include "core/wire/codec.h"
#include "core/wire/keyframe_request.h"

namespace viewcast {
namespace {

// The statuses of a gateway that has been silent for this long are void.
constexpr Duration kGatewayTimeout = 1s;
constexpr Duration kRepeatInterval = 100ms;

}  // namespace

void FrameSubscription::add_gateway(TimePoint now, PeerId gateway, uint16_t gateway_index) {
  selector_.add_gateway(now, gateway, gateway_index);
  statuses_[gateway] = {};
  is_request_stale_ = true;
}

void FrameSubscription::remove_gateway(PeerId gateway) {
  selector_.remove_gateway(gateway);
  references_.remove_gateway(gateway);
  statuses_.erase(gateway);
  if (gateway == active_gateway_) active_gateway_ = PeerId::kNone;
}

void FrameSubscription::receive_message(PeerId gateway, Topic topic, ByteSpan message) {
  const auto status = statuses_.find(gateway);
  if (status == statuses_.end()) return;
  selector_.receive_message(gateway, topic, message);
  if (topic == Topic::kTimeReference) references_.receive_reference(gateway, message);
  if (topic == Topic::kViewStatus) status->second = decode_message<ViewStatus>(message).value_or(ViewStatus{});
}

std::optional<SubscribedFrame> FrameSubscription::parse_frame(TimePoint now, const FrameInfo& info, ByteSpan bytes) {
  const auto content = parse_enveloped_payload(bytes);
  if (!content || content->envelope.layer_count > kMaxLayerCount || info.track.layer >= content->envelope.layer_count ||
      !is_valid_clock_value(content->envelope.grid_offset) || !is_valid_clock_error(info.clock_error) ||
      !is_valid_clock_error(info.sender_stamp.clock_error))
    return std::nullopt;
  if (info.is_keyframe && config_.keyframe_interval)
    keyframe_request_times_[info.track] = now + *config_.keyframe_interval;
  const CaptureTiming timing = make_capture_timing(now, config_.site, info, content->envelope, references_);
  return SubscribedFrame{.track = info.track,
                         .envelope = content->envelope,
                         .capture_time = std::min(timing.capture_time, now),
                         .is_keyframe = info.is_keyframe,
                         .is_private = info.is_private,
                         .payload = content->payload};
}

TimePoint FrameSubscription::advance(TimePoint now) {
  selector_.select_gateway(now, [this](PeerId peer) { return channel_.get_last_receive_time(peer); });
  const GatewayState* active = selector_.get_active_gateway();
  const bool is_responsive = active != nullptr && now - active->last_receive_time <= kGatewayTimeout;
  active_gateway_ = is_responsive ? active->peer : PeerId::kNone;
  if (active != nullptr && active->timing) {
    tick_period_ = get_frame_period(*active->timing);
    deadline_ = active->timing->deadline;
    if (config_.deadline > 0us) deadline_ = std::min(deadline_, config_.deadline);
  }
  if (std::exchange(is_request_stale_, false) && request_.view_id > 0) {
    for (const GatewayState& gateway : selector_.get_gateways())
      channel_.send_state(now, gateway.peer, Topic::kViewRequest, encode_message(request_));
  }
  if (config_.keyframe_interval) request_keyframes(now);
  return now + kRepeatInterval;
}

void FrameSubscription::request_keyframes(TimePoint now) {
  std::erase_if(keyframe_request_times_, [now](const auto& entry) { return entry.second <= now; });
  for (const StreamStatus& status : get_status().streams) {
    for (size_t index = 0; index < std::min<size_t>(status.layers.size(), kMaxLayerCount); ++index) {
      if (!status.layers[index].descriptor.is_inter_coded || is_refusal(status.layers[index].state)) continue;
      const KeyframeRequest request{.track = make_track_id(status.stream, static_cast<uint8_t>(index))};
      if (keyframe_request_times_.try_emplace(request.track, now + kRepeatInterval).second)
        channel_.send_event(now, active_gateway_, Topic::kKeyframeRequest, encode_message(request));
    }
  }
}

void FrameSubscription::set_streams(std::vector<StreamId> ranking, std::vector<StreamId> retained) {
  for (auto* streams : {&ranking, &retained}) streams->resize(std::min(streams->size(), kMaxRankingLength));
  if (request_.view_id > 0 && ranking == request_.ranking && retained == request_.retained) return;
  ++request_.view_id;
  request_.ranking = std::move(ranking);
  request_.retained = std::move(retained);
  is_request_stale_ = true;
}

const ViewStatus& FrameSubscription::get_status() const {
  static const ViewStatus kNoStatus;
  return active_gateway_ == PeerId::kNone ? kNoStatus : statuses_.at(active_gateway_);
}

}  // namespace viewcast
