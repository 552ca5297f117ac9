#include "sdk/rgbd/image_input.h"

#include <cstring>

namespace viewcast::rgbd {

size_t resolve_stride(std::string_view name, size_t stride, size_t row_size) {
  return resolve_field<size_t>(name, stride, row_size, row_size, UINT32_MAX);
}

Calibration read_calibration(const viewcast_rgbd_camera& camera) {
  Calibration calibration{std::to_array(camera.pose.position), std::to_array(camera.pose.orientation),
                          std::to_array(camera.focal_length_pixels), std::to_array(camera.principal_point_pixels),
                          std::to_array(camera.distortion)};
  check_calibration(calibration);
  for (float& coordinate : calibration.principal_point_pixels) coordinate += 0.5F;
  return calibration;
}

DepthFormat read_depths(const viewcast_rgbd_image& image, std::vector<uint16_t>& depths) {
  check_image_size(image.width, image.height);
  if (image.depths == nullptr) throw InputError("depths is NULL");
  const float unit_meters =
      resolve_field("depth_unit_meters", image.depth_unit_meters, 0.001F, kMinDepthUnitMeters, kMaxDepthUnitMeters);
  const size_t row_size = image.width * sizeof(uint16_t);
  const size_t stride = resolve_stride("depth_stride", image.depth_stride, row_size);
  depths.resize(size_t{image.width} * image.height);
  // The source may be `depths` itself, if the caller passes an earlier result.
  for (size_t y = 0; y < image.height; ++y)
    std::memmove(&depths[y * image.width], static_cast<const uint8_t*>(image.depths) + (y * stride), row_size);
  return {image.width, image.height, unit_meters};
}

}  // namespace viewcast::rgbd
