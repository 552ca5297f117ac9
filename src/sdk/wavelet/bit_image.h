// An image with one bit for each pixel. Pixel x of a row is bit x % 64 of its word x / 64.
//
// The image has a border of zeros, so that a neighbourhood needs no bounds checks: one word on the left and on the
// right, two rows above, and eight rows below. The bits beyond the width must stay zero too.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

namespace viewcast::wavelet {

static_assert(std::endian::native == std::endian::little);

class BitImage {
 public:
  BitImage() : BitImage(0, 0) {}
  BitImage(int width, int height)
      : width_(width), height_(height), stride_(((width + 63) / 64) + 1), words_(stride_ * (height + 11)) {}

  [[nodiscard]] int get_width() const { return width_; }
  [[nodiscard]] int get_height() const { return height_; }
  [[nodiscard]] int get_word_count() const { return static_cast<int>(stride_) - 1; }  // Of one row.

  uint64_t* get_row(int y) { return &words_[(y + 3) * stride_]; }
  [[nodiscard]] const uint64_t* get_row(int y) const { return &words_[(y + 3) * stride_]; }

  // In these three, x is a multiple of 8. Bit 8 of a window is pixel x.
  [[nodiscard]] uint32_t get_window(int x, int y) const {
    uint32_t window = 0;
    std::memcpy(&window, reinterpret_cast<const uint8_t*>(get_row(y)) + (x >> 3) - 1, sizeof(window));
    return window;
  }
  [[nodiscard]] uint32_t get_byte(int x, int y) const { return reinterpret_cast<const uint8_t*>(get_row(y))[x >> 3]; }
  void set_byte(int x, int y, uint32_t bits) {
    reinterpret_cast<uint8_t*>(get_row(y))[x >> 3] = static_cast<uint8_t>(bits);
  }

  [[nodiscard]] uint32_t count_row_bits(int y) const;
  [[nodiscard]] BitImage make_transpose() const;

 private:
  int width_;
  int height_;
  ptrdiff_t stride_;
  std::vector<uint64_t> words_;
};

// Which samples exist, and which of them lie on another surface than their left or their upper neighbour.
struct Shape {
  Shape() = default;
  Shape(int width, int height) : mask(width, height), left_breaks(width, height), upper_breaks(width, height) {}

  BitImage mask;
  BitImage left_breaks;
  BitImage upper_breaks;
};

// Calls visit(index) for each set bit, the lowest first.
[[gnu::always_inline]] inline void visit_bits(uint64_t bits, auto visit) {
  for (; bits != 0; bits &= bits - 1) visit(std::countr_zero(bits));
}

}  // namespace viewcast::wavelet
