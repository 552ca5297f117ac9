#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <span>

#include "viewcast/rgbd.hpp"

namespace viewcast::rgbd {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Depths = std::vector<uint16_t>;

// The camera is 1.5 m above the floor, and looks horizontally at a wall that is 5 m away.
constexpr uint32_t kWidth = 200;
constexpr uint32_t kHeight = 300;
constexpr float kFocalLength = 400;
constexpr float kCameraHeight = 1.5F;
constexpr viewcast_rgbd_camera kCamera{.pose = {.orientation = {0, 0, 0, 1}, .position = {0, kCameraHeight, 0}},
                                       .focal_length_pixels = {kFocalLength, kFocalLength},
                                       .principal_point_pixels = {100, -1}};
constexpr viewcast_rgbd_extractor_options kVolume{{-2, 0, -4.5F}, {2, 3, -1}};

// A block on the floor that fills the image's columns from `left` to before `right`.
struct Block {
  size_t left;
  size_t right;
  float front_meters;
  float back_meters;
  float height_meters;
};
constexpr Block kLeg{90, 110, 3, 3.1F, 1};
constexpr Block kFoot{90, 110, 2.8F, 3, 0.045F};
constexpr Block kLyingDancer{10, 190, 2.6F, 3, 0.15F};

Depths render_room(const std::vector<Block>& blocks) {
  Depths depths;
  for (size_t y = 0; y < kHeight; ++y) {
    const float slope = static_cast<float>(y + 1) / kFocalLength;
    for (size_t x = 0; x < kWidth; ++x) {
      float depth = std::min(5.0F, kCameraHeight / slope);
      for (const Block& block : blocks) {
        const float hit = std::max(block.front_meters, (kCameraHeight - block.height_meters) / slope);
        if (x >= block.left && x < block.right && hit <= block.back_meters) depth = std::min(depth, hit);
      }
      depths.push_back(static_cast<uint16_t>(depth * 1000));
    }
  }
  return depths;
}

Depths add_noise(Depths depths, uint32_t seed) {
  std::mt19937 random(seed);
  for (uint16_t& depth : depths) depth = static_cast<uint16_t>(depth + (random() % 17) - 8);
  return depths;
}

viewcast_rgbd_image make_image(const Depths& depths) {
  return {.width = kWidth, .height = kHeight, .depths = depths.data()};
}

Extractor learn_room(const viewcast_rgbd_extractor_options& options = {}) {
  Extractor extractor(options);
  for (uint32_t seed = 1; seed <= 30; ++seed) extractor.learn_background(make_image(add_noise(render_room({}), seed)));
  return extractor;
}

Depths extract_depths(Extractor& extractor, const Depths& depths, const viewcast_rgbd_camera& camera = kCamera) {
  const auto* result = static_cast<const uint16_t*>(extractor.extract_foreground(camera, make_image(depths)).depths);
  return {result, result + depths.size()};
}

// Returns the share of the last block's visible pixels that remain, and expects that no pixel of the room does.
double measure_kept_share(Extractor& extractor, std::vector<Block> blocks) {
  const Depths scene = render_room(blocks);
  blocks.pop_back();
  const Depths scene_without_block = render_room(blocks);
  const Depths room = render_room({});
  const Depths foreground = extract_depths(extractor, add_noise(scene, 0));
  int block_count = 0;
  int kept_count = 0;
  int room_count = 0;
  for (size_t index = 0; index < scene.size(); ++index) {
    if (scene[index] == room[index] && foreground[index] != 0) ++room_count;
    if (scene[index] == scene_without_block[index]) continue;
    ++block_count;
    if (foreground[index] != 0) ++kept_count;
  }
  EXPECT_EQ(room_count, 0);
  return static_cast<double>(kept_count) / block_count;
}

class ForegroundTest : public testing::TestWithParam<bool> {
 protected:
  Extractor extractor_ = GetParam() ? learn_room() : Extractor(kVolume);
};
INSTANTIATE_TEST_SUITE_P(HasLearnedRoom, ForegroundTest, testing::Bool());

TEST_P(ForegroundTest, KeepsAStandingAndALyingDancer) {
  EXPECT_GT(measure_kept_share(extractor_, {kLeg}), 0.96);
  EXPECT_GT(measure_kept_share(extractor_, {kLyingDancer}), 0.9);
}

TEST_P(ForegroundTest, KeepsAFootOnlyIfItBelongsToALeg) {
  EXPECT_GT(measure_kept_share(extractor_, {kLeg, kFoot}), 0.75);
  EXPECT_EQ(measure_kept_share(extractor_, {kFoot}), 0);
}

// A known issue: expect a share above 0.5 once it is fixed.
TEST_P(ForegroundTest, ExpectedFailureRemovesAFootWhoseAnkleIsHidden) {
  constexpr Block kSidewaysFoot{110, 140, 3, 3.1F, 0.045F};
  constexpr Block kOtherDancer{104, 118, 2, 2.1F, 1.5F};
  EXPECT_GT(measure_kept_share(extractor_, {kLeg, kSidewaysFoot}), 0.5);
  EXPECT_EQ(measure_kept_share(extractor_, {kLeg, kOtherDancer, kSidewaysFoot}), 0);
}

TEST_P(ForegroundTest, RemovesFlyingPixelsButKeepsAThinObject) {
  EXPECT_EQ(measure_kept_share(extractor_, {{90, 110, 2, 2.1F, 1.5F}, {110, 111, 2.2F, 2.2F, 1.5F}}), 0);
  EXPECT_GT(measure_kept_share(extractor_, {{110, 111, 2.2F, 2.2F, 1.5F}}), 0.96);
}

TEST(ForegroundExtractorTest, APersonInAFewLearnedImagesDoesNotBecomeBackground) {
  Extractor extractor = learn_room();
  for (int count = 0; count < 6; ++count) extractor.learn_background(make_image(render_room({kLeg})));
  EXPECT_GT(measure_kept_share(extractor, {kLeg}), 0.96);
}

TEST(ForegroundExtractorTest, APersonInMostLearnedImagesDoesNotBecomeBackground) {
  Extractor extractor = learn_room();
  EXPECT_GT(measure_kept_share(extractor, {kLeg}), 0.96);
  for (int count = 0; count < 26; ++count) extractor.learn_background(make_image(render_room({kLeg})));
  EXPECT_GT(measure_kept_share(extractor, {kLeg}), 0.96);
  for (int count = 0; count < 6; ++count) extractor.learn_background(make_image(render_room({kLeg})));
  EXPECT_EQ(measure_kept_share(extractor, {kLeg}), 0);
}

TEST(ForegroundExtractorTest, APatchThatHasAReadingInAFewLearnedImagesIsBackground) {
  const auto render_patch = [](uint16_t depth) {
    Depths depths = render_room({});
    for (size_t y = 0; y < 16; ++y) std::fill_n(&depths[y * kWidth], 16, depth);
    return depths;
  };
  Extractor extractor;
  for (int index = 0; index < 30; ++index) extractor.learn_background(make_image(render_patch(index < 3 ? 4000 : 0)));
  EXPECT_EQ(std::ranges::max(extract_depths(extractor, render_patch(4000))), 0);
}

TEST(ForegroundExtractorTest, TheVolumeFollowsTheCameraPose) {
  Extractor extractor = learn_room(kVolume);
  EXPECT_EQ(measure_kept_share(extractor, {{0, 50, 0.9F, 0.95F, 2}}), 0);
  EXPECT_GT(measure_kept_share(extractor, {kLeg}), 0.96);
  viewcast_rgbd_camera camera = kCamera;
  camera.pose.position[0] = 3;
  EXPECT_EQ(std::ranges::max(extract_depths(extractor, render_room({kLeg}), camera)), 0);
}

TEST(ForegroundExtractorTest, AcceptsPaddedRowsAndImagesOfOneRowOrColumn) {
  const Depths depths(400, 4000);
  Extractor extractor;
  for (const viewcast_rgbd_image image : {viewcast_rgbd_image{.width = 200, .height = 1, .depths = depths.data()},
                                          {.width = 1, .height = 200, .depths = depths.data(), .depth_stride = 4}}) {
    const viewcast_rgbd_image foreground = extractor.extract_foreground(kCamera, image);
    EXPECT_EQ(foreground.depth_stride, 0U);
    EXPECT_EQ(std::ranges::count(std::span(static_cast<const uint16_t*>(foreground.depths), 200), 4000), 200);
  }
}

TEST(ForegroundExtractorTest, ErrorsNameTheCause) {
  for (const float height : {-1.0F, NAN}) {
    EXPECT_THAT([&] { return Extractor({{-1, 0, -1}, {1, height, 1}}); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("volume_max_meters")));
  }
  Extractor extractor = learn_room();
  const Depths depths = render_room({});
  viewcast_rgbd_image image = make_image(depths);
  image.height = 10;
  const auto has_size_error = ThrowsMessage<std::invalid_argument>(HasSubstr("background has 200 by 300"));
  EXPECT_THAT([&] { extractor.learn_background(image); }, has_size_error);
  EXPECT_THAT([&] { extractor.extract_foreground(kCamera, image); }, has_size_error);
  EXPECT_GT(measure_kept_share(extractor, {kLeg}), 0.96);
}

}  // namespace
}  // namespace viewcast::rgbd
