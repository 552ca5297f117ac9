// Decides which packets of data tracks take one hop, and when. A hop leads to another site or to an outside viewer.
//
// All tracks share one rate: that of the frames' capacity estimate, which this class only reads, and less while the
// peer's acknowledgements show a queue. First copies are always sent, because the estimate may be stale and learns
// from them. Repairs get a fixed part of the rate. Redundant copies are sent only while the rate has room, so they
// never cause the loss that they are meant to repair.
//
// The fragments of a large message could overflow a line's queue, so they are paced: the first copies at the
// estimate, and the redundant ones behind them at a lower rate, which repairs what a wrong estimate has dropped. Pacing
// uses only part of the time that a message has left.
#pragma once

#include <optional>

#include "core/base/leaky_bucket.h"
#include "core/link/rate_meter.h"

namespace viewcast {

class DataHop {
 public:
  // One fragment of a message.
  struct Packet {
    size_t wire_size = 0;
    int fragment_index = 0;
    int fragment_count = 1;
    Duration slack{};  // How much later the packet could leave, and still meet its deadline at the most distant site.
  };

  // `capacity` is the frames' estimate of the hop, and `allocated_rate` that of all copies of its tracks.
  void set_rates(BitRate capacity, BitRate allocated_rate);
  // `send_time` is that of the newest packet that the peer has acknowledged.
  void record_acknowledgement(TimePoint now, TimePoint send_time);
  // Call it for each packet that leaves. Returns whether to request an acknowledgement.
  bool record_sent_packet(TimePoint now, size_t wire_size);

  // These three return the packet's send time, or kNever if it must be dropped.
  TimePoint schedule_first_copy(TimePoint now, const Packet& packet);
  // preceding_copy_count copies of `packet` have been scheduled before this one.
  TimePoint schedule_redundant_copy(TimePoint now, const Packet& packet, size_t preceding_copy_count);
  TimePoint schedule_repair(TimePoint now, size_t wire_size);

  [[nodiscard]] BitRate get_first_copy_rate(TimePoint now) const { return first_copy_meter_.get_rate(now); }
  // Whether the acknowledgements have shown a queue for some time.
  [[nodiscard]] bool has_queue() const;

 private:
  // Of all packets.
  [[nodiscard]] BitRate get_rate_limit() const;
  // At which redundant copies are paced.
  [[nodiscard]] BitRate get_smooth_rate() const;
  void charge_packet(TimePoint now, size_t wire_size);

  BitRate capacity_ = BitRate::from_mbps(1);
  BitRate allocated_rate_;
  std::optional<BitRate> congestion_limit_;  // Present from a queue until it has grown back to capacity_.

  LeakyBucket window_;  // All packets, at get_rate_limit.
  LeakyBucket
      reserve_;  // The copies of small messages beyond window_, so that a large track displaces none of a voice.
  RateMeter total_meter_;
  RateMeter first_copy_meter_;
  // The earliest send times of the next packets.
  TimePoint first_copy_time_ = kDistantPast;
  TimePoint redundant_copy_time_ = kDistantPast;
  TimePoint repair_time_ = kDistantPast;
  TimePoint message_end_time_ = kDistantPast;  // When the first copy of the newest large message has passed the line.

  TimePoint request_time_ = kDistantPast;  // Of the last request for an acknowledgement.
  size_t unrequested_byte_count_ = 0;      // Sent since then.
  TimePoint acknowledged_send_time_ = kDistantPast;
  TimePoint queue_start_time_ = kNever;  // The send time from which all acknowledged packets have met a queue.
  TimePoint decrease_time_ = kDistantPast;
  Duration min_round_trip_time_ = Duration::max();
};

}  // namespace viewcast
