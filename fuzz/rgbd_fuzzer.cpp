// Any bytes are rejected with an InputError, or decode to points. Used as pixels, they survive encoding and decoding.
#include <algorithm>
#include <cstring>

#include "core/base/error.h"
#include "sdk/rgbd/payload_decoder.h"
#include "sdk/rgbd/payload_encoder.h"

namespace viewcast::rgbd {
namespace {

void decode_bytes(ByteSpan bytes) try {
  VIEWCAST_ASSERT(PayloadDecoder().decode_layers({&bytes, 1}).point_count <= kMaxPixelCount);
} catch (const InputError&) {
  return;
}

// Random bytes rarely have the right checksum, so this gives them one.
void decode_stream(ByteSpan bytes) {
  const ImageDescription description{.depth_unit_meters = 0.001F, .calibration = {.focal_length_pixels = {50, 50}}};
  decode_bytes(serialize_layers(description, std::array{EmbeddedLayer{bytes.subspan(1), bytes[0] % 5}})[0]);
}

void check_round_trip(ByteSpan bytes) {
  const uint32_t width = 1 + (bytes[0] % 32);
  const uint32_t color_scale = 1U << (bytes[1] / 86);
  const auto height =
      static_cast<uint32_t>(std::min<size_t>(bytes.size() / (3 * width) / color_scale / color_scale, 32));
  if (height == 0) return;
  std::vector<uint16_t> depths(size_t{width} * height);
  std::memcpy(depths.data(), bytes.data(), depths.size() * sizeof(uint16_t));
  PayloadEncoder encoder({.layer_count = 1 + (bytes[1] % 4U), .color_quality = bytes[2] % 101U});
  const auto count_points = [&] {
    const std::vector<ByteVector>& layers =
        encoder.encode_image({.pose = {.orientation = {0, 0, 0, 1}}, .focal_length_pixels = {50, 50}},
                             {.width = width, .height = height, .depths = depths.data(), .colors = bytes.data()},
                             PoseSpace::kStudio, color_scale);
    return PayloadDecoder().decode_layers(std::vector<ByteSpan>(layers.begin(), layers.end())).point_count;
  };
  const size_t point_count = depths.size() - std::ranges::count(depths, 0);
  VIEWCAST_ASSERT(count_points() == point_count);
  encoder.set_target_sizes(std::array<size_t, 1>{bytes.back()});
  VIEWCAST_ASSERT(count_points() <= point_count);
}

}  // namespace
}  // namespace viewcast::rgbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::rgbd::decode_bytes({data, size});
  if (size < 3) return 0;
  viewcast::rgbd::decode_stream({data, size});
  viewcast::rgbd::check_round_trip({data, size});
  return 0;
}
