#include "tools/marker_calibration/bump_detector.h"

#include <gmock/gmock.h>

#include "rendered_rig.h"

namespace viewcast::capture {
namespace {

using Kind = CameraMotion::Kind;

class BumpDetectorTest : public testing::TestWithParam<SensorKind> {
 protected:
  CameraMotion measure_motion() { return detector_.measure_motion(rig_.render_frames(0, 1, 0)[0]); }

  RenderedRig rig_{{.seed = 3, .sensor_kind = GetParam(), .camera_count = 1}};
  BumpDetector detector_{average_frames(rig_.render_frames(0, 15, 0))};
};
INSTANTIATE_TEST_SUITE_P(Sensors, BumpDetectorTest,
                         testing::Values(SensorKind::kStereo, SensorKind::kTimeOfFlight, SensorKind::kStructuredLight));

TEST_P(BumpDetectorTest, ReportsATiltOfHalfADegreeButNoDancers) {
  for (const double x : {-0.7, 0.0, 0.7}) rig_.add_dancer(x, 0.5);
  EXPECT_EQ(measure_motion().kind, Kind::kNone);
  rig_.cameras[0].pose.linear() = Eigen::AngleAxisd(0.0087, Eigen::Vector3d::UnitX()) * rig_.cameras[0].pose.linear();
  const CameraMotion motion = measure_motion();
  EXPECT_EQ(motion.kind, Kind::kMoved);
  EXPECT_NEAR(motion.distance_meters, 0.025, 0.015);
}

// The camera is 1 m above the floor, and looks horizontally at a wall. A row of cabinets may stand 2 m before the wall.
// `drift` shifts the disparities, in 1/m, by an amount that is linear in the column, as a warming structured-light
// sensor does.
DepthFrame render_room(double wall_depth_meters, double drift, bool has_cabinets = true) {
  DepthFrame frame{.sensor = {.depth = {320, 240, {280, 280}, {160, 120}}}};
  for (const Eigen::Vector3f& ray : frame.sensor.depth.compute_rays()) {
    const double depth = wall_depth_meters - (has_cabinets && ray.y() > -0.1 ? 2 : 0);
    const double disparity = std::max<double>(1 / depth, ray.y()) + (drift * (ray.x() + 0.2));
    frame.depths.push_back(static_cast<uint16_t>(std::lround(1000 / disparity)));
  }
  return frame;
}

TEST(DepthDriftTest, ADriftIsNoMotionButHidesNone) {
  BumpDetector detector(render_room(5, 0));
  EXPECT_EQ(detector.measure_motion(render_room(5, 0.008)).kind, Kind::kNone);
  EXPECT_EQ(detector.measure_motion(render_room(4.97, 0)).kind, Kind::kMoved);
  EXPECT_EQ(detector.measure_motion(render_room(4.9, 0.008)).kind, Kind::kMoved);
}

// A known issue: expect Kind::kNone once it is fixed.
TEST(DepthDriftTest, ExpectedFailureReportsTheDriftOfABareRoomAsAMotion) {
  BumpDetector detector(render_room(4, 0, /*has_cabinets=*/false));
  EXPECT_EQ(detector.measure_motion(render_room(4, 0.008, /*has_cabinets=*/false)).kind, Kind::kMoved);
}

TEST_P(BumpDetectorTest, AcceptsAnotherResolution) {
  rig_.cameras[0].sensor.depth = {320, 240, {300, 300}, {160, 120}};
  EXPECT_EQ(measure_motion().kind, Kind::kNone);
}

TEST_P(BumpDetectorTest, ReportsACameraThatFellOverOrIsCovered) {
  DepthFrame covered_frame = rig_.render_frames(0, 1, 0)[0];
  std::ranges::fill(covered_frame.depths, 0);
  EXPECT_EQ(detector_.measure_motion(covered_frame).kind, Kind::kUnrecognized);
  rig_.cameras[0].pose.rotate(Eigen::AngleAxisd(1, Eigen::Vector3d::UnitZ()));
  EXPECT_NE(measure_motion().kind, Kind::kNone);
}

}  // namespace
}  // namespace viewcast::capture
