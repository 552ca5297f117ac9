#include "core/browser_viewer/browser_viewer.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// Browsers delay a nested timer by at least 4 ms. The core adds the delay of polls that it measures.
constexpr Duration kWakeupMargin = 6ms;
constexpr size_t kMaxFrameRecordSize = kMaxFrameSize + 512;
constexpr const char* kMalformedMessageError = "the server sent a malformed message";

bool is_valid_time(TimePoint time) {
  return is_valid_clock_value(time.time_since_epoch());
}

void append_acknowledgment(ByteVector& message, TimePoint now, uint32_t token) {
  append_record(message, RecordType::kAcknowledgment, encode_message(StreamAcknowledgment{now, token}));
}

}  // namespace

void BrowserViewer::open_socket(TimePoint now, PeerId socket, bool is_standby) {
  start_time_ = std::min(start_time_, now);
  sessions_[socket] = {.is_standby = is_standby};
  ByteVector message;
  append_record(message, RecordType::kVersions, kStreamVersions);
  append_acknowledgment(message, now, 0);
  sockets_.send_message(socket, message);
}

void BrowserViewer::activate_socket(TimePoint now, PeerId socket) {
  Session& session = sessions_.at(socket);
  session.is_standby = false;
  core_->add_gateway(now, socket, session.hello.value().server_index);
  subscriber_->add_gateway(socket);
}

void BrowserViewer::close_socket(TimePoint now, PeerId socket) {
  if (core_) core_->remove_gateway(now, socket);
  if (subscriber_) subscriber_->remove_gateway(socket);
  sessions_.erase(socket);
}

void BrowserViewer::discard_frames(TimePoint now) {
  start_time_ = now;
  if (core_) core_->discard_frames(now);
  if (subscriber_) subscriber_->discard_messages();
}

std::optional<std::string> BrowserViewer::receive_message(TimePoint now, PeerId socket,
                                                          const std::shared_ptr<const ByteVector>& bytes) {
  const auto entry = sessions_.find(socket);
  if (entry == sessions_.end()) return "the socket is not open";
  entry->second.last_receive_time = now;
  for (ByteSpan rest = *bytes; !rest.empty();) {
    const std::optional<WireRecord> record = take_record(rest);
    if (!record) return kMalformedMessageError;
    if (Error error = receive_record(now, socket, *record, bytes)) return error;
  }
  if (Session& session = entry->second; session.hello && session.hello->is_edge)
    sockets_.on_starvation(socket, session.starvation_meter.record_message(now));
  return std::nullopt;
}

