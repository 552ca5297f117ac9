#include "tools/audio/sample_clock.h"

namespace viewcast::audio {
namespace {

// A source catches up while its lag falls by kMinCatchUpDuration in every kHoldDuration.
constexpr Duration kMinCatchUpDuration = 8ms;
constexpr Duration kHoldDuration = 40ms;

}  // namespace

void SampleClock::record_read(TimePoint now, Duration read_duration, bool was_pipe_full) {
  const bool was_late = read_time_ - end_time_ > kMinPauseDuration;
  read_time_ = now;
  const Duration chunk_duration = read_duration - std::exchange(read_duration_, read_duration);
  if (hold_) {
    const Duration lag = now - origin_ - read_duration;
    if (lag > hold_->lag - kMinCatchUpDuration) return;
    if (lag > kMinPauseDuration && now < hold_->start_time + kHoldDuration) {
      hold_ = {.start_time = hold_->start_time,
               .catch_up_time = now,
               .lag = lag,
               .write_duration = hold_->write_duration + chunk_duration};
      return;
    }
    hold_.reset();
  }
  end_time_ = estimator_.estimate_capture_time(now, read_duration);
  origin_ = end_time_ - read_duration;
  if (now - end_time_ > kMinPauseDuration && !was_late && !was_pipe_full)
    hold_ = {.start_time = now, .catch_up_time = now, .lag = now - end_time_, .write_duration = chunk_duration};
}

void SampleClock::finish_hold() {
  hold_.reset();
  estimator_ = CaptureTimeEstimator(0s, kEstimatorReadCount);
  end_time_ = estimator_.estimate_capture_time(read_time_, read_duration_);
}

std::optional<TimePoint> SampleClock::get_hold_end_time() const {
  if (!hold_) return std::nullopt;
  // Only an early next write shows that a source with long writes catches up.
  return hold_->catch_up_time + std::max(kHoldDuration, hold_->write_duration * 7 / 8);
}

}  // namespace viewcast::audio
