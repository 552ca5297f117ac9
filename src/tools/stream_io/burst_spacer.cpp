#include "tools/stream_io/burst_spacer.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// A held frame uses up its deadline. These limit the wait for one successor, and for a whole burst.
constexpr Duration kSuccessorTimeout = 40ms;
constexpr Duration kBurstTimeout = 80ms;
constexpr size_t kIntervalCount = 9;

}  // namespace

void BurstSpacer::add_frame(TimePoint now, EncodedFrame frame) {
  const TimePoint capture_time = frame.estimated_capture_time;
  update_period(capture_time - (frames_.empty() ? released_capture_time_ : frames_.back().estimated_capture_time));
  const bool is_dated_by_arrival = !frame.timestamp && !frame.capture_time;
  if (frames_.empty()) hold_start_time_ = now;
  frames_.push_back(std::move(frame));
  const Duration delay = capture_time - (released_capture_time_ + (std::ssize(frames_) * period_));
  const bool is_overdue = is_dated_by_arrival && delay > period_ / 2;
  const Duration timeout = is_overdue ? std::min(period_ / 2, kSuccessorTimeout) : 0us;
  release_time_ = std::min(now + timeout, hold_start_time_ + kBurstTimeout);
}

std::vector<EncodedFrame> BurstSpacer::take_frames(TimePoint now) {
  if (frames_.empty() || now < release_time_) return {};
  const TimePoint last_time = frames_.back().estimated_capture_time;
  const Duration interval = std::min(period_, (last_time - released_capture_time_) / std::ssize(frames_));
  for (size_t index = frames_.size() - 1; index > 0; --index) {
    TimePoint& capture_time = frames_[index - 1].estimated_capture_time;
    capture_time = std::min(capture_time, frames_[index].estimated_capture_time - interval);
  }
  released_capture_time_ = last_time;
  release_time_ = kNever;
  return std::exchange(frames_, {});
}

void BurstSpacer::update_period(Duration interval) {
  intervals_.push_back(interval);
  if (intervals_.size() <= kIntervalCount) return;
  intervals_.pop_front();
  if (!frames_.empty()) return;  // The intervals within a long burst would be the majority.
  std::vector<Duration> sorted_intervals(intervals_.begin(), intervals_.end());
  std::ranges::sort(sorted_intervals);
  period_ = sorted_intervals[kIntervalCount / 2];
}

}  // namespace viewcast
