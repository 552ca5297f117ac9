#include "viewcast/rgbd.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <numbers>
#include <thread>

#include "core/base/bytes.h"
#include "core/base/random.h"
#include "platform/files/read_file.h"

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

// A textured ball in the middle, whose colours have `scale` times the resolution.
Image make_ball_image(uint32_t side, uint32_t scale = 1) {
  Image image{side, side};
  Random random(side);
  for (uint32_t y = 0; y < side; ++y) {
    for (uint32_t x = 0; x < side; ++x) {
      const double radius = std::hypot(x - (side / 2.0), y - (side / 2.0)) / (0.4 * side);
      if (radius < 1) image.depths[(y * side) + x] = static_cast<uint16_t>(1800 + (300 * radius * radius));
    }
  }
  image.colors.resize(image.colors.size() * scale * scale);
  for (uint8_t& color : image.colors) color = static_cast<uint8_t>(random.draw_uniform(60, 200));
  return image;
}

constexpr viewcast_rgbd_camera kBallCamera{{{0, 0, 0, 1}}, {500, 500}, {20, 30}};

// Compares the points of a prefix with the surface of make_ball_image.
double measure_ball_error_mm(const viewcast_rgbd_point_cloud& cloud, double side) {
  double error_sum = 0;
  for (const float* point = cloud.positions; point != cloud.positions + (3 * cloud.point_count); point += 3) {
    const double radius =
        std::hypot(20 - (500 * point[0] / point[2]) - (side / 2), 30 + (500 * point[1] / point[2]) - (side / 2)) /
        (0.4 * side);
    error_sum += std::abs((1000 * point[2]) + 1800 + (300 * radius * radius));
  }
  return error_sum / static_cast<double>(cloud.point_count);
}

TEST(RgbdTest, EachLayerHasExactlyItsTargetSizeFromTheFirstFrame) {
  const Image image = make_ball_image(200);
  Encoder encoder;
  for (const std::vector<size_t>& sizes :
       {std::vector<size_t>{450, 3000, 7000}, {400, 14, 9000}, {401}, {150, 5000}, {450, 3000, 7000}}) {
    encoder.set_target_sizes(sizes);
    const viewcast_rgbd_layers layers = encoder.encode_image(kBallCamera, image.get_view());
    EXPECT_THAT(std::span(layers.payload_sizes, layers.layer_count), testing::ElementsAreArray(sizes));
    EXPECT_GT(Decoder().decode_layers(layers).point_count, 50);
  }
  expect_error([&] { encoder.set_target_sizes({1, 1, 1, 1}); }, "layer_count = 4");
}

TEST(RgbdTest, ALargeTargetSizeLeavesTheUpperLayersTheirShare) {
  const Image image = make_ball_image(100);
  Encoder encoder;
  const ByteVector expected = join_layers(encoder.encode_image(kBallCamera, image.get_view()));
  encoder.set_target_sizes({1 << 20, 1 << 20, SIZE_MAX});
  EXPECT_EQ(join_layers(encoder.encode_image(kBallCamera, image.get_view())), expected);
  EXPECT_THAT(encoder.get_layer_utilities(), testing::ElementsAre(testing::Lt(0.7), testing::Gt(0.7), 1));
}

TEST(RgbdTest, OnlyTheDefaultQualityFallsForALargeForeground) {
  for (const auto& [side, is_coarser] : {std::pair(100, false), {600, true}}) {
    const Image image = make_ball_image(side);
    const auto measure_size = [&](uint32_t quality) {
      return join_layers(Encoder({.color_quality = quality}).encode_image(kBallCamera, image.get_view())).size();
    };
    EXPECT_EQ(measure_size(0) < measure_size(70), is_coarser);
  }
}

TEST(RgbdTest, AShapeThatExceedsLayer0LowersTheResolutionUntilTheTargetSizeRises) {
  const Image image = make_ball_image(201, 2);
  Encoder encoder({.layer_count = 2});
  Decoder decoder;
  const auto decode_frame = [&] {
    return decoder.decode_layers(encoder.encode_studio_image(kBallCamera, image.get_view(), 2));
  };
  const size_t point_count = decode_frame().point_count;
  encoder.set_target_sizes({140, 0});
  const viewcast_rgbd_point_cloud cloud = decode_frame();
  EXPECT_LT(cloud.point_count, point_count / 3);
  EXPECT_LT(measure_ball_error_mm(cloud, 201), 2);
  encoder.set_target_sizes({2000, 0});
  for (int count = 0; count < 6; ++count) decode_frame();
  EXPECT_EQ(decode_frame().point_count, point_count);
}

