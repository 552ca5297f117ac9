#include "tools/audio/sample_stretch.h"

#include <algorithm>
#include <cmath>

namespace viewcast::audio {

std::vector<int16_t> stretch_samples(std::span<const int16_t> samples, int channel_count, int added_count) {
  const int64_t input_count = std::ssize(samples) / channel_count;
  const int64_t output_count = input_count + added_count;
  if (added_count == 0 || std::min(input_count - 1, output_count) < 2) return {samples.begin(), samples.end()};
  std::vector<int16_t> output(output_count * channel_count);
  for (int64_t index = 0; index < output_count; ++index) {
    const double position = static_cast<double>(index * (input_count - 1)) / static_cast<double>(output_count - 1);
    const int64_t left_index = std::min(static_cast<int64_t>(position), input_count - 2);
    for (int channel = 0; channel < channel_count; ++channel) {
      const double left = samples[(left_index * channel_count) + channel];
      const double right = samples[((left_index + 1) * channel_count) + channel];
      output[(index * channel_count) + channel] =
          static_cast<int16_t>(std::lround(std::lerp(left, right, position - static_cast<double>(left_index))));
    }
  }
  return output;
}

}  // namespace viewcast::audio
