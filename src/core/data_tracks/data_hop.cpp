#include "core/data_tracks/data_hop.h"

#include <algorithm>
#include <utility>

#include "core/data_tracks/data_line_limit.h"
#include "core/link/transport.h"

namespace viewcast {
namespace {

// An acknowledgement takes about 90 bytes, so this costs the other direction at most 4% of the tracks' rate.
constexpr size_t kBytesPerAcknowledgement = 2400;
constexpr Duration kMinAcknowledgementInterval = 20ms;
// Above the queues that the pacing of frames keeps in both directions.
constexpr Duration kMinQueueDelay = 20ms;
// The frames of one tick cause a shorter queue.
constexpr Duration kMinQueueDuration = 60ms;
// The capacity estimator's probes cause a queue within both of these. It must not cost the standby its copies.
constexpr Duration kMaxProbeQueueDelay = 50ms;
constexpr Duration kMaxProbeQueueDuration = 250ms;
// A delay that the decreases of this time have not removed is not caused by the tracks. It may be a longer route.
constexpr Duration kMaxQueueDuration = 5s;
constexpr double kDecreaseRatio = 0.5;
// The limit takes 3.5 s to undo one decrease.
constexpr double kIncreasePerSecond = 0.2;
// Two copies of a voice fit, so a queue that other traffic causes does not cost it its redundancy.
constexpr BitRate kMinRateLimit = BitRate::from_mbps(0.4);
// Redundant copies are dropped while the packets of the window need more than this time, beyond two copies of the
// largest message. The window forgets first copies that exceed twice that.
constexpr Duration kWindowDuration = 100ms;
constexpr double kWindowBurstSize = 20'000;
// Paces one copy of the largest message over 85 ms.
constexpr BitRate kMinSmoothRate = BitRate::from_mbps(0.9);
// Of the smooth rate, so repairs take twice the rate of the tracks if the line has room.
constexpr double kRepairShare = 0.5;
// A subscriber repeats its request after this time at the earliest.
constexpr Duration kMaxRepairDelay = 300ms;

Duration get_transfer_time(BitRate rate, size_t wire_size) {
  return rate.get_transfer_time(static_cast<double>(wire_size));
}

// Each fragment may use its part of `max_message_delay`, so that a short slack still spaces the fragments evenly.
Duration get_max_delay(const DataHop::Packet& packet, Duration max_message_delay) {
  return std::max(max_message_delay, 0us) * (packet.fragment_index + 1) / packet.fragment_count;
}

}  // namespace

void DataHop::set_rates(BitRate capacity, BitRate allocated_rate) {
  capacity_ = std::max(capacity, kMinRateLimit);
  allocated_rate_ = allocated_rate;
}

BitRate DataHop::get_rate_limit() const {
  return std::max(kMinRateLimit, std::min(capacity_ * kDataLineShare, congestion_limit_.value_or(capacity_)));
}

BitRate DataHop::get_smooth_rate() const {
  return std::min(capacity_, std::max(kMinSmoothRate, allocated_rate_ * 2));
}

bool DataHop::record_sent_packet(TimePoint now, size_t wire_size) {
  // No acknowledgement could lower this rate.
  if (total_meter_.get_rate(now) <= kMinRateLimit && !congestion_limit_) return false;
  unrequested_byte_count_ += wire_size;
  if (unrequested_byte_count_ < kBytesPerAcknowledgement || now < request_time_ + kMinAcknowledgementInterval)
    return false;
  request_time_ = now;
  unrequested_byte_count_ = 0;
  return true;
}

bool DataHop::has_queue() const {
  return queue_start_time_ != kNever && acknowledged_send_time_ >= queue_start_time_ + kMinQueueDuration;
}

void DataHop::record_acknowledgement(TimePoint now, TimePoint send_time) {
  if (send_time <= acknowledged_send_time_) return;
  const Duration interval = std::min<Duration>(send_time - std::exchange(acknowledged_send_time_, send_time), 1s);
  const Duration round_trip_time = now - send_time;
  if (round_trip_time < min_round_trip_time_ || (has_queue() && send_time > queue_start_time_ + kMaxQueueDuration))
    min_round_trip_time_ = round_trip_time;
  const bool is_delayed = round_trip_time > min_round_trip_time_ + kMinQueueDelay;
  queue_start_time_ = is_delayed ? std::min(queue_start_time_, send_time) : kNever;
  const bool exceeds_probe = has_queue() && (round_trip_time > min_round_trip_time_ + kMaxProbeQueueDelay ||
                                             send_time > queue_start_time_ + kMaxProbeQueueDuration);
  if (exceeds_probe && send_time > decrease_time_) {
    congestion_limit_ =
        std::max(kMinRateLimit, std::min(get_rate_limit(), total_meter_.get_rate(now)) * kDecreaseRatio);
    decrease_time_ = now;
  } else if (congestion_limit_ && !is_delayed) {
    congestion_limit_ =
        std::max(*congestion_limit_, get_first_copy_rate(now)) * (1 + (kIncreasePerSecond * to_seconds(interval)));
    if (*congestion_limit_ > capacity_) congestion_limit_.reset();
  }
}

void DataHop::charge_packet(TimePoint now, size_t wire_size) {
  total_meter_.add_bytes(now, static_cast<double>(wire_size));
  if (window_.get_backlog(now) < (2 * kWindowDuration) + get_rate_limit().get_transfer_time(kWindowBurstSize))
    window_.add_cost(now, get_transfer_time(get_rate_limit(), wire_size));
}

TimePoint DataHop::schedule_first_copy(TimePoint now, const Packet& packet) {
  charge_packet(now, packet.wire_size);
  first_copy_meter_.add_bytes(now, static_cast<double>(packet.wire_size));
  if (packet.fragment_count == 1) return now;
  // The other half of the slack remains for the queues and the pacing of further hops.
  const Duration max_message_delay =
      std::min(packet.slack / 2, get_transfer_time(kMinSmoothRate, kMaxEventSize) * packet.fragment_count);
  const TimePoint send_time = std::clamp(first_copy_time_, now, now + get_max_delay(packet, max_message_delay));
  const Duration transfer_time = get_transfer_time(capacity_, packet.wire_size);
  first_copy_time_ = send_time + transfer_time;
  const Duration remaining_time = transfer_time * (packet.fragment_count - packet.fragment_index);
  message_end_time_ = send_time + remaining_time;
  return send_time;
}

TimePoint DataHop::schedule_redundant_copy(TimePoint now, const Packet& packet, size_t preceding_copy_count) {
  // A short queue drops the last fragments of a message, so their earlier copies precede this copy in the window.
  const size_t reserved_size =
      packet.wire_size * preceding_copy_count * (packet.fragment_count - packet.fragment_index - 1);
  if (window_.get_backlog(now) + get_transfer_time(get_rate_limit(), reserved_size) >
      kWindowDuration + get_rate_limit().get_transfer_time(kWindowBurstSize)) {
    if (packet.fragment_count > 1 || reserve_.get_backlog(now) > kWindowDuration) return kNever;
    reserve_.add_cost(now, get_transfer_time(kMinRateLimit * 0.5, packet.wire_size));
  }
  charge_packet(now, packet.wire_size);
  if (packet.fragment_count == 1) return now;
  const TimePoint start_time = std::max(now, message_end_time_);
  const Duration max_delay = get_max_delay(packet, (packet.slack - (start_time - now)) / 2);
  const TimePoint send_time = std::clamp(redundant_copy_time_, start_time, start_time + max_delay);
  redundant_copy_time_ = send_time + get_transfer_time(get_smooth_rate(), packet.wire_size);
  return send_time;
}

TimePoint DataHop::schedule_repair(TimePoint now, size_t wire_size) {
  const TimePoint send_time = std::max(repair_time_, now);
  if (send_time > now + kMaxRepairDelay) return kNever;
  charge_packet(now, wire_size);
  repair_time_ = send_time + get_transfer_time(std::min(get_smooth_rate(), get_rate_limit()) * kRepairShare, wire_size);
  return send_time;
}

}  // namespace viewcast
