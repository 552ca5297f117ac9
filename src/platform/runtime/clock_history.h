// The past offsets of a slewed clock from the process clock, as a piecewise linear function.
//
// A frame is published about 70 ms after its capture. During chrony's fastest slew, converting its time with the
// present offset would move it by 6 ms. A reliable message may be polled minutes after its capture, so old samples are
// thinned out, and not dropped.
#pragma once

#include <deque>

#include "platform/runtime/process_clock.h"

namespace viewcast {

class ClockHistory {
 public:
  // Smaller changes of the offset are the noise of reading two clocks, and are not recorded.
  static constexpr Duration kResolution = 3us;

  // Ignores a sample that is not later than the previous one.
  void add_sample(ClockSample sample);
  // Both require a sample. Outside the recorded span, the nearest sample's offset applies.
  [[nodiscard]] Duration to_slewed_time(TimePoint time) const;
  [[nodiscard]] TimePoint from_slewed_time(Duration value) const;

 private:
  std::deque<ClockSample> samples_;
  size_t old_sample_count_ = 0;  // Of the first samples_, which are thinned out.
};

}  // namespace viewcast
