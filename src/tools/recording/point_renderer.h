// Draws cameras' point clouds over a floor grid, with the viewer page's projection and background.
//
// Each point is a square that just covers its neighbours, as its camera sees them. Seen from the side, the
// neighbours on a slanted surface lie further apart, and more squares fill the line between them.
//
// A first pass finds the nearest depth of each pixel. A second blends all points close to that depth, and a camera
// weighs more the nearer it is to the line of sight.
#pragma once

#include <Eigen/Geometry>
#include <span>
#include <string>
#include <vector>

#include "tools/recording/camera_cloud.h"

namespace viewcast::recording {

class PointRenderer {
 public:
  PointRenderer(const std::array<double, 3>& position, const std::array<double, 3>& look_at, int width, int height);

  // Returns red, green and blue of each pixel, row by row. Thread-safe.
  [[nodiscard]] std::string render_picture(std::span<const CameraCloud> clouds) const;

 private:
  struct Splat {
    float x = 0;  // These three are in pixels.
    float y = 0;
    float radius = 0;
    float depth = 0;
    float weight = 0;
    Eigen::Vector3f color;
  };

  [[nodiscard]] Splat project_point(const CloudPoint& point, const Eigen::Vector3f& camera_position) const;
  [[nodiscard]] bool is_visible(const Splat& splat) const;
  void project_cloud(const CameraCloud& cloud, std::vector<Splat>& splats) const;
  void visit_pixels(const Splat& splat, const auto& visit_pixel) const;
  [[nodiscard]] float get_grid_coverage(int x, int y) const;

  Eigen::Vector3f position_;
  Eigen::Matrix3f rotation_;  // From the eye's frame to the shared space.
  int width_;
  int height_;
  float focal_length_;
  std::string background_;
};

}  // namespace viewcast::recording
