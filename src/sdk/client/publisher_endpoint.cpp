#include "sdk/client/publisher_endpoint.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/link/frame.h"
#include "core/wire/codec.h"
#include "core/wire/grid_messages.h"
#include "core/wire/keyframe_request.h"
#include "core/wire/time_reference.h"
#include "sdk/client/caller_abi.h"
#include "sdk/client/publisher_validation.h"

namespace viewcast {
namespace {

// An encoder that ignores key-frame requests delays its lower layers by this much after an `air on`.
constexpr Duration kJointKeyframeTimeout = 250ms;
constexpr Duration kConnectionTimeout = 1s;
constexpr Duration kMaxPipelineDelay =
    10s;  // A camera that may be capturing but does not publish is offline after this.
// Counts from the time at which the next frame is due.
constexpr Duration kPublishingTimeout = 2s;
constexpr Duration kMaxWakeupDelay = 100ms;  // A process that wakes up later has been suspended.

}  // namespace

PublisherEndpoint::PublisherEndpoint(const ClientHost& host, const viewcast_publisher_options& options)
    : ClientEndpoint(host, Role::kCamera),
      stream_{.site = get_identity().get_site_id(), .camera_index = get_identity().index},
      aligner_(make_capture_config(options)),
      state_{.start_time = get_time(), .layer_utilities = read_layer_utilities(options)},
      layers_(state_.layer_utilities.size()) {
  const uint64_t random_bits = Random(~host.seed).draw_bits();
  envelope_.epoch = static_cast<uint32_t>(random_bits >> 32);
  first_frame_number_ = static_cast<uint32_t>(random_bits);
  get_transport().set_deadline(kInitialRetentionTime);
}

TimePoint PublisherEndpoint::take_tick() {
  const TimePoint now = get_time();
  follow_grid(now);
  tick_request_time_ = now;
  return aligner_.take_tick(now);
}

bool PublisherEndpoint::select_exposure(int64_t capture_time_us) {
  const TimePoint now = get_time();
  validate_capture_time(capture_time_us, exposure_time_us_, get_api_time_us());
  exposure_time_us_ = capture_time_us;
  exposure_time_ = std::max(from_api_time_us(capture_time_us), std::max(exposure_time_, capture_time_) + 1us);
  follow_grid(now);
  const bool is_selected = aligner_.select_exposure(exposure_time_);
  if (!is_selected) ++skipped_exposure_count_;
  return is_selected;
}

void PublisherEndpoint::set_lookahead(int64_t lookahead_us) {
  const Duration duration(lookahead_us);
  if (duration < 0us || !is_valid_clock_value(duration))
    throw InputError(fmt::format("lookahead_us = {}: expected a duration of at least 0", lookahead_us));
  lookahead_ = duration;
}

void PublisherEndpoint::publish_frame(int64_t capture_time_us, int64_t capture_time_error_us, int64_t tick_time_us,
                                      std::span<const viewcast_layer> layers) {
  const TimePoint now = get_time();
  validate_layers(layers, state_.layer_utilities.size());
  layers_.validate_dependencies(layers);
  validate_capture_time(capture_time_us, capture_time_us_, get_api_time_us());
  validate_tick_time(tick_time_us, get_api_time_us());
  const Duration capture_error = read_capture_time_error(capture_time_error_us);
  capture_time_us_ = capture_time_us;
  const TimePoint previous_capture_time = capture_time_;
  capture_time_ = std::max(from_api_time_us(capture_time_us), capture_time_ + 1us);
  follow_grid(now);
  const auto tick_time = tick_time_us == 0 ? std::nullopt : std::optional(from_api_time_us(tick_time_us));
  const bool is_needed = aligner_.record_frame(tick_time, capture_time_);
  measure_publication(now, capture_time_ - previous_capture_time);
  if (!is_needed && layers_.try_skip_frame(layers)) {
    ++skipped_exposure_count_;
  } else {
    ++published_frame_count_;
    create_frames(now, capture_error, layers);
  }
}

// A running process wakes up at state_update_time_.
void PublisherEndpoint::detect_suspension(TimePoint now) {
  if (now > std::max(running_time_, state_update_time_) + kMaxWakeupDelay) {
    suspension_time_ = running_time_;
    resumption_time_ = now;
  }
  running_time_ = std::max(running_time_, now);
}

void PublisherEndpoint::measure_publication(TimePoint now, Duration capture_interval) {
  const bool is_first = published_frame_count_ == 0;
  // The time for which the process was suspended delays only the frames that were then in its pipeline.
  detect_suspension(now);
  const Duration suspended_time = std::max(0us, resumption_time_ - std::max(suspension_time_, capture_time_));
  const Duration delay = now - capture_time_ - suspended_time;
  if (is_first) recent_publish_delays_.fill(delay);
  publish_delay_ = std::max(0us, update_median(recent_publish_delays_, delay));
  const Duration expected_interval = is_first ? 0us : std::min(capture_interval, from_seconds(1 / kMinFramesPerSecond));
  publishing_end_time_ = now + expected_interval + kPublishingTimeout;
}

void PublisherEndpoint::create_frames(TimePoint now, Duration capture_error, std::span<const viewcast_layer> layers) {
  // A gap in the sequence tells every receiver that the frame's reference is missing.
  envelope_.follows_skipped_frame = layers_.depends_on_skipped_frame(layers);
  envelope_.sequence += envelope_.follows_skipped_frame ? 2 : 1;
  envelope_.capture_time = TimePoint(Duration(capture_time_us_));
  clock_.stamp_capture(now, capture_time_, capture_error, envelope_);
  envelope_.grid_state = aligner_.get_grid_state();
  envelope_.grid_offset = aligner_.get_grid_offset(capture_time_);
  envelope_.layer_count = static_cast<uint8_t>(layers.size());
  envelope_.dependent_layer_mask = 0;
  for (size_t index = 0; index < layers.size(); ++index) {
    if (!layers[index].is_keyframe) envelope_.dependent_layer_mask |= 1U << index;
  }
  const ByteVector header = encode_frame_envelope(envelope_);
  const uint32_t frame_number = first_frame_number_ + static_cast<uint32_t>(envelope_.sequence);
  std::vector<FramePointer> frames;
  for (uint8_t index = 0; index < envelope_.layer_count; ++index) {
    const viewcast_layer& layer = layers[index];
    const FrameInfo info{.track = make_track_id(stream_, index),
                         .frame_number = frame_number,
                         .capture_time = capture_time_,
                         .size = static_cast<uint32_t>(header.size() + layer.payload_size),
                         .is_keyframe = layer.is_keyframe,
                         .clock_error = capture_error};
    frames.push_back(
        get_transport().create_frame(info, header, {static_cast<const uint8_t*>(layer.payload), layer.payload_size}));
    advice_limiter_.record_frame(now, index, info.size);
    pictures_.record_frame(info, lookahead_, kInitialRetentionTime);
  }
  if (get_air_follower().is_informed()) {
    for (const FramePointer& frame : frames) apply_air_state(*frame);
  }
  layers_.record_sent_frame(frame_number, layers);
  if (state_.needs_receipt) unacknowledged_frames_.add_frame(frame_number, envelope_.layer_count);
}

bool PublisherEndpoint::is_connected() const {
  const GatewayState* active = selector_.get_active_gateway();
  return active != nullptr && get_time() - active->last_receive_time < kConnectionTimeout;
}

const CameraGrant& PublisherEndpoint::get_grant() const {
  static const CameraGrant kDefaultGrant;
  const auto entry = is_connected() ? grants_.find(selector_.get_active_gateway()->peer) : grants_.end();
  return entry == grants_.end() ? kDefaultGrant : entry->second;
}

viewcast_layer_advice PublisherEndpoint::get_layer_advice(size_t layer_index) const {
  if (layer_index >= state_.layer_utilities.size()) {
    throw InputError(
        fmt::format("layer_index = {}, and the publisher has {} layers", layer_index, state_.layer_utilities.size()));
  }
  const std::vector<LayerAdvice>& layers = get_grant().layer_advice;
  LayerAdvice advice = layer_index < layers.size() ? layers[layer_index] : LayerAdvice{};
  if (is_connected()) advice = advice_limiter_.limit_advice(layer_index, advice);
  return {.is_requested = advice.is_requested,
          .target_bits_per_second = to_api_rate(advice.target_rate),
          .max_frame_size = std::min<uint32_t>(advice.max_frame_size, VIEWCAST_MAX_PAYLOAD_SIZE),
          .max_keyframe_size = std::min<uint32_t>(advice.max_keyframe_size, VIEWCAST_MAX_PAYLOAD_SIZE)};
}

viewcast_publisher_status PublisherEndpoint::get_status() const {
  const TimePoint now = get_time();
  size_t requested_layer_count = state_.layer_utilities.size();
  while (requested_layer_count > 0 && !get_layer_advice(requested_layer_count - 1).is_requested)
    --requested_layer_count;
  return {.is_connected = is_connected(),
          .frames_per_second = aligner_.get_frames_per_second(),
          .published_frame_count = published_frame_count_,
          .skipped_exposure_count = skipped_exposure_count_,
          .sensor_frames_per_second = aligner_.is_rig() ? 1 / aligner_.get_exposures().get_period_s() : 0,
          .publish_delay_us = publish_delay_.count(),
          .has_grid = aligner_.has_shared_grid() || clock_.find_grid(now),
          .is_replaced = is_replaced_,
          .requested_layer_count = requested_layer_count,
          .is_off_air = is_connected() && get_air_follower().is_informed() && get_air_follower().is_off_air()};
}

void PublisherEndpoint::on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) {
  selector_.add_gateway(now, gateway, gateway_index);
  state_update_time_ = now;
}

