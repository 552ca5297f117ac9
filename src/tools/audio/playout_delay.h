// Chooses how long after its capture one track is played, from the latencies of its messages in the last kWindow.
//
// Without a fixed delay, the delay is the highest of those latencies plus kJitterMargin. It therefore rises at once,
// and falls kWindow after the last slow message. A fixed delay applies unless over a tenth of the messages, or over
// kMaxLateCount, miss it. The track is then played as without one, until no message of the window misses it.
//
// A spike is a message that misses this delay. Each rise of the delay is a pause and each fall skips samples, so after
// two spikes within kRecurrenceWindow, the delay covers the highest latency of that longer window.
#pragma once

#include <deque>
#include <optional>

#include "core/base/units.h"

namespace viewcast::audio {

class PlayoutDelay {
 public:
  static constexpr Duration kWindow = 4s;
  static constexpr Duration kRecurrenceWindow = 30s;
  static constexpr Duration kJitterMargin = 20ms;
  static constexpr ptrdiff_t kMaxLateCount = 5;

  explicit PlayoutDelay(std::optional<Duration> fixed_delay) : fixed_delay_(fixed_delay) {}

  // `latency` runs from the message's capture to `now`.
  void record_message(Duration now, Duration latency);
  [[nodiscard]] Duration get_delay() const;
  [[nodiscard]] bool exceeds_fixed_delay() const;

 private:
  struct Arrival {
    Duration time;
    Duration latency;
  };

  void update_peaks(const Arrival& arrival);
  [[nodiscard]] bool has_recurring_spikes() const;

  std::optional<Duration> fixed_delay_;
  std::deque<Arrival> arrivals_;  // The limit on a track's message rate bounds their number.
  Duration delay_{};              // This and the next follow from arrivals_ alone.
  bool exceeds_fixed_delay_ = false;
  std::optional<Duration> spike_time_;  // Misses within kWindow of it belong to the same spike.
  Duration recurrence_end_time_ = Duration::min();
  std::deque<Arrival> peaks_;  // By falling latency. Empty unless spikes recur.
};

}  // namespace viewcast::audio
