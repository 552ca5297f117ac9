// The transit time of a path without queueing, which tells a longer route from a queue that never empties.
//
// The floor is the least transit time of a short window, in which the sender's own queue drains. A route change moves
// the floor in one step and leaves it constant. The queue of other traffic moves it through many levels, because TCP
// keeps changing its window. A level that lasts several times as long as the movement before it becomes the base.
// While the floor moves, the base rises no faster than two clocks can drift apart.
#pragma once

#include "core/capacity/path_statistics.h"

namespace viewcast {

class BaseTransitTime {
 public:
  // floor_bucket_length is that of the floor's WindowedMinimum.
  explicit BaseTransitTime(Duration floor_bucket_length) : floor_(floor_bucket_length) {}

  // is_queue_standing is the caller's own evidence of a queue.
  void add_value(TimePoint time, Duration transit_time, bool is_queue_standing);
  // The route has become longer.
  void reset_base(Duration transit_time);

  [[nodiscard]] Duration get_base() const { return base_.get_minimum(); }
  [[nodiscard]] Duration get_floor() const { return floor_.get_minimum(); }
  // Whether the floor has stayed at the base, or left it in a single step.
  [[nodiscard]] bool is_floor_steady() const { return level_count_ <= 1; }
  // Whether the floor has left the base in a single step before `time`.
  [[nodiscard]] bool has_stepped_before(TimePoint time) const { return level_count_ == 1 && rise_time_ < time; }
  // Whether the floor has passed more levels above the base than a route change explains.
  [[nodiscard]] bool has_varying_queue() const { return level_count_ > 2; }
  // When the floor reached its current level.
  [[nodiscard]] TimePoint get_level_time() const { return level_.start_time; }

 private:
  struct Level {
    TimePoint start_time;
    Duration min_floor{};
    Duration max_floor{};
  };

  void update_level(TimePoint time);

  WindowedMinimum base_{WindowedMinimum::kLongBucket};
  WindowedMinimum floor_;
  TimePoint unqueued_time_ = kNever;  // When the base last followed the measurements.
  Duration unqueued_base_{};
  int64_t level_count_ = 0;  // Since the floor left the base, at rise_time_.
  TimePoint rise_time_;
  Level level_;
};

}  // namespace viewcast
