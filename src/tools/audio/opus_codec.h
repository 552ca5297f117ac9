// libopus at 48 kHz. Samples are interleaved, and a sample count is per channel.
#pragma once

#include <opus.h>

#include <memory>
#include <string_view>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace viewcast::audio {

// A track of this format has one Opus packet per message, whose capture time is that of its first decoded sample.
inline constexpr const char* kOpusFormat = "opus";
inline constexpr int kSamplesPerSecond = 48'000;

using SampleDuration = std::chrono::duration<int64_t, std::ratio<1, kSamplesPerSecond>>;

constexpr int64_t to_sample_count(Duration duration) {
  return std::chrono::floor<SampleDuration>(duration).count();
}

class AudioEncoder {
 public:
  // The rate is constant, because libopus does not bound a variable rate in its speech modes.
  AudioEncoder(int channel_count, int bits_per_second);

  // `samples` holds 2.5, 5, 10, 20, 40 or 60 ms.
  ByteVector encode_samples(std::span<const int16_t> samples);
  // Discards the buffered samples, and keeps the settings.
  void reset_state();
  // By how much the decoded samples trail the input.
  [[nodiscard]] Duration get_lookahead() const;

 private:
  int channel_count_;
  std::unique_ptr<OpusEncoder, decltype(&opus_encoder_destroy)> encoder_;
};

// Converts packets of either channel count to its own.
class AudioDecoder {
 public:
  explicit AudioDecoder(int channel_count);

  // Empty for a malformed packet.
  std::vector<int16_t> decode_packet(ByteSpan packet);
  // Replaces a lost packet, which is taken to be as long as the previous one.
  std::vector<int16_t> conceal_packet();

 private:
  std::vector<int16_t> decode_samples(ByteSpan packet, int max_sample_count);

  int channel_count_;
  int last_sample_count_ = 0;
  std::unique_ptr<OpusDecoder, decltype(&opus_decoder_destroy)> decoder_;
};

}  // namespace viewcast::audio
