#include "core/capacity/send_log.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr Duration kMaxTrainDuration = 200us;

}  // namespace

void append_uplink_train(UplinkLog& log, const UplinkTrain& train) {
  discard_expired_entries(log, train.send_time);
  log.push_back(train);
}

void SendLog::record_packet(TimePoint now, const SentPacket& packet, UplinkLog* uplink_log) {
  if (packet.kind != PacketKind::kControl) bulk_send_time_ = now;
  if (packet.kind == PacketKind::kFrame && now - std::exchange(frame_send_time_, now) > kIdleTimeout)
    frame_start_time_ = now;
  const size_t wire_size = packet.wire_size;
  const bool is_same_train = !trains_.empty() && now - trains_.back().send_time <= kMaxTrainDuration &&
                             trains_.back().packet_size == wire_size &&
                             (uplink_log == nullptr || trains_.back().uplink_index + 1 == uplink_log->get_end_index());
  if (!is_same_train) {
    discard_old_entries(now);
    SentTrain train{{.send_time = now, .peer = packet.peer, .is_overshoot = packet.is_overshoot}};
    train.backlog = packet.backlog;
    train.uplink_backlog = packet.uplink_backlog;
    train.first_packet_number = packet.number;
    train.earlier_byte_count = sent_byte_count_;
    train.uplink_index = uplink_log != nullptr ? uplink_log->get_end_index() : 0;
    train.packet_size = static_cast<uint32_t>(wire_size);
    trains_.push_back(train);
    if (uplink_log != nullptr) append_uplink_train(*uplink_log, train);
  }
  ++trains_.back().packet_count;
  trains_.back().byte_count += wire_size;
  sent_byte_count_ += wire_size;
  if (uplink_log != nullptr) uplink_log->back().byte_count += wire_size;
}

void SendLog::record_lost_packets(uint64_t first_packet_number, uint32_t packet_count, UplinkLog* uplink_log) {
  if (trains_.empty()) return;
  const auto get_end_number = [](const SentTrain& train) { return train.first_packet_number + train.packet_count; };
  const uint64_t begin_number = std::max(first_packet_number, loss_end_packet_number_);
  const uint64_t end_number = std::min(first_packet_number + packet_count, get_end_number(trains_.back()));
  if (begin_number >= end_number) return;
  loss_end_packet_number_ = end_number;
  const auto is_earlier = [&](const SentTrain& train) { return get_end_number(train) <= begin_number; };
  for (uint64_t index = trains_.find_partition_index(is_earlier);
       index < trains_.get_end_index() && trains_[index].first_packet_number < end_number; ++index) {
    SentTrain& train = trains_[index];
    const uint64_t first_number = std::max(begin_number, train.first_packet_number);
    const auto offset = static_cast<uint32_t>((first_number - train.first_packet_number) * train.packet_size);
    const auto size =
        static_cast<uint32_t>((std::min(end_number, get_end_number(train)) - first_number) * train.packet_size);
    train.add_loss(offset, size);
    lost_byte_count_ += size;
    if (uplink_log != nullptr && train.uplink_index >= uplink_log->get_begin_index()) {
      (*uplink_log)[train.uplink_index].add_loss(offset, size);
    }
  }
}

DelaySample* SendLog::add_sample(const ArrivalReport& report) {
  if (trains_.empty()) return nullptr;
  // Distances from the newest packet number are unaffected by its wrap.
  const uint64_t newest_number = trains_.back().first_packet_number + trains_.back().packet_count - 1;
  const uint64_t distance = (newest_number - report.packet_number) & kReportedPacketNumberMask;
  if (distance > newest_number - trains_.front().first_packet_number) return nullptr;
  if (!samples_.empty() && distance >= newest_number - samples_.back().packet_number) return nullptr;
  const auto starts_at_or_before_packet = [&](const SentTrain& train) {
    return newest_number - train.first_packet_number >= distance;
  };
  const uint64_t train_index = trains_.find_partition_index(starts_at_or_before_packet) - 1;
  const SentTrain& train = trains_[train_index];
  const uint64_t packet_number = newest_number - distance;
  lost_count_ += subtract_reported_counts(report.lost_count, reported_lost_count_);
  reported_lost_count_ = report.lost_count;
  acknowledged_send_time_ = train.send_time;
  if (!samples_.empty()) {
    DelaySample& previous = samples_.back();
    const Duration arrival_gap = report.arrival_time - (previous.send_time + previous.transit_time);
    previous.is_aggregated =
        arrival_gap < kBurstGap && train.send_time - previous.send_time > std::max(kBurstGap, 4 * arrival_gap);
  }
  samples_.push_back({.send_time = train.send_time,
                      .transit_time = report.arrival_time - train.send_time,
                      .packet_number = packet_number,
                      .train_index = train_index,
                      .sent_byte_count = train.earlier_byte_count +
                                         ((packet_number - train.first_packet_number + 1) * train.packet_size),
                      .lost_count = lost_count_,
                      .is_downlink_contended = report.is_downlink_contended});
  return &samples_.back();
}

uint64_t SendLog::find_train_index(TimePoint time) const {
  return trains_.find_partition_index([&](const SentTrain& train) { return train.send_time < time; });
}

uint64_t SendLog::find_sample_index(TimePoint time) const {
  return samples_.find_partition_index([&](const DelaySample& sample) { return sample.send_time < time; });
}

BitRate SendLog::get_mean_rate(TimePoint now) const {
  const uint64_t index = find_train_index(now - kIdleTimeout);
  if (index == trains_.get_end_index()) return {};
  return BitRate::from_transfer(static_cast<double>(sent_byte_count_ - trains_[index].earlier_byte_count),
                                kIdleTimeout);
}

void SendLog::discard_old_entries(TimePoint now) {
  discard_expired_entries(trains_, now);

  while (!samples_.empty() && samples_.front().train_index < trains_.get_begin_index()) samples_.pop_front();
}

}  // namespace viewcast
