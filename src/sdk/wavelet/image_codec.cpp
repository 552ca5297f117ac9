#include "sdk/wavelet/image_codec.h"

#include <algorithm>
#include <numbers>
#include <utility>

#include "sdk/wavelet/shape_coder.h"

namespace viewcast::wavelet {
namespace {

constexpr float kStepUnit = 1.0F / 32;
// The transform's lattice starts at the box's corner. If it shifted with the foreground's outline, the quantization
// errors of a still torso would change whenever an arm moves.
constexpr int kBoxAlignment = 16;
constexpr float kMeanColor = 96;
// The colour transform is orthonormal, so the squared error of the coefficients is that of red, green and blue.
constexpr float kLumaWeight = std::numbers::inv_sqrt3_v<float>;    // Of red + green + blue.
constexpr float kOrangeWeight = std::numbers::sqrt2_v<float> / 2;  // Of red - blue.
constexpr float kMagentaWeight = kLumaWeight * kOrangeWeight;      // Of red - 2 green + blue.

struct Header {
  Box box;
  int color_level = 0;
  int depth_step_units = 0;
  int color_step_units = 0;
  int mean_depth = 0;

  void code_fields(auto& coder) {
    for (int* field : {&box.left, &box.top, &box.width, &box.height}) *field = coder.code_integer(*field, 13);
    color_level = coder.code_integer(color_level, 2);
    for (int* field : {&depth_step_units, &color_step_units, &mean_depth}) *field = coder.code_integer(*field, 16);
  }
  [[nodiscard]] bool is_within_limits() const {
    return color_level <= kMaxColorLevel && (int64_t{box.width} * box.height) << (2 * color_level) <= kMaxBoxPixelCount;
  }
  [[nodiscard]] float get_depth_step() const { return static_cast<float>(depth_step_units) * kStepUnit; }
  [[nodiscard]] float get_color_step() const { return static_cast<float>(color_step_units) * kStepUnit; }
};

bool is_within_limits(const SourceImage& image, const Quantization& quantization) {
  const auto is_step = [](float step) { return step >= kMinStep && step <= kMaxStep; };
  return std::min(image.width, image.height) > 0 && std::max(image.width, image.height) <= kMaxSide &&
         image.color_level >= 0 && image.color_level <= kMaxColorLevel && is_step(quantization.depth_step) &&
         is_step(quantization.color_step);
}

const uint16_t* get_depth_row(const SourceImage& image, const Box& box, int y) {
  return image.depths + (ptrdiff_t{box.top + y} * image.width) + box.left;
}

// Returns the first index of a value that is not 0, and the count up to the last one.
std::pair<int, int> find_nonzero_range(std::span<const uint16_t> values) {
  while (!values.empty() && values.back() == 0) values = values.first(values.size() - 1);
  const auto first = std::ranges::find_if(values, [](uint16_t value) { return value != 0; });
  return {static_cast<int>(first - values.begin()), static_cast<int>(values.end() - first)};
}

Box find_foreground_box(const SourceImage& image) {
  std::vector<uint16_t> column_bits(image.width);
  std::vector<uint16_t> row_bits;
  for (int y = 0; y < image.height; ++y) {
    const uint16_t* depths = get_depth_row(image, {}, y);
    uint16_t bits = 0;
    for (size_t x = 0; x < column_bits.size(); ++x) {
      column_bits[x] |= depths[x];
      bits |= depths[x];
    }
    row_bits.push_back(bits);
  }
  const auto [left, width] = find_nonzero_range(column_bits);
  const auto [top, height] = find_nonzero_range(row_bits);
  if (width == 0) return {};
  const int left_margin = left % kBoxAlignment;
  const int top_margin = top % kBoxAlignment;
  return {left - left_margin, top - top_margin, width + left_margin, height + top_margin};
}

// Returns the foreground's mean depth.
int read_mask(const SourceImage& image, const Box& box, BitImage& mask) {
  int64_t depth_sum = 0;
  int64_t pixel_count = 0;
  std::vector<uint8_t> flag_buffer(box.width + 7);
  const std::span flags = std::span(flag_buffer).first(box.width);
  for (int y = 0; y < box.height; ++y) {
    const uint16_t* depths = get_depth_row(image, box, y);
    uint32_t row_sum = 0;
    for (size_t x = 0; x < flags.size(); ++x) {
      row_sum += depths[x];
      flags[x] = depths[x] != 0 ? 1 : 0;
    }
    for (int x = 0; x < box.width; x += 8) {
      uint64_t bytes = 0;
      std::memcpy(&bytes, &flag_buffer[x], sizeof(bytes));
      mask.set_byte(x, y, bytes * 0x0102040810204080 >> 56);  // The product collects bit 0 of each byte.
    }
    depth_sum += row_sum;
    pixel_count += mask.count_row_bits(y);
  }
  return static_cast<int>(depth_sum / std::max<int64_t>(pixel_count, 1));
}

// Moves bit i of the lower half to bit 2 i.
uint64_t spread_bits(uint64_t bits) {
  bits &= UINT32_MAX;
  for (int shift = 16; shift > 0; shift /= 2) bits = (bits | bits << shift) & UINT64_MAX / ((uint64_t{1} << shift) + 1);
  return bits;
}

// Doubles the width and the height level_count times. As many levels of the Transform reduce the result to `shape`.
Shape enlarge_shape(Shape shape, int level_count) {
  for (; level_count > 0; --level_count) {
    Shape result(2 * shape.mask.get_width(), 2 * shape.mask.get_height());
    for (int y = 0; y < result.mask.get_height(); ++y) {
      for (int word = 0; word < result.mask.get_word_count(); ++word) {
        const auto spread_word = [&](const BitImage& image) {
          return spread_bits(image.get_row(y / 2)[word / 2] >> (32 * (word % 2)));
        };
        result.mask.get_row(y)[word] = 3 * spread_word(shape.mask);
        result.left_breaks.get_row(y)[word] = spread_word(shape.left_breaks);
        if (y % 2 == 0) result.upper_breaks.get_row(y)[word] = 3 * spread_word(shape.upper_breaks);
      }
    }
    shape = std::move(result);
  }
  return shape;
}

void read_colors(const SourceImage& image, const Header& header, Transform& transform) {
  const float scale = 1 / header.get_color_step();
  const std::array<Sample, 3> weights{Sample{kLumaWeight, kOrangeWeight, kMagentaWeight} * scale,
                                      Sample{kLumaWeight, 0, -2 * kMagentaWeight} * scale,
                                      Sample{kLumaWeight, -kOrangeWeight, kMagentaWeight} * scale};
  const Sample black = -kMeanColor * (weights[0] + weights[1] + weights[2]);
  Sample* sample = transform.get_samples().data();
  for (const Segment segment : transform.get_segments(0)) {
    const uint8_t* pixel = image.colors + (((header.box.top << image.color_level) + segment.y) * image.color_stride) +
                           (((header.box.left << image.color_level) + segment.begin) * image.color_pixel_size);
    for (int x = segment.begin; x < segment.end; ++x, pixel += image.color_pixel_size) {
      Sample value = black;
      for (size_t channel = 0; channel < 3; ++channel)
        value += weights[channel] * static_cast<float>(pixel[image.channel_offsets[channel]]);
      *sample++ = value;
    }
  }
}

void read_depths(const SourceImage& image, const Header& header, Transform& transform) {
  const float scale = 1 / header.get_depth_step();
  Sample* sample = transform.get_samples().data();
  for (const Segment segment : transform.get_segments(header.color_level)) {
    const uint16_t* depths = get_depth_row(image, header.box, segment.y);
    for (int x = segment.begin; x < segment.end; ++x)
      (*sample++)[kDepthComponent] = static_cast<float>(depths[x] - header.mean_depth) * scale;
  }
}

using Integers = int32_t __attribute__((vector_size(sizeof(Sample))));
using Components = std::array<Sample, kComponentCount>;  // Each holds one component of four consecutive pixels.

Integers round_values(Sample values, float minimum, float maximum) {
  values = values > minimum ? values : Sample{} + minimum;
  values = values < maximum ? values : Sample{} + maximum;
  return __builtin_convertvector(values + 0.5F, Integers);
}

// Sets `plane` to the input of `level`. convert_pixels maps Components to four pixels.
template <typename Pixel>
void write_plane(const Header& header, int level, Transform& transform, DecodedPlane<Pixel>& plane,
                 auto convert_pixels) {
  const auto reduce_side = [&](int side) { return ((side << header.color_level) + (1 << level) - 1) >> level; };
  plane.width = reduce_side(header.box.width);
  plane.height = reduce_side(header.box.height);
  const size_t pixel_count = static_cast<size_t>(plane.width) * plane.height;
  plane.pixels.assign(pixel_count + 3, 0);
  const Sample* samples = transform.get_samples().data();
  for (const Segment segment : transform.get_segments(level)) {
    Pixel* pixels = &plane.pixels[(static_cast<size_t>(segment.y) * plane.width) + segment.begin];
    const int length = segment.end - segment.begin;
    // The last vector reads the transform's padding, and writes zeros to pixels that no segment has reached yet.
    for (int x = 0; x < length; x += 4) {
      const Sample* input = samples + x;
      const auto get_component = [&](int index) {
        return Sample{input[0][index], input[1][index], input[2][index], input[3][index]};
      };
      const Integers values =
          convert_pixels(Components{get_component(0), get_component(1), get_component(2), get_component(3)}) &
          (Integers{0, 1, 2, 3} < length - x);
      for (int index = 0; index < 4; ++index) pixels[x + index] = static_cast<Pixel>(values[index]);
    }
    samples += length;
  }
  plane.pixels.resize(pixel_count);
}

}  // namespace

EncodingResult ImageEncoder::encode_image(const SourceImage& image, const Quantization& quantization,
                                          std::span<uint8_t> output, size_t max_shape_size) {
  if (!is_within_limits(image, quantization)) return {CodecStatus::kOutOfRange};
  Header header{.box = find_foreground_box(image),
                .color_level = image.color_level,
                .depth_step_units = static_cast<int>(quantization.depth_step / kStepUnit),
                .color_step_units = static_cast<int>(quantization.color_step / kStepUnit)};
  if (!header.is_within_limits()) return {CodecStatus::kOutOfRange};
  Shape shape(header.box.width, header.box.height);
  header.mean_depth = read_mask(image, header.box, shape.mask);
  RangeEncoder coder(output);
  header.code_fields(coder);
  encode_shape(coder, {get_depth_row(image, header.box, 0), image.width, quantization.break_depth_share}, shape);
  const size_t min_prefix_size = coder.get_required_size();
  if (min_prefix_size > std::min(output.size(), max_shape_size)) return {CodecStatus::kShapeTruncated};

  transform_.set_shape(enlarge_shape(std::move(shape), header.color_level));
  read_colors(image, header, transform_);
  for (int level = 0; level < kLevelCount; ++level) {
    if (level == header.color_level) read_depths(image, header, transform_);
    transform_.analyze_level(level);
  }
  const PlaneSizes plane_sizes =
      bit_planes_.code_coefficients(coder, header.color_level, transform_, quantization.last_plane);
  return {.size = coder.finish_stream(), .min_prefix_size = min_prefix_size, .plane_sizes = plane_sizes};
}

CodecStatus ImageDecoder::decode_image(std::span<const uint8_t> prefix, int reduction, DecodedImage& image,
                                       int max_color_level) {
  RangeDecoder coder(prefix);
  Header header;
  header.code_fields(coder);
  if (coder.is_exhausted()) return CodecStatus::kShapeTruncated;
  if (!header.is_within_limits() || reduction < 0 || reduction > kMaxReduction) return CodecStatus::kOutOfRange;
  Shape shape(header.box.width, header.box.height);
  decode_shape(coder, shape);
  if (coder.is_exhausted()) return CodecStatus::kShapeTruncated;
  transform_.set_shape(enlarge_shape(std::move(shape), header.color_level));
  bit_planes_.code_coefficients(coder, header.color_level, transform_);

  image.box = header.box;
  reduction = std::max(reduction, header.color_level - max_color_level);
  image.depth_reduction = std::max(0, reduction - header.color_level);
  const auto gain = static_cast<float>(1 << reduction);
  const auto depth_gain = static_cast<float>(1 << image.depth_reduction);
  int level = kLevelCount;
  while (level > header.color_level + image.depth_reduction) transform_.synthesize_level(--level);
  write_plane(
      header, level, transform_, image.depths,
      [step = header.get_depth_step() / depth_gain, mean = static_cast<float>(header.mean_depth)](
          const Components& values) { return round_values((values[kDepthComponent] * step) + mean, 1, UINT16_MAX); });
  while (level > reduction) transform_.synthesize_level(--level);
  write_plane(header, level, transform_, image.colors,
              [step = header.get_color_step() / gain](const Components& values) {
                const Sample luma = (values[0] * (kLumaWeight * step)) + kMeanColor;
                const Sample orange = values[1] * (kOrangeWeight * step);
                const Sample magenta = values[2] * (kMagentaWeight * step);
                return round_values(luma + magenta + orange, 0, 255) | round_values(luma - (2 * magenta), 0, 255) << 8 |
                       round_values(luma + magenta - orange, 0, 255) << 16 | ~0xffffff;
              });
  return CodecStatus::kOk;
}

}  // namespace viewcast::wavelet
