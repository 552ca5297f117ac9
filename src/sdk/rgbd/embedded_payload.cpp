#include "sdk/rgbd/embedded_payload.h"

#include <algorithm>
#include <cstring>

#include "core/base/identifiers.h"

namespace viewcast::rgbd {
namespace {

constexpr std::array<uint8_t, 6> kBaseMagic{'V', 'C', 'D', 'C', kEmbeddedVersion, 0};
constexpr std::array<uint8_t, 4> kUpperMagic{'V', 'C', 'D', 'L'};
constexpr uint8_t kStudioFlag = 1;
constexpr uint8_t kDistortionFlag = 2;
constexpr const char* kTruncationError = "the payload is truncated";

// Adler-32, whose initial value is 1.
uint32_t update_checksum(uint32_t checksum, ByteSpan bytes) {
  constexpr uint64_t kModulus = 65'521;
  constexpr size_t kBlockSize = 1 << 20;  // The sums of a block fit into 64 bits.
  uint64_t sum = checksum & 0xffff;
  uint64_t weighted_sum = checksum >> 16;
  for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
    for (const uint8_t byte : bytes.subspan(offset, std::min(kBlockSize, bytes.size() - offset)))
      weighted_sum += sum += byte;
    sum %= kModulus;
    weighted_sum %= kModulus;
  }
  return static_cast<uint32_t>(weighted_sum << 16 | sum);
}

void append_fields(ByteVector& bytes, const auto&... fields) {
  size_t offset = bytes.size();
  bytes.resize(offset + (sizeof(fields) + ...));
  ((std::memcpy(&bytes[offset], &fields, sizeof(fields)), offset += sizeof(fields)), ...);
}

bool take_fields(ByteSpan& bytes, auto&... fields) {
  if (bytes.size() < (sizeof(fields) + ...)) return false;
  ((std::memcpy(&fields, bytes.data(), sizeof(fields)), bytes = bytes.subspan(sizeof(fields))), ...);
  return true;
}

bool starts_with(ByteSpan bytes, ByteSpan prefix) {
  return bytes.size() >= prefix.size() && std::ranges::equal(bytes.first(prefix.size()), prefix);
}

ByteVector serialize_description(const ImageDescription& description) {
  const Calibration& calibration = description.calibration;
  const bool has_distortion = calibration.distortion != Calibration().distortion;
  const auto flags = static_cast<uint8_t>((description.pose_space == PoseSpace::kStudio ? kStudioFlag : 0) |
                                          (has_distortion ? kDistortionFlag : 0));
  ByteVector bytes;
  append_fields(bytes, kBaseMagic, flags, description.depth_unit_meters, calibration.position, calibration.orientation,
                calibration.focal_length_pixels, calibration.principal_point_pixels);
  if (has_distortion) append_fields(bytes, calibration.distortion);
  return bytes;
}

const char* take_description(ByteSpan& bytes, ImageDescription& description) {
  if (!is_embedded_payload(bytes)) return "the payload does not start with \"VCDC\" and version 3";
  bytes = bytes.subspan(kBaseMagic.size());
  Calibration& calibration = description.calibration;
  uint8_t flags = 0;
  if (!take_fields(bytes, flags, description.depth_unit_meters, calibration.position, calibration.orientation,
                   calibration.focal_length_pixels, calibration.principal_point_pixels) ||
      ((flags & kDistortionFlag) != 0 && !take_fields(bytes, calibration.distortion))) {
    return kTruncationError;
  }
  if ((flags & ~(kStudioFlag | kDistortionFlag)) != 0) return "the payload has an unknown flag";
  if (!(description.depth_unit_meters > 0 && description.depth_unit_meters <= 1))
    return "the payload's depth unit is not above 0 and at most 1 m";
  description.pose_space = (flags & kStudioFlag) != 0 ? PoseSpace::kStudio : PoseSpace::kShared;
  return nullptr;
}

}  // namespace

