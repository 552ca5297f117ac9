#include "sdk/client/track_publisher.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/error.h"
#include "core/wire/codec.h"
#include "sdk/client/client_endpoint.h"

namespace viewcast {
namespace {

// Beyond the round trip. A track of over 25 messages a second repeats nothing while it has no loss.
constexpr Duration kResendDelay = 40ms;
// A backlog leaves in bursts that fit the event queue of each hop.
constexpr size_t kMaxBurstPacketCount = 32;
constexpr Duration kBurstInterval = 1ms;
// Of the packets without a receipt. If a receipt names only an older one, announced_sequence_ waits for the next.
constexpr size_t kMaxAnnouncementCount = 4096;
// From a message to the first idle report.
constexpr Duration kIdleReportDelay = 250ms;
// Late messages travel only as repairs, for which a DataHop has this multiple of the wire rate, and this minimum.
constexpr double kRepairRateFactor = 2;
constexpr BitRate kMinRepairRate = BitRate::from_mbps(0.45);
// The history holds kDataLogDuration of messages at this rate.
constexpr BitRate kMaxRepairRate = BitRate::from_bps(kMaxDataBitsPerSecond);

}  // namespace

TrackPublisher::TrackPublisher(DataPublication publication, Transport& transport, const PublisherClock& clock,
                               const AirFollower& air)
    : publication_(std::move(publication)),
      transport_(transport),
      clock_(clock),
      air_(air),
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
  if (!grant || grant->deadline <= 0us || grant->deadline > 1min) return;
  retention_time_ = grant->deadline;
  for (auto& [number, packet] : sent_packets_) {
    if (grant->receipt.has_number(number)) packet.unacknowledged_sequence = 0;
  }
  // A receipt may arrive after the packet's deadline. A full one has forgotten the gaps below its first.
  const DataReceipt& receipt = grant->receipt;
  const uint64_t min_number = receipt.gaps.size() < DataReceipt::kMaxGapCount ? 0 : receipt.gaps.front().first_number;
  std::erase_if(undelivered_packets_, [&](const auto& entry) {
    const uint64_t number = entry.first;
    return entry.second.is_sent && (number >= min_number || sent_packets_.contains(number)) &&
           receipt.has_number(number);
  });
  // The receipt's highest number is never in a gap.
  const auto announcement_end = pending_announcements_.lower_bound(receipt.next_number);
  if (announcement_end != pending_announcements_.begin())
    announced_sequence_ = std::max(announced_sequence_, std::prev(announcement_end)->second);
  pending_announcements_.erase(pending_announcements_.begin(), announcement_end);
  gateways_[gateway].grant = std::move(*grant);
}

void TrackPublisher::receive_repair_request(TimePoint now, PeerId gateway, ByteSpan bytes) {
  std::optional<DataRepairRequest> request = parse_repair_request(bytes);
  if (!request || request->epoch != publication_.epoch || !air_.is_informed()) return;
  for (DataRepair& repair : history_.answer_request(now, std::move(*request))) {
    if (std::optional<DataPacket>& packet = repair.packet) {
      apply_air_state(*packet);
      // A message that was published without a gateway has no stamp yet.
      if (packet->site_stamp.clock_id == 0) stamp_packet(now, *packet);
      if (const auto entry = undelivered_packets_.find(packet->packet_number); entry != undelivered_packets_.end()) {
        entry->second.is_sent = entry->second.is_requested = true;
        record_announcement(*packet);
      }
      // The history keeps the rest of a backlog that is being fetched.
      const auto next_packet = undelivered_packets_.upper_bound(packet->packet_number);
      if (next_packet != undelivered_packets_.end()) next_packet->second.expiry_time = now + kDataLogDuration;
    }
    transport_.send_event(now, gateway, Topic::kDataRepair, encode_message(repair), /*is_redundant=*/false);
  }
}

void TrackPublisher::record_announcement(const DataPacket& packet) {
  const std::optional<IdleReportPayload> report = parse_idle_report(packet);
  pending_announcements_[packet.packet_number] = report ? report->last_sequence : packet.sequence;
  if (pending_announcements_.size() > kMaxAnnouncementCount)
    pending_announcements_.erase(pending_announcements_.begin());
}

void TrackPublisher::apply_air_state(DataPacket& packet) const {
  packet.is_private |= air_.is_private(packet.capture_time - packet.clock_error);
}

void TrackPublisher::stamp_packet(TimePoint now, DataPacket& packet) const {
  FrameEnvelope stamps;
  clock_.stamp_capture(now, packet.capture_time, packet.clock_error, stamps);
  packet.reference_stamp = stamps.reference_stamp;
  packet.site_stamp = stamps.site_stamp;
}

const DataGrant* TrackPublisher::find_grant(PeerId gateway) const {
  const auto entry = gateways_.find(gateway);
  return entry == gateways_.end() ? nullptr : &entry->second.grant;
}

bool TrackPublisher::charge_late_message(TimePoint now, bool is_within_rate, size_t payload_size) {
  const DataTrackDescriptor& descriptor = publication_.descriptor;
  if (!is_within_rate && repair_bucket_.get_backlog(now) > kMaxDataBurst) return false;
  const BitRate repair_rate =
      std::clamp(descriptor.get_wire_rate() * kRepairRateFactor, kMinRepairRate, kMaxRepairRate);
  const size_t wire_size = get_data_wire_size(descriptor.name, payload_size);
  repair_bucket_.add_cost(now, repair_rate.get_transfer_time(static_cast<double>(wire_size)));
  return true;
}

