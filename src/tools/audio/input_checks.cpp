#include "tools/audio/input_checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "core/base/error.h"
#include "tools/audio/opus_codec.h"
#include "tools/audio/sample_packetizer.h"

namespace viewcast::audio {
namespace {

// Random bytes have a residual of 18,900, and 32-bit samples 13,400. Cymbals and snares that peak at full scale reach
// 11,000 (journal/bugs/bug-audio-send-mutes-cymbals.md).
constexpr double kMaxResidual = 12'000;
// Those formats also cover the whole range of a sample: 8% of random values exceed this magnitude.
constexpr int kMinNoisePeak = 30'000;
// A compressed file has short stretches of padding between its noise.
constexpr int64_t kNoiseHoldCount = to_sample_count(100ms);
// A microphone's initial pop, with the hold, counts as fewer samples of noise.
constexpr int64_t kMinNoiseCount = 2 * kNoiseHoldCount;
constexpr Duration kRateWindow = 2s;
constexpr size_t kRateWindowCount = 3;
// Half of the difference between 44.1 and 48 kHz.
constexpr double kMaxRateError = 0.04;
constexpr Duration kMaxTimestampJitter = 10ms;

bool has_container_signature(std::span<const int16_t> samples) {
  constexpr std::array kSignatures = {"RIFF",
                                      "RIFX",
                                      "RF64",
                                      "BW64",
                                      "riff",
                                      "FORM",
                                      "caff",
                                      ".snd",
                                      "OggS",
                                      "fLaC",
                                      "ID3",
                                      "FLV\x01",
                                      "\x1A\x45\xDF\xA3"};
  const std::string_view text(reinterpret_cast<const char*>(samples.data()), samples.size_bytes());
  return text.find("ftyp") == 4 ||
         std::ranges::any_of(kSignatures, [&](const char* signature) { return text.starts_with(signature); });
}

// The RMS error of the best linear prediction of a channel's samples from the two before. It is 0 for a tone of any
// frequency, and the signal's own RMS for white noise.
double measure_residual(std::span<const int16_t> samples, size_t channel, size_t channel_count) {
  std::array<std::array<double, 3>, 3> products{};  // The sums over the samples at each pair of lags.
  double count = 0;
  for (size_t index = channel + (2 * channel_count); index < samples.size(); index += channel_count, ++count) {
    for (size_t row = 0; row < 3; ++row) {
      for (size_t column = 0; column < 3; ++column) {
        products[row][column] += samples[index - (row * channel_count)] * samples[index - (column * channel_count)];
      }
    }
  }
  // Gaussian elimination of lags 2 and 1 leaves the squared error at lag 0. The added 1 keeps silence from dividing by
  // 0.
  for (const size_t lag : {2, 1}) {
    for (size_t row = 0; row < lag; ++row) {
      for (size_t column = 0; column < lag; ++column) {
        products[row][column] -= products[row][lag] * products[lag][column] / (products[lag][lag] + 1);
      }
    }
  }
  return std::sqrt(std::max(products[0][0], 0.0) / std::max(count, 1.0));
}

}  // namespace

bool NoiseGuard::detect_noise(std::span<const int16_t> packet) {
  if (sample_count_ == 0 && has_container_signature(packet)) {
    throw InputError(fmt::format("expected raw samples, but the input begins with the header of a container; {}",
                                 kConversionAdvice));
  }
  const int64_t start_index = sample_count_;
  sample_count_ += std::ssize(packet) / channel_count_;
  const bool has_peak = std::ranges::any_of(packet, [](int sample) { return std::abs(sample) > kMinNoisePeak; });
  for (int channel = 0; has_peak && channel < channel_count_; ++channel) {
    if (measure_residual(packet, channel, channel_count_) > kMaxResidual)
      noise_end_index_ = sample_count_ + kNoiseHoldCount;
  }
  if (start_index < noise_end_index_) noise_sample_count_ += sample_count_ - start_index;
  return noise_sample_count_ > kMinNoiseCount && is_mostly_noise();
}

void SampleRateMonitor::record_block(int64_t sample_index, const TimeInterval& interval) {
  const auto to_duration = [](int64_t count) { return std::chrono::round<Duration>(SampleDuration(count)); };
  const Block block{sample_index, interval - TimeInterval::from_middle(to_duration(sample_index), 0us)};
  const Duration gap = last_origin_ ? std::max(0us, block.origin.minimum - last_origin_->maximum) : Duration::max();
  const bool follows_pause = gap > kMinPauseDuration || gap > (2 * last_gap_) + kMaxTimestampJitter;
  last_origin_ = block.origin;
  last_gap_ = std::min(gap, kMinPauseDuration);
  if (follows_pause) {
    window_start_ = block;
    reference_origin_ = block.origin;
  }
  const Duration window_duration =
      to_duration(sample_index - window_start_.sample_index) + block.origin.maximum - window_start_.origin.maximum;
  if (window_duration >= kRateWindow) finish_window(block, window_duration);
}

void SampleRateMonitor::finish_window(const Block& block, Duration window_duration) {
  rates_.push_back(static_cast<double>(block.sample_index - window_start_.sample_index) / to_seconds(window_duration));
  if (rates_.size() > kRateWindowCount) rates_.pop_front();
  window_start_ = block;
  if (std::abs((rates_.back() / kSamplesPerSecond) - 1) <= kMaxRateError) reference_origin_ = block.origin;
  const auto [min_rate, max_rate] = std::ranges::minmax(rates_);
  const bool is_steady = rates_.size() == kRateWindowCount && max_rate < min_rate * (1 + (kMaxRateError / 4));
  if (is_steady && !block.origin.overlaps(reference_origin_)) {
    throw InputError(
        fmt::format("the input has {:.1f} kHz, expected 48; check the source's rate and --channels", max_rate / 1000));
  }
}

}  // namespace viewcast::audio
