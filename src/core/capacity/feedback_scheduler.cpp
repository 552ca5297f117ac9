#include "core/capacity/feedback_scheduler.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr int kSetupBlockCount = 6;
// A block that is due within kMaxAdvance takes the next control packet, and any other at most every kShortWindow.
constexpr Duration kMaxAdvance = 70ms;
constexpr Duration kMinSpacing = 45ms;
constexpr Duration kLocalTimerSlack = 75ms;

}  // namespace

void FeedbackScheduler::set_due_time(PathId path, TimePoint time) {
  Timing& timing = get_timing(path);
  timing.due_time = time;
  const bool has_slack = timing.is_local && timing.setup_block_count == kSetupBlockCount;
  set_timer(path, std::min(timing.timer_time, has_slack ? time + kLocalTimerSlack : time));
}

void FeedbackScheduler::set_timer(PathId path, TimePoint time) {
  get_timing(path).timer_time = time;
  timers_.emplace(time, path);
}

void FeedbackScheduler::add_path(TimePoint now, PathId path, PathKind kind) {
  timings_.resize(std::max(timings_.size(), static_cast<size_t>(path) + 1));
  get_timing(path).is_local = kind == PathKind::kLocal;
  request_block(path, now);
}

void FeedbackScheduler::record_block(TimePoint now, PathId path, bool is_path_ready) {
  Timing& timing = get_timing(path);
  timing.send_time = now;
  timing.due_time = timing.timer_time = kNever;
  if (is_path_ready && timing.setup_block_count < kSetupBlockCount) ++timing.setup_block_count;
  if (timing.setup_block_count < kSetupBlockCount) request_block(path, now + kReportInterval);
}

bool FeedbackScheduler::is_block_useful(TimePoint now, PathId path) const {
  const Timing& timing = timings_[static_cast<size_t>(path)];
  const Duration spacing = timing.due_time <= now + kMaxAdvance ? kMinSpacing : kShortWindow;
  return timing.due_time <= now || now - timing.send_time >= spacing;
}

std::optional<PathId> FeedbackScheduler::poll_due_path(TimePoint now) {
  while (!timers_.empty() && get_timing(timers_.top().second).timer_time != timers_.top().first) timers_.pop();
  if (get_next_poll_time() > now) return std::nullopt;
  const PathId path = timers_.top().second;
  timers_.pop();
  Timing& timing = get_timing(path);
  timing.due_time = timing.timer_time = kNever;
  timing.send_time = kDistantPast;
  return path;
}

}  // namespace viewcast
