#include "tools/depth_frames/surface_map.h"

namespace viewcast::capture {
namespace {

// A cell is 36 mm wide at 3 m, whatever the sensor's resolution.
constexpr float kCellAngleRadians = 0.012F;
constexpr int kMinCellSize = 4;
constexpr double kMaxRoughnessShare = 0.006;  // Of the depth.
constexpr double kMinIncidenceCosine = 0.15;

}  // namespace

void PlaneFit::add_point(const Eigen::Vector3d& point) {
  const double inverse_depth = 1 / point.z();
  const Eigen::Vector3d ray(point.x() * inverse_depth, point.y() * inverse_depth, 1);
  ray_products_ += ray * ray.transpose();
  weighted_rays_ += ray * inverse_depth;
  squared_sum_ += inverse_depth * inverse_depth;
}

double PlaneFit::compute_inverse_depth_rms(const Eigen::Vector3d& plane) const {
  return std::sqrt(std::max(0.0, squared_sum_ - plane.dot(weighted_rays_)) / get_point_count());
}

SurfaceMap::SurfaceMap(const DepthFrame& frame)
    : lens_(frame.sensor.depth),
      cell_size_(std::max(kMinCellSize, static_cast<int>(lens_.focal_length.x() * kCellAngleRadians))),
      surfel_indices_(Eigen::ArrayXXi::Constant((lens_.width / cell_size_) + 1, (lens_.height / cell_size_) + 1, -1)) {
  const std::vector<Eigen::Vector3f> rays = lens_.compute_rays();
  // The window of a cell overlaps those of its neighbours, which steadies the normal.
  const int radius = cell_size_ * 3 / 4;
  for (int center_y = cell_size_ * 3 / 2; center_y + radius < lens_.height; center_y += cell_size_) {
    for (int center_x = cell_size_ * 3 / 2; center_x + radius < lens_.width; center_x += cell_size_) {
      PlaneFit fit;
      for (int y = center_y - radius; y <= center_y + radius; ++y) {
        for (int pixel = (y * lens_.width) + center_x - radius; pixel <= (y * lens_.width) + center_x + radius;
             ++pixel) {
          if (frame.depths[pixel] != 0) fit.add_point((rays[pixel] * frame.get_depth_meters(pixel)).cast<double>());
        }
      }
      if (fit.get_point_count() < 3 * radius * (radius + 1)) continue;
      const Eigen::Vector3d plane = fit.solve_plane();
      const Eigen::Vector3d ray = rays[(center_y * lens_.width) + center_x].cast<double>();
      const Surfel surfel{ray / plane.dot(ray), -plane.normalized()};
      const bool is_smooth = fit.compute_inverse_depth_rms(plane) < kMaxRoughnessShare * plane.dot(ray);
      if (!is_smooth || !(-surfel.normal.dot(ray.normalized()) > kMinIncidenceCosine)) continue;
      surfel_indices_(center_x / cell_size_, center_y / cell_size_) = static_cast<int>(surfels_.size());
      surfels_.push_back(surfel);
    }
  }
}

const Surfel* SurfaceMap::find_surfel(const Eigen::Vector3d& point) const {
  const std::optional<Eigen::Vector2f> pixel = lens_.project_point(point.cast<float>());
  if (!pixel) return nullptr;
  const Eigen::Array2i cell = (pixel->array() + 0.5F).cast<int>() / cell_size_;
  const int index = surfel_indices_(cell.x(), cell.y());
  return index < 0 ? nullptr : &surfels_[index];
}

}  // namespace viewcast::capture
