// Measures for how long an edge has kept a browser without frames, although it gets the view's streams from upstream.
// Such an edge is slow or short of capacity. Its heartbeats do not show that.
//
// The starvation grows while a timely frame is overdue, and shrinks ten times more slowly otherwise, so frequent short
// gaps add up too. Time passes only with the edge's messages, so a stall of the page counts like a short gap.
#pragma once

#include "core/wire/view_messages.h"

namespace viewcast {

class StarvationMeter {
 public:
  void record_status(const ViewStatus& status, SiteId edge_site);
  void record_timely_frame(TimePoint now) { frame_time_ = now; }
  // Call it after the records of each message. Returns the starvation, or 0 unless a frame is overdue now.
  Duration record_message(TimePoint now);

 private:
  std::optional<Duration> frame_period_;  // The shortest of the streams that the edge gets.
  TimePoint frame_time_ = kDistantPast;   // Of the newest timely frame, or when none was expected.
  TimePoint message_time_ = kDistantPast;
  Duration starvation_{};
};

}  // namespace viewcast
