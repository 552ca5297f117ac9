#include "sdk/wavelet/shape_coder.h"

#include <algorithm>
#include <cstdlib>

namespace viewcast::wavelet {
namespace {

// In a window that is shifted to the current pixel, these are the bits of its column and of the two beside it.
constexpr int kLeft = 7;
constexpr int kOwn = 8;
constexpr int kRight = 9;

constexpr uint32_t get_bit(uint32_t bits, int index) {
  return bits >> index & 1;
}

template <typename Coder>
class ShapeCoder {
 public:
  ShapeCoder(const Coder& coder, const BreakSource& source, Shape& shape)
      : coder_(coder), source_(source), shape_(shape), width_(shape.mask.get_width()) {}

  // Returns the coder's final state.
  Coder code_rows() {
    for (int y = 0; y < shape_.mask.get_height() && !coder_.is_exhausted(); ++y) {
      for (int left = 0; left < width_; left += 64) {
        if (!code_uniform_word(left, y)) {
          for (int x = left; x < std::min(left + 64, width_); x += 8) code_mask_byte(x, y);
        }
        if (shape_.mask.get_row(y)[left / 64] != 0) code_break_word(left, y);
      }
    }
    return coder_;
  }

 private:
  bool code_uniform_word(int x, int y) {
    uint64_t* word = shape_.mask.get_row(y) + (x / 64);
    const uint64_t* above = shape_.mask.get_row(y - 1) + (x / 64);
    const uint64_t bit = word[-1] >> 63;
    if (*above != -bit || above[-1] >> 63 != bit || (above[1] & 1) != bit) return false;
    if (coder_.code_flag(word_models_[bit], *word != -bit)) return false;
    *word = -bit;
    return true;
  }

  void code_mask_byte(int x, int y) {
    BitImage& mask = shape_.mask;
    uint32_t own = mask.get_byte(x - 8, y) | mask.get_byte(x, y) << kOwn;
    const uint32_t above = mask.get_window(x, y - 1);
    const uint32_t bit = get_bit(own, kLeft);
    if ((above >> kLeft & 0x3ff) == bit * 0x3ff && !coder_.code_flag(byte_models_[bit], own >> kOwn != bit * 0xff)) {
      mask.set_byte(x, y, bit * 0xff);
      return;
    }
    const uint32_t second_above = mask.get_window(x, y - 2);
    for (int index = 0; index < std::min(8, width_ - x); ++index) {
      const uint32_t context = (own >> (index + kLeft - 1) & 3) | (above >> (index + kLeft) & 15) << 2 |
                               (second_above >> (index + kOwn) & 3) << 6;
      own |= coder_.code_bit(pixel_models_[context], get_bit(own, index + kOwn) != 0) << (index + kOwn);
    }
    mask.set_byte(x, y, own >> kOwn);
  }

  [[nodiscard]] bool is_break(int x, int y, ptrdiff_t neighbor_offset, bool continues_break) const {
    if constexpr (!Coder::kIsEncoder) return false;
    const uint16_t* depth = source_.depths + (y * source_.stride) + x;
    const int difference = std::abs(*depth - depth[-neighbor_offset]) * (continues_break ? 2 : 1);
    return static_cast<float>(difference) > static_cast<float>(*depth) * source_.min_depth_share;
  }

