#include "tools/stream_io/burst_spacer.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// A held frame uses up its deadline. These limit the wait for one successor, and for a whole burst.
constexpr Duration kSuccessorTimeout = 40ms;
constexpr Duration kBurstTimeout = 80ms;
constexpr Duration kDeliveryMargin = 10ms;  // From the release of a frame to a viewer at its site.
constexpr size_t kIntervalCount = 10;
constexpr int kHoldBudgetAfterBurst = 8;

Duration compute_median(std::vector<Duration> intervals) {
  std::ranges::sort(intervals);
  return intervals[intervals.size() / 2];
}

}  // namespace

void BurstSpacer::add_frame(TimePoint now, EncodedFrame frame) {
  const TimePoint capture_time = frame.estimated_capture_time;
  update_period(capture_time - (frames_.empty() ? released_capture_time_ : frames_.back().estimated_capture_time));
  const bool is_dated_by_arrival = !frame.timestamp && !frame.capture_time;
  if (frames_.empty()) hold_start_time_ = now;
  frames_.push_back(std::move(frame));
  const Duration delay = capture_time - (released_capture_time_ + (std::ssize(frames_) * period_));
  const bool is_overdue = is_dated_by_arrival && period_ > 0us && delay > period_ / 2;
  if (successor_deadline_ && now < *successor_deadline_) {
    hold_budget_ = kHoldBudgetAfterBurst;
  } else if (successor_deadline_ && !is_overdue && hold_budget_ > 0) {
    --hold_budget_;
  }
  successor_deadline_ = is_overdue ? std::optional(now + std::min(period_ / 2, kSuccessorTimeout)) : std::nullopt;
  const bool should_hold = is_overdue && hold_budget_ > 0 &&
                           (!deadline_ || *successor_deadline_ + kDeliveryMargin < capture_time + *deadline_);
  release_time_ = should_hold ? std::min(*successor_deadline_, hold_start_time_ + kBurstTimeout) : now;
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
  // If frames arrive in pairs, long and short intervals alternate, and only the mean of two is the period.
  std::vector<Duration> mean_intervals(kIntervalCount - 1);
  for (size_t index = 0; index < mean_intervals.size(); ++index)
    mean_intervals[index] = (intervals_[index] + intervals_[index + 1]) / 2;
  // Each skipped exposure raises two means, but only one interval.
  period_ = std::min(compute_median(mean_intervals), compute_median({intervals_.begin() + 1, intervals_.end()}));
}

}  // namespace viewcast
