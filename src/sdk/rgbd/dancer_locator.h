// Finds dancers in point clouds without a background, as peaks of surface area on a grid over the floor.
//
// The cell with the largest area within a body's radius is a dancer, who stands at the centroid of that area.
// Everything within a dancer's reach of it is removed, and the search repeats while a peak is as large as part of a
// torso.
#pragma once

#include <Eigen/Core>
#include <map>

#include "sdk/rgbd/payload_format.h"
#include "viewcast/rgbd.h"

namespace viewcast::rgbd {

class DancerLocator {
 public:
  explicit DancerLocator(float floor_height_meters) : floor_height_meters_(floor_height_meters) {}

  // Of one camera.
  void add_points(const viewcast_rgbd_point_cloud& cloud, const Calibration& calibration);
  viewcast_rgbd_dancers take_dancers();

 private:
  using CellIndex = std::pair<int, int>;

  // The area, and its products with x and z.
  [[nodiscard]] Eigen::Vector3d sum_body_cells(CellIndex center) const;

  float floor_height_meters_;
  size_t camera_count_ = 0;
  std::map<CellIndex, Eigen::Vector3d> cells_;
};

}  // namespace viewcast::rgbd