BrowserViewer::Error BrowserViewer::receive_record(TimePoint now, PeerId socket, const WireRecord& record,
                                                   const std::shared_ptr<const ByteVector>& owner) {
  Session& session = sessions_.at(socket);
  if (!std::exchange(session.has_checked_versions, true)) {
    if (record.type != RecordType::kVersions) return "the server's first message is not a hello";
    return check_stream_versions(record.content, "the gateway", "this package");
  }
  if (!session.hello) {
    if (record.type == RecordType::kHello) session.hello = decode_message<StreamHello>(record.content);
    return session.hello ? Error() : "the server sent a malformed hello";
  }
  if (record.type == RecordType::kRetryDelay) {
    session.retry_delay = decode_message<StreamRetryDelay>(record.content).value_or(StreamRetryDelay{}).delay;
    return std::nullopt;
  }
  if (record.type == RecordType::kEnd && !record.content.empty()) {
    const SessionEndReason reason{record.content[0]};
    sockets_.on_end(socket, *session.hello, reason, session.retry_delay);
    if (core_ && (reason == SessionEndReason::kAccessEnded || reason == SessionEndReason::kReplaced))
      core_->set_access_denied(true);
    const ByteSpan text = record.content.subspan(1);
    return text.empty() ? format_end_reason(reason) : std::string(text.begin(), text.end());
  }
  if (!session.is_accepted) {
    if (Error error = accept_server(now, socket)) return error;
  }
  if (record.type == RecordType::kParentState && !record.content.empty())
    sockets_.on_parent_state(socket, record.content[0] != 0);
  // The edge repeats its states after the activation.
  if (session.is_standby && record.type != RecordType::kHeader && record.type != RecordType::kMove) return std::nullopt;
  core_->set_access_denied(false);
  switch (record.type) {
    case RecordType::kHeader:
      return receive_header(now, socket, record.content);
    case RecordType::kClock:
      return receive_clock(now, socket, record.content);
    case RecordType::kFrame:
      return receive_frame(now, socket, record.content, owner);
    case RecordType::kFirstPart:
    case RecordType::kNextPart:
      return receive_frame_part(now, socket, record);
    case RecordType::kPacket:
      return receive_packet(now, socket, record.content);
    case RecordType::kState:
    case RecordType::kEvent:
      if (record.content.empty()) return kMalformedMessageError;
      receive_control(now, socket, Topic{record.content[0]}, record.content.subspan(1));
      return std::nullopt;
    case RecordType::kMove:
      sockets_.on_move_request(socket, decode_message<StreamHello>(record.content).value_or(*session.hello));
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

BrowserViewer::Error BrowserViewer::accept_server(TimePoint now, PeerId socket) {
  Session& session = sessions_.at(socket);
  const StreamHello& hello = session.hello.value();
  if (!core_) {
    config_.site = make_site_id(hello.site_name);
    config_.site_name = hello.site_name;
    config_.wakeup_margin = kWakeupMargin;
    config_.has_early_capture_times = true;  // StreamHeader::clock_offset is a lower bound.
    core_ = std::make_unique<ViewerCore>(config_, std::move(ranker_), static_cast<GatewayChannel&>(*this));
    // A previous viewer of this application has ended before this one began to dial.
    core_->discard_frames(start_time_);
    core_->request_layout();
    subscriber_ = std::make_unique<DataSubscriber>(config_.site, static_cast<GatewayChannel&>(*this));
  }
  // No stream is local to an edge's site, so a viewer may move between such sites.
  if (!hello.is_edge && make_site_id(hello.site_name) != config_.site)
    return "the gateway belongs to site " + hello.site_name + ", not to " + config_.site_name;
  // One gateway may have several URLs, and a second session would receive every frame again.
  if (!hello.is_edge && std::ranges::any_of(sessions_, [&](const auto& other) {
        return other.second.is_accepted && other.second.hello.value().server_index == hello.server_index;
      }))
    return "another URL already leads to this gateway";
  session.is_accepted = true;
  if (!session.is_standby) activate_socket(now, socket);
  sockets_.on_hello(socket, hello);
  return std::nullopt;
}

BrowserViewer::Error BrowserViewer::receive_header(TimePoint now, PeerId socket, ByteSpan content) {
  const std::optional<StreamHeader> header = parse_stream_header(content);
  if (!header || !is_valid_clock_value(header->clock_offset)) return kMalformedMessageError;
  sessions_.at(socket).clock_offset = header->clock_offset;
  if (header->token == 0) return std::nullopt;
  ByteVector message;
  append_acknowledgment(message, now, header->token);
  sockets_.send_message(socket, message);
  return std::nullopt;
}

BrowserViewer::Error BrowserViewer::receive_clock(TimePoint now, PeerId socket, ByteSpan content) {
  const auto clock = decode_message<StreamClock>(content);
  if (!clock) return kMalformedMessageError;
  // The core compares the stamps of one socket as times of one clock.
  const std::optional<uint32_t> previous_id = std::exchange(sessions_.at(socket).clock_id, clock->clock_id);
  if (previous_id && previous_id != clock->clock_id) return "the server's clock has changed";
  receive_control(now, socket, Topic::kTimeReference, clock->gateway_clock);
  return std::nullopt;
}

void BrowserViewer::receive_control(TimePoint now, PeerId socket, Topic topic, ByteSpan value) {
  Session& session = sessions_.at(socket);
  if (topic == Topic::kViewStatus && session.hello.value().is_edge) {
    session.starvation_meter.record_status(decode_message<ViewStatus>(value).value_or(ViewStatus{}),
                                           make_site_id(session.hello->site_name));
  }
  core_->receive_message(now, socket, topic, value);
  subscriber_->receive_message(now, socket, topic, value);
}

BrowserViewer::Error BrowserViewer::receive_frame(TimePoint now, PeerId socket, ByteSpan content,
                                                  std::shared_ptr<const ByteVector> owner) {
  const auto parts = split_prefixed_content(content);
  auto header = parts ? decode_message<StreamFrame>(parts->first) : std::nullopt;
  if (!header || !is_valid_time(header->info.capture_time) || !is_valid_time(header->info.sender_stamp.capture_time))
    return "the server sent a malformed frame header";
  FrameInfo& info = header->info;
  info.size = static_cast<uint32_t>(parts->second.size());
  Session& session = sessions_.at(socket);
  info.capture_time += session.clock_offset;
  if (now < info.capture_time + core_->get_deadline()) session.starvation_meter.record_timely_frame(now);
  info.sender_stamp.clock_id = static_cast<uint32_t>(socket);
  core_->receive_frame(now, info, parts->second, std::move(owner));
  return std::nullopt;
}

BrowserViewer::Error BrowserViewer::receive_frame_part(TimePoint now, PeerId socket, const WireRecord& record) {
  std::shared_ptr<ByteVector>& bytes = sessions_.at(socket).partial_record;
  if (record.type == RecordType::kFirstPart) bytes = std::make_shared<ByteVector>();
  if (!bytes || bytes->size() + record.content.size() > kMaxFrameRecordSize) return kMalformedMessageError;
  bytes->insert(bytes->end(), record.content.begin(), record.content.end());
  ByteSpan rest = *bytes;
  const std::optional<WireRecord> frame = take_record(rest);
  return frame ? receive_frame(now, socket, frame->content, std::exchange(bytes, {})) : std::nullopt;
}

BrowserViewer::Error BrowserViewer::receive_packet(TimePoint now, PeerId socket, ByteSpan content) {
  const auto parts = split_prefixed_content(content);
  auto header = parts ? decode_message<StreamCapture>(parts->first) : std::nullopt;
  std::optional<DataPacket> packet = parts ? parse_data_packet(parts->second) : std::nullopt;
  if (!header || !is_valid_time(header->stamp.capture_time) || !packet)
    return "the server sent a malformed packet of a track";
  header->stamp.capture_time += sessions_.at(socket).clock_offset;
  subscriber_->receive_packet(now, socket, std::move(*packet), header->stamp);
  return std::nullopt;
}

TimePoint BrowserViewer::advance(TimePoint now) {
  start_time_ = std::min(start_time_, now);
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

void BrowserViewer::send_state(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan value) {
  ByteVector& sent_value = sessions_.at(gateway).sent_states[topic];
  if (std::ranges::equal(sent_value, value)) return;
  sent_value.assign(value.begin(), value.end());
  ByteVector message;
  append_topic_record(message, RecordType::kState, topic, value);
  sockets_.send_message(gateway, message);
}

void BrowserViewer::send_event(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan event) {
  ByteVector message;
  append_topic_record(message, RecordType::kEvent, topic, event);
  sockets_.send_message(gateway, message);
}

TimePoint BrowserViewer::get_last_receive_time(PeerId gateway) const {
  const auto entry = sessions_.find(gateway);
  return entry == sessions_.end() ? kDistantPast : entry->second.last_receive_time;
}

}  // namespace viewcast
