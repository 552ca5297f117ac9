#include "sdk/wavelet/bit_image.h"

#include <algorithm>
#include <array>

namespace viewcast::wavelet {
namespace {

using Tile = std::array<uint64_t, 64>;

// Swaps the two off-diagonal quarters of each square with a side of 2 * kSide, and then those of the smaller squares.
template <int kSide = 32>
void transpose_tile(Tile& tile) {
  constexpr uint64_t kLowHalves = UINT64_MAX / ((uint64_t{1} << kSide) + 1);
  for (int top = 0; top < 64; top += 2 * kSide) {
    for (int row = top; row < top + kSide; ++row) {
      const uint64_t difference = (tile[row] >> kSide ^ tile[row + kSide]) & kLowHalves;
      tile[row] ^= difference << kSide;
      tile[row + kSide] ^= difference;
    }
  }
  if constexpr (kSide > 1) transpose_tile<kSide / 2>(tile);
}

}  // namespace

uint32_t BitImage::count_row_bits(int y) const {
  uint32_t bit_count = 0;
  for (int word = 0; word < get_word_count(); ++word) bit_count += std::popcount(get_row(y)[word]);
  return bit_count;
}

BitImage BitImage::make_transpose() const {
  BitImage result(get_height(), get_width());
  for (int top = 0; top < height_; top += 64) {
    for (int left = 0; left < width_; left += 64) {
      Tile tile{};
      uint64_t all_bits = 0;
      for (int row = 0; row < std::min(64, height_ - top); ++row) all_bits |= tile[row] = get_row(top + row)[left / 64];
      if (all_bits == 0) continue;
      transpose_tile(tile);
      for (int row = 0; row < std::min(64, width_ - left); ++row) result.get_row(left + row)[top / 64] = tile[row];
    }
  }
  return result;
}

}  // namespace viewcast::wavelet
