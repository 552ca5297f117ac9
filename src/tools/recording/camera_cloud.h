// The points of one camera's frame, and which of them are neighbours on one surface.
#pragma once

#include <Eigen/Core>
#include <array>
#include <vector>

#include "sdk/rgbd/payload_format.h"
#include "viewcast/rgbd.h"

namespace viewcast::recording {

struct CloudPoint {
  Eigen::Vector3f position;  // In the shared space.
  Eigen::Vector3f color;     // Red, green and blue, up to 255.
  float spacing_meters = 0;  // The size of its pixel at its depth.
};

struct CameraCloud {
  std::vector<CloudPoint> points;
  std::vector<std::array<size_t, 2>> edges;  // The indices of two points whose pixels are adjacent.
  Eigen::Vector3f camera_position;
};

// The arguments are the results of PayloadDecoder.
CameraCloud make_camera_cloud(const viewcast_rgbd_decoded_image& decoded, const rgbd::Calibration& calibration);

}  // namespace viewcast::recording
