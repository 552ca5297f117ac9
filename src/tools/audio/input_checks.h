// Checks that the input of `audio send` is what it was declared as: raw 16-bit samples at 48 kHz.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "core/base/units.h"

namespace viewcast::audio {

// Compressed audio, and samples of another width or byte order, read as white noise near full scale. No list of file
// signatures covers all of them, so the guard also measures each packet.
class NoiseGuard {
 public:
  explicit NoiseGuard(int channel_count) : channel_count_(channel_count) {}

  // Replaces a packet of such noise by silence, and returns whether it did. Throws InputError if the input begins with
  // the signature of a container, or if most of it has been noise.
  bool mute_noise(std::span<int16_t> packet);
  // Throws InputError if most of the input was noise, however short it was.
  void finish_input() const;

 private:
  int channel_count_;
  int64_t sample_count_ = 0;
  int64_t muted_sample_count_ = 0;
  int64_t mute_end_index_ = 0;  // Of the first sample that may be audible again.
};

// Measures the sample rate of a live input, which reveals a wrong rate or channel count. Gaps in the capture also lower
// the measured rate, but not by the same share in consecutive windows.
class SampleRateMonitor {
 public:
  // sample_count is the total per channel that has arrived by `now`. Throws InputError for a steady wrong rate.
  void record_arrival(Duration now, int64_t sample_count);

 private:
  std::optional<Duration> window_start_time_;
  int64_t window_start_count_ = 0;
  std::deque<double> rates_;  // Of the last windows, in samples per second.
};

}  // namespace viewcast::audio
