// Payload version 3: a camera's calibration, and one embedded wavelet stream that is cut into layers.
// docs/payload-format.md specifies it.
//
// The browser runs this file as WebAssembly, so it uses no exceptions and no library.
#pragma once

#include "sdk/rgbd/payload_format.h"
#include "sdk/wavelet/image_codec.h"

namespace viewcast::rgbd {

inline constexpr uint16_t kEmbeddedVersion = 3;
inline constexpr size_t kUpperLayerHeaderSize = 13;

enum class PoseSpace : uint8_t { kShared, kStudio };

struct ImageDescription {
  PoseSpace pose_space = PoseSpace::kShared;
  float depth_unit_meters = 0;
  Calibration calibration;
};

// The result of decoding any version. It has at least one pixel, and its calibration is that of `planes.depths`.
struct DecodedPayload {
  ImageDescription description;
  wavelet::DecodedImage planes;
};

struct EmbeddedLayer {
  ByteSpan section;
  int reduction = 0;  // That of wavelet::ImageDecoder, for the prefix that ends with this layer.
};

// Changes the intrinsics to those of the image that keeps every step-th pixel, starting with (left, top).
void resample_calibration(int left, int top, int step, Calibration& calibration);

size_t get_base_layer_header_size(const ImageDescription& description);
std::vector<ByteVector> serialize_layers(const ImageDescription& description, std::span<const EmbeddedLayer> layers);

bool is_embedded_payload(ByteSpan first_buffer);

class EmbeddedDecoder {
 public:
  // Each buffer holds one or more consecutive layers, and then any padding. Returns an error message, or null. The
  // caller checks the calibration's values.
  const char* decode_layers(std::span<const ByteSpan> buffers, int max_color_level, DecodedPayload& payload);

 private:
  const char* take_layer(ByteSpan& bytes);
  const char* take_upper_layers(ByteSpan bytes);

  wavelet::ImageDecoder image_decoder_;
  // Of the layers that are taken so far.
  ByteVector stream_;
  size_t layer_count_ = 0;
  uint32_t checksum_ = 0;
  int reduction_ = 0;
};

}  // namespace viewcast::rgbd
