// A camera's end of the protocol. Frames go to the active gateway; when another takes over, it gets every frame that
// is still within its deadline.
#pragma once

#include <map>
#include <span>

#include "core/viewer/gateway_selector.h"
#include "core/wire/camera_messages.h"
#include "core/wire/frame_envelope.h"
#include "sdk/client/advice_limiter.h"
#include "sdk/client/capture_aligner.h"
#include "sdk/client/client_endpoint.h"
#include "sdk/client/publisher_clock.h"
#include "sdk/client/publisher_inspection.h"
#include "sdk/client/publisher_layers.h"
#include "sdk/client/unacknowledged_frames.h"

namespace viewcast {

class PublisherEndpoint final : public ClientEndpoint {
 public:
  // Throws InputError for invalid options.
  PublisherEndpoint(const ClientHost& host, const viewcast_publisher_options& options);

  TimePoint take_tick();
  bool take_keyframe_request(size_t layer_index) { return layers_.take_request(layer_index); }
  // These two take times of the C API, and throw InputError for an invalid argument.
  bool select_exposure(int64_t capture_time_us);
  void set_lookahead(int64_t lookahead_us);
  void publish_frame(int64_t capture_time_us, int64_t capture_time_error_us, int64_t tick_time_us,
                     std::span<const viewcast_layer> layers);
  void request_receipts() {
    state_.needs_receipt = true;
    state_update_time_ = std::min(state_update_time_, get_time());
  }
  [[nodiscard]] uint64_t count_unacknowledged_frames() const { return unacknowledged_frames_.get_frame_count(); }
  [[nodiscard]] bool is_replaced() const { return is_replaced_; }
  [[nodiscard]] viewcast_publisher_status get_status() const;
  [[nodiscard]] Duration get_space_deadline() const { return deadline_; }
  // Throws InputError for a layer that the publisher does not have.
  [[nodiscard]] viewcast_layer_advice get_layer_advice(size_t layer_index) const;

 private:
  void on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) override;
  void on_gateway_disconnected(TimePoint now, PeerId gateway) override;
  void on_gateway_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan message) override;
  TimePoint advance_client(TimePoint now) override;
  bool accept_frame(TimePoint /*now*/, PeerId /*peer*/, const FrameInfo& /*info*/) override { return false; }
  void on_frame_started(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& /*frame*/) override {}
  void on_frame_completed(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& /*frame*/) override {}

  [[nodiscard]] bool is_connected() const;
  // The grant of the active gateway, or the default grant while none is connected.
  [[nodiscard]] const CameraGrant& get_grant() const;
  void detect_suspension(TimePoint now);
  void measure_publication(TimePoint now, Duration capture_interval);
  void create_frames(TimePoint now, Duration capture_error, std::span<const viewcast_layer> layers);
  // Returns the time of the next update.
  TimePoint send_camera_state(TimePoint now);
  void send_new_frames(TimePoint now, const GatewayState& active);
  void apply_air_state(Frame& frame);
  void update_advice_limits(TimePoint now, PeerId gateway);
  void follow_grid(TimePoint now);

  StreamId stream_;
  GatewaySelector selector_;
  PublisherClock clock_{get_transport(), selector_};
  CaptureAligner aligner_;
  CameraState state_;  // As the gateways were last told.
  Duration lookahead_{};
  PictureHistory pictures_;
  TimePoint state_update_time_ = kDistantPast;
  PublisherLayers layers_;
  AdviceLimiter advice_limiter_{state_.layer_utilities.size()};
  Duration deadline_ = TransportConfig{}.deadline;
  FrameEnvelope envelope_;  // Of the last frame that was created.
  uint32_t first_frame_number_ = 0;
  UnacknowledgedFrames unacknowledged_frames_;
  // The last arguments of select_exposure and publish_frame.
  int64_t exposure_time_us_ = INT64_MIN;
  int64_t capture_time_us_ = INT64_MIN;
  // The same on the protocol's clock. The conversion varies, and must not reorder them.
  TimePoint exposure_time_ = kDistantPast;
  TimePoint capture_time_ = kDistantPast;
  uint64_t published_frame_count_ = 0;
  uint64_t skipped_exposure_count_ = 0;
  std::array<Duration, 3> recent_publish_delays_{};
  Duration publish_delay_{};
  TimePoint running_time_ = get_time();  // When the process was last seen running.
  // The start and the end of the process's last suspension.
  TimePoint suspension_time_ = kDistantPast;
  TimePoint resumption_time_ = kDistantPast;
  TimePoint publishing_end_time_ = kDistantPast;
  TimePoint tick_request_time_ = kDistantPast;
  std::map<PeerId, CameraGrant> grants_;
  bool is_replaced_ = false;
  PeerId destination_ = PeerId::kNone;
  TimePoint sent_capture_time_ = kDistantPast;  // Later frames have not been sent to destination_.
};

}  // namespace viewcast
