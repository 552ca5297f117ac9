#include "sdk/wavelet/image_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>

namespace viewcast::wavelet {
namespace {

using Bytes = std::vector<uint8_t>;

constexpr Quantization kFinestSteps{.depth_step = kMinStep, .color_step = kMinStep};

struct TestImage {
  TestImage(int width, int height, int color_level, const std::function<int(int, int)>& get_depth,
            const std::function<int(int, int, int)>& get_color) {
    for (int index = 0; index < width * height; ++index)
      depths.push_back(static_cast<uint16_t>(get_depth(index % width, index / width)));
    const int row_size = (3 * width) << color_level;
    for (int index = 0; index < row_size * (height << color_level); ++index)
      colors.push_back(static_cast<uint8_t>(get_color(index % row_size / 3, index / row_size, index % 3)));
    source = {width, height, depths.data(), color_level, colors.data(), static_cast<size_t>(row_size)};
  }

  std::vector<uint16_t> depths;
  Bytes colors;
  SourceImage source;
};

// A disc, and a bar that is 500 units in front of it.
TestImage make_smooth_image(int color_level = 0) {
  const auto get_depth = [](int x, int y) {
    const int radius_squared = ((x - 80) * (x - 80)) + ((y - 50) * (y - 50));
    if (radius_squared >= 45 * 45) return 0;
    return std::abs(x - y - 30) < 9 ? 1500 + (y / 2) : 2000 + (radius_squared / 40);
  };
  return {150, 100, color_level, get_depth, [](int x, int y, int channel) {
            return static_cast<int>(128 + (100 * std::sin((0.03 * x) + (0.02 * y) + (2 * channel))));
          }};
}

Bytes encode_bytes(const TestImage& image, const Quantization& quantization, size_t max_size = 1 << 20) {
  Bytes bytes(max_size);
  const EncodingResult result = ImageEncoder().encode_image(image.source, quantization, bytes);
  EXPECT_EQ(result.status, CodecStatus::kOk);
  bytes.resize(result.size);
  return bytes;
}

struct RmsErrors {
  double depth = 0;
  double color = 0;
};

class ImageCodecTest : public testing::Test {
 protected:
  // Compares each decoded pixel with the source's pixel at its top left corner.
  RmsErrors measure_errors(const TestImage& image, std::span<const uint8_t> prefix, int reduction = 0) {
    EXPECT_EQ(decoder_.decode_image(prefix, reduction, decoded_), CodecStatus::kOk);
    const SourceImage& source = image.source;
    const int level = source.color_level;
    RmsErrors sums;
    int pixel_count = 0;
    for (int index = 0; index < std::ssize(decoded_.colors.pixels); ++index) {
      const int column = index % decoded_.colors.width;
      const int row = index / decoded_.colors.width;
      const size_t x = (decoded_.box.left << level) + (column << reduction);
      const size_t y = (decoded_.box.top << level) + (row << reduction);
      const int scale = decoded_.colors.width / decoded_.depths.width;
      const int expected_depth = image.depths.at(((y >> level) * source.width) + (x >> level));
      const int depth = decoded_.depths.pixels.at((row / scale * decoded_.depths.width) + (column / scale));
      if (expected_depth == 0) {
        EXPECT_TRUE(reduction > 0 || (depth == 0 && decoded_.colors.pixels[index] == 0));
        continue;
      }
      ++pixel_count;
      sums.depth += std::pow(depth - expected_depth, 2);
      for (size_t channel = 0; channel < 3; ++channel) {
        const auto value = static_cast<uint8_t>(decoded_.colors.pixels[index] >> (8 * channel));
        sums.color += std::pow(value - image.colors.at((y * source.color_stride) + (3 * x) + channel), 2) / 3;
      }
    }
    const auto foreground_count = std::ssize(image.depths) - std::ranges::count(image.depths, 0);
    EXPECT_TRUE(reduction > 0 || pixel_count == foreground_count << (2 * level));
    return {std::sqrt(sums.depth / std::max(1, pixel_count)), std::sqrt(sums.color / std::max(1, pixel_count))};
  }

