#include "sdk/wavelet/transform.h"

#include <algorithm>
#include <numbers>
#include <utility>

namespace viewcast::wavelet {
namespace {

// Even steps update the odd samples.
constexpr std::array kLiftingFactors{-1.586134342F, -0.05298011854F, 0.8829110762F, 0.4435068522F};
constexpr float kLowGain = 1.149604398F;
constexpr std::array<Sample, 2> kGains{Sample{} + kLowGain, Sample{} + (1 / kLowGain)};  // By the column's parity.
constexpr float kSingleGain = std::numbers::sqrt2_v<float>;

// The segment has at least two samples, and is mirrored at its ends.
[[gnu::always_inline]] inline void lift_samples(Sample* samples, const Segment& segment, int step, float sign) {
  const float factor = sign * kLiftingFactors[step];
  const ptrdiff_t last = segment.end - segment.begin - 1;
  ptrdiff_t index = (segment.begin + step + 1) & 1;
  Sample left = samples[index ^ 1];
  for (; index < last; index += 2) {
    const Sample right = samples[index + 1];
    samples[index] += factor * (left + right);
    left = right;
  }
  if (index == last) samples[last] += 2 * factor * left;
}

void find_segments(const Shape& shape, std::vector<Segment>& segments) {
  segments.clear();
  size_t ended_count = 0;
  for (int y = 0; y < shape.mask.get_height(); ++y) {
    const uint64_t* mask = shape.mask.get_row(y);
    for (int word = 0; word <= shape.mask.get_word_count(); ++word) {
      const uint64_t left_mask = mask[word] << 1 | mask[word - 1] >> 63;
      const uint64_t links = mask[word] & left_mask & ~shape.left_breaks.get_row(y)[word];
      visit_bits(mask[word] & ~links, [&](int bit) {
        segments.push_back({.y = static_cast<uint16_t>(y),
                            .begin = static_cast<uint16_t>((64 * word) + bit),
                            .has_left_neighbor = (left_mask >> bit & 1) != 0});
      });
      visit_bits(left_mask & ~links,
                 [&](int bit) { segments[ended_count++].end = static_cast<uint16_t>((64 * word) + bit); });
    }
  }
}

// Returns the shapes of the low and the high band. A single sample in an odd column moves to the low band if the even
// column is free, so that a thin object reaches the coarse levels.
std::array<Shape, 2> split_shape(const Shape& shape) {
  const BitImage mask = shape.mask.make_transpose();
  const BitImage breaks = shape.left_breaks.make_transpose();
  const BitImage cross_breaks = shape.upper_breaks.make_transpose();
  const int row_count = (mask.get_height() + 1) / 2;
  std::array bands{Shape(mask.get_width(), row_count), Shape(mask.get_width(), row_count)};
  for (int row = 0; row < row_count; ++row) {
    for (int word = 0; word < mask.get_word_count(); ++word) {
      const auto get_bits = [&](const BitImage& image, int column) { return image.get_row((2 * row) + column)[word]; };
      const auto get_links = [&](int column) {
        return get_bits(mask, column) & get_bits(mask, column - 1) & ~get_bits(breaks, column);
      };
      const auto add_samples = [&](Shape& band, int column, uint64_t bits) {
        band.mask.get_row(row)[word] |= bits;
        band.left_breaks.get_row(row)[word] |= bits & get_bits(cross_breaks, column);
        band.upper_breaks.get_row(row)[word] |=
            bits & (get_bits(breaks, column) | (get_links(column) & get_bits(breaks, column - 1)));
      };
      const uint64_t moved_bits = get_bits(mask, 1) & ~get_bits(mask, 0) & ~get_links(2);
      add_samples(bands[0], 0, get_bits(mask, 0));
      add_samples(bands[0], 1, moved_bits);
      add_samples(bands[1], 1, get_bits(mask, 1) & ~moved_bits);
    }
  }
  return bands;
}

// Such a sample is predicted from the low coefficient of its left neighbour.
bool is_single_detail(const Segment& segment) {
  return segment.begin % 2 == 1 && segment.has_left_neighbor;
}

}  // namespace

std::array<Shape, 2> Transform::plan_split(const Shape& shape, uint32_t offset, Split& split) {
  std::array<Shape, 2> bands = split_shape(shape);
  split.offset = offset;
  find_segments(shape, split.segments);
  const int row_count = bands[0].mask.get_height();
  split.column_offsets.assign(size_t{2} * std::max(1, row_count), offset);
  for (const int parity : {0, 1}) {
    for (int row = 0; row < row_count; ++row) {
      split.column_offsets[(2 * row) + parity] = offset;
      offset += bands[parity].mask.count_row_bits(row);
    }
  }
  return bands;
}

void Transform::set_shape(Shape shape) {
  size_t band_count = 0;
  for (auto& [row_split, low_split, high_split] : splits_) {
    const auto [low, high] = plan_split(shape, 0, row_split);
    auto [low_low, low_high] = plan_split(low, 0, low_split);
    auto [high_low, high_high] = plan_split(high, row_split.column_offsets[1], high_split);
    bands_[band_count++] = {std::move(low_high.mask), low_split.column_offsets[1]};
    bands_[band_count++] = {std::move(high_low.mask), high_split.column_offsets[0]};
    bands_[band_count++] = {std::move(high_high.mask), high_split.column_offsets[1]};
    shape = std::move(low_low);
  }
  bands_.back() = {std::move(shape.mask), 0};
  sample_count_ = 0;
  for (const Segment& segment : get_segments(0)) sample_count_ += segment.end - segment.begin;
  samples_.resize(std::max(samples_.size(), sample_count_ + 3));
  transposed_samples_.resize(samples_.size());
}

void Transform::analyze_rows(const Split& split, Sample* rows, Sample* bands) {
  cursors_ = split.column_offsets;
  uint32_t* cursors = cursors_.data();
  Sample* samples = rows + split.offset;
  for (const Segment segment : split.segments) {
    if (segment.end - segment.begin > 1) {
      for (int step = 0; step < 4; ++step) lift_samples(samples, segment, step, 1);
      for (size_t x = segment.begin; x < segment.end; ++x) bands[cursors[x]++] = *samples++ * kGains[x & 1];
    } else if (is_single_detail(segment)) {
      bands[cursors[segment.begin]++] = *samples++ - (bands[cursors[segment.begin - 1] - 1] / kSingleGain);
    } else {
      bands[cursors[segment.begin & ~1]++] = *samples++ * kSingleGain;
    }
  }
}

void Transform::synthesize_rows(const Split& split, Sample* rows, const Sample* bands) {
  cursors_ = split.column_offsets;
  uint32_t* cursors = cursors_.data();
  Sample* samples = rows + split.offset;
  for (const Segment segment : split.segments) {
    if (segment.end - segment.begin > 1) {
      Sample* first = samples;
      for (size_t x = segment.begin; x < segment.end; ++x) *samples++ = bands[cursors[x]++] * kGains[~x & 1];
      for (int step = 3; step >= 0; --step) lift_samples(first, segment, step, -1);
    } else if (is_single_detail(segment)) {
      *samples++ = bands[cursors[segment.begin]++] + (bands[cursors[segment.begin - 1] - 1] / kSingleGain);
    } else {
      *samples++ = bands[cursors[segment.begin & ~1]++] / kSingleGain;
    }
  }
}

void Transform::analyze_level(int level) {
  analyze_rows(splits_[level][0], samples_.data(), transposed_samples_.data());
  for (const int half : {1, 2}) analyze_rows(splits_[level][half], transposed_samples_.data(), samples_.data());
}

void Transform::synthesize_level(int level) {
  for (const int half : {1, 2}) synthesize_rows(splits_[level][half], transposed_samples_.data(), samples_.data());
  synthesize_rows(splits_[level][0], samples_.data(), transposed_samples_.data());
}

}  // namespace viewcast::wavelet
