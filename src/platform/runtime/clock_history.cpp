#include "platform/runtime/clock_history.h"

#include <algorithm>

namespace viewcast {
namespace {

// Together they span at least two seconds.
constexpr Duration kMinSampleSpacing = 4ms;
constexpr size_t kMaxRecentSampleCount = 512;
// An older sample is kept only if the offset changes by more than this without it.
constexpr Duration kMaxOldOffsetStep = 50us;
// Over an hour at a skew of 100 ppm.
constexpr size_t kMaxOldSampleCount = 8192;

// The offset where `get_position`, one of a sample's two times, equals `position`.
Duration interpolate_offset(const std::deque<ClockSample>& samples, Duration position, auto get_position,
                            bool is_to_slewed) {
  const auto next = std::ranges::lower_bound(samples, position, {}, get_position);
  if (next == samples.end()) return samples.back().get_offset();
  if (next == samples.begin()) return next->get_offset();
  const ClockSample& previous = *std::prev(next);
  // No slew halves a clock's rate, so the machine was suspended. Neither conversion then makes a time look more recent.
  if (next->time - previous.time > (2 * (next->value - previous.value)) + 1ms) {
    return is_to_slewed || position == get_position(*next) ? next->get_offset() : previous.get_offset();
  }
  const double ratio =
      to_seconds(position - get_position(previous)) / to_seconds(get_position(*next) - get_position(previous));
  return previous.get_offset() + from_seconds(ratio * to_seconds(next->get_offset() - previous.get_offset()));
}

}  // namespace

void ClockHistory::add_sample(ClockSample sample) {
  if (!samples_.empty()) {
    const ClockSample last = samples_.back();
    const Duration change = sample.get_offset() - last.get_offset();
    if (std::chrono::abs(change) <= std::max(kResolution, sample.error)) sample.value -= change;
    if (sample.time <= last.time || sample.value <= last.value) return;
    if (samples_.size() > 1 && last.time - samples_[samples_.size() - 2].time < kMinSampleSpacing) samples_.pop_back();
  }
  samples_.push_back(sample);
  if (samples_.size() <= old_sample_count_ + kMaxRecentSampleCount) return;
  const auto oldest_recent = samples_.begin() + static_cast<ptrdiff_t>(old_sample_count_);
  if (old_sample_count_ > 0 && std::chrono::abs(std::next(oldest_recent)->get_offset() -
                                                std::prev(oldest_recent)->get_offset()) <= kMaxOldOffsetStep) {
    samples_.erase(oldest_recent);
  } else if (old_sample_count_ == kMaxOldSampleCount) {
    samples_.pop_front();
  } else {
    ++old_sample_count_;
  }
}

Duration ClockHistory::to_slewed_time(TimePoint time) const {
  const auto get_time = [](const ClockSample& sample) { return sample.time.time_since_epoch(); };
  return time.time_since_epoch() +
         interpolate_offset(samples_, time.time_since_epoch(), get_time, /*is_to_slewed=*/true);
}

TimePoint ClockHistory::from_slewed_time(Duration value) const {
  return TimePoint(
      value - interpolate_offset(
                  samples_, value, [](const ClockSample& sample) { return sample.value; }, /*is_to_slewed=*/false));
}

}  // namespace viewcast
