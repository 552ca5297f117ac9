#include "tools/recording/point_renderer.h"

#include <algorithm>
#include <cmath>

#include "core/view/look_at.h"

namespace viewcast::recording {
namespace {

// Across the picture's shorter side.
constexpr float kFovRadians = 0.8F;
constexpr float kMinDepthMeters = 0.1F;
// Points within this distance behind the nearest are of the same surface.
constexpr float kSurfaceThicknessMeters = 0.04F;
// Of the points' spacing. The excess over one half closes the holes of a slanted surface.
constexpr float kRadiusFactor = 0.8F;
constexpr float kMinRadiusPixels = 0.6F;
constexpr float kMaxRadiusPixels = 128;
// Between two squares of one surface.
constexpr float kMaxStepRadii = 1.5F;
constexpr std::array<float, 3> kBackgroundColor{0x76, 0x7c, 0x88};
constexpr float kGridDarkening = 20;
constexpr float kGridFadeMeters = 30;

}  // namespace

PointRenderer::PointRenderer(const std::array<double, 3>& position, const std::array<double, 3>& look_at, int width,
                             int height)
    : position_(to_floats(position).data()),
      rotation_(Eigen::Quaternionf(compute_orientation(position, look_at).data()).matrix()),
      width_(width),
      height_(height),
      focal_length_(static_cast<float>(std::min(width, height)) / 2 / std::tan(kFovRadians / 2)) {
  for (int y = 0; y < height; ++y) {
    for (int x = 0; x < width; ++x) {
      const float darkening = kGridDarkening * get_grid_coverage(x, y);
      for (const float value : kBackgroundColor) background_ += static_cast<char>(std::lround(value - darkening));
    }
  }
}

// Of lines that are one metre apart on the plane y = 0, and about one pixel wide.
float PointRenderer::get_grid_coverage(int x, int y) const {
  const auto find_floor_point = [this](int column, int row) {
    const Eigen::Vector3f ray =
        rotation_ * Eigen::Vector3f(static_cast<float>((2 * column) - width_) / 2,
                                    static_cast<float>(height_ - (2 * row)) / 2, -focal_length_);
    const float distance = -position_.y() / ray.y();
    return Eigen::Array3f(position_ + ray * (distance > 0 ? distance : NAN));
  };
  const Eigen::Array3f point = find_floor_point(x, y);
  const Eigen::Array3f step = (find_floor_point(x + 1, y) - point).abs() + (find_floor_point(x, y + 1) - point).abs();
  const Eigen::Array3f line_distance = (point - point.round()).abs() / step;
  const float coverage = 1 - std::min(line_distance.x(), line_distance.z());
  const float fade = 1 - ((point.matrix() - position_).norm() / kGridFadeMeters);
  return coverage > 0 && fade > 0 ? coverage * fade : 0;
}

PointRenderer::Splat PointRenderer::project_point(const CloudPoint& point,
                                                  const Eigen::Vector3f& camera_position) const {
  const Eigen::Vector3f local = rotation_.transpose() * (point.position - position_);
  const float scale = focal_length_ / -local.z();
  const float cosine = (point.position - position_).normalized().dot((point.position - camera_position).normalized());
  return {.x = (static_cast<float>(width_) / 2) + (local.x() * scale),
          .y = (static_cast<float>(height_) / 2) - (local.y() * scale),
          .radius = std::clamp(kRadiusFactor * point.spacing_meters * scale, kMinRadiusPixels, kMaxRadiusPixels),
          .depth = -local.z(),
          .weight = 1 / ((1.02F - cosine) * (1.02F - cosine)),
          .color = point.color};
}

// NaN fails each comparison.
bool PointRenderer::is_visible(const Splat& splat) const {
  return splat.depth > kMinDepthMeters && splat.radius > 0 && splat.x > -splat.radius &&
         splat.x < static_cast<float>(width_) + splat.radius && splat.y > -splat.radius &&
         splat.y < static_cast<float>(height_) + splat.radius;
}

void PointRenderer::project_cloud(const CameraCloud& cloud, std::vector<Splat>& splats) const {
  std::vector<Splat> projections;
  projections.reserve(cloud.points.size());
  for (const CloudPoint& point : cloud.points) projections.push_back(project_point(point, cloud.camera_position));
  std::ranges::copy_if(projections, std::back_inserter(splats),
                       [this](const Splat& splat) { return is_visible(splat); });
  for (const auto& [start_index, end_index] : cloud.edges) {
    const Splat& start = projections[start_index];
    const Splat& end = projections[end_index];
    if (!is_visible(start) || !is_visible(end)) continue;
    const float distance = std::max(std::abs(end.x - start.x), std::abs(end.y - start.y));
    const int step_count = static_cast<int>(std::ceil(distance / (kMaxStepRadii * std::min(start.radius, end.radius))));
    for (int step = 1; step < step_count; ++step) {
      const float share = static_cast<float>(step) / static_cast<float>(step_count);
      splats.push_back({.x = std::lerp(start.x, end.x, share),
                        .y = std::lerp(start.y, end.y, share),
                        .radius = std::lerp(start.radius, end.radius, share),
                        .depth = std::lerp(start.depth, end.depth, share),
                        .weight = start.weight,
                        .color = start.color + (end.color - start.color) * share});
    }
  }
}

// Passes the index of each pixel whose centre the splat covers, and a weight that falls toward its edges.
void PointRenderer::visit_pixels(const Splat& splat, const auto& visit_pixel) const {
  const auto get_range = [&splat](float center, int size) {
    return std::pair(std::max(static_cast<int>(std::lrint(center - splat.radius)), 0),
                     std::min(static_cast<int>(std::lrint(center + splat.radius)), size));
  };
  const auto get_weight = [&splat](int pixel, float center) {
    return 1.05F - (std::abs(static_cast<float>(pixel) + 0.5F - center) / splat.radius);
  };
  const auto [left, right] = get_range(splat.x, width_);
  const auto [top, bottom] = get_range(splat.y, height_);
  for (int y = top; y < bottom; ++y) {
    for (int x = left; x < right; ++x)
      visit_pixel((static_cast<size_t>(y) * width_) + x, get_weight(x, splat.x) * get_weight(y, splat.y));
  }
}

std::string PointRenderer::render_picture(std::span<const CameraCloud> clouds) const {
  std::vector<Splat> splats;
  for (const CameraCloud& cloud : clouds) project_cloud(cloud, splats);
  std::vector<float> depths(background_.size() / 3, INFINITY);
  for (const Splat& splat : splats)
    visit_pixels(splat, [&](size_t pixel, float /*weight*/) { depths[pixel] = std::min(depths[pixel], splat.depth); });
  std::vector<Eigen::Array4f> sums(depths.size(), Eigen::Array4f::Zero());
  for (const Splat& splat : splats) {
    const Eigen::Array4f color = Eigen::Array4f(splat.color[0], splat.color[1], splat.color[2], 1) * splat.weight;
    visit_pixels(splat, [&](size_t pixel, float weight) {
      if (splat.depth <= depths[pixel] + kSurfaceThicknessMeters) sums[pixel] += color * weight;
    });
  }
  std::string picture = background_;
  for (size_t pixel = 0; pixel < sums.size(); ++pixel) {
    for (int channel = 0; channel < 3 && sums[pixel].w() > 0; ++channel)
      picture[(3 * pixel) + channel] = static_cast<char>(std::lround(sums[pixel][channel] / sums[pixel].w()));
  }
  return picture;
}

}  // namespace viewcast::recording
