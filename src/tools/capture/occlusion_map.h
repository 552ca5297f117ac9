// Finds the depth pixels that a nearer surface hides from the colour camera.
//
// It is a depth buffer in the colour camera's view, whose cells have the angular size of a depth pixel. It stores
// disparities: the number of cells by which the baseline between the two cameras shifts a point. A point is occluded
// if its cell has a disparity that exceeds its own by more than one cell. So a surface does not occlude itself, and
// nothing is occluded without a baseline.
#pragma once

#include <span>

#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

class OcclusionMap {
 public:
  explicit OcclusionMap(const SensorModel& sensor);

  // Renders every reading of `frame` that can hide a pixel of foreground_depths, including those of the room. `rays`
  // are those of the depth lens.
  void render_occluders(const DepthFrame& frame, std::span<const Eigen::Vector3f> rays,
                        std::span<const uint16_t> foreground_depths);
  // color_pixel must be inside the colour image.
  [[nodiscard]] bool is_occluded(const Eigen::Vector2f& color_pixel, float depth_meters) const;

 private:
  // The cell's position has a fraction.
  [[nodiscard]] Eigen::Array2f get_cell_position(const Eigen::Vector2f& color_pixel) const {
    return (color_pixel.array() + 0.5F) * cells_per_pixel_;
  }

  Eigen::Array2f cells_per_pixel_;
  float disparity_at_one_meter_;
  Eigen::ArrayXXf disparities_;  // By x and y.
};

}  // namespace viewcast::capture
