// Keeps a sound card's output on the clock of the space.
//
// Before each write, the card's delay says when the next sample will sound. The error is that time less the sample's
// due time. Drivers report the delay with some noise, so the aligner acts on the median of each kWindowSize errors. It
// removes an error over kMaxSlewedError at once, and a smaller one by one sample in each write, which also follows the
// card's drift.
#pragma once

#include <vector>

#include "tools/audio/opus_codec.h"

namespace viewcast::audio {

// Every count is in samples per channel.
class DeviceAligner {
 public:
  static constexpr size_t kWindowSize = 25;
  static constexpr int64_t kMaxSlewedError = to_sample_count(2500us);

  explicit DeviceAligner(int channel_count) : channel_count_(channel_count) {}

  // Returns what to write in place of `samples`, whose first would sound error_count samples late.
  std::vector<int16_t> align_samples(std::vector<int16_t> samples, int64_t error_count);
  // The card's buffer is empty, so the next error is corrected at once.
  void reset_state();

 private:
  int channel_count_;
  bool is_reset_ = true;
  std::vector<int64_t> errors_;  // Each less the slew_count_ of its time.
  int64_t jump_count_ = 0;       // These two are still to be removed, or to be added if they are negative.
  int64_t slew_count_ = 0;
};

}  // namespace viewcast::audio
