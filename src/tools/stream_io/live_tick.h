// Selects the tick whose time a frame of a live input gets. Viewers take one frame of a stream for each tick, so a
// frame between two used ticks would be lost, and with it the frames that depend on it.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/base/units.h"

namespace viewcast {

// A live frame waits up to one period for its tick, and jitter may make it miss that tick.
inline constexpr double kMaxWaitPeriods = 1.25;
// A faster input waits longer and longer, until it can omit the frame before a key frame. An older frame does not get a
// tick's time, which would hide its age from viewers.
inline constexpr double kMaxDependencyWaitPeriods = 2;

struct LiveTick {
  TimePoint time;
  double wait_periods = 0;  // Since the frame's capture.
};

// Returns the current tick, tick_time. For a frame that is too old for it, returns the first tick from capture_time on
// that follows previous_time, which is the time of the last published frame.
inline LiveTick select_live_tick(TimePoint capture_time, TimePoint previous_time, TimePoint tick_time,
                                 double frames_per_second) {
  const double age_periods = to_seconds(tick_time - capture_time) * frames_per_second;
  if (age_periods <= kMaxWaitPeriods) return {tick_time, age_periods};
  const double unused_periods = (to_seconds(tick_time - previous_time) * frames_per_second) - 0.5;
  const double tick_count = std::floor(std::clamp(unused_periods, 0.0, age_periods));
  return {tick_time - from_seconds(tick_count / frames_per_second), age_periods - tick_count};
}

}  // namespace viewcast