TEST(RgbdTest, ATargetSizeBelowTheHeadersStillGivesValidLayers) {
  for (const Image& image : {make_noisy_image(1, 1), make_noisy_image(3, 500), make_noisy_image(640, 480)}) {
    Encoder encoder;
    encoder.set_target_sizes({1, 1, 1});
    const viewcast_rgbd_layers layers = encoder.encode_image(kCamera, image.get_view());
    EXPECT_LT(join_layers(layers).size(), 150);
    EXPECT_LE(Decoder().decode_layers(layers).point_count, 70);
  }
}

TEST(RgbdTest, EachPrefixIsNearerToTheSurfaceAndLayer0HasHalfTheResolution) {
  const Image image = make_ball_image(101);
  const size_t point_count = image.depths.size() - std::ranges::count(image.depths, 0);
  Encoder encoder;
  Decoder decoder;
  viewcast_rgbd_layers layers = encoder.encode_image(kBallCamera, image.get_view());
  double previous_error_mm = 8;
  for (layers.layer_count = 1; layers.layer_count <= 3; ++layers.layer_count) {
    const viewcast_rgbd_point_cloud cloud = decoder.decode_layers(layers);
    EXPECT_NEAR(cloud.point_count, layers.layer_count == 1 ? point_count / 4 : point_count, 10);
    EXPECT_NEAR(cloud.point_spacing_meters, layers.layer_count == 1 ? 0.0078 : 0.0039, 1e-4);
    const double error_mm = measure_ball_error_mm(cloud, 101);
    EXPECT_LT(error_mm, std::exchange(previous_error_mm, error_mm));
  }
  EXPECT_LT(previous_error_mm, 1);
}

TEST(RgbdTest, TheDepthErrorIsTheLargestOfTheLastFrame) {
  const Image image = make_noisy_image(60, 40);
  Encoder encoder({.depth_step_meters = 0.01F});
  EXPECT_EQ(encoder.get_depth_error_meters(), 0);
  const auto depths = get_depths(Decoder().decode_layers(encoder.encode_image(kCamera, image.get_view())), image);
  int max_error_mm = 0;
  for (size_t index = 0; index < depths.size(); ++index)
    max_error_mm = std::max(max_error_mm, std::abs(depths[index] - image.depths[index]));
  EXPECT_GT(max_error_mm, 2);
  EXPECT_EQ(std::lround(1000 * encoder.get_depth_error_meters()), max_error_mm);
}

TEST(RgbdTest, ADecodedImageKeepsTheColoursHigherResolution) {
  for (const uint32_t scale : {1, 2, 4}) {
    const Image image = make_ball_image(30, scale);
    Encoder encoder({.color_quality = 100});
    Decoder decoder;
    const auto [camera, decoded, color_scale] =
        decoder.decode_image(encoder.encode_studio_image(kBallCamera, image.get_view(), scale));
    ASSERT_EQ(color_scale, scale);
    const auto left = static_cast<size_t>(20 - camera.principal_point_pixels[0]);
    const auto top = static_cast<size_t>(30 - camera.principal_point_pixels[1]);
    for (size_t y = 0; y < size_t{decoded.height} * scale; ++y) {
      for (size_t x = 0; x < size_t{decoded.width} * scale; ++x) {
        const uint8_t* color = decoded.colors + (4 * ((y * decoded.width * scale) + x));
        const bool is_foreground = image.depths.at(((top + (y / scale)) * 30) + left + (x / scale)) != 0;
        ASSERT_EQ(color[3], is_foreground ? 255 : 0);
        const size_t pixel = (((top * scale) + y) * 30 * scale) + (left * scale) + x;
        ASSERT_NEAR(color[1], is_foreground ? image.colors[(3 * pixel) + 1] : 0, 1);
      }
    }
  }
}

TEST(RgbdTest, AForegroundWithTooManyColourPixelsGetsALowerColourScale) {
  Image image{600, 500};
  image.depths.front() = image.depths.back() = 1000;
  image.colors.resize(16 * image.colors.size());
  Encoder encoder;
  EXPECT_EQ(Decoder().decode_image(encoder.encode_studio_image(kCamera, image.get_view(), 4)).color_scale, 2);
}

