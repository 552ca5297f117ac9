#include "tools/audio/pipe_regulator.h"

#include <algorithm>
#include <utility>

#include "tools/audio/sample_stretch.h"

namespace viewcast::audio {
namespace {

// Fits the 64 KiB of a Linux pipe in stereo, so a write does not block.
constexpr int64_t kMaxQueue = to_sample_count(280ms);
// The queue is measured between writes, so it is uncertain by a part of their interval.
constexpr int64_t kQueueTolerance = to_sample_count(3ms);
// On a card that is 0.1% fast, three quarters of the insertion budget then form a queue, which renews the budget.
constexpr int64_t kSamplesPerSlew = 250;

}  // namespace

std::vector<int16_t> PipeRegulator::regulate_samples(std::span<const int16_t> samples, int64_t queued_count) {
  const int64_t sample_count = std::ssize(samples) / channel_count_;
  if (pending_drop_count_ == 0) {
    min_queued_count_ = std::min(min_queued_count_, queued_count);
    max_queued_count_ = std::max(max_queued_count_, queued_count);
    window_sample_count_ += sample_count;
    if (window_sample_count_ >= kWindow) finish_window();
  }
  const int64_t drop_count = std::min(pending_drop_count_, sample_count);
  pending_drop_count_ -= drop_count;
  const int64_t kept_count = std::clamp<int64_t>(kMaxQueue - queued_count, 0, sample_count - drop_count);

  samples_since_slew_ += kept_count;
  const int added_count =
      samples_since_slew_ < kSamplesPerSlew ? 0 : std::min(slew_direction_, insertion_budget_ > 0 ? 1 : 0);
  samples_since_slew_ %= kSamplesPerSlew;
  insertion_budget_ -= added_count;
  return stretch_samples(samples.last(kept_count * channel_count_), channel_count_, added_count);
}

void PipeRegulator::update_budget() {
  const bool has_queue = std::exchange(max_queued_count_, 0) >= kTargetQueue;
  if (min_queued_count_ > 0 || (!has_queue && lasting_window_count_ >= kMinLastingWindowCount)) {
    insertion_budget_ = kInsertionBudget;
    lasting_window_count_ = 0;
  } else if (insertion_budget_ <= 0 && lasting_window_count_) {
    lasting_window_count_ = has_queue ? std::optional(*lasting_window_count_ + 1) : std::nullopt;
  }
}

void PipeRegulator::finish_window() {
  update_budget();
  const int64_t excess_count = std::exchange(min_queued_count_, INT64_MAX) - kTargetQueue;
  pending_drop_count_ = excess_count > kTargetQueue ? excess_count : 0;
  slew_direction_ =
      static_cast<int>(std::clamp<int64_t>((pending_drop_count_ - excess_count) / kQueueTolerance, -1, 1));
  window_sample_count_ = 0;
}

}  // namespace viewcast::audio
