#include "sdk/rgbd/payload_decoder.h"

#include <Eigen/Geometry>
#include <algorithm>
#include <cmath>
#include <cstring>

#include "sdk/rgbd/ray_table.h"

namespace viewcast::rgbd {

const viewcast_rgbd_point_cloud& PayloadDecoder::decode_layers(std::span<const ByteSpan> buffers) {
  const Payload payload = parse_payload(buffers);
  depths_.resize(size_t{payload.header.width} * payload.header.height);
  for (size_t layer = 0; layer < payload.layers.size(); ++layer) {
    depth_decoder_.decode_layer(payload.header, layer, payload.layers[layer].depth, depths_);
  }
  decode_colors(payload, image_);
  unproject_pixels(payload.header, payload.layers.size());
  calibration_ = payload.header.calibration;
  return cloud_;
}

void PayloadDecoder::unproject_pixels(const PayloadHeader& header, size_t layer_count) {
  const size_t width = header.width;
  const size_t step = header.get_step(layer_count - 1);
  const float depth_unit = static_cast<float>(header.depth_unit_micrometers) * 1e-6F;
  const Eigen::Vector3f position(header.calibration.position.data());
  const Eigen::Matrix3f rotation = Eigen::Quaternionf(header.calibration.orientation.data()).normalized().matrix();
  // The colour image may have another resolution.
  std::vector<size_t> color_offsets(width);
  for (size_t x = 0; x < width; ++x) color_offsets[x] = 3 * ((2 * x + 1) * image_.width / (2 * width));
  positions_.resize(3 * depths_.size());
  colors_.resize(3 * depths_.size());
  RayTable rays(header);
  float* const positions = positions_.data();
  uint8_t* const colors = colors_.data();
  size_t point_count = 0;
  uint64_t depth_sum = 0;
  for (size_t y = 0; y < header.height; y += step) {
    rays.select_row(y);
    const uint16_t* row_depths = &depths_[y * width];
    const uint8_t* row_colors = &image_.pixels[3 * image_.width * ((2 * y + 1) * image_.height / header.height / 2)];
    for (size_t x = 0; x < width; x += step) {
      if (row_depths[x] == 0) continue;
      const Eigen::Vector2f ray = rays.get_ray(x);
      if (std::isnan(ray.x())) continue;
      const float depth = static_cast<float>(row_depths[x]) * depth_unit;
      for (int axis = 0; axis < 3; ++axis) {
        const float direction = (rotation(axis, 0) * ray.x()) - (rotation(axis, 1) * ray.y()) - rotation(axis, 2);
        positions[(3 * point_count) + axis] = position[axis] + (direction * depth);
      }
      depth_sum += row_depths[x];
      std::memcpy(&colors[3 * point_count++], row_colors + color_offsets[x], 3);
    }
  }
  const float mean_depth = static_cast<float>(depth_sum) * depth_unit / std::max(static_cast<float>(point_count), 1.0F);
  cloud_ = {.positions = positions_.data(),
            .colors = colors_.data(),
            .point_count = point_count,
            .point_spacing_meters = mean_depth * static_cast<float>(step) / header.calibration.focal_length_pixels[1]};
}

}  // namespace viewcast::rgbd
