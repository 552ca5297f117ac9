// The turns of this process whose packets left late, because the turn was long or the process was preempted.
//
// A packet's send time is the start of its turn. Without this log, a sender that is short of CPU time would take its
// own delay for a queue in the network.
#pragma once

#include "core/capacity/send_log.h"

namespace viewcast {

class SendDelayLog {
 public:
  // The last packet of the previous turn left previous_send_delay after that turn's start.
  void start_turn(TimePoint now, Duration previous_send_delay) {
    if (now == turn_time_) return;
    if (previous_send_delay > kJitterTolerance) {
      discard_expired_entries(turns_, now);
      turns_.push_back({.send_time = turn_time_, .send_delay = previous_send_delay});
    }
    turn_time_ = now;
  }

  // An upper bound, or 0 if it is within kJitterTolerance.
  [[nodiscard]] Duration get_send_delay(TimePoint send_time) const {
    const uint64_t index = turns_.find_partition_index([&](const Turn& turn) { return turn.send_time < send_time; });
    return index < turns_.get_end_index() && turns_[index].send_time == send_time ? turns_[index].send_delay : 0us;
  }

 private:
  struct Turn {
    TimePoint send_time;
    Duration send_delay{};
  };

  TimePoint turn_time_ = kDistantPast;
  RingBuffer<Turn> turns_;
};

}  // namespace viewcast
