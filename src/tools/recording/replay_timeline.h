// Maps a recording's times to the client library's clock, for the threads that replay its streams and tracks.
//
// A thread that is late, as after a stall of the process, postpones the timeline for all. So nothing is skipped, and
// pictures stay in step with the tracks. It moves by whole periods, which keeps the instants on the ticks.
#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>

#include "core/base/units.h"

namespace viewcast::recording {

class ReplayTimeline {
 public:
  // `period` is that of the ticks, or 1 us without cameras.
  ReplayTimeline(uint64_t recorded_start_time_ns, int64_t start_time_us, Duration period)
      : recorded_start_time_ns_(recorded_start_time_ns), start_time_us_(start_time_us), period_us_(period.count()) {}

  // The time at which recorded_time_ns is due. It precedes now_us by at most half a period plus kMaxLateness.
  int64_t schedule_time_us(uint64_t recorded_time_ns, int64_t now_us) {
    const int64_t time_us = start_time_us_ + get_offset_us(recorded_time_ns);
    return now_us - time_us > kMaxLateness.count() + (period_us_ / 2) ? postpone_until(recorded_time_ns, now_us)
                                                                      : time_us;
  }

  // `tick_time_us` is any live tick.
  [[nodiscard]] int64_t find_nearest_tick_us(int64_t time_us, int64_t tick_time_us) const {
    return time_us - std::llround(std::remainder(time_us - tick_time_us, period_us_));
  }

  // The live tick for a recorded one. Only one thread may call it. Ticks may have moved in the take or since its replay
  // began, so the nearest one could alternate with jitter. The previous choice is preferred by up to a quarter period.
  int64_t schedule_tick_us(uint64_t recorded_tick_ns, int64_t now_us, int64_t tick_time_us) {
    const int64_t due_time_us = schedule_time_us(recorded_tick_ns, now_us - tick_shift_us_);
    const int64_t bias_us = std::clamp(tick_shift_us_, -period_us_ / 4, period_us_ / 4);
    tick_shift_us_ = find_nearest_tick_us(due_time_us + bias_us, tick_time_us) - due_time_us;
    return due_time_us + tick_shift_us_;
  }
  // The last result of schedule_tick_us, less the time at which its recorded tick was due.
  [[nodiscard]] int64_t get_tick_shift_us() const { return tick_shift_us_; }

  // Makes recorded_time_ns due no earlier than earliest_time_us, and returns its time.
  int64_t postpone_until(uint64_t recorded_time_ns, int64_t earliest_time_us) {
    const int64_t offset_us = get_offset_us(recorded_time_ns);
    int64_t start_time_us = start_time_us_;
    int64_t shift_us = 0;
    do {
      const int64_t lateness_us = std::max<int64_t>(earliest_time_us - start_time_us - offset_us, 0);
      shift_us = (lateness_us + period_us_ - 1) / period_us_ * period_us_;
    } while (!start_time_us_.compare_exchange_weak(start_time_us, start_time_us + shift_us));
    return start_time_us + shift_us + offset_us;
  }

  // Makes recorded_time_ns due less than a period after latest_time_us. Only for a timeline of a single thread.
  void advance_until(uint64_t recorded_time_ns, int64_t latest_time_us) {
    const int64_t excess_us = std::max<int64_t>(start_time_us_ + get_offset_us(recorded_time_ns) - latest_time_us, 0);
    start_time_us_ -= excess_us / period_us_ * period_us_;
  }

 private:
  static constexpr Duration kMaxLateness = 50ms;

  [[nodiscard]] int64_t get_offset_us(uint64_t recorded_time_ns) const {
    return static_cast<int64_t>((recorded_time_ns - recorded_start_time_ns_) / 1000);
  }

  uint64_t recorded_start_time_ns_;
  std::atomic<int64_t> start_time_us_;
  int64_t period_us_;
  int64_t tick_shift_us_ = 0;
};

}  // namespace viewcast::recording
