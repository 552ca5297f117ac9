// Lets a stream of samples follow another clock without a click.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace viewcast::audio {

// Resamples the interleaved `samples` to added_count more samples per channel, by linear interpolation. The first and
// the last sample keep their values, so the result joins its neighbours. A block of under 3 samples is not changed.
std::vector<int16_t> stretch_samples(std::span<const int16_t> samples, int channel_count, int added_count);

}  // namespace viewcast::audio
