// What one camera sees of the floor and the markers on it, in its own coordinates.
//
// A camera sees a marker at a flat angle, a few pixels high. So the floor is found first, as one of the largest planes
// of the depth image. The colour image is then resampled as seen from above that plane, where markers are squares.
// That also gives each corner a position in space, without the noise of single depth pixels.
#pragma once

#include <map>

#include "tools/depth_frames/surface_map.h"

namespace viewcast::capture {

using MarkerCorners = Eigen::Matrix<double, 3, 4>;

struct CameraView {
  // `frame` is the average of several frames.
  explicit CameraView(const DepthFrame& frame);

  SurfaceMap surface;
  Eigen::Vector3d color_origin;                            // The position of the colour camera.
  std::map<int, MarkerCorners> markers;                    // By index.
  Eigen::Vector3d floor_normal = Eigen::Vector3d::Zero();  // Points up. Unset without markers.
};

}  // namespace viewcast::capture
