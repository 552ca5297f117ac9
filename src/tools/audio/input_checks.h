// Checks that the input of `audio send` is what it was declared as: raw 16-bit samples at 48 kHz.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "core/wire/time_interval.h"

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

// Measures the sample rate of a live input by its capture times, which reveals a wrong rate or channel count.
//
// A block's *origin* is the capture time that it implies for sample 0 at 48 kHz. A wrong rate moves the origin a little
// with every block. A pause moves it in one step, and restarts the measurement. A source that catches up after a stall
// has wide intervals that all contain the true origin, so a rate is refused only once two origins are disjoint.
class SampleRateMonitor {
 public:
  // sample_index counts the samples per channel before a block, and `interval` contains the capture time of its first
  // sample. Throws InputError for a steady wrong rate.
  void record_block(int64_t sample_index, const TimeInterval& interval);

 private:
  struct Block {
    int64_t sample_index = 0;
    TimeInterval origin;
  };

  void finish_window(const Block& block, Duration window_duration);

  std::optional<TimeInterval> last_origin_;
  Duration last_gap_{};  // Between the last two origins.
  Block window_start_;
  TimeInterval reference_origin_;  // After the last pause, or the last window that had the right rate.
  std::deque<double> rates_;       // Of the last windows, in samples per second.
};

}  // namespace viewcast::audio