TEST(RgbdTest, TheStagePlacesOnlyPosesThatAreRelativeToTheStudio) {
  const Image image{1, 1, {2000}};
  viewcast_rgbd_camera camera = kBallCamera;
  camera.pose.position[0] = 1;
  camera.principal_point_pixels[0] = camera.principal_point_pixels[1] = 0;
  Encoder encoder;
  Decoder decoder;
  decoder.set_stage(std::array{10.0F, 1.0F, 0.0F}.data(), std::numbers::pi_v<float> / 2);
  const auto expect_point = [&](const viewcast_rgbd_layers& layers, std::array<float, 3> expected) {
    EXPECT_THAT(std::span(decoder.decode_layers(layers).positions, 3),
                testing::Pointwise(testing::FloatNear(1e-4F), expected));
  };
  expect_point(encoder.encode_studio_image(camera, image.get_view()), {8, 1, -1});
  expect_point(encoder.encode_image(camera, image.get_view()), {1, 0, -2});
  expect_error([&] { decoder.set_stage(camera.pose.position, NAN); }, "yaw_radians = nan");
}

TEST(RgbdTest, DecodersOnSeveralThreadsAgree) {
  const Image image = make_noisy_image(80, 60);
  Encoder encoder({.color_quality = 100});
  const viewcast_rgbd_layers layers = encoder.encode_image(kCamera, image.get_view());
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] { EXPECT_EQ(get_depths(Decoder().decode_layers(layers), image), image.depths); });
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

TEST(RgbdTest, TheFinestStepKeepsEveryDepthWithAnyLayerCount) {
  Decoder decoder;
  for (const Image& image :
       {make_noisy_image(1, 1), make_noisy_image(3, 50), make_noisy_image(61, 43), make_noisy_image(64, 2)}) {
    for (uint32_t layer_count = 1; layer_count <= 4; ++layer_count) {
      Encoder encoder({.layer_count = layer_count, .color_quality = 100});
      const viewcast_rgbd_layers layers = encoder.encode_image(kCamera, image.get_view());
      ASSERT_EQ(layers.layer_count, layer_count);
      ASSERT_EQ(get_depths(decoder.decode_layers(layers), image), image.depths) << layer_count;
    }
  }
}

TEST(RgbdTest, DepthsBeyondTheLimitAreBackground) {
  const Image image{4, 1, {1003, 1007, 3000, 3001}};
  Encoder encoder({.color_quality = 100, .max_depth_meters = 3});
  EXPECT_THAT(get_depths(Decoder().decode_layers(encoder.encode_image(kCamera, image.get_view())), image),
              testing::ElementsAre(1003, 1007, 3000, 0));
}

TEST(RgbdTest, TheExtremeDepthsSurvive) {
  const Image image{2, 1, {1, UINT16_MAX}};
  Encoder encoder({.color_quality = 100});
  EXPECT_EQ(get_depths(Decoder().decode_layers(encoder.encode_image(kCamera, image.get_view())), image), image.depths);
}

TEST(RgbdTest, AnEmptyImageIsASmallPayloadWithoutPoints) {
  Encoder encoder;
  const viewcast_rgbd_layers layers = encoder.encode_image(kCamera, Image{640, 576}.get_view());
  EXPECT_LT(join_layers(layers).size(), 120);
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
  EXPECT_LT(previous_error, 2);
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
  ByteVector bytes = join_layers(Encoder({.color_quality = 100}).encode_image(kCamera, image.get_view()));
  bytes.resize(bytes.size() + 9, 7);
  EXPECT_EQ(get_depths(Decoder().decode_layers({{bytes.data()}, {bytes.size()}, 1}), image), image.depths);
}

using Damage = std::tuple<size_t, uint8_t, const char*>;  // An offset, its new value and the expected message.

void expect_errors(const ByteVector& payload, std::initializer_list<Damage> damages) {
  for (const auto& [offset, value, message] : damages) {
    ByteVector bytes = payload;
    bytes.at(offset) = value;
    expect_error([&] { Decoder().decode_layers({{bytes.data()}, {bytes.size()}, 1}); }, message);
  }
}

