#include "tools/recording/camera_cloud.h"

#include <Eigen/Geometry>
#include <algorithm>
#include <cmath>
#include <utility>

#include "sdk/rgbd/ray_table.h"

namespace viewcast::recording {
namespace {

constexpr size_t kNoPoint = SIZE_MAX;

// The mean of the colours that belong to the depth pixel (x, y).
Eigen::Vector3f read_color(const viewcast_rgbd_decoded_image& decoded, size_t x, size_t y) {
  const size_t scale = decoded.color_scale;
  Eigen::Vector4f sum = Eigen::Vector4f::Zero();
  for (size_t row = y * scale; row < (y + 1) * scale; ++row) {
    for (size_t column = x * scale; column < (x + 1) * scale; ++column) {
      const uint8_t* color = decoded.image.colors + (4 * ((row * scale * decoded.image.width) + column));
      sum += Eigen::Vector4f(color[0], color[1], color[2], 1);
    }
  }
  return sum.head<3>() / sum.w();
}

}  // namespace

CameraCloud make_camera_cloud(const viewcast_rgbd_decoded_image& decoded, const rgbd::Calibration& calibration) {
  const viewcast_rgbd_image& image = decoded.image;
  const auto* depths = static_cast<const uint16_t*>(image.depths);
  const Eigen::Quaternionf orientation(calibration.orientation.data());
  const float focal_length = std::min(calibration.focal_length_pixels[0], calibration.focal_length_pixels[1]);
  // Of the depth. A larger step lies between two surfaces, as in the pages' getMaxStep.
  const float max_relative_step = std::clamp(4 / focal_length, 0.03F, 0.5F);
  rgbd::RayTable rays({.width = static_cast<uint16_t>(image.width),
                       .height = static_cast<uint16_t>(image.height),
                       .calibration = calibration});
  CameraCloud cloud{.camera_position = Eigen::Vector3f(calibration.position.data())};
  // By column: the point of this row to the left of x, and of the previous row from x on.
  std::vector<size_t> point_indices(image.width, kNoPoint);
  for (size_t y = 0; y < image.height; ++y) {
    rays.select_row(y);
    for (size_t x = 0; x < image.width; ++x) {
      const size_t upper_index = std::exchange(point_indices[x], kNoPoint);
      const float depth = static_cast<float>(depths[(y * image.width) + x]) * image.depth_unit_meters;
      const Eigen::Vector2f ray = rays.get_ray(x);
      if (depth == 0 || std::isnan(ray.x())) continue;
      const float spacing = depth / focal_length;
      point_indices[x] = cloud.points.size();
      cloud.points.push_back({cloud.camera_position + orientation * Eigen::Vector3f(ray.x(), -ray.y(), -1) * depth,
                              read_color(decoded, x, y), spacing});
      for (const size_t index : {upper_index, x > 0 ? point_indices[x - 1] : kNoPoint}) {
        if (index != kNoPoint && std::abs(cloud.points[index].spacing_meters - spacing) <= max_relative_step * spacing)
          cloud.edges.push_back({index, point_indices[x]});
      }
    }
  }
  return cloud;
}

}  // namespace viewcast::recording