  void code_break_word(int left, int y) {
    const int word = left / 64;
    const uint64_t* mask = shape_.mask.get_row(y) + word;
    const uint64_t left_pairs = *mask & (*mask << 1 | mask[-1] >> 63);
    const uint64_t upper_pairs = *mask & shape_.mask.get_row(y - 1)[word];
    uint64_t new_breaks = 0;
    if constexpr (Coder::kIsEncoder) {
      for (const auto& [pairs, offset] : {std::pair(left_pairs, ptrdiff_t{1}), {upper_pairs, source_.stride}}) {
        visit_bits(pairs, [&, neighbor_offset = offset](int index) {
          new_breaks |= static_cast<uint64_t>(is_break(left + index, y, neighbor_offset, false)) << index;
        });
      }
    }
    const auto get_breaks = [&](int word_offset, int row) {
      return shape_.left_breaks.get_row(row)[word + word_offset] | shape_.upper_breaks.get_row(row)[word + word_offset];
    };
    // The pixels that have a break on their left, above them, or above their right neighbour.
    uint64_t adjacent_bits =
        get_breaks(0, y - 1) | get_breaks(0, y - 1) >> 1 | get_breaks(1, y - 1) << 63 | get_breaks(-1, y) >> 63;
    if (adjacent_bits == 0 && !coder_.code_flag(break_word_model_, new_breaks != 0)) return;
    for (int shift = 0; shift < 64; shift += 8) {
      const auto get_byte = [&](uint64_t bits) { return static_cast<uint32_t>(bits >> shift & 0xff); };
      if (get_byte(left_pairs | upper_pairs) == 0) continue;
      if (get_byte(adjacent_bits) == 0 && !coder_.code_flag(break_byte_model_, get_byte(new_breaks) != 0)) continue;
      const uint64_t breaks = code_break_byte(left + shift, y, get_byte(left_pairs), get_byte(upper_pairs));
      adjacent_bits |= breaks << shift << 1;
    }
  }

  // Returns the pixels that have a break of either kind.
  uint32_t code_break_byte(int x, int y, uint32_t left_pairs, uint32_t upper_pairs) {
    uint32_t lefts = shape_.left_breaks.get_byte(x - 8, y);
    uint32_t uppers = shape_.upper_breaks.get_byte(x - 8, y);
    const uint32_t lefts_above = shape_.left_breaks.get_window(x, y - 1);
    const uint32_t mask_above = shape_.mask.get_window(x, y - 1);
    visit_bits(left_pairs | upper_pairs, [&](int index) {
      // The two coded breaks that end at this pixel's top left corner.
      const uint32_t corner = get_bit(lefts_above, index + kOwn) | get_bit(uppers, index + kLeft) << 1;
      const uint32_t diagonal = get_bit(mask_above, index + kLeft);
      if (get_bit(left_pairs, index) != 0) {
        BitModel& model = left_models_[corner | get_bit(lefts, index + kLeft) << 2 | diagonal << 3];
        lefts |= coder_.code_bit(model, is_break(x + index, y, 1, corner != 0)) << (index + kOwn);
      }
      if (get_bit(upper_pairs, index) != 0) {
        const uint32_t ends = corner | get_bit(lefts, index + kOwn) << 2 | get_bit(lefts_above, index + kRight) << 3;
        BitModel& model = upper_models_[ends | diagonal << 4];
        uppers |= coder_.code_bit(model, is_break(x + index, y, source_.stride, ends != 0)) << (index + kOwn);
      }
    });
    shape_.left_breaks.set_byte(x, y, lefts >> kOwn);
    shape_.upper_breaks.set_byte(x, y, uppers >> kOwn);
    return (lefts | uppers) >> kOwn;
  }

  Coder coder_;
  BreakSource source_;
  Shape& shape_;
  int width_;
  std::array<BitModel, 2> word_models_;
  std::array<BitModel, 2> byte_models_;
  std::array<BitModel, 256> pixel_models_;
  BitModel break_word_model_;
  BitModel break_byte_model_;
  std::array<BitModel, 16> left_models_;
  std::array<BitModel, 32> upper_models_;
};

}  // namespace

void encode_shape(RangeEncoder& coder, const BreakSource& source, Shape& shape) {
  coder = ShapeCoder(coder, source, shape).code_rows();
}

void decode_shape(RangeDecoder& coder, Shape& shape) {
  coder = ShapeCoder(coder, {}, shape).code_rows();
}

}  // namespace viewcast::wavelet
