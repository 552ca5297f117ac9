#include "sdk/client/track_endpoint.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/session/security_provider.h"
#include "sdk/client/api_errors.h"
#include "sdk/client/publisher_validation.h"

namespace viewcast {
namespace {

constexpr uint32_t kDefaultBitsPerSecond = 64'000;
constexpr uint32_t kDefaultMessagesPerSecond = 50;

static_assert(VIEWCAST_MAX_TRACK_MESSAGE_SIZE == kMaxDataMessageSize);

DataTrackDescriptor make_descriptor(const Identity& identity, const viewcast_track_client_options& options) {
  return {.site_name = identity.site_name,
          .name = identity.viewer_name,
          .format = options.format != nullptr ? options.format : "",
          .bits_per_second = options.bits_per_second != 0 ? options.bits_per_second : kDefaultBitsPerSecond,
          .messages_per_second =
              options.messages_per_second != 0 ? options.messages_per_second : kDefaultMessagesPerSecond};
}

}  // namespace

TrackEndpoint::TrackEndpoint(const ClientHost& host, const viewcast_track_client_options& options,
                             PollTimeHandler on_poll_time)
    : ClientEndpoint(host, host.security->get_identity().role), on_poll_time_(std::move(on_poll_time)) {
  const Identity& identity = get_identity();
  if (identity.role == Role::kViewer) {
    subscriber_ = std::make_unique<DataSubscriber>(identity.get_site_id(), static_cast<GatewayChannel&>(*this));
  } else if (identity.role == Role::kTrack) {
    const DataPublication publication{.descriptor = make_descriptor(identity, options),
                                      .epoch = static_cast<uint32_t>(Random(host.seed).draw_bits()),
                                      .start_time = get_time()};
    publisher_ = std::make_unique<TrackPublisher>(publication, get_transport(), clock_, get_air_follower());
  } else {
    throw InputError("a track client needs a track's credential to publish, or a viewer's to subscribe");
  }
}

std::optional<TrackEndpoint::PublishError> TrackEndpoint::publish_message(ByteSpan payload, int64_t capture_time_us,
                                                                          int64_t capture_time_error_us,
                                                                          bool is_private) {
  if (!publisher_) throw InputError("publishing needs a track's credential, and this is a viewer's");
  if (capture_time_us != last_capture_time_us_ || capture_time_us == INT64_MIN) {
    validate_capture_time(capture_time_us, last_capture_time_us_, get_api_time_us());
  }
  const Duration capture_error = read_capture_time_error(capture_time_error_us);
  last_capture_time_us_ = capture_time_us;
  if (std::optional<PublishError> refusal = find_refusal()) {
    refused_sequence_ = publisher_->get_last_sequence();
    return refusal;
  }
  const std::optional<std::string> error =
      publisher_->queue_message(get_time(), payload, from_api_time_us(capture_time_us), capture_error, is_private);
  return error ? std::optional(PublishError{.message = *error}) : std::nullopt;
}

std::optional<TrackEndpoint::PublishError> TrackEndpoint::find_refusal() const {
  if (is_replaced_) return PublishError{VIEWCAST_ERROR_REPLACED, kReplacedMessage};
  const DataGrant* grant = find_active_grant();
  if (grant == nullptr || grant->error.empty()) return std::nullopt;
  return PublishError{.message = grant->error};
}

bool TrackEndpoint::has_unreported_loss(uint64_t last_sequence) const {
  return publisher_ && last_sequence > std::max(publisher_->get_announced_sequence(), refused_sequence_);
}

std::optional<TrackEndpoint::PublishError> TrackEndpoint::find_flush_error(uint64_t last_sequence) const {
  if (!has_unreported_loss(last_sequence)) return std::nullopt;
  const char* connection_error = get_connection_error();
  PublishError error = find_refusal().value_or(
      PublishError{VIEWCAST_ERROR_SYSTEM, connection_error != nullptr ? connection_error : "no gateway answers"});
  error.message = fmt::format("no gateway has acknowledged the last {} of {} messages of track {}/{}: {}",
                              last_sequence - publisher_->get_announced_sequence(), last_sequence,
                              get_identity().site_name, get_identity().viewer_name, error.message);
  return error;
}

DataSubscriber& TrackEndpoint::get_subscriber() {
  if (!subscriber_) throw InputError("subscribing needs a viewer's credential, and this is a track's");
  return *subscriber_;
}

void TrackEndpoint::update_poll_time() {
  if (on_poll_time_ && subscriber_) on_poll_time_(subscriber_->get_next_poll_time());
}

std::optional<ReferenceStamp> TrackEndpoint::read_space_clock(TimePoint now) const {
  FrameEnvelope stamps;
  // A silent gateway no longer replaces a reference that has stopped being true.
  if (clock_.find_grid(now)) clock_.stamp_capture(now, now, 0us, stamps);
  return stamps.reference_stamp;
}

bool TrackEndpoint::is_connected() const {
  const GatewayState* active = selector_.get_active_gateway();
  return active != nullptr && active->is_responsive(get_time()) && (subscriber_ || find_active_grant() != nullptr);
}

const DataGrant* TrackEndpoint::find_active_grant() const {
  const GatewayState* active = selector_.get_active_gateway();
  return publisher_ && active != nullptr ? publisher_->find_grant(active->peer) : nullptr;
}

void TrackEndpoint::on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) {
  selector_.add_gateway(now, gateway, gateway_index);
  publisher_ ? publisher_->add_gateway(now, gateway) : subscriber_->add_gateway(gateway);
}

void TrackEndpoint::on_gateway_disconnected(TimePoint /*now*/, PeerId gateway) {
  selector_.remove_gateway(gateway);
  clock_.remove_gateway(gateway);
  publisher_ ? publisher_->remove_gateway(gateway) : subscriber_->remove_gateway(gateway);
}

void TrackEndpoint::on_gateway_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan message) {
  selector_.receive_message(gateway, topic, message);
  if (topic == Topic::kTimeReference) clock_.receive_reference(gateway, message);
  if (publisher_) {
    if (topic == Topic::kDataGrant) publisher_->receive_grant(gateway, message);
    if (topic == Topic::kDataRepairRequest) publisher_->receive_repair_request(now, gateway, message);
  } else if (topic != Topic::kDataPacket) {
    subscriber_->receive_message(now, gateway, topic, message);
  } else if (auto packet = parse_data_packet(message)) {
    const CaptureStamp stamp = translate_capture(*packet, get_transport(), gateway);
    subscriber_->receive_packet(now, gateway, std::move(*packet), stamp);
  }
}

TimePoint TrackEndpoint::advance_client(TimePoint now) {
  selector_.select_gateway(now, [this](PeerId gateway) { return get_last_receive_time(gateway); });
  const GatewayState* active = selector_.get_active_gateway();
  if (active != nullptr && active->timing) deadline_ = active->timing->deadline;
  if (subscriber_) {
    const TimePoint next_time = subscriber_->advance(now, active != nullptr ? active->peer : PeerId::kNone, deadline_);
    update_poll_time();
    return next_time;
  }
  if (const DataGrant* grant = find_active_grant(); grant != nullptr && grant->is_replaced) {
    is_replaced_ = true;
    leave_gateways(now);
  } else {
    if (grant != nullptr) publisher_->report_refusal(now, !grant->error.empty());
    if (grant != nullptr && grant->error.empty()) publisher_->record_admission(active->peer);
    return publisher_->send_packets(now);
  }
  return kNever;
}

}  // namespace viewcast
