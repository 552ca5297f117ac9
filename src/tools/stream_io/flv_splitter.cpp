// Reads H.264 from an FLV stream. Unlike Annex B, FLV states each frame's size, so a live frame does not wait for the
// next one. The NAL units of each video tag go to the Annex B splitter, followed by a delimiter that completes the
// frame.
//
// An encoder that restarts writes a new file header, within a tag if it was killed. Its 13 bytes end with four zeros,
// and cannot occur in H.264, so they restart the parser wherever they are. A tag whose last bytes may be the start of
// such a header waits for the next byte that decides it.
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "core/base/error.h"
#include "tools/stream_io/frame_splitter.h"

namespace viewcast {
namespace {

// With the size of the nonexistent previous tag.
constexpr std::array<uint8_t, 13> kFileHeader = {'F', 'L', 'V', 1, 0, 0, 0, 0, 9, 0, 0, 0, 0};
constexpr size_t kFlagsOffset = 4;
constexpr uint8_t kAudioAndVideoFlags = 5;
// The previous tag's size (4 bytes), the type (1), the body's size (3), a timestamp (4) and a stream id (3).
constexpr size_t kTagHeaderSize = 15;
constexpr size_t kPreviousSizeSize = 4;
constexpr uint32_t kAudioTag = 8;
constexpr uint32_t kVideoTag = 9;
constexpr uint32_t kScriptTag = 18;
constexpr uint32_t kAvcCodec = 7;
constexpr uint32_t kConfigurationPacket = 0;
constexpr uint32_t kPicturePacket = 1;
constexpr std::array<uint8_t, 3> kStartCode = {0, 0, 1};
constexpr std::array<uint8_t, 2> kDelimiter = {0x09, 0xF0};

ByteSpan take_bytes(ByteSpan& bytes, size_t size) {
  if (size > bytes.size()) {
    throw InputError(fmt::format("an FLV video tag has {} bytes left for a field of {}", bytes.size(), size));
  }
  const ByteSpan field = bytes.first(size);
  bytes = bytes.subspan(size);
  return field;
}

uint32_t take_big_endian(ByteSpan& bytes, size_t size) {
  uint32_t value = 0;
  for (const uint8_t byte : take_bytes(bytes, size)) value = value << 8 | byte;
  return value;
}

// The usual delay of the audio encoder, if the tag states the codec and the sample rate.
std::optional<Duration> read_audio_delay(ByteSpan body) {
  constexpr int kMp3Codec = 2;
  constexpr int kAacCodec = 10;
  constexpr int kMp3DelaySampleCount = 1105;
  constexpr int kAacDelaySampleCount = 1024;
  constexpr std::array kMp3SampleRates = {5512, 11025, 22050, 44100};
  constexpr std::array kAacSampleRates = {96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000};
  if (body.size() < 4) return std::nullopt;
  const int codec = body[0] >> 4;
  if (codec == kMp3Codec) return Duration(1s) * kMp3DelaySampleCount / kMp3SampleRates[body[0] >> 2 & 3];
  // The samplingFrequencyIndex of an AudioSpecificConfig.
  const size_t rate_index = (body[2] & 7U) << 1 | body[3] >> 7;
  if (codec != kAacCodec || body[1] != kConfigurationPacket || rate_index >= kAacSampleRates.size())
    return std::nullopt;
  return Duration(1s) * kAacDelaySampleCount / kAacSampleRates[rate_index];
}

class FlvSplitter final : public FrameSplitter {
 public:
  explicit FlvSplitter(FrameHandler on_frame)
      : h264_(create_h264_splitter([this, handler = std::move(on_frame)](EncodedFrame frame) {
          frame.timestamp = timestamp_;
          frame.composition_offset = composition_offset_;
          frame.audio_delay = audio_delay_;
          handler(std::move(frame));
        })) {}

  void append_bytes(ByteSpan chunk) override {
    size_t start = 0;
    for (size_t index = 0; index < chunk.size(); ++index) {
      if (!match_file_header(chunk[index])) continue;
      if (has_file_header_) read_tags(chunk.subspan(start, index + 1 - start), kFileHeader.size());
      has_file_header_ = true;
      audio_delay_ = {};
      buffer_.assign(kPreviousSizeSize, 0);
      start = index + 1;
    }
    if (has_file_header_) read_tags(chunk.subspan(start), matched_size_);
  }

