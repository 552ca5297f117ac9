#include "sdk/rgbd/payload_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "sdk/rgbd/embedded_payload.h"

namespace viewcast::rgbd {
namespace {

static_assert(std::endian::native == std::endian::little && sizeof(Calibration) == 76);

using FourBytes = std::array<uint8_t, 4>;
using SectionSizes = std::array<uint32_t, 2>;

constexpr FourBytes kBaseMagic = {'V', 'C', 'D', 'C'};
constexpr FourBytes kUpperMagic = {'V', 'C', 'D', 'L'};
constexpr uint16_t kVersion = 2;

ByteSpan take_bytes(ByteSpan& bytes, size_t size) {
  if (size > bytes.size()) {
    throw InputError(fmt::format("the payload is truncated: {} bytes are left for a field of {}", bytes.size(), size));
  }
  const ByteSpan field = bytes.first(size);
  bytes = bytes.subspan(size);
  return field;
}

void take_fields(ByteSpan& bytes, auto&... fields) {
  (std::memcpy(&fields, take_bytes(bytes, sizeof(fields)).data(), sizeof(fields)), ...);
}

bool take_magic(ByteSpan& bytes, const FourBytes& magic) {
  return bytes.size() >= magic.size() && std::ranges::equal(take_bytes(bytes, magic.size()), magic);
}

LayerSections take_sections(ByteSpan& bytes, const SectionSizes& sizes) {
  return {.depth = take_bytes(bytes, sizes[0]), .color = take_bytes(bytes, sizes[1])};
}

// The Adler-32 that ends the depth section's zlib stream.
FourBytes get_checksum(const LayerSections& layer) {
  FourBytes checksum{};
  if (layer.depth.size() >= checksum.size()) std::ranges::copy(layer.depth.last(checksum.size()), checksum.begin());
  return checksum;
}

void check_values(std::string_view name, std::span<const float> values, float minimum, float maximum) {
  if (std::ranges::all_of(values, [&](float value) { return value >= minimum && value <= maximum; })) return;
  throw InputError(
      fmt::format("{} = [{}], expected numbers from {} to {}", name, fmt::join(values, ", "), minimum, maximum));
}

Payload take_base_layer(ByteSpan& bytes) {
  if (!take_magic(bytes, kBaseMagic)) throw InputError("the payload does not start with \"VCDC\"");
  uint16_t version = 0;
  take_fields(bytes, version);
  if (version < 1 || version > kVersion) {
    throw InputError(fmt::format("the payload has version {}, expected 1 to {}", version, kEmbeddedVersion));
  }
  PayloadHeader header;
  Calibration& calibration = header.calibration;
  SectionSizes sizes{};
  take_fields(bytes, header.depth_unit_micrometers, header.width, header.height, sizes, calibration.position,
              calibration.orientation, calibration.focal_length_pixels, calibration.principal_point_pixels);
  if (version >= 2) take_fields(bytes, calibration.distortion, header.layer_count);
  check_image_size(header.width, header.height);
  check_calibration(calibration);
  if (header.depth_unit_micrometers == 0) throw InputError("the payload has a depth unit of 0");
  if (header.layer_count < 1 || header.layer_count > kMaxLayerCount) {
    throw InputError(fmt::format("the payload states {} layers, expected 1 to {}", header.layer_count, kMaxLayerCount));
  }
  return {.header = header, .layers = {take_sections(bytes, sizes)}};
}

void take_upper_layers(ByteSpan bytes, Payload& payload) {
  while (payload.layers.size() < payload.header.layer_count && take_magic(bytes, kUpperMagic)) {
    FourBytes checksum{};
    SectionSizes sizes{};
    take_fields(bytes, checksum, sizes);
    if (checksum != get_checksum(payload.layers.back())) {
      throw InputError(fmt::format("layer {} is out of order, or of another frame", payload.layers.size()));
    }
    payload.layers.push_back(take_sections(bytes, sizes));
  }
}

}  // namespace

void check_image_size(size_t width, size_t height) {
  if (std::min(width, height) > 0 && std::max(width, height) <= UINT16_MAX && width * height <= kMaxPixelCount) return;
  throw InputError(fmt::format("the image has {} by {} pixels, expected 1 to {} in all and at most {} a side", width,
                               height, kMaxPixelCount, UINT16_MAX));
}

void check_calibration(const Calibration& calibration) {
  constexpr float kLimit = 1e6;
  check_values("position", calibration.position, -kLimit, kLimit);
  check_values("focal_length_pixels", calibration.focal_length_pixels, 1 / kLimit, kLimit);
  check_values("principal_point_pixels", calibration.principal_point_pixels, -kLimit, kLimit);
  check_values("distortion", calibration.distortion, -kLimit, kLimit);
  const auto& quaternion = calibration.orientation;
  const float norm = std::sqrt(std::inner_product(quaternion.begin(), quaternion.end(), quaternion.begin(), 0.0F));
  if (!(std::abs(norm - 1) < 0.02F)) {
    throw InputError(fmt::format("orientation = [{}], expected a unit quaternion", fmt::join(quaternion, ", ")));
  }
}

Payload parse_payload(std::span<const ByteSpan> buffers) {
  ByteSpan first_buffer = buffers.empty() ? ByteSpan() : buffers.front();
  Payload payload = take_base_layer(first_buffer);
  take_upper_layers(first_buffer, payload);
  for (const ByteSpan buffer : buffers.subspan(1)) {
    const size_t layer = payload.layers.size();
    take_upper_layers(buffer, payload);
    if (payload.layers.size() == layer && layer < payload.header.layer_count) {
      throw InputError(fmt::format("layer {} does not start with \"VCDL\"", layer));
    }
  }
  return payload;
}

}  // namespace viewcast::rgbd
