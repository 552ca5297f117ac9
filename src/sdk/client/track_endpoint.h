// Connects a TrackPublisher or a DataSubscriber, as the credential says, to a Transport.
#pragma once

#include <functional>

#include "core/viewer/data_subscriber.h"
#include "sdk/client/client_endpoint.h"
#include "sdk/client/publisher_inspection.h"
#include "sdk/client/track_publisher.h"
#include "viewcast/tracks.h"

namespace viewcast {

class TrackEndpoint final : public ClientEndpoint, private GatewayChannel {
 public:
  using PollTimeHandler = std::function<void(TimePoint poll_time)>;

  struct PublishError {
    viewcast_result result = VIEWCAST_ERROR_LIMIT;
    std::string message;
  };

  // Throws InputError for invalid options. `on_poll_time` may be empty, and is called with the mutex held.
  TrackEndpoint(const ClientHost& host, const viewcast_track_client_options& options, PollTimeHandler on_poll_time);

  // Throws InputError for an invalid argument, or without a track's credential.
  [[nodiscard]] std::optional<PublishError> publish_message(ByteSpan payload, int64_t capture_time_us,
                                                            int64_t capture_time_error_us = 0, bool is_private = false);
  // Throws InputError without a viewer's credential. Call update_poll_time after each change to the result.
  [[nodiscard]] DataSubscriber& get_subscriber();
  void update_poll_time();

  // `now` on the clock of the space. Empty without a time reference.
  [[nodiscard]] std::optional<ReferenceStamp> read_space_clock(TimePoint now) const;
  // Whether the active gateway is responsive, and has answered a publisher's declaration.
  [[nodiscard]] bool is_connected() const;
  [[nodiscard]] bool is_off_air() const { return get_air_follower().is_informed() && get_air_follower().is_off_air(); }
  InputPrivacy poll_input_privacy(Duration input_time, std::optional<uint16_t> camera_index) {
    return get_air_follower().poll_input_privacy(get_time(), from_api_time_us(input_time.count()), camera_index);
  }
  [[nodiscard]] Duration get_space_deadline() const { return deadline_; }
  [[nodiscard]] uint64_t count_unacknowledged_messages() const {
    return publisher_ ? publisher_->count_unacknowledged_messages() : 0;
  }
  [[nodiscard]] uint64_t count_undelivered_messages() const {
    return publisher_ ? publisher_->count_undelivered_messages() : 0;
  }
  // Whether a message is undelivered that was published within max_age, and that a gateway may still get.
  [[nodiscard]] bool is_delivery_pending(Duration max_age) const {
    return publisher_ && !is_replaced_ && publisher_->get_last_undelivered_time() > get_time() - max_age;
  }
  // Null for a subscriber.
  [[nodiscard]] const TrackPublisher* find_publisher() const { return publisher_.get(); }
  // Whether an exit would lose the message with last_sequence, and neither a gateway nor the caller would know.
  [[nodiscard]] bool has_unreported_loss(uint64_t last_sequence) const;
  // Empty unless has_unreported_loss holds.
  [[nodiscard]] std::optional<PublishError> find_flush_error(uint64_t last_sequence) const;
  [[nodiscard]] bool is_replaced() const { return is_replaced_; }

 private:
  void on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) override;
  void on_gateway_disconnected(TimePoint now, PeerId gateway) override;
  void on_gateway_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan message) override;
  TimePoint advance_client(TimePoint now) override;
  bool accept_frame(TimePoint /*now*/, PeerId /*peer*/, const FrameInfo& /*info*/) override { return false; }
  void on_frame_started(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& /*frame*/) override {}
  void on_frame_completed(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& /*frame*/) override {}

  void send_state(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) override {
    get_transport().set_state(now, gateway, topic, value);
  }
  void send_event(TimePoint now, PeerId gateway, Topic topic, ByteSpan event) override {
    get_transport().send_event(now, gateway, topic, event);
  }
  [[nodiscard]] TimePoint get_last_receive_time(PeerId gateway) const override {
    return get_transport().get_last_receive_time(gateway);
  }

  [[nodiscard]] const DataGrant* find_active_grant() const;
  [[nodiscard]] std::optional<PublishError> find_refusal() const;

  PollTimeHandler on_poll_time_;
  GatewaySelector selector_;
  PublisherClock clock_{get_transport(), selector_};
  std::unique_ptr<TrackPublisher> publisher_;  // Exactly one of these two exists.
  std::unique_ptr<DataSubscriber> subscriber_;
  Duration deadline_ = TransportConfig().deadline;
  int64_t last_capture_time_us_ = INT64_MIN;
  uint64_t refused_sequence_ = 0;  // The last one before publish_message returned a result of find_refusal.
  bool is_replaced_ = false;
};

}  // namespace viewcast
