#include "daemon/web_bridge/web_bridge.h"

#include <bit>
#include <mutex>
#include <thread>

#include "core/link/frame.h"
#include "core/link/transport.h"
#include "core/wire/client_messages.h"
#include "core/wire/data_messages.h"
#include "core/wire/grid_messages.h"
#include "core/wire/view_messages.h"
#include "core/wire/viewer_origin.h"
#include "daemon/web_bridge/browser_outbox.h"
#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

constexpr Duration kMinBrowserHeartbeatInterval = 20ms;
constexpr Duration kConnectTimeout = 5s;

// WebSocketHandler's functions run on the server's thread, all others on the session's own. They share the outbox.
class BridgeSession final : public WebSocketHandler, Endpoint, TransportListener {
 public:
  BridgeSession(const WebBridgeConfig& config, WebBridgeCounters& counters, const Credential& credential,
                const SocketAddress& browser_address, WebSocketNotifier notify, bool is_guest)
      : config_(config),
        counters_(counters),
        notify_(std::move(notify)),
        origin_{.address = browser_address, .bridge_token = get_bridge_token(), .is_guest = is_guest},
        security_(create_tls_security_provider(credential)),
        host_({.listen_address = {.ip = config.gateway_address.ip}}),
        transport_({.deadline = config.deadline,
                    .seed = generate_seed(),
                    .receive_buffer_size = host_.get_receive_buffer_size()},
                   *security_, host_, *this) {
    host_.post_task([this](TimePoint now) { transport_.start_dialing(now, config_.gateway_address); });
    thread_ = std::thread([this] {
      try {
        host_.run_endpoint(*this);
      } catch (const std::exception& error) {
        write_log_line("warning: closing a browser's session: {}", error.what());
        close_session();
      }
    });
    ++counters_.session_count;
  }

  ~BridgeSession() override {
    is_closed_ = true;
    host_.post_task([this](TimePoint now) {
      transport_.stop_dialing(config_.gateway_address);
      if (gateway_ != PeerId::kNone) transport_.disconnect_peer(now, gateway_);
      host_.request_stop();
    });
    thread_.join();
    --counters_.session_count;
  }

  void receive_message(ByteSpan bytes) override {
    const std::optional<BridgeMessage> message = parse_bridge_message(bytes);
    if (!message || !dispatch_message(*message)) is_closed_ = true;
  }

  std::optional<ByteVector> take_message() override {
    if (!is_hello_queued_) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    std::optional<ByteVector> message = outbox_.take_message(read_process_clock());
    counters_.dropped_frame_count += outbox_.take_dropped_frame_count();
    return message;
  }

  std::optional<std::string> take_ping() override {
    const std::scoped_lock lock(mutex_);
    if (!outbox_.start_due_ping(read_process_clock())) return std::nullopt;
    ping_payload_ = std::to_string(generate_seed());  // Unpredictable, so that no pong can be sent early.
    return ping_payload_;
  }

  void receive_pong(std::string_view payload) override {
    if (ping_payload_ != payload) return;
    const std::scoped_lock lock(mutex_);
    outbox_.receive_pong(read_process_clock());
  }

  [[nodiscard]] bool is_closed() const override { return is_closed_; }

 private:
  // Returns false for a malformed message.
  bool dispatch_message(const BridgeMessage& message) {
    if (message.type == BridgeMessageType::kAcknowledgment) {
      const auto acknowledgment = decode_message<BridgeAcknowledgment>(message.header);
      if (!acknowledgment) return false;
      const std::scoped_lock lock(mutex_);
      outbox_.receive_acknowledgment(read_process_clock(), *acknowledgment);
      if (!origin_.has_lan_evidence && outbox_.get_lan_evidence().is_valid_at(read_process_clock())) {
        host_.post_task([this](TimePoint now) { send_origin(now); });
      }
      return !outbox_.is_clock_void();
    }
    if (message.type == BridgeMessageType::kHello) log_version_mismatch(message.header);
    const bool is_state = message.type == BridgeMessageType::kState;
    if (!is_state && message.type != BridgeMessageType::kEvent) return true;  // Of a later protocol version.
    const auto header = decode_message<BridgeTopic>(message.header);
    if (!header || header->topic == Topic::kViewerOrigin || (!is_state && message.body.size() > kMaxEventSize) ||
        pending_task_count_ >= kMaxPendingTaskCount) {
      return false;
    }
    if (header->topic == Topic::kViewRequest) {
      auto request = decode_message<ViewRequest>(message.body);
      if (!request || request->ranking.size() > kMaxRankingLength) return false;
      const std::scoped_lock lock(mutex_);
      outbox_.set_viewer_options(request->accepts_partial_frames, request->deadline);
      outbox_.set_ranking(std::move(request->ranking));
    }
    ++pending_task_count_;
    return host_.post_task([this, is_state, topic = header->topic,
                            body = ByteVector(message.body.begin(), message.body.end())](TimePoint now) {
      --pending_task_count_;
      if (gateway_ == PeerId::kNone || pending_hello_) return;
      is_state ? transport_.set_state(now, gateway_, topic, body) : transport_.send_event(now, gateway_, topic, body);
    });
  }

  void send_origin(TimePoint now) {
    if (gateway_ == PeerId::kNone) return;
    const std::scoped_lock lock(mutex_);
    origin_.has_lan_evidence = outbox_.get_lan_evidence().is_valid_at(now);
    transport_.set_state(now, gateway_, Topic::kViewerOrigin, encode_message(origin_));
  }

