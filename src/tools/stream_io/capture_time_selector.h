// Selects the capture time of each live frame inside the interval that contains its exposure. The caller widens the
// frame's error to cover that interval, so the selection claims nothing about the exposure.
//
// The middle has the least error. But frames that arrive together have the same interval, and a viewer delivers only
// one frame of a stream for each tick. So a frame follows its predecessor by almost a period, if its interval allows.
// If a burst does not fit after the middle, later bursts start that much before the middle.
#pragma once

#include <deque>

#include "core/wire/time_interval.h"

namespace viewcast {

class CaptureTimeSelector {
 public:
  // The results rise strictly, even past `interval`. A `tick_period` of 0 selects the middle.
  Duration select_time(const TimeInterval& interval, Duration tick_period) {
    // A sensor may be faster than the ticks. The publisher measures its rate from the selected times, so using that
    // rate here would shrink the spacing with each burst.
    const Duration frame_period =
        interval_ends_.empty()
            ? tick_period
            : std::min(tick_period, (interval.maximum - interval_ends_.front()) / std::ssize(interval_ends_));
    interval_ends_.push_back(interval.maximum);
    if (interval_ends_.size() > kRateWindowFrameCount) interval_ends_.pop_front();

    burst_offset_ = std::clamp(burst_offset_ - kOffsetDecayPerFrame, 0us, interval.get_middle() - interval.minimum);
    // The spacing is below a period, so that the times return to the middle after a burst.
    const Duration spaced_time = std::max(interval.get_middle() - burst_offset_, last_time_ + (frame_period * 15 / 16));
    burst_offset_ += std::max(0us, spaced_time - interval.maximum);
    last_time_ = std::max(std::min(spaced_time, interval.maximum), last_time_ + 1us);
    return last_time_;
  }

 private:
  static constexpr Duration kOffsetDecayPerFrame = 100us;
  static constexpr size_t kRateWindowFrameCount = 60;

  std::deque<Duration> interval_ends_;
  Duration last_time_ = kDistantPast.time_since_epoch();
  Duration burst_offset_{};  // From the first frame of a burst to the middle of its interval.
};

}  // namespace viewcast
