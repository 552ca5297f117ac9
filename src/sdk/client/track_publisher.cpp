#include "sdk/client/track_publisher.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/wire/codec.h"

namespace viewcast {

TrackPublisher::TrackPublisher(DataPublication publication, Transport& transport, const PublisherClock& clock)
    : publication_(std::move(publication)), transport_(transport), clock_(clock) {
  if (const auto error = publication_.descriptor.find_error()) throw InputError(*error);
}

void TrackPublisher::add_gateway(TimePoint now, PeerId gateway) {
  transport_.set_state(now, gateway, Topic::kDataPublication, encode_message(publication_));
}

void TrackPublisher::receive_grant(PeerId gateway, ByteSpan value) {
  if (auto grant = decode_message<DataGrant>(value)) grants_[gateway] = std::move(*grant);
}

const DataGrant* TrackPublisher::find_grant(PeerId gateway) const {
  const auto entry = grants_.find(gateway);
  return entry == grants_.end() ? nullptr : &entry->second;
}

std::optional<std::string> TrackPublisher::queue_message(TimePoint now, ByteSpan payload, TimePoint capture_time,
                                                         Duration deadline) {
  const DataTrackDescriptor& descriptor = publication_.descriptor;
  // What a stalled source delivers too late does not count against the rate.
  const bool is_late = now > capture_time + deadline;
  if (!is_late && !charge_data_bytes(bucket_, now, get_data_wire_size(descriptor.name, payload.size()),
                                     descriptor.get_wire_rate(), kMaxDataBurst)) {
    return fmt::format("track {}/{} exceeds its bits_per_second = {} and messages_per_second = {}",
                       descriptor.site_name, descriptor.name, descriptor.bits_per_second,
                       descriptor.messages_per_second);
  }
  ++last_sequence_;
  if (is_late) return std::nullopt;
  const auto fragment_count = static_cast<uint8_t>(count_data_fragments(payload.size()));
  for (uint8_t index = 0; index < fragment_count; ++index) {
    const ByteSpan fragment = payload.first(std::min(payload.size(), kDataFragmentSize));
    payload = payload.subspan(fragment.size());
    packets_.push_back({.track = descriptor.get_id(),
                        .epoch = publication_.epoch,
                        .packet_number = ++last_packet_number_,
                        .sequence = last_sequence_,
                        .fragment_index = index,
                        .fragment_count = fragment_count,
                        .capture_time = capture_time,
                        .payload = {fragment.begin(), fragment.end()}});
  }
  return std::nullopt;
}

void TrackPublisher::send_packets(TimePoint now, Duration deadline) {
  while (!packets_.empty() && now > packets_.front().capture_time + deadline) packets_.pop_front();
  std::vector<PeerId> gateways;
  for (const auto& [gateway, grant] : grants_) {
    if (grant.error.empty()) gateways.push_back(gateway);
  }
  for (; !packets_.empty() && !gateways.empty(); packets_.pop_front()) {
    DataPacket& packet = packets_.front();
    FrameEnvelope stamps;
    clock_.stamp_capture(now, packet.capture_time, stamps);
    packet.reference_stamp = stamps.reference_stamp;
    if (stamps.has_time_source) packet.site_stamp = stamps.site_stamp;
    const ByteVector bytes = encode_message(packet);
    for (const PeerId gateway : gateways) transport_.send_event(now, gateway, Topic::kDataPacket, bytes);
  }
}

}  // namespace viewcast
