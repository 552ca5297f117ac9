// One exposure of a depth sensor, with the calibration that its vendor provides.
//
// Camera coordinates are OpenCV's: x points right, y down and z forward, in metres.
#pragma once

#include <Eigen/Geometry>
#include <array>
#include <optional>
#include <vector>

#include "viewcast/rgbd.h"

namespace viewcast::capture {

struct Lens {
  int width = 0;
  int height = 0;
  Eigen::Vector2f focal_length = Eigen::Vector2f::Zero();
  Eigen::Vector2f principal_point = Eigen::Vector2f::Zero();  // The centre of the top left pixel is 0, 0.
  std::array<float, 8> distortion{};                          // k1, k2, p1, p2, k3, k4, k5, k6.

  bool operator==(const Lens&) const = default;
  [[nodiscard]] size_t get_pixel_count() const { return static_cast<size_t>(width) * static_cast<size_t>(height); }
  // Within 2%.
  [[nodiscard]] bool has_aspect_ratio(int other_width, int other_height) const;
  // The same lens for an image that was scaled to another size.
  [[nodiscard]] Lens resize_image(int new_width, int new_height) const;
  // Empty if the point is outside the image.
  [[nodiscard]] std::optional<Eigen::Vector2f> project_point(const Eigen::Vector3f& point) const;
  // The point at a depth of 1 of each pixel; NaN where the distortion has no inverse.
  [[nodiscard]] std::vector<Eigen::Vector3f> compute_rays() const;
  [[nodiscard]] viewcast_rgbd_camera make_camera(const viewcast_pose& pose) const;
};

struct SensorModel {
  Lens depth;
  Lens color;
  float depth_unit_meters = 0.001F;
  Eigen::Matrix3f depth_to_color_rotation = Eigen::Matrix3f::Identity();
  Eigen::Vector3f depth_to_color_translation = Eigen::Vector3f::Zero();

  bool operator==(const SensorModel&) const = default;
  // Whether both have the same image sizes and depth unit, and their rays differ by at most tolerance_radians.
  [[nodiscard]] bool is_similar_to(const SensorModel& other, float tolerance_radians) const;
  // The colour pixel of a point in the depth camera's coordinates. Empty if it is outside the colour image.
  [[nodiscard]] std::optional<Eigen::Vector2f> find_color_pixel(const Eigen::Vector3f& point) const {
    return color.project_point(depth_to_color_rotation * point + depth_to_color_translation);
  }
};

struct DepthFrame {
  SensorModel sensor;
  std::vector<uint16_t> depths;
  std::vector<uint8_t> colors;  // Red, green and blue. Empty if the sensor has no colour camera.
  // On CLOCK_MONOTONIC, and 0 if unknown. A driver that cannot know the time of the exposure states its arrival.
  int64_t capture_time_us = 0;
  int64_t capture_time_error_us = 0;
  int64_t arrival_time_us = 0;

  [[nodiscard]] float get_depth_meters(size_t pixel) const {
    return static_cast<float>(depths[pixel]) * sensor.depth_unit_meters;
  }
  // Interpolates bilinearly, and clamps `pixel` to the image. Requires colours.
  [[nodiscard]] std::array<uint8_t, 3> sample_color(const Eigen::Vector2f& pixel) const;
  // Without colours.
  [[nodiscard]] viewcast_rgbd_image make_depth_image() const;
};

// Removes temporal noise and passing persons from frames of one sensor model. A pixel's depth is the mean of the
// readings near its median. The colours are the mean of the frames that have any.
DepthFrame average_frames(const std::vector<DepthFrame>& frames);

// Converts camera-to-studio in OpenCV's camera axes to the pose of a camera that looks along -Z.
viewcast_pose to_viewcast_pose(const Eigen::Isometry3d& camera_to_studio);

}  // namespace viewcast::capture
