#include "tools/marker_calibration/rig_solver.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "rendered_rig.h"

namespace viewcast::capture {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::map<int, CameraView> render_views(RenderedRig& rig) {
  std::map<int, CameraView> views;
  for (int index = 0; index < std::ssize(rig.cameras); ++index)
    views.emplace(index, average_frames(rig.render_frames(index, 8, 1)));
  return views;
}

void expect_error(const std::map<int, CameraView>& views, const char* text) {
  EXPECT_THAT([&] { solve_rig(views); }, ThrowsMessage<InputError>(HasSubstr(text)));
}

TEST(RigSolverTest, FindsThePosesAndReportsWhatIsWrongWithTheMarkers) {
  RenderedRig rig({.seed = 1, .sensor_kind = SensorKind::kTimeOfFlight, .camera_count = 4});
  rig.cameras[0].depth_scale = 1.01;  // 30 mm on the stage.
  rig.cameras[1].depth_scale = 0.99;
  const std::map<int, CameraView> views = render_views(rig);
  for (const auto& [index, solution] : solve_rig(views)) {
    EXPECT_LT(rig.measure_error_meters(index, solution), 0.01);
    EXPECT_LT(solution.marker_residual_meters.value(), 0.005);
    EXPECT_LT(solution.surface_residual_meters.value(), 0.005);
  }

  // One marker was moved before the snapshot of camera 2. That camera's pose is still right, and its residual tells.
  std::map<int, CameraView> changed_views = views;
  CameraView& view = changed_views.at(2);
  view.markers.rbegin()->second.colwise() += view.floor_normal.unitOrthogonal() * 0.2;
  const std::map<int, CameraSolution> solutions = solve_rig(changed_views);
  EXPECT_LT(rig.measure_error_meters(2, solutions.at(2)), 0.01);
  EXPECT_GT(solutions.at(2).marker_residual_meters.value(), 0.05);

  view.markers.clear();
  expect_error(changed_views, "no marker was found by camera 2");

  changed_views = views;
  const int private_index = views.at(2).markers.rbegin()->first;
  for (auto& entry : changed_views)
    std::erase_if(entry.second.markers,
                  [&](const auto& marker) { return (marker.first == private_index) != (entry.first == 2); });
  expect_error(changed_views, "camera 2 shares no marker");

  changed_views = views;
  for (auto& entry : changed_views) entry.second.markers.erase(1);
  expect_error(changed_views, "no camera found marker 1");
}

TEST(RigSolverTest, OneCamerasDepthScaleErrorDoesNotMoveTheOthers) {
  RenderedRig rig({.seed = 1, .sensor_kind = SensorKind::kTimeOfFlight, .camera_count = 3});
  std::map<int, CameraView> views = render_views(rig);
  const auto set_depth_scale = [&](double depth_scale) {
    rig.cameras[0].depth_scale = depth_scale;
    views.at(0) = CameraView(average_frames(rig.render_frames(0, 8, 1)));
  };
  set_depth_scale(1.045);
  for (const auto& [index, solution] : solve_rig(views)) EXPECT_LT(rig.measure_error_meters(index, solution), 0.01);
  // Nothing shows which of two cameras is right.
  expect_error({{0, views.at(0)}, {1, views.at(1)}}, "depth unit");

  set_depth_scale(1.25);
  expect_error(views, "the distances that camera 0 measures differ");
}

TEST(RigSolverTest, RejectsAChangeThatTheSharedMarkersCentersDoNotShow) {
  RenderedRig rig({.seed = 1, .sensor_kind = SensorKind::kTimeOfFlight, .camera_count = 2, .marker_count = 2});
  const std::map<int, CameraView> views = render_views(rig);
  EXPECT_EQ(solve_rig(views).size(), 2);
  for (const Eigen::Vector3d& offset : {Eigen::Vector3d(0, 0, 0.2), Eigen::Vector3d(0.1, 0, 0)}) {
    std::map<int, CameraView> changed_views = views;
    changed_views.at(1).markers.at(1).colwise() += rig.cameras[1].pose.linear().transpose() * offset;
    expect_error(changed_views, "no marker moved");
  }

  // A camera with three times its depths finds only one marker.
  std::map<int, CameraView> changed_views = views;
  changed_views.at(1).markers.erase(1);
  changed_views.at(1).markers.at(0) *= 3;
  expect_error(changed_views, "depth unit");
}

TEST(RigSolverTest, FindsNoMarkerInAMirrorImageOrOnAnEmptyFloor) {
  RenderedRig empty_rig({.seed = 2, .sensor_kind = SensorKind::kStructuredLight, .camera_count = 1, .marker_count = 0});
  EXPECT_TRUE(render_views(empty_rig).at(0).markers.empty());
  for (int index = 0; index < kMarkerCount; ++index) {
    GreyImage image = GreyImage::Constant(100, 100, 255);
    const auto is_white = get_marker_cells(index);
    for (int y = 0; y < 60; ++y) {
      for (int x = 0; x < 60; ++x) image(20 + y, 20 + x) = is_white(y / 10, x / 10) ? 255 : 0;
    }
    EXPECT_EQ(detect_markers(image).at(0).index, index);
    image.rowwise().reverseInPlace();
    EXPECT_TRUE(detect_markers(image).empty());
  }
}

}  // namespace
}  // namespace viewcast::capture
