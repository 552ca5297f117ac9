// Checks and reads the C API's cameras and images. Every function throws InputError, naming the field.
#pragma once

#include <fmt/core.h>

#include "core/base/error.h"
#include "sdk/rgbd/payload_format.h"
#include "viewcast/rgbd.h"

namespace viewcast::rgbd {

// What the payload's 16 bits of micrometres can state.
inline constexpr float kMinDepthUnitMeters = 1e-6F;
inline constexpr float kMaxDepthUnitMeters = 0.065F;

// A value of 0 selects the default.
template <typename Number>
Number resolve_field(std::string_view name, Number value, Number default_value, Number minimum, Number maximum) {
  if (value == 0) return default_value;
  if (value >= minimum && value <= maximum) return value;
  throw InputError(fmt::format("{} = {}, expected {} to {}", name, value, minimum, maximum));
}

size_t resolve_stride(std::string_view name, size_t stride, size_t row_size);

Calibration read_calibration(const viewcast_rgbd_camera& camera);

struct DepthFormat {
  size_t width = 0;
  size_t height = 0;
  float unit_meters = 0;

  bool operator==(const DepthFormat&) const = default;
};

// Copies the image's depths into `depths`, without row padding.
DepthFormat read_depths(const viewcast_rgbd_image& image, std::vector<uint16_t>& depths);

}  // namespace viewcast::rgbd