std::optional<std::string> TrackPublisher::queue_message(TimePoint now, ByteSpan payload, TimePoint capture_time,
                                                         Duration capture_error, bool is_private) {
  const DataTrackDescriptor& descriptor = publication_.descriptor;
  const bool is_late = now > capture_time + retention_time_;
  const Duration delay = std::max(now - capture_time, 0us);
  // The backlog of a stalled source uses the rate of the stall. get_max_gateway_data_burst admits its timely part.
  const bool is_within_rate = rate_limiter_.charge_message(now, descriptor, payload.size(), delay);
  if (!(is_late ? charge_late_message(now, is_within_rate, payload.size()) : is_within_rate)) {
    return fmt::format("track {}/{} exceeds its bits_per_second = {} or its messages_per_second = {}",
                       descriptor.site_name, descriptor.name, descriptor.bits_per_second,
                       descriptor.messages_per_second);
  }
  ++last_sequence_;
  publish_delay_ = delay;
  if (is_late) {
    ++expired_message_count_;
  } else {
    idle_report_time_ = std::max(idle_report_time_, now + kIdleReportDelay);
  }
  const DataPacket header{.track = descriptor.get_id(),
                          .epoch = publication_.epoch,
                          .sequence = last_sequence_,
                          .capture_time = capture_time,
                          .clock_error = capture_error,
                          .is_private = is_private};
  for (DataPacket& packet : split_data_message(header, payload)) {
    packet.packet_number = ++last_packet_number_;
    if (air_.is_informed()) apply_air_state(packet);
    stamp_packet(now, packet);
    history_.add_packet(now, packet);
    undelivered_packets_[packet.packet_number] = {packet.sequence, now, now + kDataLogDuration};
    if (!is_late) packets_.push_back(std::move(packet));
  }
  return std::nullopt;
}

void TrackPublisher::remove_expired_packets(TimePoint now) {
  const TimePoint oldest_time = now - retention_time_;
  const auto count_message = [this](uint64_t sequence) {
    if (sequence <= last_expired_sequence_) return;
    last_expired_sequence_ = sequence;
    ++expired_message_count_;
  };
  while (!sent_packets_.empty() && sent_packets_.begin()->second.capture_time < oldest_time) {
    count_message(sent_packets_.begin()->second.unacknowledged_sequence);
    sent_packets_.erase(sent_packets_.begin());
  }
  for (; !packets_.empty() && packets_.front().capture_time < oldest_time; packets_.pop_front())
    count_message(packets_.front().sequence);
  history_.remove_expired_packets(now);
  while (!undelivered_packets_.empty() && undelivered_packets_.begin()->second.expiry_time < now)
    undelivered_packets_.erase(undelivered_packets_.begin());
}

uint64_t TrackPublisher::count_undelivered_messages() const {
  std::set<uint64_t> sequences;
  for (const UndeliveredPacket& packet : std::views::values(undelivered_packets_)) {
    if (!packet.is_requested) sequences.insert(packet.sequence);
  }
  return sequences.size();
}

TimePoint TrackPublisher::get_last_undelivered_time() const {
  return undelivered_packets_.empty() ? kDistantPast : undelivered_packets_.rbegin()->second.publish_time;
}

bool TrackPublisher::has_undelivered_message(uint64_t first_sequence, uint64_t last_sequence) const {
  return std::ranges::any_of(std::views::values(undelivered_packets_), [&](const UndeliveredPacket& packet) {
    return packet.sequence >= first_sequence && packet.sequence <= last_sequence;
  });
}

uint64_t TrackPublisher::count_unacknowledged_messages() const {
  std::set<uint64_t> sequences;
  for (const SentPacket& packet : std::views::values(sent_packets_)) sequences.insert(packet.unacknowledged_sequence);
  for (const DataPacket& packet : packets_) sequences.insert(packet.sequence);
  return expired_message_count_ + std::distance(sequences.upper_bound(last_expired_sequence_), sequences.end());
}

TimePoint TrackPublisher::send_packets(TimePoint now) {
  remove_expired_packets(now);
  auto gateways = gateways_ | std::views::filter([](const auto& entry) { return entry.second.grant.error.empty(); });
  if (gateways.empty() || !air_.is_informed()) return kNever;
  TimePoint next_time = queue_idle_report(now);
  next_time = std::min(next_time, send_new_packets(now));
  for (auto& [peer, gateway] : gateways) next_time = std::min(next_time, resend_packets(now, peer, gateway));
  return next_time;
}

TimePoint TrackPublisher::queue_idle_report(TimePoint now) {
  if (now < idle_report_time_) return idle_report_time_;
  idle_report_time_ = now + kIdleReportInterval;
  DataPacket report = make_idle_report(last_sequence_, retention_time_ + publish_delay_);
  report.track = publication_.descriptor.get_id();
  if (find_grant(admitting_gateway_) == nullptr) return idle_report_time_;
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
    apply_air_state(packet);
    packet.last_private_sequence = last_private_sequence_;
    if (packet.is_private) last_private_sequence_ = std::max(last_private_sequence_, packet.sequence);
    stamp_packet(now, packet);
    if (const auto entry = undelivered_packets_.find(packet.packet_number); entry != undelivered_packets_.end())
      entry->second.is_sent = true;
    record_announcement(packet);
    const SentPacket& sent =
        sent_packets_[packet.packet_number] = {packet.capture_time, packet.sequence, encode_message(packet)};
    for (auto& [peer, gateway] : gateways_) {
      if (!gateway.grant.error.empty()) continue;
      transport_.send_event(now, peer, Topic::kDataPacket, sent.bytes);
      gateway.newest_packet_send_time = now;
    }
  }
  return kNever;
}

TimePoint TrackPublisher::resend_packets(TimePoint now, PeerId peer, Gateway& gateway) {
  if (sent_packets_.empty()) return kNever;
  const DataReceipt& receipt = gateway.grant.receipt;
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
