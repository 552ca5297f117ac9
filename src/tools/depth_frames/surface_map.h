// A depth image as a grid of small planes, for point-to-plane alignment with projective correspondences.
#pragma once

#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

// In the coordinates of the camera, toward which the normal points.
struct Surfel {
  Eigen::Vector3d point;
  Eigen::Vector3d normal;
};

// Fits a plane to points of one camera. A plane is linear in inverse depth, in which a depth sensor's noise is about
// uniform.
class PlaneFit {
 public:
  void add_point(const Eigen::Vector3d& point);
  // Returns w such that w.dot(point) is 1 on the plane. Requires three points that are not collinear.
  [[nodiscard]] Eigen::Vector3d solve_plane() const { return ray_products_.ldlt().solve(weighted_rays_); }
  [[nodiscard]] double compute_inverse_depth_rms(const Eigen::Vector3d& plane) const;
  [[nodiscard]] int get_point_count() const { return static_cast<int>(ray_products_(2, 2)); }

 private:
  Eigen::Matrix3d ray_products_ = Eigen::Matrix3d::Zero();
  Eigen::Vector3d weighted_rays_ = Eigen::Vector3d::Zero();
  double squared_sum_ = 0;
};

class SurfaceMap {
 public:
  explicit SurfaceMap(const DepthFrame& frame);

  // Omits the cells that lack readings or contain an edge.
  [[nodiscard]] const std::vector<Surfel>& get_surfels() const { return surfels_; }
  // The surfel that the camera sees in the direction of `point`, or null.
  [[nodiscard]] const Surfel* find_surfel(const Eigen::Vector3d& point) const;

 private:
  Lens lens_;
  int cell_size_;                   // In pixels.
  Eigen::ArrayXXi surfel_indices_;  // -1 for none.
  std::vector<Surfel> surfels_;
};

// A rotation vector and a translation.
using Twist = Eigen::Vector<double, 6>;

// The derivative of direction.dot(point) by a twist of `point`.
inline Twist compute_jacobian(const Eigen::Vector3d& point, const Eigen::Vector3d& direction) {
  return (Twist() << point.cross(direction), direction).finished();
}

inline Eigen::Isometry3d to_motion(const Twist& twist) {
  return Eigen::Translation3d(twist.tail<3>()) *
         Eigen::AngleAxisd(twist.head<3>().norm(), twist.head<3>().normalized());
}

// Of the Geman-McClure loss: 1 for no residual, a quarter at `scale`, and almost 0 for an outlier.
inline double compute_robust_weight(double residual, double scale) {
  return std::pow(1 + std::pow(residual / scale, 2), -2);
}

// The standard deviation of a typical depth sensor's systematic error, which averaging does not remove.
inline double estimate_depth_error_meters(double depth_meters) {
  return 0.002 + (0.0007 * depth_meters * depth_meters);
}

}  // namespace viewcast::capture
