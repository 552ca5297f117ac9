// The container of the depth-plus-colour payload, versions 1 and 2. docs/payload-format.md specifies it.
#pragma once

#include <array>
#include <vector>

#include "core/base/bytes.h"

namespace viewcast::rgbd {

inline constexpr size_t kMaxPixelCount = size_t{1} << 22;

// Has the memory layout of the header's fields from offset 20.
struct Calibration {
  std::array<float, 3> position{};
  std::array<float, 4> orientation{0, 0, 0, 1};
  std::array<float, 2> focal_length_pixels{};
  std::array<float, 2> principal_point_pixels{};  // From the top left corner of the image, not of its first pixel.
  std::array<float, 8> distortion{};              // k1, k2, p1, p2, k3, k4, k5, k6.

  bool operator==(const Calibration&) const = default;
};

struct PayloadHeader {
  uint16_t depth_unit_micrometers = 0;
  uint16_t width = 0;
  uint16_t height = 0;
  uint32_t layer_count = 1;
  Calibration calibration;

  // The distance in pixels between the samples of the layers up to `layer`.
  [[nodiscard]] int get_step(size_t layer) const { return 1 << (layer_count - 1 - layer); }
};

struct LayerSections {
  ByteSpan depth;
  ByteSpan color;
};

struct Payload {
  PayloadHeader header;
  std::vector<LayerSections> layers;  // A prefix of header.layer_count layers.
};

// Both throw InputError, naming the field.
void check_image_size(size_t width, size_t height);
void check_calibration(const Calibration& calibration);

// Each buffer holds one or more consecutive layers, and then any padding. The result points into the buffers. Throws
// InputError.
Payload parse_payload(std::span<const ByteSpan> buffers);

}  // namespace viewcast::rgbd
