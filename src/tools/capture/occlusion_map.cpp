#include "tools/capture/occlusion_map.h"

namespace viewcast::capture {
namespace {

constexpr float kMinDisparityDifference = 1;

}  // namespace

OcclusionMap::OcclusionMap(const SensorModel& sensor)
    : cells_per_pixel_((sensor.depth.focal_length.array() / sensor.color.focal_length.array()).min(1)),
      disparity_at_one_meter_(sensor.depth_to_color_translation.norm() * sensor.color.focal_length.x() *
                              cells_per_pixel_.x()) {
  if (disparity_at_one_meter_ == 0) return;
  const Eigen::Array2i size =
      get_cell_position(Eigen::Vector2f(sensor.color.width, sensor.color.height)).cast<int>() + 2;
  disparities_.setZero(size.x(), size.y());
}

void OcclusionMap::render_occluders(const DepthFrame& frame, std::span<const Eigen::Vector3f> rays,
                                    std::span<const uint16_t> foreground_depths) {
  if (disparity_at_one_meter_ == 0) return;
  disparities_.setZero();
  Eigen::AlignedBox2f foreground_rays;
  float max_depth_meters = 0;
  for (size_t pixel = 0; pixel < rays.size(); ++pixel) {
    if (foreground_depths[pixel] == 0 || rays[pixel].hasNaN()) continue;
    foreground_rays.extend(rays[pixel].head<2>());
    max_depth_meters = std::max(max_depth_meters, frame.get_depth_meters(pixel));
  }
  // An occluder is nearer than the foreground, and at most its parallax beside it. The factor covers the cells' size.
  const float max_offset_meters = 2 * frame.sensor.depth_to_color_translation.norm();
  for (size_t pixel = 0; pixel < rays.size(); ++pixel) {
    const float depth_meters = frame.get_depth_meters(pixel);
    if (depth_meters == 0 || depth_meters >= max_depth_meters ||
        foreground_rays.exteriorDistance(rays[pixel].head<2>()) * depth_meters > max_offset_meters)
      continue;
    const std::optional<Eigen::Vector2f> color_pixel = frame.sensor.find_color_pixel(rays[pixel] * depth_meters);
    if (!color_pixel) continue;
    // Covers the four cells around the point, so that a surface has no holes.
    const Eigen::Array2i cell = get_cell_position(*color_pixel).cast<int>();
    auto cells = disparities_.block<2, 2>(cell.x(), cell.y());
    cells = cells.max(disparity_at_one_meter_ / depth_meters);
  }
}

bool OcclusionMap::is_occluded(const Eigen::Vector2f& color_pixel, float depth_meters) const {
  if (disparity_at_one_meter_ == 0) return false;
  const Eigen::Array2i cell = (get_cell_position(color_pixel) + 0.5F).cast<int>();
  return disparities_(cell.x(), cell.y()) > (disparity_at_one_meter_ / depth_meters) + kMinDisparityDifference;
}

}  // namespace viewcast::capture
