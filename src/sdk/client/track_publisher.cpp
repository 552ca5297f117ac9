#include "sdk/client/track_publisher.h"

#include <fmt/core.h>

#include <ranges>
#include <utility>

#include "core/base/error.h"
#include "core/wire/codec.h"
#include "core/wire/dancer_messages.h"
#include "sdk/client/client_endpoint.h"

namespace viewcast {
namespace {

// Beyond the round trip. A track of over 25 messages a second repeats nothing while it has no loss.
constexpr Duration kResendDelay = 40ms;
// A backlog leaves in bursts that fit the event queue of each hop.
constexpr size_t kMaxBurstPacketCount = 32;
constexpr Duration kBurstInterval = 1ms;
// From a message to the first idle report.
constexpr Duration kIdleReportDelay = 250ms;

}  // namespace

TrackPublisher::TrackPublisher(DataPublication publication, Transport& transport, const PublisherClock& clock)
    : publication_(std::move(publication)),
      transport_(transport),
      clock_(clock),
      retention_time_(kInitialRetentionTime) {
  if (const auto error = publication_.descriptor.find_error()) throw InputError(*error);
}

void TrackPublisher::add_gateway(TimePoint now, PeerId gateway) {
  connected_gateways_.insert(gateway);
  transport_.set_state(now, gateway, Topic::kDataPublication, encode_message(publication_));
}

void TrackPublisher::remove_gateway(PeerId gateway) {
  connected_gateways_.erase(gateway);
  gateways_.erase(gateway);
}

void TrackPublisher::report_refusal(TimePoint now, bool is_refused) {
  if (std::exchange(publication_.is_refused, is_refused) == is_refused) return;
  for (const PeerId gateway : connected_gateways_) add_gateway(now, gateway);
}

void TrackPublisher::record_admission(PeerId gateway) {
  admitting_gateway_ = gateway;
  const TimePoint send_time = transport_.get_acknowledged_send_time(gateway);
  if (send_time > publication_.confirmation_time.value_or(kDistantPast)) publication_.confirmation_time = send_time;
}

void TrackPublisher::receive_grant(PeerId gateway, ByteSpan value) {
  auto grant = decode_message<DataGrant>(value);
  if (!grant || (grant->deadline && (*grant->deadline <= 0us || *grant->deadline > 1min))) return;
  retention_time_ = grant->deadline;
  gateways_[gateway].grant = std::move(*grant);
}

const DataGrant* TrackPublisher::find_grant(PeerId gateway) const {
  const auto entry = gateways_.find(gateway);
  return entry == gateways_.end() ? nullptr : &entry->second.grant;
}

std::optional<std::string> TrackPublisher::queue_message(TimePoint now, ByteSpan payload, TimePoint capture_time,
                                                         Duration capture_error, Duration deadline) {
  const DataTrackDescriptor& descriptor = publication_.descriptor;
  // What a stalled source delivers too late does not count against the rate.
  if (now > capture_time + get_retention_time(deadline)) {
    ++last_sequence_;
    return std::nullopt;
  }
  if (!rate_limiter_.charge_message(now, descriptor, payload.size())) {
    return fmt::format("track {}/{} exceeds its bits_per_second = {} or its messages_per_second = {}",
                       descriptor.site_name, descriptor.name, descriptor.bits_per_second,
                       descriptor.messages_per_second);
  }
  ++last_sequence_;
  idle_report_time_ = std::max(idle_report_time_, now + kIdleReportDelay);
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
                        .clock_error = capture_error,
                        .payload = {fragment.begin(), fragment.end()}});
  }
  return std::nullopt;
}

