// The parts of the MCAP container (https://mcap.dev/spec) that recordings use, and a frame's encoding as a message.
//
// A file is a magic number, records, and the magic number again. A record is an opcode, a 64-bit length and fields.
// Integers are little-endian; strings, arrays and maps have a 32-bit length in bytes.
#pragma once

#include <isa-l/crc.h>

#include <array>
#include <bit>
#include <concepts>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <string>

#include "core/base/bytes.h"

namespace viewcast::recording {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::array<uint8_t, 8> kMagic{0x89, 'M', 'C', 'A', 'P', '0', '\r', '\n'};
inline constexpr size_t kRecordHeaderSize = 9;
inline constexpr size_t kMaxRecordSize = size_t{64} << 20;
inline constexpr size_t kMaxStreamCount = UINT16_MAX;
// A message is a byte of key-frame flags, bit k for layer k, the epoch and the sequence number. In version 1 the
// payload follows, and in version 2 each layer with its length. Frames of one layer are written in version 1.
inline constexpr std::string_view kFrameEncoding = "viewcast.frame.v1";
inline constexpr std::string_view kLayeredFrameEncoding = "viewcast.frame.v2";
// A message of an audio or data track is encoded as in version 1. Its channel's metadata holds the TrackDeclaration.
inline constexpr std::string_view kTrackEncoding = "viewcast.track.v1";
// Each message on this topic is the whole layout, as JSON.
inline constexpr std::string_view kLayoutTopic = "viewcast.layout";
// These two have JSON too: what a studio's part of a take holds so far, and what a merged take lacks.
inline constexpr std::string_view kPartTopic = "viewcast.part";
inline constexpr std::string_view kTakeTopic = "viewcast.take";
inline constexpr std::string_view kDocumentEncoding = "json";

enum class Opcode : uint8_t {
  kInvalid = 0,
  kHeader = 1,
  kFooter = 2,
  kChannel = 4,
  kMessage = 5,
  kChunk = 6,
  kMessageIndex = 7,
  kChunkIndex = 8,
  kStatistics = 11,
  kDataEnd = 15,
};

struct RecordedLayer {
  bool is_keyframe = false;
  ByteSpan payload;
};

struct TrackDeclaration {
  std::string format;
  uint32_t bits_per_second = 0;
  uint32_t messages_per_second = 0;
};

// is_keyframe and payload describe layer 0.
struct RecordedFrame {
  std::string_view stream_name;
  uint64_t instant_time_ns = 0;  // MCAP's log_time, equal for the frames of one instant. Since the Unix epoch.
  uint64_t capture_time_ns = 0;  // MCAP's publish_time.
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  bool is_keyframe = false;
  ByteSpan payload;
  std::vector<RecordedLayer> upper_layers;
  std::optional<TrackDeclaration> track;  // For a message of a track, whose instant_time_ns is its capture time.
  // Of the space's ticks, if instant_time_ns is the frame's tick. If it is 0, that is the instant's earliest capture.
  uint32_t tick_period_us = 0;
};

inline uint32_t compute_crc32(ByteSpan bytes, uint32_t previous_crc = 0) {
  return crc32_gzip_refl(previous_crc, bytes.data(), bytes.size());
}

// A field that is written with its 32-bit length. A plain ByteSpan has none.
struct SizedBytes {
  ByteSpan bytes;
};

inline void append_field(ByteVector& buffer, ByteSpan bytes) {
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

void append_field(ByteVector& buffer, std::unsigned_integral auto value) {
  for (size_t index = 0; index < sizeof value; ++index) buffer.push_back(static_cast<uint8_t>(value >> (8 * index)));
}

inline void append_field(ByteVector& buffer, SizedBytes field) {
  append_field(buffer, static_cast<uint32_t>(field.bytes.size()));
  append_field(buffer, field.bytes);
}

inline void append_field(ByteVector& buffer, std::string_view text) {
  append_field(buffer, SizedBytes{{reinterpret_cast<const uint8_t*>(text.data()), text.size()}});
}

void append_fields(ByteVector& buffer, const auto&... fields) {
  (append_field(buffer, fields), ...);
}

void append_record(ByteVector& buffer, Opcode opcode, const auto&... fields) {
  const size_t start_offset = buffer.size();
  append_fields(buffer, static_cast<uint8_t>(opcode), uint64_t{0}, fields...);
  const uint64_t length = buffer.size() - start_offset - kRecordHeaderSize;
  std::memcpy(&buffer[start_offset + 1], &length, sizeof length);
}

class MalformedRecord : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Each function throws MalformedRecord if the field exceeds the remaining bytes.
class FieldReader {
 public:
  explicit FieldReader(ByteSpan bytes = {}) : bytes_(bytes) {}

  ByteSpan read_bytes(uint64_t size) {
    if (size > bytes_.size()) throw MalformedRecord("a field exceeds its record");
    const ByteSpan field = bytes_.first(size);
    bytes_ = bytes_.subspan(size);
    return field;
  }
  template <std::unsigned_integral Integer>
  Integer read_integer() {
    Integer value = 0;
    std::memcpy(&value, read_bytes(sizeof value).data(), sizeof value);
    return value;
  }
  ByteSpan read_sized_bytes() { return read_bytes(read_integer<uint32_t>()); }
  std::string read_string() {
    const ByteSpan field = read_sized_bytes();
    return {field.begin(), field.end()};
  }
  [[nodiscard]] ByteSpan get_remaining_bytes() const { return bytes_; }

 private:
  ByteSpan bytes_;
};

}  // namespace viewcast::recording
