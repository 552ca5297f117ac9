// The packets that carry frames.
//
// A hop splits a frame into segments, usually one. A segment is its description, its range of the frame and zero
// padding, cut into source symbols of equal size; parity symbols may follow. Each symbol is one packet. A segment is
// identified by the number of its first packet, so an identifier never recurs within a session.
#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "core/link/frame.h"

namespace viewcast {

inline constexpr size_t kSymbolHeaderSize = 4;
inline constexpr uint32_t kMaxSourceCount = 192;
inline constexpr uint32_t kMaxParityCount = 64;
inline constexpr uint32_t kMaxPacketDistance = 0x7FFF;
inline constexpr size_t kMaxDescriptionSize = 128 + kMaxRouteSize;

using SymbolSet = std::bitset<kMaxSourceCount + kMaxParityCount>;

struct SymbolHeader {
  uint32_t packet_distance = 0;  // This packet's number less that of the segment's first packet.
  uint32_t source_count = 0;
  uint32_t index = 0;  // Indexes from source_count on are parity.
};

inline bool is_symbol_packet(ByteSpan packet) {
  return !packet.empty() && (packet[0] & 0x80) != 0;
}

inline std::array<uint8_t, kSymbolHeaderSize> encode_symbol_header(const SymbolHeader& header) {
  return {static_cast<uint8_t>(0x80 | (header.packet_distance >> 8)), static_cast<uint8_t>(header.packet_distance),
          static_cast<uint8_t>(header.source_count), static_cast<uint8_t>(header.index)};
}

inline std::optional<SymbolHeader> decode_symbol_header(ByteSpan packet) {
  if (packet.size() <= kSymbolHeaderSize) return std::nullopt;
  const SymbolHeader header{((packet[0] & 0x7FU) << 8) | packet[1], packet[2], packet[3]};
  if (header.source_count == 0 || header.source_count > kMaxSourceCount ||
      header.index >= header.source_count + kMaxParityCount) {
    return std::nullopt;
  }
  return header;
}

struct SegmentDescription {
  FrameInfo frame;  // capture_time is on the sender's clock.
  uint32_t offset = 0;
  uint32_t length = 0;
  ByteVector route;       // See SendOptions::route.
  uint64_t air_mark = 0;  // SegmentLayout stores frame.is_private in bit 0, and frame.off_digest above it.

  static auto tie_fields(auto& self) {
    return std::tie(self.frame.track, self.frame.frame_number, self.frame.capture_time, self.frame.size,
                    self.frame.is_keyframe, self.frame.clock_error, self.offset, self.length, self.route,
                    self.air_mark);
  }
};

// Maps between a segment's source symbols and the frame's bytes.
class SegmentLayout {
 public:
  struct Range {
    uint32_t begin;
    uint32_t end;
  };

  // Uses the fewest symbols of at most max_symbol_size bytes. They must not exceed kMaxSourceCount.
  SegmentLayout(const SegmentDescription& description, size_t max_symbol_size);
  // Returns nullopt if the description in `first_symbol` is malformed or does not match the symbols' size and count.
  static std::optional<SegmentLayout> parse_first_symbol(ByteSpan first_symbol, uint32_t source_count);
  // Enlarges the symbols to the constructor's max_symbol_size, which leaves their number unchanged.
  void pad_symbols(size_t max_symbol_size) { symbol_size_ = max_symbol_size; }

  [[nodiscard]] const SegmentDescription& get_description() const { return description_; }
  [[nodiscard]] uint32_t get_source_count() const { return source_count_; }
  [[nodiscard]] uint32_t get_symbol_size() const { return symbol_size_; }

  [[nodiscard]] Range get_frame_range(uint32_t index) const {
    const uint32_t begin = std::max(index * symbol_size_, description_size_) - description_size_;
    const uint32_t end = std::min(((index + 1) * symbol_size_) - description_size_, description_.length);
    return {description_.offset + begin, description_.offset + end};
  }
  // The frame must have the symbol's range. The first and last symbols are assembled in `buffer`.
  ByteSpan read_symbol(const Frame& frame, uint32_t index, ByteVector& buffer) const;
  void write_symbol(TimePoint now, Frame& frame, uint32_t index, ByteSpan symbol) const;

 private:
  SegmentLayout() = default;

  SegmentDescription description_;
  std::array<uint8_t, kMaxDescriptionSize> description_bytes_{};
  uint32_t description_size_ = 0;
  uint32_t source_count_ = 0;
  uint32_t symbol_size_ = 0;
};

constexpr size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace viewcast
