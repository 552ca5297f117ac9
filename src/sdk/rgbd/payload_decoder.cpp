#include "sdk/rgbd/payload_decoder.h"

#include <fmt/format.h>

#include <Eigen/Geometry>
#include <algorithm>
#include <cmath>
#include <cstring>

#include "core/base/error.h"
#include "sdk/rgbd/ray_table.h"

namespace viewcast::rgbd {

void PayloadDecoder::set_stage(const std::array<float, 3>& position, float yaw_radians) {
  if (!Eigen::Vector3f(position.data()).allFinite() || !std::isfinite(yaw_radians)) {
    throw InputError(fmt::format("position = [{}] and yaw_radians = {}, expected finite numbers",
                                 fmt::join(position, ", "), yaw_radians));
  }
  stage_position_ = position;
  stage_yaw_radians_ = yaw_radians;
}

viewcast_rgbd_decoded_image PayloadDecoder::decode_image(std::span<const ByteSpan> buffers) {
  decode_payload(buffers, wavelet::kMaxColorLevel);
  const wavelet::DecodedImage& planes = payload_.planes;
  viewcast_rgbd_decoded_image result{.image = {.width = static_cast<uint32_t>(planes.depths.width),
                                               .height = static_cast<uint32_t>(planes.depths.height),
                                               .depths = planes.depths.pixels.data(),
                                               .colors = reinterpret_cast<const uint8_t*>(planes.colors.pixels.data()),
                                               .color_format = VIEWCAST_RGBD_COLOR_RGBA,
                                               .depth_unit_meters = payload_.description.depth_unit_meters},
                                     .color_scale = static_cast<uint32_t>(planes.colors.width / planes.depths.width)};
  const Calibration& calibration = get_calibration();
  std::ranges::copy(calibration.position, result.camera.pose.position);
  std::ranges::copy(calibration.orientation, result.camera.pose.orientation);
  std::ranges::copy(calibration.focal_length_pixels, result.camera.focal_length_pixels);
  std::ranges::transform(calibration.principal_point_pixels, result.camera.principal_point_pixels,
                         [](float coordinate) { return coordinate - 0.5F; });
  std::ranges::copy(calibration.distortion, result.camera.distortion);
  return result;
}

viewcast_rgbd_point_cloud PayloadDecoder::decode_layers(std::span<const ByteSpan> buffers) {
  decode_payload(buffers, /*max_color_level=*/0);
  return unproject_pixels();
}

void PayloadDecoder::decode_payload(std::span<const ByteSpan> buffers, int max_color_level) {
  Calibration& calibration = payload_.description.calibration;
  if (!buffers.empty() && is_embedded_payload(buffers[0])) {
    if (const char* error = embedded_decoder_.decode_layers(buffers, max_color_level, payload_))
      throw InputError(error);
    check_calibration(calibration);
  } else {
    decode_jpeg_payload(buffers);
  }
  Eigen::Map<Eigen::Quaternionf> orientation(calibration.orientation.data());
  orientation.normalize();
  if (payload_.description.pose_space == PoseSpace::kShared) return;
  const Eigen::Quaternionf yaw(Eigen::AngleAxisf(stage_yaw_radians_, Eigen::Vector3f::UnitY()));
  orientation = yaw * orientation;
  Eigen::Vector3f::Map(calibration.position.data()) =
      Eigen::Vector3f(stage_position_.data()) + yaw * Eigen::Vector3f(calibration.position.data());
}

void PayloadDecoder::decode_jpeg_payload(std::span<const ByteSpan> buffers) {
  const Payload payload = parse_payload(buffers);
  const PayloadHeader& header = payload.header;
  lattice_depths_.resize(size_t{header.width} * header.height);
  for (size_t layer = 0; layer < payload.layers.size(); ++layer)
    depth_decoder_.decode_layer(header, layer, payload.layers[layer].depth, lattice_depths_);
  decode_colors(payload, jpeg_image_);

  const int step = header.get_step(payload.layers.size() - 1);
  payload_.description = {.depth_unit_meters = static_cast<float>(header.depth_unit_micrometers) * 1e-6F,
                          .calibration = header.calibration};
  resample_calibration(0, 0, step, payload_.description.calibration);
  auto& [box, reduction, depths, colors] = payload_.planes;
  depths.width = colors.width = (header.width + step - 1) / step;
  depths.height = colors.height = (header.height + step - 1) / step;
  depths.pixels.resize(static_cast<size_t>(depths.width) * depths.height);
  colors.pixels.assign(depths.pixels.size(), 0);
  // The JPEG image may have another resolution.
  std::vector<size_t> color_offsets(header.width);
  for (size_t x = 0; x < header.width; ++x) color_offsets[x] = 3 * ((2 * x + 1) * jpeg_image_.width / header.width / 2);
  for (size_t y = 0, pixel = 0; y < header.height; y += step) {
    const uint8_t* row =
        &jpeg_image_.pixels[3 * jpeg_image_.width * ((2 * y + 1) * jpeg_image_.height / header.height / 2)];
    for (size_t x = 0; x < header.width; x += step, ++pixel) {
      depths.pixels[pixel] = lattice_depths_[(y * header.width) + x];
      const uint8_t* color = row + color_offsets[x];
      if (depths.pixels[pixel] != 0) colors.pixels[pixel] = color[0] | color[1] << 8 | color[2] << 16 | 0xff000000;
    }
  }
}

viewcast_rgbd_point_cloud PayloadDecoder::unproject_pixels() {
  const auto& [box, reduction, depth_plane, color_plane] = payload_.planes;
  const Calibration& calibration = get_calibration();
  const size_t width = depth_plane.width;
  const float depth_unit = payload_.description.depth_unit_meters;
  const Eigen::Vector3f position(calibration.position.data());
  const Eigen::Matrix3f rotation = Eigen::Quaternionf(calibration.orientation.data()).matrix();
  positions_.resize(std::max(positions_.size(), 3 * depth_plane.pixels.size()));
  colors_.resize(positions_.size());
  RayTable rays({.width = static_cast<uint16_t>(width),
                 .height = static_cast<uint16_t>(depth_plane.height),
                 .calibration = calibration});
  float* const positions = positions_.data();
  uint8_t* const colors = colors_.data();
  size_t point_count = 0;
  uint64_t depth_sum = 0;
  for (int y = 0; y < depth_plane.height; ++y) {
    rays.select_row(y);
    const uint16_t* row_depths = &depth_plane.pixels[y * width];
    const uint32_t* row_colors = &color_plane.pixels[y * width];
    for (size_t x = 0; x < width; ++x) {
      if (row_depths[x] == 0) continue;
      const Eigen::Vector2f ray = rays.get_ray(x);
      if (std::isnan(ray.x())) continue;
      const float depth = static_cast<float>(row_depths[x]) * depth_unit;
      for (int axis = 0; axis < 3; ++axis) {
        const float direction = (rotation(axis, 0) * ray.x()) - (rotation(axis, 1) * ray.y()) - rotation(axis, 2);
        positions[(3 * point_count) + axis] = position[axis] + (direction * depth);
      }
      depth_sum += row_depths[x];
      std::memcpy(&colors[3 * point_count++], &row_colors[x], 3);
    }
  }
  const float mean_depth = static_cast<float>(depth_sum) * depth_unit / std::max(static_cast<float>(point_count), 1.0F);
  return {.positions = positions,
          .colors = colors,
          .point_count = point_count,
          .point_spacing_meters = mean_depth / calibration.focal_length_pixels[1]};
}

}  // namespace viewcast::rgbd
