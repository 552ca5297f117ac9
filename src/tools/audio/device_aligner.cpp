#include "tools/audio/device_aligner.h"

#include <algorithm>
#include <utility>

#include "tools/audio/sample_stretch.h"

namespace viewcast::audio {

std::vector<int16_t> DeviceAligner::align_samples(std::vector<int16_t> samples, int64_t error_count) {
  if (std::exchange(is_reset_, false)) jump_count_ = error_count;
  if (jump_count_ == 0) errors_.push_back(error_count - slew_count_);
  if (errors_.size() == kWindowSize) {
    const auto median = errors_.begin() + (kWindowSize / 2);
    std::ranges::nth_element(errors_, median);
    slew_count_ += *median;
    if (std::abs(slew_count_) > kMaxSlewedError) jump_count_ = std::exchange(slew_count_, 0);
    errors_.clear();
  }
  const int64_t sample_count = std::ssize(samples) / channel_count_;
  if (jump_count_ < 0) {
    samples.insert(samples.begin(), -std::exchange(jump_count_, 0) * channel_count_, 0);
  } else if (jump_count_ > 0) {
    const int64_t removed_count = std::min(jump_count_, sample_count);
    samples.erase(samples.begin(), samples.begin() + (removed_count * channel_count_));
    jump_count_ -= removed_count;
  } else {
    samples = stretch_samples(samples, channel_count_, static_cast<int>(-std::clamp<int64_t>(slew_count_, -1, 1)));
    slew_count_ -= sample_count - (std::ssize(samples) / channel_count_);
  }
  return samples;
}

void DeviceAligner::reset_state() {
  *this = DeviceAligner(channel_count_);
}

}  // namespace viewcast::audio