void resample_calibration(int left, int top, int step, Calibration& calibration) {
  for (const int axis : {0, 1}) {
    const float first_center = static_cast<float>(axis == 0 ? left : top) + 0.5F;
    float& principal_point = calibration.principal_point_pixels[axis];
    principal_point = ((principal_point - first_center) / static_cast<float>(step)) + 0.5F;
    calibration.focal_length_pixels[axis] /= static_cast<float>(step);
  }
}

size_t get_base_layer_header_size(const ImageDescription& description) {
  return serialize_description(description).size() + kUpperLayerHeaderSize - kUpperMagic.size();
}

std::vector<ByteVector> serialize_layers(const ImageDescription& description, std::span<const EmbeddedLayer> layers) {
  std::vector<ByteVector> buffers{serialize_description(description)};
  buffers.resize(layers.size(), {kUpperMagic.begin(), kUpperMagic.end()});
  uint32_t checksum = update_checksum(1, buffers[0]);
  for (size_t index = 0; index < layers.size(); ++index) {
    const auto& [section, reduction] = layers[index];
    checksum = update_checksum(checksum, section);
    append_fields(buffers[index], static_cast<uint8_t>(reduction), checksum, static_cast<uint32_t>(section.size()));
    buffers[index].insert(buffers[index].end(), section.begin(), section.end());
  }
  return buffers;
}

bool is_embedded_payload(ByteSpan first_buffer) {
  return starts_with(first_buffer, kBaseMagic);
}

const char* EmbeddedDecoder::take_layer(ByteSpan& bytes) {
  uint8_t reduction = 0;
  uint32_t checksum = 0;
  uint32_t size = 0;
  if (!take_fields(bytes, reduction, checksum, size) || size > bytes.size()) return kTruncationError;
  const ByteSpan section = bytes.first(size);
  bytes = bytes.subspan(size);
  checksum_ = update_checksum(checksum_, section);
  if (checksum != checksum_) {
    return layer_count_ == 0 ? "layer 0 is corrupt: its checksum does not match"
                             : "an upper layer is corrupt, out of order, or of another frame";
  }
  stream_.insert(stream_.end(), section.begin(), section.end());
  reduction_ = reduction;
  ++layer_count_;
  return nullptr;
}

const char* EmbeddedDecoder::take_upper_layers(ByteSpan bytes) {
  while (layer_count_ < kMaxLayerCount && starts_with(bytes, kUpperMagic)) {
    bytes = bytes.subspan(kUpperMagic.size());
    if (const char* error = take_layer(bytes)) return error;
  }
  return nullptr;
}

const char* EmbeddedDecoder::decode_layers(std::span<const ByteSpan> buffers, int max_color_level,
                                           DecodedPayload& payload) {
  ByteSpan bytes = buffers.empty() ? ByteSpan() : buffers[0];
  payload.description = {};
  if (const char* error = take_description(bytes, payload.description)) return error;
  stream_.clear();
  layer_count_ = 0;
  checksum_ = update_checksum(1, buffers[0].first(buffers[0].size() - bytes.size()));
  if (const char* error = take_layer(bytes)) return error;
  if (const char* error = take_upper_layers(bytes)) return error;
  for (const ByteSpan buffer : buffers.subspan(1)) {
    if (!starts_with(buffer, kUpperMagic)) return "an upper layer does not start with \"VCDL\"";
    if (const char* error = take_upper_layers(buffer)) return error;
  }

  wavelet::DecodedImage& planes = payload.planes;
  const wavelet::CodecStatus status = image_decoder_.decode_image(stream_, reduction_, planes, max_color_level);
  if (status == wavelet::CodecStatus::kShapeTruncated) return "the payload ends before the foreground's shape does";
  if (status != wavelet::CodecStatus::kOk) return "the payload's size, colour scale or reduction exceeds the limits";
  if (planes.depths.pixels.empty()) planes = {.depths = {1, 1, {0}}, .colors = {1, 1, {0}}};
  resample_calibration(planes.box.left, planes.box.top, 1 << planes.depth_reduction, payload.description.calibration);
  return nullptr;
}

}  // namespace viewcast::rgbd
