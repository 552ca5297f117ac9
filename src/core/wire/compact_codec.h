// The compact encoding, for packet headers and for the messages whose bytes cost quality (journal/wire-format.md).
//
// A struct with `static auto tie_fields(auto& self)` is encoded as those fields in order. Unsigned integers and enums
// are LEB128, signed integers and times zigzag LEB128, a SiteId 4 bytes, a float 4 bytes (little-endian, finite), a
// BitRate LEB128 kbit/s. Strings and vectors have a count, optionals a presence byte.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

template <typename T>
concept WireMessage = requires(T& message) { T::tie_fields(message); };

constexpr bool is_valid_wire_time(Duration since_epoch) {
  return TimePoint(since_epoch) >= kDistantPast && TimePoint(since_epoch) <= kNever;
}

enum class StructLayout : uint8_t {
  kFixed,
  // Each struct starts with its size in bytes. A reader skips the fields past its own, and leaves the missing ones at
  // their defaults. Identifiers cannot grow, and have no size.
  kExtensible,
};

template <typename T>
inline constexpr bool kIsIdentifier = std::is_same_v<T, StreamId> || std::is_same_v<T, TrackId>;

// As the last field of a struct with StructLayout::kExtensible, it takes no byte while it is empty.
template <typename T>
struct TrailingOptional : std::optional<T> {
  using std::optional<T>::operator=;
};

class MessageWriter {
 public:
  MessageWriter() = default;
  explicit MessageWriter(StructLayout layout) : layout_(layout) {}

  template <typename T>
    requires std::is_integral_v<T> || std::is_enum_v<T>
  void write(T value) {
    if constexpr (std::is_signed_v<T>) {
      write_varint((static_cast<uint64_t>(value) << 1) ^ (value < 0 ? UINT64_MAX : 0));
    } else {
      write_varint(static_cast<uint64_t>(value));
    }
  }
  void write(SiteId site) { write_fixed32(static_cast<uint32_t>(site)); }
  void write(float value) { write_fixed32(std::bit_cast<uint32_t>(value)); }
  void write(Duration duration) { write(duration.count()); }
  void write(TimePoint time) { write(time.time_since_epoch()); }
  void write(BitRate rate) { write_varint(static_cast<uint64_t>(std::llround(std::max(0.0, rate.to_bps() / 1e3)))); }
  void write(const std::string& text) { write_bytes({reinterpret_cast<const uint8_t*>(text.data()), text.size()}); }
  void write(const ByteVector& bytes) { write_bytes(bytes); }
  void write(ByteSpan bytes) { write_bytes(bytes); }
  template <typename T>
  void write(const std::vector<T>& values) {
    write_varint(values.size());
    for (const T& value : values) write(value);
  }
  template <typename T, size_t kCount>
  void write(const std::array<T, kCount>& values) {
    for (const T& value : values) write(value);
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename T>
  void write(const TrailingOptional<T>& value) {
    if (value) write(static_cast<const std::optional<T>&>(value));
  }
  template <WireMessage T>
  void write(const T& message) {
    const size_t start = bytes_.size();
    write_fields(message);
    if (layout_ == StructLayout::kExtensible && !kIsIdentifier<T>) insert_size(start);
  }
  template <WireMessage T>
  void write_fields(const T& message) {
    std::apply([this](const auto&... fields) { (this->write(fields), ...); }, T::tie_fields(message));
  }

  ByteVector take_bytes() { return std::move(bytes_); }
  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }
  void clear() { bytes_.clear(); }

 private:
  void write_varint(uint64_t value);
  void write_fixed32(uint32_t value);
  void write_bytes(ByteSpan bytes);
  void insert_size(size_t start);

  StructLayout layout_ = StructLayout::kFixed;
  ByteVector bytes_;
};

// After the first malformed field, is_valid() is false and later fields have no meaning.
class MessageReader {
 public:
  explicit MessageReader(ByteSpan bytes, StructLayout layout = StructLayout::kFixed) : bytes_(bytes), layout_(layout) {}

  template <typename T>
    requires std::is_integral_v<T>
  void read(T& value) {
    const uint64_t bits = read_varint(std::is_signed_v<T> ? (uint64_t{std::numeric_limits<T>::max()} * 2) + 1
                                                          : uint64_t{std::numeric_limits<T>::max()});
    value = static_cast<T>(std::is_signed_v<T> ? (bits >> 1) ^ (0 - (bits & 1)) : bits);
  }
  template <typename T>
    requires std::is_enum_v<T>
  void read(T& value) {
    value = static_cast<T>(read_varint(std::numeric_limits<std::underlying_type_t<T>>::max()));
  }
  void read(SiteId& site) { site = SiteId{read_fixed32()}; }
  void read(float& value);
  void read(Duration& duration);
  void read(TimePoint& time);
  void read(BitRate& rate) { rate = BitRate::from_bps(static_cast<double>(read_varint(UINT32_MAX)) * 1e3); }
  void read(std::string& text);
  void read(ByteVector& bytes);
  // The result points into the reader's input.
  void read(ByteSpan& bytes) { bytes = read_bytes(read_varint(bytes_.size())); }
  template <typename T>
  void read(std::vector<T>& values) {
    values.clear();
    for (uint64_t count = read_varint(bytes_.size()); count > 0 && is_valid_; --count) read(values.emplace_back());
  }
  template <typename T, size_t kCount>
  void read(std::array<T, kCount>& values) {
    for (T& value : values) read(value);
  }
  template <typename T>
  void read(std::optional<T>& value) {
    value.reset();
    if (read_varint(1) == 1) read(value.emplace());
  }
  template <WireMessage T>
  void read(T& message) {
    if (layout_ == StructLayout::kFixed || kIsIdentifier<T>) return read_fields(message, /*may_end_early=*/false);
    MessageReader field_reader(read_bytes(read_varint(bytes_.size())), layout_);
    field_reader.read_fields(message, /*may_end_early=*/true);
    if (!field_reader.is_valid()) invalidate();
  }
  template <WireMessage T>
  void read_fields(T& message, bool may_end_early) {
    std::apply([&](auto&... fields) { ((may_end_early && bytes_.empty() ? void() : this->read(fields)), ...); },
               T::tie_fields(message));
  }

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] size_t get_remaining_size() const { return bytes_.size(); }

 private:
  uint64_t read_varint(uint64_t maximum);
  uint32_t read_fixed32();
  ByteSpan read_bytes(uint64_t count);
  void invalidate();

  ByteSpan bytes_;
  StructLayout layout_;
  bool is_valid_ = true;
};

}  // namespace viewcast
