// The backlog that sent traffic has built in a BottleneckModel. It paces the sender: data may leave while the backlog
// is under a limit. The backlog keeps the real bottleneck busy when the sender wakes late.
#pragma once

#include <algorithm>
#include <utility>

#include "core/capacity/bottleneck_model.h"

namespace viewcast {

constexpr double to_microseconds(Duration duration) {
  return static_cast<double>(duration.count());
}
constexpr double to_microseconds(TimePoint time) {
  return to_microseconds(time.time_since_epoch());
}
constexpr double get_microseconds_per_byte(BitRate rate) {
  return 8e6 / rate.to_bps();
}

// Backlogs in the interface leave out the model's burst_time.
class VirtualQueue {
 public:
  static constexpr Duration kMaxBacklog = 180ms;

  // The time that one train takes at the model's rate.
  static constexpr Duration get_train_duration(Duration backlog_limit) {
    return std::min(kTrainDuration, backlog_limit / 2);
  }

  // The backlog is limited to kMaxBacklog: a real queue would have dropped the excess.
  void add_bytes(TimePoint now, const BottleneckModel& model, size_t byte_count) {
    const double backlog_us = get_backlog_us(now) + burst_us_ - to_microseconds(model.burst_time);
    if (backlog_us <= to_microseconds(kWakeupInterval - model.burst_time) + 1) drain_time_ = now;
    backlog_us_ = std::min(backlog_us + (static_cast<double>(byte_count) * get_microseconds_per_byte(model.rate)),
                           to_microseconds(kMaxBacklog));
    burst_us_ = to_microseconds(model.burst_time);
    update_time_ = now;
  }
  void raise_backlog(TimePoint now, Duration backlog) {
    backlog_us_ = std::max(get_backlog_us(now), to_microseconds(std::min(backlog, kMaxBacklog)));
    update_time_ = now;
  }
  [[nodiscard]] Duration get_backlog(TimePoint now) const {
    return Duration{static_cast<int64_t>(std::max(0.0, get_backlog_us(now)))};
  }

  // When the backlog leaves room for a train under backlog_limit. It may be in the past. Under constant load the
  // backlog nearly drains every kTimestampInterval: that costs no throughput, and only a varying queue can be measured.
  // The token bucket refills then too, because a fit replays the traffic from a full bucket.
  [[nodiscard]] TimePoint get_send_time(Duration backlog_limit) const {
    const Duration backlog = backlog_limit - get_train_duration(backlog_limit);
    const bool is_drain_due = update_time_ - drain_time_ > kTimestampInterval;
    return update_time_ + Duration{static_cast<int64_t>(backlog_us_ + (is_drain_due ? burst_us_ : 0))} -
           (is_drain_due ? std::min(backlog, kWakeupInterval) : backlog);
  }
  // The bytes that raise the backlog to backlog_limit.
  [[nodiscard]] size_t get_free_bytes(TimePoint now, BitRate rate, Duration backlog_limit) const {
    const double free_time_us = to_microseconds(backlog_limit) - get_backlog_us(now);
    return static_cast<size_t>(std::max(0.0, free_time_us) / get_microseconds_per_byte(rate));
  }

 private:
  // Negative while the token bucket is not empty.
  [[nodiscard]] double get_backlog_us(TimePoint now) const {
    return std::max(-burst_us_, backlog_us_ - to_microseconds(now - update_time_));
  }

  double backlog_us_ = 0;
  double burst_us_ = 0;
  TimePoint update_time_ = kDistantPast;
  TimePoint drain_time_ = kDistantPast;
};

}  // namespace viewcast
