#include "sdk/volumetric/figure_camera.h"

#include <algorithm>
#include <cstring>

namespace viewcast {
namespace {

constexpr float kDepthUnitMeters = 0.001F;

uint16_t quantize_depth(float meters) {
  return meters > 0 && meters < UINT16_MAX * kDepthUnitMeters ? std::lrint(meters / kDepthUnitMeters) : 0;
}

// Each depth is that of the top left one of its colour pixels, so the depth camera's axis is offset accordingly.
PinholeCamera make_depth_camera(PinholeCamera camera) {
  constexpr auto kScale = static_cast<float>(FigureCamera::kColorScale);
  camera.width /= FigureCamera::kColorScale;
  camera.height /= FigureCamera::kColorScale;
  camera.focal_length_pixels /= kScale;
  camera.principal_point_pixels = (camera.principal_point_pixels.array() - 0.5F) / kScale + 0.5F;
  return camera;
}

PinholeCamera make_color_camera(const CameraLayout& layout, int depth_image_height) {
  PinholeCamera camera = PinholeCamera::from_layout(layout, depth_image_height);
  camera.width *= FigureCamera::kColorScale;
  camera.height *= FigureCamera::kColorScale;
  camera.focal_length_pixels *= FigureCamera::kColorScale;
  camera.principal_point_pixels *= FigureCamera::kColorScale;
  return camera;
}

viewcast_rgbd_camera describe_camera(const PinholeCamera& pinhole) {
  viewcast_rgbd_camera camera{};
  Eigen::Vector4f::Map(camera.pose.orientation) = pinhole.orientation.coeffs();
  Eigen::Vector3f::Map(camera.pose.position) = pinhole.position;
  Eigen::Vector2f::Map(camera.focal_length_pixels) = pinhole.focal_length_pixels;
  Eigen::Vector2f::Map(camera.principal_point_pixels) = pinhole.principal_point_pixels.array() - 0.5F;
  return camera;
}

}  // namespace

FigureCamera::FigureCamera(SiteLayout site, const CameraLayout& camera, size_t layer_count, int image_height)
    : site_(std::move(site)),
      depth_camera_(make_depth_camera(make_color_camera(camera, image_height))),
      color_camera_(make_color_camera(camera, image_height)),
      extractor_({}),
      encoder_({.layer_count = static_cast<uint32_t>(layer_count)}) {
  rgbd::check_image_size(depth_camera_.width, depth_camera_.height);
  colors_.resize(size_t{3} * color_camera_.width * color_camera_.height);
  render_floor();
  depths_ = floor_depths_;
  extractor_.learn_background(get_image());
}

std::vector<ByteVector> FigureCamera::capture_layers(double time_seconds, std::span<const size_t> target_sizes) {
  render_dancers(time_seconds);
  const viewcast_rgbd_camera camera = describe_camera(depth_camera_);
  encoder_.set_target_sizes(target_sizes);
  return encoder_.encode_image(camera, extractor_.extract_foreground(camera, get_image()), rgbd::PoseSpace::kStudio,
                               kColorScale);
}

void FigureCamera::render_floor() {
  const float height_meters = depth_camera_.position.y() - site_.stage[1];
  for (int y = 0; y < depth_camera_.height; ++y) {
    for (int x = 0; x < depth_camera_.width; ++x) {
      const float descent = -(depth_camera_.orientation * depth_camera_.get_ray(x, y)).y();
      floor_depths_.push_back(descent > 0 ? quantize_depth(height_meters / descent) : 0);
    }
  }
}

void FigureCamera::render_dancers(double time_seconds) {
  const std::vector<Capsule> capsules = pose_site_dancers(move_dancers(site_, time_seconds), time_seconds);
  const DepthImage crop = render_depth(color_camera_, capsules);
  const std::vector<uint8_t> crop_colors = shade_image(crop, capsules);
  const Eigen::Vector2i corner =
      (color_camera_.principal_point_pixels - crop.camera.principal_point_pixels).array().round().cast<int>();
  depths_ = floor_depths_;
  for (int row = 0; row < crop.camera.height; ++row) {
    for (int column = 0; column < crop.camera.width; ++column) {
      const size_t source = (static_cast<size_t>(row) * crop.camera.width) + column;
      if (crop.depths[source] == 0) continue;
      const size_t x = corner.x() + column;
      const size_t y = corner.y() + row;
      // A depth's other colour pixels may miss the dancer, so its first one fills them until they are written.
      const bool has_depth = x % kColorScale == 0 && y % kColorScale == 0;
      const size_t side = has_depth ? kColorScale : 1;
      for (size_t index = 0; index < side * side; ++index) {
        const size_t pixel = ((y + (index / side)) * color_camera_.width) + x + (index % side);
        std::memcpy(&colors_[3 * pixel], &crop_colors[3 * source], 3);
      }
      if (has_depth)
        depths_[(y / kColorScale * depth_camera_.width) + (x / kColorScale)] = quantize_depth(crop.depths[source]);
    }
  }
}

viewcast_rgbd_image FigureCamera::get_image() const {
  return {.width = static_cast<uint32_t>(depth_camera_.width),
          .height = static_cast<uint32_t>(depth_camera_.height),
          .depths = depths_.data(),
          .colors = colors_.data(),
          .depth_unit_meters = kDepthUnitMeters};
}

}  // namespace viewcast
