// Corrects the estimated capture times of late frames that have neither a timestamp nor a stated time.
//
// Such a frame is dated by its arrival. If it is over half a period late, it shares a tick with its successor, and a
// viewer drops one of the two. Only the successor tells a late frame from the first frame after a pause, so an overdue
// frame is held for half a period. If more frames arrive meanwhile, the burst is dated backward from its last frame.
//
// For example, at 15 frames per second, the arrivals at 0, 117 and 133 ms give the times 0, 67 and 133 ms. Those at 0,
// 117 and 183 ms stay as they are.
//
// A hold without a successor only delays the frame, which may then miss its deadline. Each such hold decrements
// hold_budget_. At 0, no frame is held until a burst restores the budget.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "tools/stream_io/frame_splitter.h"

namespace viewcast {

class BurstSpacer {
 public:
  // A frame is not held if the hold could make it older than `deadline`.
  void set_deadline(Duration deadline) { deadline_ = deadline; }
  // `frame` has its estimated_capture_time. Call take_frames after each call.
  void add_frame(TimePoint now, EncodedFrame frame);
  // Returns the held frames in order, or none if `now` is before get_release_time.
  std::vector<EncodedFrame> take_frames(TimePoint now);
  // kNever if no frame is held.
  [[nodiscard]] TimePoint get_release_time() const { return release_time_; }
  [[nodiscard]] bool is_empty() const { return frames_.empty(); }

 private:
  void update_period(Duration interval);

  std::vector<EncodedFrame> frames_;
  std::deque<Duration> intervals_;  // Between the uncorrected times.
  Duration period_{};               // 0 until there are enough intervals.
  TimePoint released_capture_time_ = kDistantPast;
  TimePoint hold_start_time_;
  TimePoint release_time_ = kNever;
  std::optional<TimePoint> successor_deadline_;  // Set if the last frame was overdue, even if it was not held.
  int hold_budget_ = 2;
  std::optional<Duration> deadline_;
};

}  // namespace viewcast
