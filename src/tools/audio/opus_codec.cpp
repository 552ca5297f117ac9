#include "tools/audio/opus_codec.h"

#include <algorithm>

#include "core/base/error.h"
#include "viewcast/tracks.h"

namespace viewcast::audio {

AudioEncoder::AudioEncoder(int channel_count, int bits_per_second)
    : channel_count_(channel_count),
      encoder_(opus_encoder_create(kSamplesPerSecond, channel_count, OPUS_APPLICATION_AUDIO, nullptr),
               opus_encoder_destroy) {
  VIEWCAST_ASSERT(encoder_ != nullptr);
  opus_encoder_ctl(encoder_.get(), OPUS_SET_VBR_REQUEST, opus_int32{0});
  opus_encoder_ctl(encoder_.get(), OPUS_SET_BITRATE_REQUEST, opus_int32{bits_per_second});
}

ByteVector AudioEncoder::encode_samples(std::span<const int16_t> samples) {
  ByteVector packet(VIEWCAST_MAX_TRACK_MESSAGE_SIZE);
  const int size = opus_encode(encoder_.get(), samples.data(), static_cast<int>(samples.size()) / channel_count_,
                               packet.data(), static_cast<int>(packet.size()));
  VIEWCAST_ASSERT(size > 0);
  packet.resize(size);
  return packet;
}

void AudioEncoder::reset_state() {
  opus_encoder_ctl(encoder_.get(), OPUS_RESET_STATE);
}

Duration AudioEncoder::get_lookahead() const {
  opus_int32 sample_count = 0;
  opus_encoder_ctl(encoder_.get(), OPUS_GET_LOOKAHEAD_REQUEST, &sample_count);
  return std::chrono::round<Duration>(SampleDuration(sample_count));
}

AudioDecoder::AudioDecoder(int channel_count)
    : channel_count_(channel_count),
      decoder_(opus_decoder_create(kSamplesPerSecond, channel_count, nullptr), opus_decoder_destroy) {
  VIEWCAST_ASSERT(decoder_ != nullptr);
}

std::vector<int16_t> AudioDecoder::decode_packet(ByteSpan packet) {
  constexpr Duration kMaxPacketDuration = 120ms;
  return packet.empty() ? std::vector<int16_t>() : decode_samples(packet, to_sample_count(kMaxPacketDuration));
}

std::vector<int16_t> AudioDecoder::conceal_packet() {
  return last_sample_count_ == 0 ? std::vector<int16_t>() : decode_samples({}, last_sample_count_);
}

std::vector<int16_t> AudioDecoder::decode_samples(ByteSpan packet, int max_sample_count) {
  std::vector<int16_t> samples(static_cast<size_t>(max_sample_count) * channel_count_);
  last_sample_count_ = std::max(0, opus_decode(decoder_.get(), packet.data(), static_cast<int>(packet.size()),
                                               samples.data(), max_sample_count, /*decode_fec=*/0));
  samples.resize(static_cast<size_t>(last_sample_count_) * channel_count_);
  return samples;
}

}  // namespace viewcast::audio