void PublisherEndpoint::on_gateway_disconnected(TimePoint /*now*/, PeerId gateway) {
  selector_.remove_gateway(gateway);
  clock_.remove_gateway(gateway);
  grants_.erase(gateway);
  if (gateway == destination_) destination_ = PeerId::kNone;
}

void PublisherEndpoint::on_gateway_message(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan message) {
  selector_.receive_message(gateway, topic, message);
  if (topic == Topic::kKeyframeRequest) {
    const auto request = decode_message<KeyframeRequest>(message);
    if (request && request->track.get_stream() == stream_) layers_.record_request(*request);
  } else if (topic == Topic::kTimeReference) {
    clock_.receive_reference(gateway, message);
  } else if (topic == Topic::kCameraGrant) {
    grants_[gateway] = decode_message<CameraGrant>(message).value_or(CameraGrant{});
    if (const auto& receipt = grants_[gateway].receipt) unacknowledged_frames_.apply_receipt(*receipt);
  }
}

TimePoint PublisherEndpoint::advance_client(TimePoint now) {
  if (is_replaced_) return kNever;
  detect_suspension(now);
  selector_.select_gateway(now, [this](PeerId peer) { return get_transport().get_last_receive_time(peer); });
  const GatewayState* active = selector_.get_active_gateway();
  if (active != nullptr && grants_[active->peer].is_replaced) {
    is_replaced_ = true;
    leave_gateways(now);
    return kNever;
  }
  if (active != nullptr && now >= state_update_time_) update_advice_limits(now, active->peer);
  const TimePoint next_time = send_camera_state(now);
  if (active != nullptr) send_new_frames(now, *active);
  return next_time;
}

