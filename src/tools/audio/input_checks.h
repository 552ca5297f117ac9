// Checks that the input of `audio send` is what it was declared as: raw 16-bit samples at 48 kHz.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "core/base/units.h"

namespace viewcast::audio {

inline constexpr const char* kConversionAdvice = "convert it with ffmpeg -i FILE -f s16le -ar 48000 -ac 2 -";

// Compressed audio, and samples of another width or byte order, read as white noise near full scale. No list of file
// signatures covers all of them, so the guard also measures each packet.
class NoiseGuard {
 public:
  explicit NoiseGuard(int channel_count) : channel_count_(channel_count) {}

  // Returns whether most of the input so far has been such noise. Valid audio can be, so that is no error. Throws
  // InputError if the input begins with the signature of a container.
  bool detect_noise(std::span<const int16_t> packet);
  // The same for the end of the input, however short that was.
  [[nodiscard]] bool is_mostly_noise() const { return 2 * noise_sample_count_ > sample_count_; }

 private:
  int channel_count_;
  int64_t sample_count_ = 0;
  int64_t noise_sample_count_ = 0;
  int64_t noise_end_index_ = 0;  // Of the first sample that no longer counts as noise.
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