  void finish_stream() override {
    read_tags({}, 0);
    if (buffer_.size() > kPreviousSizeSize) {
      throw InputError(fmt::format("the input ends {} bytes into an FLV tag", buffer_.size() - kPreviousSizeSize));
    }
    h264_->finish_stream();
  }

 private:
  // Returns whether `byte` completes a file header.
  bool match_file_header(uint8_t byte) {
    const int ignored_bits = matched_size_ == kFlagsOffset ? kAudioAndVideoFlags : 0;
    if ((byte & ~ignored_bits) == kFileHeader[matched_size_]) {
      matched_size_ = (matched_size_ + 1) % kFileHeader.size();
      return matched_size_ == 0;
    }
    if (!has_file_header_) throw InputError("the input does not begin with the header of FLV version 1");
    matched_size_ = byte == kFileHeader[0] ? 1 : 0;
    return false;
  }

  // The buffer holds one tag at most, and a tag's size has 24 bits. The last withheld_size bytes are not parsed.
  void read_tags(ByteSpan chunk, size_t withheld_size) {
    buffer_.insert(buffer_.end(), chunk.begin(), chunk.end());
    withheld_size = std::min(withheld_size, buffer_.size());
    ByteSpan rest = ByteSpan(buffer_).first(buffer_.size() - withheld_size);
    while (rest.size() >= kTagHeaderSize) {
      ByteSpan header = rest.subspan(kPreviousSizeSize);
      const uint32_t type = take_big_endian(header, 1);
      if (type != kVideoTag && type != kAudioTag && type != kScriptTag) {
        throw InputError(fmt::format("FLV tag type = {} is not audio, video or script data", type));
      }
      const size_t tag_size = kTagHeaderSize + take_big_endian(header, 3);
      if (rest.size() < tag_size) break;
      const ByteSpan body = take_bytes(rest, tag_size).subspan(kTagHeaderSize);
      const uint32_t low_bits = take_big_endian(header, 3);
      timestamp_ = std::chrono::milliseconds(take_big_endian(header, 1) << 24 | low_bits);
      if (type == kVideoTag) read_video_tag(body);
      if (type == kAudioTag) audio_delay_ = read_audio_delay(body).value_or(audio_delay_);
    }
    buffer_.erase(buffer_.begin(), buffer_.end() - static_cast<ptrdiff_t>(rest.size() + withheld_size));
  }

  void read_video_tag(ByteSpan body) {
    const uint32_t first_byte = take_big_endian(body, 1);
    if ((first_byte & 0x8F) != kAvcCodec) {
      throw InputError(fmt::format("FLV video tag header = {:#04x} is not H.264 (ffmpeg: -c:v libx264)", first_byte));
    }
    const uint32_t packet_type = take_big_endian(body, 1);
    // A signed field of 24 bits.
    composition_offset_ = std::chrono::milliseconds(static_cast<int32_t>(take_big_endian(body, 3) << 8) >> 8);
    // A muxer that does not yet know the parameter sets writes an empty record.
    if (packet_type == kConfigurationPacket && !body.empty()) read_configuration(body);
    if (packet_type != kPicturePacket) return;
    while (!body.empty()) append_sized_nal_unit(body, length_size_);
    append_nal_unit(kDelimiter);
  }

  // An AVCDecoderConfigurationRecord.
  void read_configuration(ByteSpan record) {
    take_bytes(record, 4);  // The version, the profile and the level.
    length_size_ = (take_big_endian(record, 1) & 3) + 1;
    for (const uint32_t count_mask : {0x1FU, 0xFFU}) {
      for (uint32_t count = take_big_endian(record, 1) & count_mask; count > 0; --count)
        append_sized_nal_unit(record, 2);
    }
  }

  void append_sized_nal_unit(ByteSpan& bytes, size_t length_size) {
    const size_t size = take_big_endian(bytes, length_size);
    append_nal_unit(take_bytes(bytes, size));
  }

  void append_nal_unit(ByteSpan nal) {
    h264_->append_bytes(kStartCode);
    h264_->append_bytes(nal);
  }

  std::unique_ptr<FrameSplitter> h264_;
  ByteVector buffer_;
  Duration timestamp_{};
  Duration composition_offset_{};
  Duration audio_delay_{};
  size_t length_size_ = 4;
  size_t matched_size_ = 0;  // Of kFileHeader, by the last bytes.
  bool has_file_header_ = false;
};

}  // namespace

std::unique_ptr<FrameSplitter> create_flv_splitter(FrameHandler on_frame) {
  return std::make_unique<FlvSplitter>(std::move(on_frame));
}

}  // namespace viewcast