// The measurements take the place of a heartbeat. A change of is_publishing, or a new rig, is sent at once.
TimePoint PublisherEndpoint::send_camera_state(TimePoint now) {
  const ExposureModel& exposures = aligner_.get_exposures();
  const bool is_publishing = now < publishing_end_time_;
  const bool is_rig = aligner_.is_rig() && (is_publishing || now < exposure_time_ + kPublishingTimeout);
  const bool is_urgent = is_publishing != state_.is_publishing || (is_rig && state_.sensor_period_s == 0);
  if (!is_urgent && now < state_update_time_) return state_update_time_;
  state_.is_publishing = is_publishing;
  // The application of a camera that takes no ticks learns of an exposure only when it leaves the pipeline.
  const bool has_stopped_ticks = tick_request_time_ != kDistantPast && now >= tick_request_time_ + kPublishingTimeout;
  state_.is_capturing = !has_stopped_ticks && now < std::max(capture_time_, state_.start_time) + kMaxPipelineDelay;
  state_.publish_delay = publish_delay_;
  state_.exposure_time = is_rig ? exposures.get_exposure_time() : TimePoint();
  state_.sensor_period_s = is_rig ? static_cast<float>(exposures.get_period_s()) : 0;
  for (const GatewayState& gateway : selector_.get_gateways()) {
    get_transport().set_state(now, gateway.peer, Topic::kCameraState, encode_message(state_), is_urgent);
  }
  state_update_time_ = now + kClientHeartbeatInterval;
  return state_update_time_;
}