TimePoint TrackPublisher::send_packets(TimePoint now, Duration deadline) {
  const TimePoint oldest_time = now - get_retention_time(deadline);
  while (!packets_.empty() && packets_.front().capture_time < oldest_time) packets_.pop_front();
  while (!sent_packets_.empty() && sent_packets_.begin()->second.capture_time < oldest_time)
    sent_packets_.erase(sent_packets_.begin());
  auto gateways = gateways_ | std::views::filter([](const auto& entry) { return entry.second.grant.error.empty(); });
  if (gateways.empty()) return kNever;
  TimePoint next_time = queue_idle_report(now);
  next_time = std::min(next_time, send_new_packets(now));
  for (auto& [peer, gateway] : gateways) next_time = std::min(next_time, resend_packets(now, peer, gateway));
  return next_time;
}

TimePoint TrackPublisher::queue_idle_report(TimePoint now) {
  if (now < idle_report_time_) return idle_report_time_;
  idle_report_time_ = now + kIdleReportInterval;
  DataPacket report = make_idle_report(last_sequence_);
  report.track = publication_.descriptor.get_id();
  // A gateway before 0.4.0 reserves nothing for reports, and counts that of the dancers' track as malformed.
  const DataGrant* grant = find_grant(admitting_gateway_);
  if (report.track.name == kDancerTrackName || grant == nullptr || !grant->receipt) return idle_report_time_;
  report.epoch = publication_.epoch;
  report.packet_number = ++last_packet_number_;
  report.capture_time = now;
  packets_.push_back(std::move(report));
  return idle_report_time_;
}

TimePoint TrackPublisher::send_new_packets(TimePoint now) {
  for (size_t count = 0; !packets_.empty(); packets_.pop_front(), ++count) {
    if (count == kMaxBurstPacketCount) return now + kBurstInterval;
    DataPacket& packet = packets_.front();
    FrameEnvelope stamps;
    clock_.stamp_capture(now, packet.capture_time, packet.clock_error, stamps);
    packet.reference_stamp = stamps.reference_stamp;
    packet.site_stamp = stamps.site_stamp;
    const SentPacket& sent = sent_packets_[packet.packet_number] = {packet.capture_time, encode_message(packet)};
    for (auto& [peer, gateway] : gateways_) {
      // A standby before 0.4.0 would charge an idle report to the track's rate.
      if (!gateway.grant.error.empty() || (!gateway.grant.receipt && parse_idle_report(packet))) continue;
      transport_.send_event(now, peer, Topic::kDataPacket, sent.bytes);
      gateway.newest_packet_send_time = now;
    }
  }
  return kNever;
}

TimePoint TrackPublisher::resend_packets(TimePoint now, PeerId peer, Gateway& gateway) {
  if (!gateway.grant.receipt || sent_packets_.empty()) return kNever;
  const DataReceipt& receipt = *gateway.grant.receipt;
  const Duration timeout = transport_.get_path_status(peer).round_trip_time + kResendDelay;
  if (now >= gateway.repair_round_time + timeout) gateway.next_repair_number = 0;
  if (gateway.next_repair_number == 0) gateway.repair_round_time = now;
  size_t count = 0;
  for (const DataReceipt::Gap& gap : receipt.gaps) {
    auto packet = sent_packets_.lower_bound(std::max(gap.first_number, gateway.next_repair_number));
    for (; packet != sent_packets_.end() && packet->first < gap.end_number; ++packet, ++count) {
      if (count == kMaxBurstPacketCount) return now + kBurstInterval;
      transport_.send_event(now, peer, Topic::kDataPacket, packet->second.bytes, /*is_redundant=*/false);
      gateway.next_repair_number = packet->first + 1;
    }
  }
  const TimePoint repair_time = gateway.next_repair_number != 0 ? gateway.repair_round_time + timeout : kNever;
  const auto& [newest_number, newest_packet] = *sent_packets_.rbegin();
  if (newest_number < receipt.next_number) return repair_time;
  if (now >= gateway.newest_packet_send_time + timeout) {
    transport_.send_event(now, peer, Topic::kDataPacket, newest_packet.bytes, /*is_redundant=*/false);
    gateway.newest_packet_send_time = now;
  }
  return std::min(repair_time, gateway.newest_packet_send_time + timeout);
}

}  // namespace viewcast
