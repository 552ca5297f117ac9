#include "tools/recording/recording_session.h"

#include "sdk/client/client_endpoint.h"
#include "sdk/client/socket_host.h"

namespace viewcast::recording {
namespace {

// Bounds what a loss, or a viewer that joins a replay, costs an inter-coded layer.
constexpr Duration kKeyframeInterval = 2s;

SocketHost create_socket_host(const ConnectionOptions& connection) {
  const std::vector<const char*> addresses = detail::get_c_strings(connection.gateway_addresses);
  return SocketHost({addresses.data(), addresses.size(), connection.credential_path.c_str()});
}

// The caller of each public function holds the mutex.
class SubscriptionEndpoint final : public ClientEndpoint, private GatewayChannel {
 public:
  SubscriptionEndpoint(const ClientHost& host, const viewcast_viewer_options& options, SharedCaptureQueue& captures)
      : ClientEndpoint(host, Role::kViewer),
        subscription_({.site = get_identity().get_site_id(),
                       .deadline = Duration(options.deadline_us),
                       .accepts_partial_frames = options.accepts_partial_frames,
                       .keyframe_interval = kKeyframeInterval},
                      *this),
        captures_(captures) {}

  FrameSubscription& get_subscription() { return subscription_; }

  SessionState read_state() {
    const PeerId gateway = subscription_.get_active_gateway();
    return {.is_connected = gateway != PeerId::kNone,
            .status = subscription_.get_status(),
            .layout_message = layout_messages_[gateway][Topic::kSpaceLayout],
            .dancers_message = layout_messages_[gateway][Topic::kDancerPositions],
            .connection_error = get_connection_error(),
            .deadline = subscription_.get_deadline(),
            .tick_period = subscription_.get_tick_period()};
  }

 private:
  void on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) override {
    subscription_.add_gateway(now, gateway, gateway_index);
    send_state(now, gateway, Topic::kLayoutRequest, std::array{uint8_t{1}});
  }
  void on_gateway_disconnected(TimePoint /*now*/, PeerId gateway) override {
    subscription_.remove_gateway(gateway);
    layout_messages_.erase(gateway);
  }
  void on_gateway_message(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan message) override {
    subscription_.receive_message(gateway, topic, message);
    if (topic == Topic::kSpaceLayout || topic == Topic::kDancerPositions)
      layout_messages_[gateway][topic].assign(message.begin(), message.end());
  }
  TimePoint advance_client(TimePoint now) override {
    const TimePoint next_time = subscription_.advance(now);
    if (subscription_.get_deadline() > 0us) get_transport().set_deadline(subscription_.get_deadline());
    return next_time;
  }
  bool accept_frame(TimePoint /*now*/, PeerId peer, const FrameInfo& /*info*/) override { return is_gateway(peer); }
  void on_frame_started(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& /*frame*/) override {}
  void on_frame_completed(TimePoint now, PeerId /*peer*/, const FramePointer& frame) override {
    const auto parsed = subscription_.parse_frame(now, frame->get_info(), frame->get_bytes());
    if (!parsed) return;
    const std::scoped_lock lock(captures_.mutex);
    captures_.queue.add_frame(now, *parsed, frame->get_info().capture_time + subscription_.get_deadline());
  }

  void send_state(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) override {
    get_transport().set_state(now, gateway, topic, value);
  }
  void send_event(TimePoint now, PeerId gateway, Topic topic, ByteSpan event) override {
    get_transport().send_event(now, gateway, topic, event);
  }
  [[nodiscard]] TimePoint get_last_receive_time(PeerId gateway) const override {
    return get_transport().get_last_receive_time(gateway);
  }

  FrameSubscription subscription_;
  SharedCaptureQueue& captures_;
  // The newest kSpaceLayout and kDancerPositions of each gateway.
  std::map<PeerId, std::map<Topic, ByteVector>> layout_messages_;
};

}  // namespace

class RecordingSession::Client {
 public:
  Client(const RecordOptions& options, SharedCaptureQueue& captures)
      : host(create_socket_host(options.connection)), endpoint(host.get_client_host(), options.viewer, captures) {}

  SocketHost host;
  SubscriptionEndpoint endpoint;
};

RecordingSession::RecordingSession(const RecordOptions& options, SharedCaptureQueue& captures)
    : client_(std::make_unique<Client>(options, captures)) {
  client_->host.start_thread(client_->endpoint);
}

RecordingSession::~RecordingSession() {
  client_->host.stop_thread();
}

SessionState RecordingSession::read_state() {
  if (const char* error = client_->host.get_thread_error()) throw std::runtime_error(error);
  const auto lock = client_->endpoint.lock_state();
  return client_->endpoint.read_state();
}

void RecordingSession::set_streams(std::vector<StreamId> ranking, std::vector<StreamId> retained) {
  auto lock = client_->endpoint.lock_state();
  client_->endpoint.get_subscription().set_streams(std::move(ranking), std::move(retained));
  lock.unlock();
  client_->host.request_advance();
}

}  // namespace viewcast::recording