void PublisherEndpoint::send_new_frames(TimePoint now, const GatewayState& active) {
  Transport& transport = get_transport();
  if (active.timing) {
    if (active.timing->deadline > deadline_) sent_capture_time_ = kDistantPast;
    deadline_ = active.timing->deadline;
    transport.set_deadline(deadline_);
  }
  if (active.peer != destination_) {
    if (destination_ != PeerId::kNone) transport.set_probing(destination_, false);
    destination_ = active.peer;
    transport.set_probing(destination_, true);
    // A gateway that hands over forwards the frames that it has.
    if (!active.role.is_handover) sent_capture_time_ = kDistantPast;
  }
  if (sent_capture_time_ == capture_time_ || !get_air_follower().is_informed()) return;
  const TrackDescriptor descriptor{.layer_count = static_cast<uint8_t>(state_.layer_utilities.size())};
  for (uint8_t layer = 0; layer < descriptor.layer_count; ++layer) {
    for (const FramePointer& frame : transport.get_cached_frames(make_track_id(stream_, layer))) {
      if (frame->get_info().capture_time <= sent_capture_time_) continue;
      const TimePoint deadline = frame->get_info().capture_time + deadline_;
      if (deadline < now) continue;
      apply_air_state(*frame);
      transport.send_frame(now, destination_, frame,
                           {.arrival_deadline = deadline, .arrival_target = deadline, .descriptor = descriptor});
    }
  }
  sent_capture_time_ = capture_time_;
}

void PublisherEndpoint::apply_air_state(Frame& frame) {
  const FrameInfo& info = frame.get_info();
  const AirFollower& air = get_air_follower();
  frame.set_off_digest(air.get_off_digest());
  const auto is_private = [&air](TimePoint time) { return air.is_private(time - air.get_join_delay()); };
  // Just after an `on`, the lower layers wait for the key frame of the top one, so that no frame leaves incomplete.
  FrameInfo deciding_info = info;
  if (is_private(info.capture_time - lookahead_ - kJointKeyframeTimeout))
    deciding_info.track.layer = std::max<uint8_t>(info.track.layer, envelope_.layer_count - 1);
  if (!is_private(pictures_.find_oldest_picture_time(deciding_info))) return;
  if (!info.is_private && info.track.layer == 0) ++envelope_.private_frame_count;
  frame.mark_private();
  // Only its decode chain keeps this layer private.
  if (!is_private(info.capture_time - info.clock_error - lookahead_)) layers_.record_request({.track = info.track});
}

void PublisherEndpoint::update_advice_limits(TimePoint now, PeerId gateway) {
  const PathStatus path = get_transport().get_path_status(gateway);
  const Duration frame_period = from_seconds(1 / aligner_.get_frames_per_second());
  advice_limiter_.update_limits(now, path.capacity / path.wire_overhead, frame_period, deadline_);
}

void PublisherEndpoint::follow_grid(TimePoint now) {
  if (const auto grid = clock_.find_grid(now)) aligner_.set_grid(*grid);
}

}  // namespace viewcast