// The encoder of version 2 wrote the sample.
TEST(RgbdTest, Version2DecodesAndNamesItsDamage) {
  const std::string text = read_file(VIEWCAST_SOURCE_DIRECTORY "/fuzz/samples/rgbd/three_layers.bin", 1 << 20);
  ByteVector bytes(text.begin(), text.end());
  const size_t base_size = text.find("VCDL");
  const size_t jpeg_offset = text.find("\xff\xd8\xff");
  EXPECT_GT(Decoder().decode_layers({{bytes.data()}, {bytes.size()}, 1}).point_count,
            10 * Decoder().decode_layers({{bytes.data()}, {base_size}, 1}).point_count);
  expect_errors(bytes, {{8, 0, "0 by "},
                        {8, 199, "does not fit"},
                        {15, 1, "truncated"},
                        {47, 0, "unit quaternion"},
                        {96, 5, "5 layers"},
                        {100, 0, "not a zlib stream"},
                        {jpeg_offset, 0, "Not a JPEG"},
                        {base_size + 4, 0, "layer 1 is out of order"}});
  std::fill_n(&bytes[base_size - 20], 20, 0xFF);
  expect_error([&] { Decoder().decode_layers({{bytes.data()}, {base_size}, 1}); }, "Corrupt JPEG data");
  bytes[6] = 0;
  expect_errors(bytes, {{7, 0, "depth unit of 0"}});
}

// Recordings hold this format. The sample is a slope of 40 by 30 pixels with a step and a hole, at a colour scale of 2.
TEST(RgbdTest, AStoredPayloadOfVersion3KeepsItsMeaning) {
  const std::string bytes = read_file(VIEWCAST_SOURCE_DIRECTORY "/fuzz/samples/rgbd/version_3.bin", 1 << 20);
  Decoder decoder;
  const auto [camera, image, color_scale] = decoder.decode_image({{bytes.data()}, {bytes.size()}, 1});
  EXPECT_THAT(camera.pose.position, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(camera.distortion[0], 0.25F);
  ASSERT_EQ(std::tuple(image.width, image.height, color_scale), std::tuple(40, 30, 2));
  for (size_t y = 0; y < 30; ++y) {
    for (size_t x = 0; x < 40; ++x) {
      const bool is_hole = x / 5 == 2 && y / 5 == 2;
      const size_t depth = (x < 25 ? 2000 : 2500) + (3 * x) + (y * y / 4);
      ASSERT_NEAR(static_cast<const uint16_t*>(image.depths)[(40 * y) + x], is_hole ? 0 : depth, 4);
      ASSERT_NEAR(image.colors[4 * ((160 * y) + (2 * x))], is_hole ? 0 : 6 * x, 8);
    }
  }
}

TEST(RgbdTest, TheDecoderNamesTheDamage) {
  Encoder encoder({.color_quality = 100});
  viewcast_rgbd_layers layers = encoder.encode_image(kCamera, make_noisy_image(20, 20).get_view());
  const ByteVector bytes = join_layers(layers);
  expect_errors(bytes, {{0, 'X', "VCDC"},
                        {4, 4, "version 4, expected 1 to 3"},
                        {6, 4, "unknown flag"},
                        {10, 0xFF, "depth unit"},
                        {11, 1, "layer 0 is corrupt"},
                        {63, 1, "truncated"},
                        {70, ~bytes[70], "layer 0 is corrupt"},
                        {bytes.size() - 9, ~bytes[bytes.size() - 9], "upper layer is corrupt"},
                        {bytes.size() - layers.payload_sizes[2] + 4, 4, "reduction exceeds"}});
  for (size_t size = 0; size < layers.payload_sizes[0]; ++size)
    EXPECT_THROW(Decoder().decode_layers({{bytes.data()}, {size}, 1}), std::invalid_argument) << size;
  std::swap(layers.payloads[1], layers.payloads[2]);
  std::swap(layers.payload_sizes[1], layers.payload_sizes[2]);
  expect_error([&] { Decoder().decode_layers(layers); }, "out of order");
  expect_error([&] { Decoder().decode_layers({}); }, "layer_count = 0");
}

TEST(RgbdTest, TheEncoderNamesTheInvalidField) {
  const Image image{2, 2};
  viewcast_rgbd_image view = image.get_view();
  expect_error([] { Encoder({.layer_count = 5}); }, "layer_count = 5");
  expect_error([] { Encoder({.depth_step_meters = 2}); }, "depth_step_meters = 2");
  expect_error([&] { Encoder().encode_image({.pose = kCamera.pose}, view); }, "focal_length_pixels = [0, 0]");
  expect_error([&] { Encoder().encode_studio_image(kCamera, view, 3); }, "color_scale = 3");
  expect_error([&] { Encoder().encode_image(kCamera, Image{8192, 1}.get_view()); }, "at most 8191 a side");
  view.depth_stride = 2;
  expect_error([&] { Encoder().encode_image(kCamera, view); }, "depth_stride = 2");
  view.width = view.height = 4096;
  expect_error([&] { Encoder().encode_image(kCamera, view); }, "4096 by 4096");
}

}  // namespace
}  // namespace viewcast::rgbd
