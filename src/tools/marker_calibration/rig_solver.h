// Finds the poses of a studio's cameras from their views of the markers and of the room.
//
// 1. Cameras are chained by the markers that they share, so no camera has to see all of them.
// 2. Gauss-Newton steps then move and scale all cameras at once. They first minimize the distances between two cameras'
//    sightings of a marker's corner. Later steps add a bundle adjustment of the markers' centres, and the
//    point-to-plane distances between overlapping surfaces. The loss is robust, and its scale shrinks to the sensors'
//    expected error.
// 3. The cameras whose scales agree set the common scale. The scales are reduced to what exceeds their own error, and a
//    few steps fit the poses to them.
// 4. The result is moved so that the floor is level, marker 0 is the origin and marker 1 is on the +Z axis.
#pragma once

#include "tools/marker_calibration/camera_view.h"

namespace viewcast::capture {

struct CameraSolution {
  Eigen::Isometry3d camera_to_studio;
  double depth_correction = 1;  // Multiplies the depths, so that the cameras agree on distances.
  // The RMS distance from this camera's markers to the other cameras' median of them. Empty if it shares none.
  std::optional<double> marker_residual_meters;
  // The median distance between its surfaces on the stage and those of other cameras. Empty without overlap.
  std::optional<double> surface_residual_meters;
};

// Both maps are by camera index. Throws InputError, naming the cameras or markers, if the markers do not suffice,
// or if the cameras disagree on distances or on the markers' shapes.
std::map<int, CameraSolution> solve_rig(const std::map<int, CameraView>& views);

}  // namespace viewcast::capture
