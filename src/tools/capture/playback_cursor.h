// Selects the position in a directory's playlist for each tick, and counts the images of the ticks that were missed.
#pragma once

#include "tools/capture/rig_file.h"

namespace viewcast::capture {

struct PlaybackStep {
  std::optional<size_t> position;  // Empty after the end of a take without a loop.
  uint64_t dropped_count = 0;      // The positions that missed ticks would have played since the previous step.
};

class PlaybackCursor {
 public:
  PlaybackCursor(const DirectorySource& source, size_t position_count)
      : source_(source), position_count_(static_cast<int64_t>(position_count)) {}

  // `elapsed` is the time from the rig's first tick to this one.
  PlaybackStep advance_to_tick(Duration elapsed, double ticks_per_second);

 private:
  const DirectorySource& source_;
  int64_t position_count_;
  int64_t previous_position_ = -1;  // It continues to rise in a loop.
  std::optional<Duration> previous_elapsed_;
};

}  // namespace viewcast::capture
