#include "core/wire/compact_codec.h"

#include <algorithm>

namespace viewcast {

void MessageWriter::write_varint(uint64_t value) {
  // Growing from one byte would take six allocations for a segment's description.
  constexpr size_t kInitialCapacity = 56;
  if (bytes_.capacity() < kInitialCapacity) bytes_.reserve(kInitialCapacity);
  for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<uint8_t>(value | 0x80));
  bytes_.push_back(static_cast<uint8_t>(value));
}

void MessageWriter::write_fixed32(uint32_t value) {
  for (int shift = 0; shift < 32; shift += 8) bytes_.push_back(static_cast<uint8_t>(value >> shift));
}

void MessageWriter::write_bytes(ByteSpan bytes) {
  write_varint(bytes.size());
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
}

void MessageWriter::insert_size(size_t start) {
  const size_t end = bytes_.size();
  write_varint(end - start);
  std::rotate(bytes_.data() + start, bytes_.data() + end, bytes_.data() + bytes_.size());
}

void MessageReader::read(float& value) {
  value = std::bit_cast<float>(read_fixed32());
  if (std::isfinite(value)) return;
  value = 0;
  invalidate();
}

void MessageReader::read(Duration& duration) {
  int64_t count = 0;
  read(count);
  const bool is_in_range = is_valid_wire_time(Duration(count));
  if (!is_in_range) invalidate();
  duration = Duration(is_in_range ? count : 0);
}

void MessageReader::read(TimePoint& time) {
  Duration since_epoch{};
  read(since_epoch);
  time = TimePoint(since_epoch);
}

void MessageReader::read(std::string& text) {
  const ByteSpan content = read_bytes(read_varint(UINT32_MAX));
  text.assign(content.begin(), content.end());
}

void MessageReader::read(ByteVector& bytes) {
  const ByteSpan content = read_bytes(read_varint(UINT32_MAX));
  bytes.assign(content.begin(), content.end());
}

uint64_t MessageReader::read_varint(uint64_t maximum) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes_.empty(); shift += 7) {
    const uint8_t byte = bytes_.front();
    bytes_ = bytes_.subspan(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (value > maximum || (shift == 63 && byte > 1)) break;
    if (byte < 0x80) return value;
  }
  invalidate();
  return 0;
}

uint32_t MessageReader::read_fixed32() {
  uint32_t value = 0;
  int shift = 0;
  for (const uint8_t byte : read_bytes(4)) {
    value |= uint32_t{byte} << shift;
    shift += 8;
  }
  return value;
}

ByteSpan MessageReader::read_bytes(uint64_t count) {
  if (count > bytes_.size()) {
    invalidate();
    return {};
  }
  const ByteSpan content = bytes_.first(static_cast<size_t>(count));
  bytes_ = bytes_.subspan(content.size());
  return content;
}

void MessageReader::invalidate() {
  is_valid_ = false;
  bytes_ = {};
}

}  // namespace viewcast
