// Limits the unacknowledged bytes to a browser whose link is slow, so that frames queue in the BrowserOutbox, which
// sends them by priority, and not in the network.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "core/base/units.h"

namespace viewcast {

class BrowserWindow {
 public:
  // The sizes count all bytes of the session. `sent_size` includes the message.
  void record_message(TimePoint now, uint64_t sent_size);
  void record_acknowledgment(TimePoint now, uint64_t acknowledged_size, bool includes_frame);
  // The shortest time for which a current stream's frames can wait and travel.
  void set_min_time_left(Duration time) { min_time_left_ = time; }

  // Whether a frame behind a full window can be late. The sender then keeps a shorter queue.
  [[nodiscard]] bool exceeds_time_left() const;
  // The shortest since shortly before the link was last idle, or 0 before the first sample. So a longer route raises
  // the result, and a queue of frames does not.
  [[nodiscard]] Duration get_round_trip_time() const { return min_round_trip_time_.value_or(Duration()); }
  // Whether acknowledgments keep showing a queue.
  [[nodiscard]] bool is_congested(TimePoint now) const;
  // Whether `size` more bytes fit. Always true with nothing in flight.
  [[nodiscard]] bool has_capacity(TimePoint now, size_t size) const {
    return can_deliver(now, size, now + get_round_trip_time() + kMaxQueueDelay);
  }
  // Whether the bytes in flight and `size` more would be acknowledged by `end_time`. Always true with nothing in
  // flight, and without congestion.
  [[nodiscard]] bool can_deliver(TimePoint now, size_t size, TimePoint end_time) const;

  static constexpr Duration kMaxQueueDelay = 75ms;

 private:
  struct Sample {
    TimePoint time;
    uint64_t size = 0;
  };

  void update_round_trip_time(TimePoint now, Duration sample, bool includes_frame);

  std::deque<Sample> messages_;  // Unacknowledged.
  std::deque<Sample> acknowledgments_;
  std::optional<Duration> min_round_trip_time_;
  std::deque<std::pair<TimePoint, Duration>> recent_round_trip_times_;  // In rising order of both.
  size_t frameless_acknowledgment_count_ = 0;                           // Consecutive.
  TimePoint queue_time_ = kDistantPast;  // Of the last acknowledgment that showed a queue.
  Duration min_time_left_ = Duration::max();
  size_t late_acknowledgment_count_ = 0;
};

}  // namespace viewcast
