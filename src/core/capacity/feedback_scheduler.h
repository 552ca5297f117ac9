// Decides when each path's next feedback block is due. Inside a site the timer for a block expires later than that, so
// that the block usually leaves when a frame wakes the process anyway.
#pragma once

#include <queue>
#include <utility>
#include <vector>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {

class FeedbackScheduler {
 public:
  // The first block is due at once.
  void add_path(TimePoint now, PathId path, PathKind kind);
  void remove_path(PathId path) { get_timing(path) = {}; }

  // Makes a block due at `time`, unless one is due earlier.
  void request_block(PathId path, TimePoint time) {
    if (time < get_timing(path).due_time) set_due_time(path, time);
  }
  // Makes the timer of a block that is due expire now.
  void expedite_block(TimePoint now, PathId path) {
    if (is_block_due(now, path) && now < get_timing(path).timer_time) set_timer(path, now);
  }
  // Makes a block due at once that asks for a reply.
  void request_reply(TimePoint now, PathId path) {
    get_timing(path).is_reply_requested = true;
    request_block(path, now);
    expedite_block(now, path);
  }
  bool take_reply_request(PathId path) { return std::exchange(get_timing(path).is_reply_requested, false); }
  void record_block(TimePoint now, PathId path, bool is_path_ready);

  [[nodiscard]] bool is_block_due(TimePoint now, PathId path) const {
    return timings_[static_cast<size_t>(path)].due_time <= now;
  }
  [[nodiscard]] bool is_block_useful(TimePoint now, PathId path) const;
  std::optional<PathId> poll_due_path(TimePoint now);
  [[nodiscard]] TimePoint get_next_poll_time() const { return timers_.empty() ? kNever : timers_.top().first; }

 private:
  struct Timing {
    TimePoint send_time = kDistantPast;
    TimePoint due_time = kNever;
    TimePoint timer_time = kNever;
    bool is_local = false;
    bool is_reply_requested = false;
    int setup_block_count = 0;  // Sent at short intervals, so that both clocks converge early.
  };
  using Timer = std::pair<TimePoint, PathId>;

  Timing& get_timing(PathId path) { return timings_[static_cast<size_t>(path)]; }
  void set_due_time(PathId path, TimePoint time);
  void set_timer(PathId path, TimePoint time);

  std::vector<Timing> timings_;  // By PathId.
  // A timer that an earlier block has made obsolete stays until it reaches the top.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

}  // namespace viewcast
