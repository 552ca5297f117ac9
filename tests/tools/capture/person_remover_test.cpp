#include "tools/capture/person_remover.h"

#include <gmock/gmock.h>

#include <random>
#include <span>

#include "tools/capture/rig_file.h"
#include "viewcast/rgbd.hpp"

namespace viewcast::capture {
namespace {

using Box = Eigen::AlignedBox3f;

Box make_box(float x, float z, const Eigen::Vector3f& size, float bottom = 0) {
  const Eigen::Vector3f corner(x - (size.x() / 2), bottom, z - (size.z() / 2));
  return {corner, corner + size};
}

const Box kFloor = make_box(0, 0, {20, 1, 20}, -1);
const Box kWall = make_box(0, -3, {20, 10, 1});
const Box kPerson = make_box(0.3F, 0, {0.42F, 1.7F, 0.25F});

struct Mount {
  const char* name;
  float height_meters;
  float tilt_radians;
  float roll_radians;
};

class PersonRemoverTest : public testing::TestWithParam<Mount> {
 protected:
  PersonRemoverTest() {
    const Eigen::Quaternionf orientation(Eigen::AngleAxisf(-GetParam().tilt_radians, Eigen::Vector3f::UnitX()) *
                                         Eigen::AngleAxisf(GetParam().roll_radians, Eigen::Vector3f::UnitZ()));
    pose_ = {.orientation = {orientation.x(), orientation.y(), orientation.z(), orientation.w()},
             .position = {0, GetParam().height_meters, 2.5F}};
  }

  // Every depth has a noise of up to 5 mm.
  DepthFrame render_frame(std::vector<Box> boxes) {
    boxes.insert(boxes.end(), room_.begin(), room_.end());
    DepthFrame frame{.sensor = {.depth = {200, 160, {140, 140}, {100, 80}}}};
    const Eigen::Vector3f origin(&pose_.position[0]);
    for (const Eigen::Vector3f& ray : frame.sensor.depth.compute_rays()) {
      const Eigen::Array3f direction =
          (Eigen::Quaternionf(&pose_.orientation[0]) * Eigen::Vector3f(ray.x(), -ray.y(), -1)).array() + 1e-7F;
      float depth = INFINITY;
      for (const Box& box : boxes) {
        const Eigen::Array3f low = (box.min() - origin).array() / direction;
        const Eigen::Array3f high = (box.max() - origin).array() / direction;
        const float entry = low.min(high).maxCoeff();
        if (entry > 0 && entry <= low.max(high).minCoeff()) depth = std::min(depth, entry);
      }
      frame.depths.push_back(depth > 8 ? 0 : static_cast<uint16_t>(depth * 1000) + (random_() % 11) - 5);
    }
    return frame;
  }

  // Every second image also has `moving_boxes`. Returns the number of removed persons.
  size_t learn_room(const std::vector<Box>& boxes, const std::vector<Box>& moving_boxes = {}) {
    std::vector<Box> all_boxes = boxes;
    all_boxes.insert(all_boxes.end(), moving_boxes.begin(), moving_boxes.end());
    std::vector<DepthFrame> frames(12);
    for (size_t index = 0; index < frames.size(); ++index)
      frames[index] = render_frame(index % 2 == 0 ? all_boxes : boxes);
    const size_t person_count = remove_persons(frames, pose_, kDefaultVolume).size();
    for (const DepthFrame& frame : frames) extractor_.learn_background(frame.make_depth_image());
    for (int count = 0; count < 12; ++count) empty_extractor_.learn_background(render_frame({}).make_depth_image());
    return person_count;
  }

  double count_points(rgbd::Extractor& extractor, const std::vector<Box>& boxes) {
    const DepthFrame frame = render_frame(boxes);
    const viewcast_rgbd_image image =
        extractor.extract_foreground(frame.sensor.depth.make_camera(pose_), frame.make_depth_image());
    return static_cast<double>(std::ranges::count_if(
        std::span(static_cast<const uint16_t*>(image.depths), frame.depths.size()), std::identity()));
  }

  // Relative to a room that was learned empty.
  double measure_kept_share(const std::vector<Box>& boxes) {
    return count_points(extractor_, boxes) / count_points(empty_extractor_, boxes);
  }

  std::vector<Box> room_{kFloor, kWall};
  viewcast_pose pose_{};
  std::mt19937 random_{GetParam().name[0] + 0U};
  rgbd::Extractor extractor_;
  rgbd::Extractor empty_extractor_;
};
INSTANTIATE_TEST_SUITE_P(Mounts, PersonRemoverTest,
                         testing::Values(Mount{"Level", 1, 0, 0}, Mount{"High", 2.5F, 0.55F, 0},
                                         Mount{"Portrait", 1.2F, 0.1F, 1.5708F}, Mount{"Inverted", 2, 0.4F, 3.1416F}),
                         [](const auto& entry) { return entry.param.name; });

TEST_P(PersonRemoverTest, AMotionlessPersonStaysVisibleAndTheRoomBehindHerDoesNot) {
  EXPECT_EQ(learn_room({kPerson}), 1U);
  EXPECT_GT(measure_kept_share({kPerson}), 0.95);
  EXPECT_GT(measure_kept_share({make_box(0.3F, -1, {0.42F, 1.7F, 0.25F})}), 0.95);
  EXPECT_EQ(count_points(extractor_, {}), 0);
}

TEST_P(PersonRemoverTest, FindsAPersonInFrontOfAWallThatIsOutOfRange) {
  room_ = {kFloor};
  EXPECT_EQ(learn_room({kPerson}), 1U);
  EXPECT_GT(measure_kept_share({kPerson}), 0.95);
  EXPECT_EQ(count_points(extractor_, {}), 0);
}

TEST_P(PersonRemoverTest, AKneelingPersonNeedsAMovingArm) {
  const Box body = make_box(0, 0, {0.42F, 0.9F, 0.25F});
  EXPECT_EQ(learn_room({body}, {make_box(0.45F, 0, {0.5F, 0.15F, 0.1F}, 0.6F)}), 1U);
  EXPECT_GT(measure_kept_share({body}), 0.9);
  EXPECT_EQ(learn_room({body}), 0U);
}

// A known issue: expect a share above 0.9 once it is fixed.
TEST_P(PersonRemoverTest, ExpectedFailureLearnsAMotionlessPersonWhoLiesOnTheFloor) {
  const Box body = make_box(0, 0, {1.7F, 0.25F, 0.42F});
  learn_room({body});
  EXPECT_EQ(measure_kept_share({body}), 0);
}

TEST_P(PersonRemoverTest, FurnitureIsLearned) {
  const Box table = make_box(-1, 0, {1.1F, 0.75F, 0.7F});
  const Box chair = make_box(0.2F, 0.3F, {0.45F, 0.9F, 0.45F});
  const Box pillar = make_box(0.9F, 0.5F, {0.3F, 6, 0.3F});
  const Box light_stand = make_box(-0.3F, -1, {0.08F, 1.8F, 0.08F});
  const Box wardrobe = make_box(-1.6F, -2.2F, {1, 2, 0.6F});
  EXPECT_EQ(learn_room({table, chair, pillar, light_stand, wardrobe}), 0U);
  EXPECT_EQ(count_points(extractor_, {table, chair, pillar, light_stand, wardrobe}), 0);
}

}  // namespace
}  // namespace viewcast::capture
