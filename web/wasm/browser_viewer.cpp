#include "browser_viewer.h"

#include <algorithm>

namespace viewcast {
namespace {

// Browsers delay a nested timer by at least 4 ms. The core adds the delay of polls that it measures.
constexpr Duration kWakeupMargin = 6ms;
constexpr Duration kAcknowledgmentInterval = 20ms;
constexpr size_t kMaxUnacknowledgedSize = kBridgeWindowSize / 4;

}  // namespace

void BrowserViewer::open_socket(PeerId socket) {
  sessions_[socket] = {.acknowledgment_time = kDistantPast};
  sockets_.send_message(socket, encode_bridge_message(BridgeMessageType::kHello, kBridgeVersions));
}

void BrowserViewer::close_socket(TimePoint now, PeerId socket) {
  if (core_) core_->remove_gateway(now, socket);
  if (subscriber_) subscriber_->remove_gateway(socket);
  sessions_.erase(socket);
}

void BrowserViewer::discard_frames(TimePoint now) {
  if (core_) core_->discard_frames(now);
  if (subscriber_) subscriber_->discard_messages();
}

std::optional<std::string> BrowserViewer::receive_message(TimePoint now, PeerId socket,
                                                          std::shared_ptr<const ByteVector> bytes) {
  const auto entry = sessions_.find(socket);
  const std::optional<BridgeMessage> message = parse_bridge_message(*bytes);
  if (entry == sessions_.end() || !message) return "the gateway sent a malformed message";
  Session& session = entry->second;
  session.last_receive_time = now;
  session.received_size += bytes->size();
  if (now - session.acknowledgment_time >= kAcknowledgmentInterval ||
      session.received_size - session.acknowledged_size >= kMaxUnacknowledgedSize) {
    send_acknowledgment(now, socket);
  }
  if (!session.gateway_index) {
    return message->type == BridgeMessageType::kHello ? receive_hello(now, socket, *message)
                                                      : "the gateway's first message is not a hello";
  }
  if (message->type == BridgeMessageType::kState) {
    const auto header = decode_message<BridgeTopic>(message->header);
    if (!header) return "the gateway sent a malformed state header";
    core_->receive_message(now, socket, header->topic, message->body);
    subscriber_->receive_message(now, socket, header->topic, message->body);
  } else if (message->type == BridgeMessageType::kDataPacket) {
    const auto header = decode_message<BridgeCapture>(message->header);
    std::optional<DataPacket> packet = parse_data_packet(message->body);
    if (!header || !packet) return "the gateway sent a malformed packet of a track";
    subscriber_->receive_packet(now, socket, std::move(*packet), header->stamp);
  } else if (message->type == BridgeMessageType::kFrame) {
    auto header = decode_message<BridgeFrame>(message->header);
    if (!header) return "the gateway sent a malformed frame header";
    header->info.size = static_cast<uint32_t>(message->body.size());
    header->info.sender_stamp.clock_id = static_cast<uint32_t>(socket);  // Every bridge numbers its peers alike.
    core_->receive_frame(now, header->info, message->body, std::move(bytes));
  }
  return std::nullopt;
}

std::optional<std::string> BrowserViewer::receive_hello(TimePoint now, PeerId socket, const BridgeMessage& message) {
  if (auto error = check_bridge_versions(message.header, "the gateway", "this package")) return error;
  const auto hello = decode_message<BridgeHello>(message.body);
  if (!hello) return "the gateway sent a malformed hello";
  if (!core_) {
    site_name_ = hello->site_name;
    config_.site = make_site_id(site_name_);
    config_.site_name = site_name_;
    config_.wakeup_margin = kWakeupMargin;
    core_ = std::make_unique<ViewerCore>(config_, std::move(ranker_), static_cast<GatewayChannel&>(*this));
    core_->request_layout();
    subscriber_ = std::make_unique<DataSubscriber>(config_.site, static_cast<GatewayChannel&>(*this));
  }
  if (make_site_id(hello->site_name) != make_site_id(site_name_)) {
    return "the gateway belongs to site " + hello->site_name + ", not to " + site_name_;
  }
  // One gateway may have several URLs, and a second session would receive every frame again.
  if (std::ranges::any_of(sessions_,
                          [&](const auto& other) { return other.second.gateway_index == hello->gateway_index; })) {
    return "another URL already leads to this gateway";
  }
  sessions_[socket].gateway_index = hello->gateway_index;
  core_->add_gateway(now, socket, hello->gateway_index);
  subscriber_->add_gateway(socket);
  sockets_.on_hello(socket, *hello);
  return std::nullopt;
}

TimePoint BrowserViewer::advance(TimePoint now) {
  if (!core_) return kNever;
  const TimePoint timer_time = core_->advance(now);
  const TimePoint repair_time =
      uses_tracks_ ? subscriber_->advance(now, core_->get_active_gateway(), core_->get_deadline()) : kNever;
  return std::min({timer_time, repair_time, core_->get_next_poll_time(now), subscriber_->get_next_poll_time()});
}

DataSubscriber& BrowserViewer::get_subscriber() {
  uses_tracks_ = true;
  return *subscriber_;
}

void BrowserViewer::send_acknowledgment(TimePoint now, PeerId socket) {
  Session& session = sessions_[socket];
  session.acknowledgment_time = now;
  session.acknowledged_size = session.received_size;
  const ByteVector header = encode_message(BridgeAcknowledgment{now, session.received_size});
  sockets_.send_message(socket, encode_bridge_message(BridgeMessageType::kAcknowledgment, header));
}

void BrowserViewer::send_state(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan value) {
  ByteVector& sent_value = sessions_[gateway].sent_states[topic];
  if (std::ranges::equal(sent_value, value)) return;
  sent_value.assign(value.begin(), value.end());
  sockets_.send_message(gateway,
                        encode_bridge_message(BridgeMessageType::kState, encode_message(BridgeTopic{topic}), value));
}

void BrowserViewer::send_event(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan event) {
  sockets_.send_message(gateway,
                        encode_bridge_message(BridgeMessageType::kEvent, encode_message(BridgeTopic{topic}), event));
}

TimePoint BrowserViewer::get_last_receive_time(PeerId gateway) const {
  const auto entry = sessions_.find(gateway);
  return entry == sessions_.end() ? kDistantPast : entry->second.last_receive_time;
}

}  // namespace viewcast
