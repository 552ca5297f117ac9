// Models the path to a stream session as one queue with a fixed delay, from the times at which the viewer reads.
//
// A marked message has a token, which the viewer returns with the time of its own clock. The message's service time
// starts when its predecessor has arrived or, if that is later, when it could itself have arrived on an idle path.
// Sizes over service times give the rate, whatever the sender's own pace.
//
// Three things delay a message, and only the first is the link's rate:
// - A slow link delays each large message.
// - A longer route also delays a small message that arrives well after its predecessor. Such messages set the base
// delay. But TCP joins messages that wait into one packet, and a small one at its front then looks the same. So after
// the round trip has grown, the sender lets its own queue drain, which either lowers the base delay again or confirms
// it.
// - A stall of the page or of a radio delays one message, and the next ones then arrive together. The stall's duration
//   only extends the time for which an acknowledgment may be overdue.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/base/units.h"

namespace viewcast {

class LinkModel {
 public:
  // The headers of TCP, IP, TLS and WebSocket, which each message is charged.
  static constexpr size_t kMessageOverhead = 80;
  // With this many marked messages or bytes in flight, the session is sent nothing.
  static constexpr size_t kMaxInFlightCount = 256;
  static constexpr size_t kMaxInFlightSize = 16 << 20;

  struct Delivery {
    TimePoint send_time;
    TimePoint arrival_time;       // On the viewer's clock.
    uint64_t delivered_size = 0;  // Of all messages up to this one.
    Duration round_trip_time{};   // As get_round_trip_time.
  };

  // `token` is 0 for a message that is not marked. Returns the size that the message is charged.
  size_t record_message(TimePoint now, size_t size, uint32_t token);
  // Returns nothing unless `token` is that of the oldest marked message in flight.
  std::optional<Delivery> record_acknowledgment(TimePoint now, uint32_t token, TimePoint arrival_time);

  [[nodiscard]] bool has_rate() const { return service_time_ > 0; }
  // A cautious guess until has_rate.
  [[nodiscard]] BitRate get_rate() const { return rate_; }
  // At most get_rate. It also allows for a fall that is not yet confirmed, and for the limit below.
  [[nodiscard]] BitRate get_pacing_rate() const { return pacing_rate_; }
  // A token bucket passes bursts at a rate that it cannot sustain, so a link that has been full is paced near that
  // rate.
  void set_pacing_limit(std::optional<BitRate> limit);
  // Of the newest acknowledged message, with its own transfer.
  [[nodiscard]] Duration get_queue_time() const { return queue_time_; }
  // Without queueing; 0 before the first acknowledgment.
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }
  // The time for which a message that is sent now waits behind those in flight.
  [[nodiscard]] Duration get_backlog(TimePoint now) const;
  // By how much the oldest acknowledgment is later than the model and recent stalls explain; negative if it is not.
  [[nodiscard]] Duration get_overdue_time(TimePoint now) const;
  // Of the oldest marked message in flight, or kNever.
  [[nodiscard]] TimePoint get_oldest_send_time() const { return marks_.empty() ? kNever : marks_.front().send_time; }
  // Whether messages from before the latest growth of the round trip are in flight. Frames wait for them.
  [[nodiscard]] bool is_draining() const { return get_oldest_send_time() <= drain_start_time_; }
  [[nodiscard]] TimePoint get_last_mark_time() const { return last_mark_time_; }
  [[nodiscard]] bool is_full() const {
    return marks_.size() >= kMaxInFlightCount || sent_size_ - delivered_size_ >= kMaxInFlightSize;
  }

 private:
  // A marked message, with the unmarked ones since the previous mark.
  struct Mark {
    uint32_t token = 0;
    size_t size = 0;
    size_t total_size = 0;
    TimePoint send_time;
    TimePoint first_send_time;
  };
  struct Sample {
    double size = 0;
    Duration service_time{};
  };
  struct BaseSample {
    Duration delay = Duration::max();
    Duration round_trip_time = Duration::max();
  };

  void update_base_delay(const BaseSample& sample, bool was_path_idle);
  void update_drain(TimePoint now);
  void record_sample(TimePoint now, const Sample& sample);
  void add_to_rate(TimePoint now, const Sample& sample);
  void update_pacing_rate();
  void record_stall(TimePoint now, Duration duration);
  [[nodiscard]] Duration get_stall_time(TimePoint now) const;
  [[nodiscard]] Duration get_transfer_time(size_t size) const {
    return pacing_rate_.get_transfer_time(static_cast<double>(size));
  }

  std::vector<Mark> marks_;  // In flight, oldest first.
  Mark unmarked_;            // Since the newest mark.
  uint64_t sent_size_ = 0;
  uint64_t delivered_size_ = 0;
  TimePoint last_mark_time_ = kDistantPast;

  std::array<BaseSample, 4> base_samples_;  // Newest first.
  Duration base_delay_{};                   // The arrival time less the send time, across the two clocks.
  Duration round_trip_time_{};
  std::optional<Duration> drained_round_trip_time_;  // The shortest since drain_start_time_.
  TimePoint drain_start_time_ = kDistantPast;
  std::optional<TimePoint> last_arrival_time_;
  TimePoint last_finish_time_ = kDistantPast;  // When the newest acknowledged message left the queue.

  // Decaying sums, in bytes and seconds.
  double served_size_ = 0;
  double service_time_ = 0;
  TimePoint sample_time_;
  BitRate rate_ = BitRate::from_mbps(2);
  BitRate pacing_rate_ = rate_;
  std::optional<BitRate> pacing_limit_;
  Duration queue_time_{};
  std::optional<Sample> slow_sample_;  // The previous sample, if it was either a stall or a fall of the rate.
  Duration stall_time_{};
  TimePoint stall_record_time_;
};

}  // namespace viewcast
