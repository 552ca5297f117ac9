#include "tools/recording/point_renderer.h"

#include <gtest/gtest.h>

#include "sdk/rgbd/payload_format.h"

namespace viewcast::recording {
namespace {

constexpr int kImageSize = 16;
constexpr int kPictureSize = 200;

// Counts the gaps in the middle row of a white surface that a camera at the origin sees from 2 m, and the eye from the
// side. Each of the camera's columns is step_millimeters deeper than the one to its right.
int count_gaps(int step_millimeters) {
  std::vector<uint16_t> depths(size_t{kImageSize} * kImageSize);
  for (size_t pixel = 0; pixel < depths.size(); ++pixel)
    depths[pixel] = static_cast<uint16_t>(2000 + (step_millimeters * (7 - static_cast<int>(pixel % kImageSize))));
  const std::vector<uint8_t> colors(4 * depths.size(), 255);
  const viewcast_rgbd_image image{.width = kImageSize,
                                  .height = kImageSize,
                                  .depths = depths.data(),
                                  .colors = colors.data(),
                                  .color_format = VIEWCAST_RGBD_COLOR_RGBA,
                                  .depth_unit_meters = 0.001F};
  const rgbd::Calibration calibration{.focal_length_pixels = {200, 200}, .principal_point_pixels = {8, 8}};
  const std::array clouds{make_camera_cloud({.image = image, .color_scale = 1}, calibration)};
  const std::string picture = PointRenderer({-2, 0, -2}, {0, 0, -2}, kPictureSize, kPictureSize).render_picture(clouds);
  const auto is_white = [&](size_t x) { return picture[3 * ((kPictureSize * kPictureSize / 2) + x)] == '\xff'; };
  int run_count = 0;
  for (size_t x = 1; x < kPictureSize; ++x) run_count += is_white(x) && !is_white(x - 1) ? 1 : 0;
  return run_count - 1;
}

TEST(PointRendererTest, ASlantedSurfaceHasNoStripesFromTheSide) {
  EXPECT_EQ(count_gaps(40), 0);
}

TEST(PointRendererTest, SeparateSurfacesAreNotJoined) {
  EXPECT_EQ(count_gaps(90), kImageSize - 1);
}

}  // namespace
}  // namespace viewcast::recording
