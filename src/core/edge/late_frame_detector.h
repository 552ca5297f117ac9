// Detects that an edge's parent delivers frames too late for its viewers. An overloaded parent still answers promptly,
// so only the frames' ages show it.
#pragma once

#include <map>

#include "core/base/frame_info.h"

namespace viewcast {

class LateFrameDetector {
 public:
  explicit LateFrameDetector(Duration deadline) : deadline_(deadline) {}

  // For a frame that `parent` has completed at `now`.
  void record_frame(TimePoint now, PeerId parent, const FrameInfo& info) {
    Flow& flow = flows_[info.track];
    if (flow.parent != parent || now > flow.last_time + deadline_) flow = {.parent = parent, .start_time = now};
    flow.last_time = now;
    // A flow starts with cached frames, which may be as old as the deadline.
    if (now > flow.start_time + deadline_ && now - info.capture_time > deadline_ * 2 / 3) late_time_ = now;
  }

  [[nodiscard]] bool has_late_frames(TimePoint now) const { return now < late_time_ + kLateDuration; }

 private:
  // Longer than the usual frame period, so that one late track counts without interruption.
  static constexpr Duration kLateDuration = 100ms;

  struct Flow {
    PeerId parent = PeerId::kNone;
    TimePoint start_time;
    TimePoint last_time;
  };

  Duration deadline_;
  std::map<TrackId, Flow> flows_;
  TimePoint late_time_ = kDistantPast;
};

}  // namespace viewcast
