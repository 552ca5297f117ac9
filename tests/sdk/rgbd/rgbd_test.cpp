#include "viewcast/rgbd.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>

#include "core/base/bytes.h"
#include "core/base/random.h"

namespace viewcast::rgbd {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Pixel (x, y) at depth d is the point (x d, -y d, -d).
constexpr viewcast_rgbd_camera kCamera{.pose = {.orientation = {0, 0, 0, 1}}, .focal_length_pixels = {1, 1}};

struct Image {
  uint32_t width;
  uint32_t height;
  std::vector<uint16_t> depths = std::vector<uint16_t>(size_t{width} * height);
  ByteVector colors = ByteVector(3 * depths.size());

  [[nodiscard]] viewcast_rgbd_image get_view() const { return {width, height, depths.data(), colors.data()}; }
};

// A noisy slope with holes and outliers.
Image make_noisy_image(uint32_t width, uint32_t height) {
  Image image{width, height};
  Random random(width);
  for (size_t index = 0; index < image.depths.size(); ++index) {
    const double kind = random.draw_uniform(0, 1);
    const double depth = kind < 0.1 ? random.draw_uniform(1, 65'535)
                                    : 2000 + random.draw_uniform(0, 20) + static_cast<double>(index % width);
    image.depths[index] = kind > 0.8 || index % width < width / 5 ? 0 : static_cast<uint16_t>(depth);
  }
  return image;
}

// Inverts kCamera.
std::vector<uint16_t> get_depths(const viewcast_rgbd_point_cloud& cloud, const Image& image) {
  std::vector<uint16_t> depths(image.depths.size());
  for (const float* point = cloud.positions; point != cloud.positions + (3 * cloud.point_count); point += 3) {
    depths.at((std::lround(point[1] / point[2]) * image.width) + std::lround(-point[0] / point[2])) =
        std::lround(-1000 * point[2]);
  }
  return depths;
}

ByteVector join_layers(const viewcast_rgbd_layers& layers) {
  ByteVector bytes;
  for (size_t index = 0; index < layers.layer_count; ++index) {
    const auto* payload = static_cast<const uint8_t*>(layers.payloads[index]);
    bytes.insert(bytes.end(), payload, payload + layers.payload_sizes[index]);
  }
  return bytes;
}

void expect_error(const std::function<void()>& call, const char* message) {
  EXPECT_THAT(call, ThrowsMessage<std::invalid_argument>(HasSubstr(message)));
}

TEST(RgbdTest, EachLayerMeetsItsTargetSizeByTheThirdFrameWithinTheStatedDepthError) {
  Image image{320, 240};
  Random random(1);
  const auto encode_new_image = [&](Encoder& encoder) {
    for (uint16_t& depth : image.depths) depth = static_cast<uint16_t>(random.draw_uniform(2000, 2060));
    for (uint8_t& color : image.colors) color = static_cast<uint8_t>(random.draw_uniform(100, 140));
    return encoder.encode_image(kCamera, image.get_view());
  };
  Encoder encoder;
  const viewcast_rgbd_layers finest = encode_new_image(encoder);
  EXPECT_FLOAT_EQ(encoder.get_depth_error_meters(), 0.001F);
  for (const std::vector<double>& shares : {std::vector{0.9, 0.6, 0.3}, {0.4, 0.8, 0.7}, {0.7}, {1, 1, 1}}) {
    std::vector<size_t> sizes(shares.size());
    for (size_t layer = 0; layer < sizes.size(); ++layer)
      sizes[layer] = static_cast<size_t>(shares[layer] * static_cast<double>(finest.payload_sizes[layer]));
    encoder.set_target_sizes(sizes);
    viewcast_rgbd_layers layers{};
    for (int count = 0; count < 3; ++count) layers = encode_new_image(encoder);
    ASSERT_EQ(layers.layer_count, sizes.size());
    for (size_t layer = 0; layer < sizes.size(); ++layer) {
      EXPECT_NEAR(static_cast<double>(layers.payload_sizes[layer]) / static_cast<double>(sizes[layer]), 1, 0.1)
          << shares[layer];
    }
    const std::vector<uint16_t> depths = get_depths(Decoder().decode_layers(layers), image);
    int max_error_mm = 0;
    for (size_t index = 0; index < depths.size(); ++index) {
      if (sizes.size() == 3 || depths[index] != 0)
        max_error_mm = std::max(max_error_mm, std::abs(depths[index] - image.depths[index]));
    }
    EXPECT_LE(max_error_mm, std::lround(1000 * encoder.get_depth_error_meters()));
  }
  expect_error([&] { encoder.set_target_sizes({1, 1, 1, 1}); }, "layer_count = 4");
}

TEST(RgbdTest, ACorruptJpegOrADepthUnitOfZeroIsAnError) {
  Image image = make_noisy_image(64, 64);
  Random random(1);
  for (uint8_t& color : image.colors) color = static_cast<uint8_t>(random.draw_uniform(0, 255));
  Encoder encoder({.layer_count = 1});
  viewcast_rgbd_layers layers = encoder.encode_image(kCamera, image.get_view());
  ByteVector bytes = join_layers(layers);
  layers.payloads[0] = bytes.data();
  std::fill(bytes.end() - 200, bytes.end(), 0xFF);
  expect_error([&] { Decoder().decode_layers(layers); }, "Corrupt JPEG data");
  bytes[6] = bytes[7] = 0;
  expect_error([&] { Decoder().decode_layers(layers); }, "depth unit of 0");
}

TEST(RgbdTest, KeepsTheLargestDepthOfAUnitThatIsNoWholeMicrometer) {
  const Image image{.width = 1, .height = 1, .depths = {UINT16_MAX}};
  viewcast_rgbd_image view = image.get_view();
  view.depth_unit_meters = 1.0F / 3000;
  Encoder encoder({.depth_step_meters = view.depth_unit_meters});
  Decoder decoder;
  const viewcast_rgbd_point_cloud cloud = decoder.decode_layers(encoder.encode_image(kCamera, view));
  ASSERT_EQ(cloud.point_count, 1);
  EXPECT_NEAR(cloud.positions[2], -21.845, 0.001);
}

TEST(RgbdTest, EveryPrefixHoldsExactlyTheDepthsOnItsLattice) {
  Decoder decoder;
  for (const Image& image :
       {make_noisy_image(1, 1), make_noisy_image(3, 50), make_noisy_image(61, 43), make_noisy_image(64, 2)}) {
    for (uint32_t layer_count = 1; layer_count <= 4; ++layer_count) {
      Encoder encoder({.layer_count = layer_count, .depth_step_meters = 0.001F});
      viewcast_rgbd_layers layers = encoder.encode_image(kCamera, image.get_view());
      ASSERT_EQ(layers.layer_count, layer_count);
      for (size_t step = 1; layers.layer_count > 0; step *= 2, --layers.layer_count) {
        std::vector<uint16_t> expected = image.depths;
        for (size_t index = 0; index < expected.size(); ++index) {
          if (index % image.width % step != 0 || index / image.width % step != 0) expected[index] = 0;
        }
        ASSERT_EQ(get_depths(decoder.decode_layers(layers), image), expected) << layer_count << " " << step;
      }
    }
  }
}

TEST(RgbdTest, DepthsAreRoundedToTheStepAndLimited) {
  const Image image{4, 1, {1003, 1007, 3000, 3001}};
  Encoder encoder({.depth_step_meters = 0.01F, .max_depth_meters = 3});
  EXPECT_THAT(get_depths(Decoder().decode_layers(encoder.encode_image(kCamera, image.get_view())), image),
              testing::ElementsAre(1000, 1010, 3000, 0));
}

TEST(RgbdTest, TheExtremeDepthsSurvive) {
  const Image image{2, 1, {1, UINT16_MAX}};
  Encoder encoder({.depth_step_meters = 0.001F});
  EXPECT_EQ(get_depths(Decoder().decode_layers(encoder.encode_image(kCamera, image.get_view())), image), image.depths);
}

TEST(RgbdTest, AnEmptyImageIsASmallPayloadWithoutPoints) {
  Encoder encoder;
  const viewcast_rgbd_layers layers = encoder.encode_image(kCamera, Image{640, 576}.get_view());
  EXPECT_LT(join_layers(layers).size(), 700);
  EXPECT_EQ(Decoder().decode_layers(layers).point_count, 0);
}

TEST(RgbdTest, PaddedBgraRowsGiveTheForegroundsColourUpToItsEdge) {
  constexpr size_t kRowLength = 40;
  std::vector<uint16_t> depths(kRowLength * 30);
  std::vector<uint32_t> colors(depths.size(), 0x00FF00);
  for (size_t index = 0; index < depths.size(); ++index) {
    const size_t row = index / kRowLength;
    if (std::hypot(static_cast<double>(index % kRowLength) - 18, static_cast<double>(row) - 15) > 9) continue;
    depths[index] = 1000;
    colors[index] = 0xC8321E;
  }
  Encoder encoder;
  Decoder decoder;
  const viewcast_rgbd_point_cloud cloud = decoder.decode_layers(
      encoder.encode_image(kCamera, {30, 30, depths.data(), reinterpret_cast<uint8_t*>(colors.data()),
                                     VIEWCAST_RGBD_COLOR_BGRA, 0, 2 * kRowLength, 4 * kRowLength}));
  ASSERT_EQ(cloud.point_count, 253);
  for (size_t index = 0; index < 3 * cloud.point_count; ++index) {
    ASSERT_NEAR(cloud.colors[index], (std::array{0xC8, 0x32, 0x1E}[index % 3]), 4) << index;
  }
}

TEST(RgbdTest, EachLayerLowersTheColourError) {
  Image image{64, 64, std::vector<uint16_t>(64 * 64, 1000)};
  Random random(1);
  for (size_t pixel = 0; pixel < image.depths.size(); ++pixel) {
    std::fill_n(&image.colors[3 * pixel], 3, static_cast<uint8_t>(random.draw_uniform(0, 255)));
  }
  Encoder encoder;
  Decoder decoder;
  viewcast_rgbd_layers layers = encoder.encode_image(kCamera, image.get_view());
  double previous_error = 255;
  for (layers.layer_count = 1; layers.layer_count <= 3; ++layers.layer_count) {
    const viewcast_rgbd_point_cloud cloud = decoder.decode_layers(layers);
    double error = 0;
    for (size_t offset = 0; offset < 3 * cloud.point_count; offset += 3) {
      const int64_t pixel = std::lround(cloud.positions[offset] - (64 * cloud.positions[offset + 1]));
      error += std::abs(cloud.colors[offset] - image.colors[3 * pixel]) / static_cast<double>(cloud.point_count);
    }
    EXPECT_LT(error, previous_error);
    previous_error = error;
  }
  EXPECT_LT(previous_error, 12);
}

// With coefficients like those of an Azure Kinect, which move a corner by about 100 pixels.
TEST(RgbdTest, PointsProjectBackToTheirPixelsThroughTheLens) {
  const viewcast_rgbd_camera camera{
      {{0, 0, 0, 1}}, {504, 505}, {333, 349}, {0.55F, -0.02F, 0.002F, -0.004F, -0.003F, 0.89F, 0.086F, -0.014F}};
  const Image image{640, 576, std::vector<uint16_t>(640 * 576, 2000)};
  Encoder encoder;
  Decoder decoder;
  const viewcast_rgbd_point_cloud cloud = decoder.decode_layers(encoder.encode_image(camera, image.get_view()));
  ASSERT_EQ(cloud.point_count, image.depths.size());
  const auto [k1, k2, p1, p2, k3, k4, k5, k6] = camera.distortion;
  for (size_t index = 0; index < cloud.point_count; index += 37) {
    const double x = cloud.positions[3 * index] / 2;
    const double y = -cloud.positions[(3 * index) + 1] / 2;
    const double r2 = (x * x) + (y * y);
    const double radial =
        (1 + k1 * r2 + k2 * r2 * r2 + k3 * r2 * r2 * r2) / (1 + k4 * r2 + k5 * r2 * r2 + k6 * r2 * r2 * r2);
    const size_t row = index / 640;
    ASSERT_NEAR(333 + (504 * (x * radial + 2 * p1 * x * y + p2 * (r2 + 2 * x * x))), index % 640, 0.1);
    ASSERT_NEAR(349 + (505 * (y * radial + p1 * (r2 + 2 * y * y) + 2 * p2 * x * y)), row, 0.1);
  }
}

TEST(RgbdTest, PixelsBeyondTheLensModelHaveNoPoint) {
  // r (1 - r^2) has a maximum of 0.385.
  const viewcast_rgbd_camera camera{{{0, 0, 0, 1}}, {100, 1000}, {0, 0}, {-1}};
  Encoder encoder;
  const Image image{200, 1, std::vector<uint16_t>(200, 1000)};
  EXPECT_EQ(Decoder().decode_layers(encoder.encode_image(camera, image.get_view())).point_count, 32);
}

TEST(RgbdTest, ConcatenatedLayersWithPaddingAreOnePayload) {
  const Image image = make_noisy_image(20, 20);
  ByteVector bytes = join_layers(Encoder({.depth_step_meters = 0.001F}).encode_image(kCamera, image.get_view()));
  bytes.resize(bytes.size() + 9, 7);
  EXPECT_EQ(get_depths(Decoder().decode_layers({{bytes.data()}, {bytes.size()}, 1}), image), image.depths);
}

TEST(RgbdTest, TheDecoderNamesTheDamage) {
  Encoder encoder;
  viewcast_rgbd_layers layers = encoder.encode_image(kCamera, make_noisy_image(20, 20).get_view());
  const std::tuple<size_t, uint8_t, const char*> offsets_values_and_messages[] = {
      {0, 'X', "VCDC"},        {4, 3, "version 3"},           {8, 0, "0 by 20 pixels"},
      {8, 99, "does not fit"}, {15, 1, "truncated"},          {47, 0, "unit quaternion"},
      {96, 5, "5 layers"},     {100, 0, "not a zlib stream"}, {100 + join_layers(layers)[12], 0, "Not a JPEG"}};
  for (const auto& [offset, value, message] : offsets_values_and_messages) {
    ByteVector bytes = join_layers(layers);
    bytes[offset] = value;
    expect_error([&] { Decoder().decode_layers({{bytes.data()}, {bytes.size()}, 1}); }, message);
  }
  std::swap(layers.payloads[1], layers.payloads[2]);
  std::swap(layers.payload_sizes[1], layers.payload_sizes[2]);
  expect_error([&] { Decoder().decode_layers(layers); }, "layer 1 is out of order");
  expect_error([&] { Decoder().decode_layers({}); }, "layer_count = 0");
}

TEST(RgbdTest, TheEncoderNamesTheInvalidField) {
  const Image image{2, 2};
  viewcast_rgbd_image view = image.get_view();
  expect_error([] { Encoder({.layer_count = 5}); }, "layer_count = 5");
  expect_error([] { Encoder({.depth_step_meters = 2}); }, "depth_step_meters = 2");
  expect_error([&] { Encoder().encode_image({.pose = kCamera.pose}, view); }, "focal_length_pixels = [0, 0]");
  view.depth_stride = 2;
  expect_error([&] { Encoder().encode_image(kCamera, view); }, "depth_stride = 2");
  view.width = view.height = 4096;
  expect_error([&] { Encoder().encode_image(kCamera, view); }, "4096 by 4096");
}

}  // namespace
}  // namespace viewcast::rgbd
