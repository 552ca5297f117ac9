// What was sent in the last few seconds, and the delays that the peer reported for it.
#pragma once

#include "core/capacity/capacity_types.h"
#include "core/capacity/feedback.h"
#include "core/capacity/ring_buffer.h"

namespace viewcast {

inline constexpr Duration kLogRetention = 3s;
inline constexpr size_t kMaxLogLength = 1 << 17;

template <typename Entry>
void discard_expired_entries(RingBuffer<Entry>& log, TimePoint now) {
  while (!log.empty() && (now - log.front().send_time > kLogRetention || log.size() >= kMaxLogLength)) log.pop_front();
}

// What the uplink saw of a train.
struct UplinkTrain {
  TimePoint send_time;
  uint64_t byte_count = 0;
  uint32_t lost_byte_count = 0;
  uint32_t first_loss_offset = 0;  // In bytes.
  PeerId peer = PeerId::kNone;
  bool is_overshoot = false;  // Padding that was to exceed the drop_backlog.

  void add_loss(uint32_t offset, uint32_t size) {
    if (lost_byte_count == 0) first_loss_offset = offset;
    lost_byte_count += size;
  }
};

// Packets of one size and one path that left together.
struct SentTrain : UplinkTrain {
  Duration backlog{};         // The delay that the virtual queues predicted for its first packet.
  Duration uplink_backlog{};  // The part of it in the uplink.
  uint64_t first_packet_number = 0;
  uint64_t earlier_byte_count = 0;  // Sent on the path before this train.
  uint64_t uplink_index = 0;        // Of the same train in the UplinkLog.
  uint32_t packet_count = 0;
  uint32_t packet_size = 0;
};

struct SentPacket {
  PeerId peer = PeerId::kNone;
  uint64_t number = 0;
  size_t wire_size = 0;
  PacketKind kind = PacketKind::kControl;
  Duration backlog{};
  Duration uplink_backlog{};
  bool is_overshoot = false;
};

// The trains of all kRemote paths, in send order.
using UplinkLog = RingBuffer<UplinkTrain>;

void append_uplink_train(UplinkLog& log, const UplinkTrain& train);

// One reported packet.
struct DelaySample {
  TimePoint send_time;
  Duration transit_time{};  // The one-way delay plus the clock offset.
  Duration send_delay{};    // The part of transit_time that may have passed before the packet left this process.
  uint64_t packet_number = 0;
  uint64_t train_index = 0;
  uint64_t sent_byte_count = 0;  // On the path, up to and including this packet.
  int64_t lost_count = 0;        // On the path, before this packet.
  int64_t overflow_count = 0;    // Packets since the previous sample that a full queue dropped.
  bool is_downlink_contended = false;
  bool is_aggregated = false;  // It waited for later packets and arrived with them, as over Wi-Fi.

  // Otherwise the packet may have been later than the uplink and the link explain.
  [[nodiscard]] bool is_exact() const { return !is_downlink_contended && !is_aggregated && send_delay == 0us; }
};

class SendLog {
 public:
  // `uplink_log` is null for a kLocal path.
  void record_packet(TimePoint now, const SentPacket& packet, UplinkLog* uplink_log);
  // Ignores packets that are older than the newest one already reported.
  void record_lost_packets(uint64_t first_packet_number, uint32_t packet_count, UplinkLog* uplink_log);
  // Returns null if the packet is not in the log, or is not newer than the last sample's.
  DelaySample* add_sample(const ArrivalReport& report);

  [[nodiscard]] const RingBuffer<SentTrain>& get_trains() const { return trains_; }
  [[nodiscard]] const RingBuffer<DelaySample>& get_samples() const { return samples_; }
  // The index of the first train or sample that was sent at or after `time`.
  [[nodiscard]] uint64_t find_train_index(TimePoint time) const;
  [[nodiscard]] uint64_t find_sample_index(TimePoint time) const;
  // Over kIdleTimeout.
  [[nodiscard]] BitRate get_mean_rate(TimePoint now) const;
  // The bytes that were sent after the newest sample, which must exist.
  [[nodiscard]] size_t get_unreported_byte_count() const { return sent_byte_count_ - samples_.back().sent_byte_count; }
  // The total of record_lost_packets.
  [[nodiscard]] uint64_t get_lost_byte_count() const { return lost_byte_count_; }
  [[nodiscard]] TimePoint get_frame_send_time() const { return frame_send_time_; }
  // Whether frames were sent throughout, with no pause of kIdleTimeout.
  [[nodiscard]] bool has_sent_frames(TimePoint start_time, TimePoint end_time) const {
    return frame_start_time_ <= start_time && frame_send_time_ >= end_time;
  }
  // Of the last frame or probe packet.
  [[nodiscard]] TimePoint get_bulk_send_time() const { return bulk_send_time_; }
  // Of the newest packet that the peer has reported.
  [[nodiscard]] TimePoint get_acknowledged_send_time() const { return acknowledged_send_time_; }

 private:
  void discard_old_entries(TimePoint now);

  RingBuffer<SentTrain> trains_;
  RingBuffer<DelaySample> samples_;
  uint64_t sent_byte_count_ = 0;
  uint32_t reported_lost_count_ = 0;
  int64_t lost_count_ = 0;
  uint64_t lost_byte_count_ = 0;
  uint64_t loss_end_packet_number_ = 0;
  TimePoint frame_start_time_ = kNever;  // Of the first frame packet since the path was last idle.
  TimePoint frame_send_time_ = kDistantPast;
  TimePoint bulk_send_time_ = kDistantPast;
  TimePoint acknowledged_send_time_ = kDistantPast;
};

}  // namespace viewcast
