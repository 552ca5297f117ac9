// Holds the latency of a pipe constant, when its reader plays the samples on a sound card's clock.
//
// Samples are written in real time, so a stall of the reader, or a slow card, would leave them queued in the pipe for
// ever, and a fast card would drain the reader's buffer. The regulator keeps the smallest queue of each kWindow at
// kTargetQueue, which also keeps the reader's own buffer full. It drops a large excess at once, and corrects a small
// error by stretching the samples by at most 0.4%.
//
// A reader without a clock, such as an encoder, always empties the pipe. So the regulator adds samples only within a
// budget, which is renewed by each window in which the pipe was never empty. A player with long periods empties the
// pipe too, but the added samples then queue before each of its reads. So the budget is also renewed when a queue that
// has lasted since it was spent is gone. A reader that stalls keeps its queue, or has none right after the insertion.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tools/audio/opus_codec.h"

namespace viewcast::audio {

// Every count is in samples per channel.
class PipeRegulator {
 public:
  static constexpr int64_t kTargetQueue = to_sample_count(10ms);
  // Holds two reads of aplay with its default period of 125 ms.
  static constexpr int64_t kWindow = to_sample_count(300ms);

  explicit PipeRegulator(int channel_count) : channel_count_(channel_count) {}

  // Returns what to write in place of `samples`, to a pipe that holds queued_count samples.
  std::vector<int16_t> regulate_samples(std::span<const int16_t> samples, int64_t queued_count);

 private:
  static constexpr int64_t kInsertionBudget = 3 * kTargetQueue;
  static constexpr int kMinLastingWindowCount = 15;

  void finish_window();
  void update_budget();

  int channel_count_;
  int64_t window_sample_count_ = 0;
  // In this window.
  int64_t min_queued_count_ = INT64_MAX;
  int64_t max_queued_count_ = 0;
  // The consecutive windows that have reached kTargetQueue since the budget was spent. Empty after too few.
  std::optional<int64_t> lasting_window_count_ = 0;
  int64_t pending_drop_count_ = 0;
  int slew_direction_ = 0;  // 1 adds samples, and -1 removes them.
  int64_t samples_since_slew_ = 0;
  int64_t insertion_budget_ = kInsertionBudget;
};

}  // namespace viewcast::audio
