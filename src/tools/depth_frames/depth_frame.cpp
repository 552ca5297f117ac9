#include "tools/depth_frames/depth_frame.h"

#include <algorithm>

#include "sdk/rgbd/image_input.h"
#include "sdk/rgbd/ray_table.h"

namespace viewcast::capture {
namespace {

uint16_t average_readings(std::vector<uint16_t>& readings) {
  constexpr double kMaxDeviationShare = 0.03;
  const auto median = readings.begin() + std::ssize(readings) / 2;
  std::ranges::nth_element(readings, median);
  double sum = 0;
  int count = 0;
  for (const uint16_t reading : readings) {
    if (std::abs(reading - *median) > *median * kMaxDeviationShare) continue;
    sum += reading;
    ++count;
  }
  return static_cast<uint16_t>(std::lround(sum / count));
}

}  // namespace

bool Lens::has_aspect_ratio(int other_width, int other_height) const {
  return std::abs((static_cast<double>(other_width) * height / other_height / width) - 1) <= 0.02;
}

Lens Lens::resize_image(int new_width, int new_height) const {
  const Eigen::Array2f scale =
      Eigen::Array2i(new_width, new_height).cast<float>() / Eigen::Array2i(width, height).cast<float>();
  return {new_width, new_height, focal_length.array() * scale, (principal_point.array() + 0.5F) * scale - 0.5F,
          distortion};
}

std::optional<Eigen::Vector2f> Lens::project_point(const Eigen::Vector3f& point) const {
  if (!(point.z() > 0)) return std::nullopt;
  const Eigen::Vector2f ray = point.head<2>() / point.z();
  const Eigen::Array2f size(static_cast<float>(width), static_cast<float>(height));
  // Far outside the field of view, the polynomial folds points back into the image.
  if ((ray.array().abs() * focal_length.array() > size).any()) return std::nullopt;
  const auto [k1, k2, p1, p2, k3, k4, k5, k6] = distortion;
  const float r2 = ray.squaredNorm();
  const float gain = (1 + (r2 * (k1 + (r2 * (k2 + (r2 * k3)))))) / (1 + (r2 * (k4 + (r2 * (k5 + (r2 * k6))))));
  const Eigen::Vector2f tangential(p2, p1);
  const Eigen::Vector2f distorted = ray * (gain + (2 * tangential.dot(ray))) + tangential * r2;
  Eigen::Vector2f pixel = distorted.cwiseProduct(focal_length) + principal_point;
  if (!(pixel.array() > -0.5F && pixel.array() < size - 0.5F).all()) return std::nullopt;
  return pixel;
}

std::vector<Eigen::Vector3f> Lens::compute_rays() const {
  rgbd::RayTable table({.width = static_cast<uint16_t>(width),
                        .height = static_cast<uint16_t>(height),
                        .calibration = rgbd::read_calibration(make_camera({.orientation = {0, 0, 0, 1}}))});
  std::vector<Eigen::Vector3f> rays;
  rays.reserve(get_pixel_count());
  for (int y = 0; y < height; ++y) {
    table.select_row(y);
    for (int x = 0; x < width; ++x) rays.emplace_back(table.get_ray(x).homogeneous());
  }
  return rays;
}

viewcast_rgbd_camera Lens::make_camera(const viewcast_pose& pose) const {
  viewcast_rgbd_camera camera{pose, {focal_length.x(), focal_length.y()}, {principal_point.x(), principal_point.y()}};
  std::ranges::copy(distortion, std::begin(camera.distortion));
  return camera;
}

bool SensorModel::is_similar_to(const SensorModel& other, float tolerance_radians) const {
  const auto get_format = [](const SensorModel& sensor) {
    return std::tie(sensor.depth.width, sensor.depth.height, sensor.color.width, sensor.color.height,
                    sensor.depth_unit_meters);
  };
  if (get_format(*this) != get_format(other)) return false;
  using Pixel = std::optional<Eigen::Vector2f>;
  const auto are_near = [&](const Pixel& first, const Pixel& second, const Lens& lens) {
    if (!first || !second) return !first && !second;
    return (*first - *second).cwiseQuotient(lens.focal_length).norm() <= tolerance_radians;
  };
  // Compares the projections of nine points that are spread over the depth image, at a depth of 1 m.
  for (const float x_share : {0.1F, 0.5F, 0.9F}) {
    for (const float y_share : {0.1F, 0.5F, 0.9F}) {
      const Eigen::Vector2f pixel(x_share * static_cast<float>(depth.width - 1),
                                  y_share * static_cast<float>(depth.height - 1));
      const Eigen::Vector3f point = (pixel - depth.principal_point).cwiseQuotient(depth.focal_length).homogeneous();
      if (!are_near(depth.project_point(point), other.depth.project_point(point), depth) ||
          !are_near(find_color_pixel(point), other.find_color_pixel(point), color))
        return false;
    }
  }
  return true;
}

std::array<uint8_t, 3> DepthFrame::sample_color(const Eigen::Vector2f& pixel) const {
  const int width = sensor.color.width;
  const int height = sensor.color.height;
  // In 256ths of a pixel.
  const int x = std::clamp(static_cast<int>((pixel.x() * 256) + 0.5F), 0, (width - 1) * 256);   // NOLINT(*-roundings)
  const int y = std::clamp(static_cast<int>((pixel.y() * 256) + 0.5F), 0, (height - 1) * 256);  // NOLINT(*-roundings)
  const uint8_t* top = &colors[3 * static_cast<size_t>(((y >> 8) * width) + (x >> 8))];
  const int x_weight = x & 255;
  const int y_weight = y & 255;
  const uint8_t* bottom = top + (y_weight != 0 ? 3 * width : 0);
  const int right = x_weight != 0 ? 3 : 0;
  std::array<uint8_t, 3> color{};
  for (int channel = 0; channel < 3; ++channel) {
    const int upper = (top[channel] * (256 - x_weight)) + (top[channel + right] * x_weight);
    const int lower = (bottom[channel] * (256 - x_weight)) + (bottom[channel + right] * x_weight);
    color[channel] = static_cast<uint8_t>(((upper * (256 - y_weight)) + (lower * y_weight) + (1 << 15)) >> 16);
  }
  return color;
}

viewcast_rgbd_image DepthFrame::make_depth_image() const {
  return {.width = static_cast<uint32_t>(sensor.depth.width),
          .height = static_cast<uint32_t>(sensor.depth.height),
          .depths = depths.data(),
          .depth_unit_meters = sensor.depth_unit_meters};
}

DepthFrame average_frames(const std::vector<DepthFrame>& frames) {
  VIEWCAST_ASSERT(!frames.empty());
  DepthFrame average{.sensor = frames[0].sensor, .depths = std::vector<uint16_t>(frames[0].depths.size())};
  std::vector<uint16_t> readings;
  for (size_t pixel = 0; pixel < average.depths.size(); ++pixel) {
    readings.clear();
    for (const DepthFrame& frame : frames) {
      if (frame.depths[pixel] != 0) readings.push_back(frame.depths[pixel]);
    }
    if (2 * readings.size() > frames.size()) average.depths[pixel] = average_readings(readings);
  }
  std::vector<uint32_t> sums;
  uint32_t color_count = 0;
  for (const DepthFrame& frame : frames) {
    VIEWCAST_ASSERT(frame.sensor == average.sensor);
    if (frame.colors.empty()) continue;
    sums.resize(frame.colors.size());
    std::ranges::transform(sums, frame.colors, sums.begin(), std::plus());
    ++color_count;
  }
  for (const uint32_t sum : sums)
    average.colors.push_back(static_cast<uint8_t>((sum + (color_count / 2)) / color_count));
  return average;
}

viewcast_pose to_viewcast_pose(const Eigen::Isometry3d& camera_to_studio) {
  viewcast_pose pose{};
  const Eigen::Matrix3d rotation = camera_to_studio.linear() * Eigen::Vector3d(1, -1, -1).asDiagonal();
  Eigen::Vector4f::Map(&pose.orientation[0]) = Eigen::Quaterniond(rotation).normalized().coeffs().cast<float>();
  Eigen::Vector3f::Map(&pose.position[0]) = camera_to_studio.translation().cast<float>();
  return pose;
}

}  // namespace viewcast::capture