  ImageDecoder decoder_;
  DecodedImage decoded_;
};

TEST_F(ImageCodecTest, RandomShapesAndValuesSurviveAtEverySizeAndColorLevel) {
  std::mt19937 random(1);
  const auto draw_value = [&](uint32_t limit) { return static_cast<int>(random() % limit); };
  for (const auto& [width, height] : {std::pair(1, 1), {1, 70}, {70, 1}, {63, 9}, {64, 64}, {65, 3}, {129, 66}}) {
    for (const int foreground_percent : {0, 10, 60, 100}) {
      for (int color_level = 0; color_level <= kMaxColorLevel; ++color_level) {
        const TestImage image(
            width, height, color_level,
            [&](int, int) { return draw_value(100) < foreground_percent ? UINT16_MAX - draw_value(4000) : 0; },
            [&](int, int, int) { return draw_value(256); });
        const RmsErrors errors = measure_errors(image, encode_bytes(image, kFinestSteps));
        EXPECT_LT(std::max(errors.depth, errors.color), 0.2)
            << width << " " << foreground_percent << " " << color_level;
      }
    }
  }
}

TEST_F(ImageCodecTest, EveryPrefixWithTheShapeDecodesAndNoneIsMuchWorseThanAShorterOne) {
  const TestImage image = make_smooth_image();
  Bytes bytes(1200);
  const EncodingResult result = ImageEncoder().encode_image(image.source, kFinestSteps, bytes);
  ASSERT_EQ(result.size, bytes.size());
  ASSERT_LT(result.min_prefix_size, 200U);
  for (size_t size = 0; size < result.min_prefix_size; ++size)
    EXPECT_EQ(decoder_.decode_image(std::span(bytes).first(size), 0, decoded_), CodecStatus::kShapeTruncated);
  double lowest_error = INFINITY;
  for (size_t size = result.min_prefix_size; size <= bytes.size(); ++size) {
    const RmsErrors errors = measure_errors(image, std::span(bytes).first(size));
    const double error = std::sqrt((errors.depth * errors.depth) + (3 * errors.color * errors.color));
    // The few coefficients of the coarsest bands are far from orthogonal.
    EXPECT_LT(error, (size < result.min_prefix_size + 16 ? 1.3 : 1.1) * lowest_error) << size;
    lowest_error = std::min(lowest_error, error);
  }
  EXPECT_LT(lowest_error, 3);
}

TEST_F(ImageCodecTest, ASizeLimitGivesTheSameImageAsTruncation) {
  const TestImage image = make_smooth_image(1);
  const Bytes bytes = encode_bytes(image, kFinestSteps);
  for (size_t size = 300; size < 1300; size += 37) {
    EXPECT_EQ(measure_errors(image, encode_bytes(image, kFinestSteps, size)).color,
              measure_errors(image, std::span(bytes).first(size)).color);
  }
}

TEST_F(ImageCodecTest, AStreamThatEndsWithAPlaneIsThatPrefixOfTheWholeStream) {
  const TestImage image = make_smooth_image();
  Bytes bytes(1 << 16);
  const EncodingResult result = ImageEncoder().encode_image(image.source, {}, bytes);
  for (int plane = 0; plane < 4; ++plane) {
    const Bytes prefix = encode_bytes(image, {.last_plane = plane});
    ASSERT_EQ(prefix.size(), result.plane_sizes.at(plane));
    EXPECT_GT(prefix.size(), result.plane_sizes.at(plane + 1));
    EXPECT_EQ(measure_errors(image, prefix).color, measure_errors(image, std::span(bytes).first(prefix.size())).color);
  }
}

TEST_F(ImageCodecTest, AReducedImageKeepsTheValuesAndDoesNotBlendSurfaces) {
  for (const int color_level : {0, 1}) {
    const TestImage image = make_smooth_image(color_level);
    const RmsErrors errors = measure_errors(image, encode_bytes(image, {}), 1);
    EXPECT_EQ(decoded_.depths.width, color_level == 0 ? (decoded_.box.width + 1) / 2 : decoded_.box.width);
    EXPECT_EQ(decoded_.colors.width, decoded_.depths.width);
    EXPECT_LT(std::max(errors.depth, errors.color), 2);
  }
}

TEST_F(ImageCodecTest, AStillRegionKeepsItsPixelsWhenTheOutlineMovesElsewhere) {
  std::vector<std::vector<uint32_t>> rows;
  for (const int left : {1, 6}) {
    const TestImage image(
        128, 256, 0, [&](int x, int y) { return x >= (y == 0 ? left : 12) ? 2000 : 0; },
        [](int x, int y, int) { return (x * x + y * y * 3) % 200; });
    measure_errors(image, encode_bytes(image, {.color_step = 30}));
    rows.emplace_back(decoded_.colors.pixels.end() - 100, decoded_.colors.pixels.end());
  }
  EXPECT_EQ(rows[0], rows[1]);
}

TEST_F(ImageCodecTest, RefusesInputBeyondItsLimits) {
  TestImage image = make_smooth_image();
  Bytes bytes(30);
  ImageEncoder encoder;
  EXPECT_EQ(encoder.encode_image(image.source, {}, bytes).status, CodecStatus::kShapeTruncated);
  EXPECT_EQ(encoder.encode_image(image.source, {.depth_step = NAN}, bytes).status, CodecStatus::kOutOfRange);
  image.source.color_level = kMaxColorLevel + 1;
  EXPECT_EQ(encoder.encode_image(image.source, {}, bytes).status, CodecStatus::kOutOfRange);
  EXPECT_EQ(decoder_.decode_image(Bytes(100, 0xfe), 0, decoded_), CodecStatus::kOutOfRange);
}

}  // namespace
}  // namespace viewcast::wavelet
