#include "tools/capture/playback_cursor.h"

#include <algorithm>
#include <cmath>

namespace viewcast::capture {

PlaybackStep PlaybackCursor::advance_to_tick(Duration elapsed, double ticks_per_second) {
  constexpr double kTickJitter = 0.25;  // In positions.
  const double rate = source_.frames_per_second.value_or(ticks_per_second);
  auto position = static_cast<int64_t>(std::max(0.0, (to_seconds(elapsed) * rate) + kTickJitter));
  if (!source_.is_looped) position = std::min(position, position_count_);
  const int64_t missed_tick_count =
      std::llround(to_seconds(elapsed - previous_elapsed_.value_or(Duration())) * ticks_per_second) -
      (previous_elapsed_ ? 1 : 0);
  // A take that is faster than the space skips positions by design, and a slower one repeats them.
  const int64_t dropped_count = std::min(missed_tick_count, position - previous_position_ - 1);
  previous_position_ = position;
  previous_elapsed_ = elapsed;
  PlaybackStep step{.dropped_count = static_cast<uint64_t>(std::max<int64_t>(dropped_count, 0))};
  if (source_.is_looped || position < position_count_) step.position = position % position_count_;
  return step;
}

}  // namespace viewcast::capture
