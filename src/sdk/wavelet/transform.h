// A shape-adaptive CDF 9/7 wavelet transform, which has one coefficient for each sample and never filters across a
// break.
//
// Only the samples of the mask are stored, row by row, and the four components of each share one SIMD vector. A split
// filters each unbroken segment of each row, and writes its low and its high band transposed. So two rounds of splits
// make one level. They leave the next level's approximation at the start of the samples, and its three detail bands
// after it.
#pragma once

#include <array>
#include <span>

#include "sdk/wavelet/bit_image.h"

namespace viewcast::wavelet {

inline constexpr int kLevelCount = 6;
// Bands 3 * level to 3 * level + 2 are a level's details, from level 0, the finest. The last band is the approximation.
inline constexpr int kBandCount = (3 * kLevelCount) + 1;
inline constexpr int kComponentCount = 4;  // Luma, two chroma components, and depth.
inline constexpr int kDepthComponent = 3;

using Sample = float __attribute__((vector_size(kComponentCount * sizeof(float))));

struct Segment {
  uint16_t y = 0;
  uint16_t begin = 0;
  uint16_t end = 0;
  bool has_left_neighbor = false;  // Across a break.
};

struct Band {
  BitImage mask;
  uint32_t offset = 0;  // Of its first sample.
};

class Transform {
 public:
  // Leaves the samples' values unspecified.
  void set_shape(Shape shape);

  // Three samples of padding follow, so that a reader may take four at a time.
  std::span<Sample> get_samples() { return std::span(samples_).first(sample_count_); }
  [[nodiscard]] const std::array<Band, kBandCount>& get_bands() const { return bands_; }
  // The positions of the samples that are the input of `level`, in their order.
  [[nodiscard]] std::span<const Segment> get_segments(int level) const { return splits_[level][0].segments; }

  // Each level doubles the value of a constant image.
  void analyze_level(int level);
  void synthesize_level(int level);

 private:
  struct Split {
    uint32_t offset = 0;  // Of its input, and of its output in the other buffer.
    std::vector<Segment> segments;
    std::vector<uint32_t> column_offsets;  // By input column: the offset of the band's row that it becomes.
  };

  static std::array<Shape, 2> plan_split(const Shape& shape, uint32_t offset, Split& split);
  void analyze_rows(const Split& split, Sample* rows, Sample* bands);
  void synthesize_rows(const Split& split, Sample* rows, const Sample* bands);

  // By level: the split of the rows, and those of the columns of its low and of its high band.
  std::array<std::array<Split, 3>, kLevelCount> splits_;
  std::array<Band, kBandCount> bands_;
  size_t sample_count_ = 0;
  std::vector<Sample> samples_;
  std::vector<Sample> transposed_samples_;
  std::vector<uint32_t> cursors_;
};

}  // namespace viewcast::wavelet
