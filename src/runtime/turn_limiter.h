// Limits how often a busy event loop wakes, as interrupt moderation does for a network interface.
//
// A wakeup costs as much CPU time as relaying dozens of packets. Turns draw on a token bucket: a lightly loaded loop
// reacts at once, and a loop that keeps being woken takes one larger batch per interval. Kernel timestamps keep delay
// measurements exact. See journal/relay-efficiency.md.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace viewcast {

class TurnLimiter {
 public:
  static constexpr int kBurstTurnCount = 64;

  // The interval is shortened so that a 10 Gbit/s network cannot fill the socket's buffer within it.
  TurnLimiter(Duration interval, size_t receive_buffer_size)
      : interval_(std::min(
            interval,
            BitRate::from_mbps(kArrivalRateMbps).get_transfer_time(static_cast<double>(receive_buffer_size)))) {}

  void record_turn(TimePoint now) {
    next_turn_time_ = std::clamp(next_turn_time_, now - kBurstTurnCount * interval_, now) + interval_;
  }
  // At most one interval after the last turn began.
  [[nodiscard]] TimePoint get_next_turn_time() const { return next_turn_time_; }

 private:
  static constexpr double kArrivalRateMbps = 10'000;

  Duration interval_;
  TimePoint next_turn_time_ = kDistantPast;
};

}  // namespace viewcast
