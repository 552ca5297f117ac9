// An adaptive binary range coder whose output may be truncated at any byte.
//
// The encoder and the decoder have one interface, so that each part of the stream's syntax is written once: code_bit
// takes the encoder's bit, which a decoder ignores, and returns the coded one. A decoded bit is correct if the decoder
// was not exhausted before the call.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

namespace viewcast::wavelet {

// Estimates the probability of a zero as the mean of its first bits, and then as a moving average.
class BitModel {
 public:
  // In units of 2^-16, and never below 2^-10 or above 1 - 2^-10.
  [[nodiscard]] uint32_t get_zero_probability() const { return static_cast<uint32_t>(bias_ + 32768); }

  void add_bit(uint32_t bit) {
    const int target = kMaxBias - (2 * kMaxBias * static_cast<int>(bit));
    bias_ = static_cast<int16_t>(bias_ + (((target - bias_) * kRates[bit_count_]) >> 15));
    bit_count_ += static_cast<uint16_t>(bit_count_ < kRates.size() - 1);
  }

 private:
  static constexpr int kMaxBias = 32700;
  static constexpr std::array<int, 128> kRates = [] {
    std::array<int, 128> rates{};
    for (int count = 0; int& rate : rates) rate = 32768 / (count++ + 2);
    return rates;
  }();

  int16_t bias_ = 0;
  uint16_t bit_count_ = 0;
};

// Byte is uint8_t for an encoder, and const uint8_t for a decoder.
template <typename Byte>
class RangeCoder {
 public:
  static constexpr bool kIsEncoder = !std::is_const_v<Byte>;

  explicit RangeCoder(std::span<Byte> bytes) : bytes_(bytes) {
    if constexpr (!kIsEncoder) shift_register();
  }

  // An encoder and a decoder of the same size are exhausted after the same bit.
  [[nodiscard]] bool is_exhausted() const { return get_required_size() > bytes_.size(); }
  // The size of the shortest prefix that is not yet exhausted.
  [[nodiscard]] size_t get_required_size() const { return position_ + (kIsEncoder ? sizeof(low_) : 0); }

  // Ends the stream where get_required_size does, unless it ends earlier.
  void truncate_stream() { bytes_ = bytes_.first(is_exhausted() ? bytes_.size() : get_required_size()); }

  [[gnu::always_inline]] uint32_t code_bit(BitModel& model, bool value) {
    const uint32_t bound = (range_ >> 16) * model.get_zero_probability();
    const auto bit = static_cast<uint32_t>(kIsEncoder ? value : low_ >= bound);
    finish_bit(model, bit, bound);
    return bit;
  }
  // The same code, for a caller that branches on the result. The predicted branch lets the next bit start before this
  // one is known.
  [[gnu::always_inline]] bool code_flag(BitModel& model, bool value) {
    const uint32_t bound = (range_ >> 16) * model.get_zero_probability();
    if (kIsEncoder ? value : low_ >= bound) {
      finish_bit(model, 1, bound);
      return true;
    }
    finish_bit(model, 0, bound);
    return false;
  }

  int code_integer(int value, int bit_count) {
    int result = 0;
    while (bit_count-- > 0) {
      BitModel uniform_model;
      result = (2 * result) + static_cast<int>(code_bit(uniform_model, (value >> bit_count & 1) != 0));
    }
    return result;
  }

  // Returns the stream's size.
  size_t finish_stream()
    requires kIsEncoder
  {
    shift_register();
    return position_ < bytes_.size() ? position_ : bytes_.size();
  }

 private:
  [[gnu::always_inline]] void finish_bit(BitModel& model, uint32_t bit, uint32_t bound) {
    const uint32_t offset = bound & -bit;
    if constexpr (kIsEncoder) {
      low_ += offset;
      if (low_ < offset) propagate_carry();
    } else {
      low_ -= offset;
    }
    range_ = bound + ((range_ - (2 * bound)) & -bit);
    model.add_bit(bit);
    for (; range_ < 1U << 24; range_ <<= 8) shift_byte();
  }
  void shift_byte() {
    const uint32_t top_byte = low_ >> 24;
    low_ <<= 8;
    if (position_ < bytes_.size()) {
      if constexpr (kIsEncoder) {
        bytes_[position_] = static_cast<uint8_t>(top_byte);
      } else {
        low_ |= bytes_[position_];
      }
    }
    ++position_;
  }
  void shift_register() {
    for (size_t index = 0; index < sizeof(low_); ++index) shift_byte();
  }
  // The interval stays inside [0, 1), so a carry never passes the first byte.
  void propagate_carry() {
    if (position_ > bytes_.size()) return;
    for (size_t index = position_ - 1; ++bytes_[index] == 0;) --index;
  }

  std::span<Byte> bytes_;
  size_t position_ = 0;
  uint32_t range_ = UINT32_MAX;
  uint32_t low_ = 0;  // In a decoder: the code value minus the interval's lower bound.
};

using RangeEncoder = RangeCoder<uint8_t>;
using RangeDecoder = RangeCoder<const uint8_t>;

}  // namespace viewcast::wavelet
