// Decides whether the application polls often enough for a key frame to be worth a request.
//
// An application that misses a frame loses its decoding chain, and a key frame costs every viewer of the stream. After
// one stall, requests resume with the next poll. After repeated stalls, they resume only once polling has been steady.
#pragma once

#include <utility>

#include "core/base/units.h"

namespace viewcast {

class PollMonitor {
 public:
  // Frames have expired while a poll was overdue.
  void record_stall(TimePoint now) {
    if (!std::exchange(is_stalled_, true)) is_repeated_ = now - resume_time_ < kSteadyDuration;
  }
  void record_poll(TimePoint now) {
    if (std::exchange(is_stalled_, false)) resume_time_ = now;
  }
  [[nodiscard]] bool is_polling_steady(TimePoint now) const {
    return !is_stalled_ && (!is_repeated_ || now - resume_time_ >= kSteadyDuration);
  }

 private:
  static constexpr Duration kSteadyDuration = 500ms;

  bool is_stalled_ = false;
  bool is_repeated_ = false;
  TimePoint resume_time_ = kDistantPast;
};

}  // namespace viewcast