  // The browser closes the connection once it has the bridge's hello, and then retries every few seconds.
  void log_version_mismatch(ByteSpan hello_header) {
    const auto error = check_bridge_versions(hello_header, "a browser's viewcast package", "this gateway");
    if (error && std::has_single_bit(++counters_.version_mismatch_count)) write_log_line("{}", *error);
  }

  template <typename Update>
  void update_outbox(Update update) {
    if (is_closed_) return;
    {
      const std::scoped_lock lock(mutex_);
      update(outbox_);
    }
    notify_();
  }

  void close_session() {
    if (!is_closed_.exchange(true)) notify_();
  }

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override {
    transport_.receive_datagram(now, source, datagram);
  }

  // A heartbeat follows only real traffic from the gateway, so the browser also notices a hung gateway thread.
  TimePoint advance(TimePoint now) override {
    const TimePoint next_time = transport_.advance(now);
    if (security_->get_identity().limits.is_expired(read_wall_time())) close_session();
    if (!is_hello_queued_) {
      if (now > connect_timeout_time_) close_session();
    } else if (transport_.get_last_receive_time(gateway_) > heartbeat_time_ + kMinBrowserHeartbeatInterval) {
      heartbeat_time_ = now;
      send_origin(now);
      update_outbox([](BrowserOutbox& outbox) { outbox.push_heartbeat(); });
    }
    return next_time;
  }

  void on_peer_connected(TimePoint now, PeerId peer, const Identity& identity) override {
    if (identity.role != Role::kGateway || gateway_ != PeerId::kNone) return close_session();
    gateway_ = peer;
    transport_.set_heartbeat_interval(peer, kClientHeartbeatInterval);
    pending_hello_ = {.site_name = identity.site_name, .gateway_index = identity.index, .site_urls = config_.site_urls};
    send_origin(now);
  }

  void send_hello() {
    const std::optional<BridgeHello> hello = std::exchange(pending_hello_, std::nullopt);
    if (!hello) return;
    update_outbox([&](BrowserOutbox& outbox) {
      outbox.push_hello(*hello);
      is_hello_queued_ = true;
    });
  }

  void on_peer_disconnected(TimePoint /*now*/, PeerId /*peer*/) override {
    gateway_ = PeerId::kNone;
    close_session();
  }

  void forward_data_packet(PeerId peer, ByteSpan bytes) {
    const std::optional<DataPacket> packet = parse_data_packet(bytes);
    if (!packet) return;
    const CaptureStamp stamp = translate_capture(*packet, transport_, peer);
    const TimePoint expiry_time = stamp.capture_time - stamp.clock_error + deadline_;
    update_outbox([&](BrowserOutbox& outbox) { outbox.push_data_packet(stamp, bytes, expiry_time); });
  }

  void on_message(TimePoint /*now*/, PeerId peer, Topic topic, ByteSpan message) override {
    if (topic == Topic::kViewerOrigin) return send_hello();
    if (topic == Topic::kDataPacket) return forward_data_packet(peer, message);
    if (const auto timing = topic == Topic::kSpaceTiming ? decode_message<SpaceTiming>(message) : std::nullopt) {
      deadline_ = timing->deadline;
      transport_.set_deadline(deadline_);
    }
    update_outbox([&](BrowserOutbox& outbox) { outbox.push_state(topic, message); });
  }

  bool accept_frame(TimePoint /*now*/, PeerId peer, const FrameInfo& /*info*/) override { return peer == gateway_; }
  void on_frame_started(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& /*frame*/) override {}

  // A Frame belongs to this thread, so the outbox gets a copy.
  void on_frame_completed(TimePoint /*now*/, PeerId /*peer*/, const FramePointer& frame) override {
    const FrameInfo& info = frame->get_info();
    ByteVector bytes(frame->get_bytes().begin(), frame->get_bytes().end());
    update_outbox(
        [&](BrowserOutbox& outbox) { outbox.push_frame(info, std::move(bytes), info.capture_time + deadline_); });
  }

  static constexpr size_t kMaxPendingTaskCount = 256;

  const WebBridgeConfig& config_;
  WebBridgeCounters& counters_;
  WebSocketNotifier notify_;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> is_hello_queued_ = false;  // The hello must be the first message.
  std::atomic<size_t> pending_task_count_ = 0;
  std::optional<std::string> ping_payload_;  // Of the newest ping.
  std::mutex mutex_;
  BrowserOutbox outbox_;
  ViewerOrigin origin_;

  std::unique_ptr<SecurityProvider> security_;
  UdpHost host_;
  Transport transport_;
  Duration deadline_ = config_.deadline;  // Follows the gateway's.
  PeerId gateway_ = PeerId::kNone;
  std::optional<BridgeHello> pending_hello_;
  TimePoint connect_timeout_time_ = read_process_clock() + kConnectTimeout;
  TimePoint heartbeat_time_ = kDistantPast;
  std::thread thread_;
};

}  // namespace

uint64_t get_bridge_token() {
  static const uint64_t kToken = generate_seed();
  return kToken;
}

std::unique_ptr<WebSocketHandler> WebBridge::open_session(const Credential& credential,
                                                          const SocketAddress& browser_address,
                                                          WebSocketNotifier notify, bool is_guest) {
  if (counters_.session_count >= kMaxSessionCount) return nullptr;
  return std::make_unique<BridgeSession>(config_, counters_, credential, browser_address, std::move(notify), is_guest);
}

}  // namespace viewcast
