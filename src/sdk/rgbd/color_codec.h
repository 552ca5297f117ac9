// Colour in layers: one progressive JPEG, cut between its scans.
//
// Layer 0 holds the chroma and the lowest luma frequencies, and each further layer the next band of luma. No
// coefficient is coded twice, and every prefix is a JPEG that a browser decodes.
#pragma once

#include <vector>

#include "sdk/rgbd/payload_format.h"

namespace viewcast::rgbd {

// The values of viewcast_rgbd_color_format.
enum class ColorFormat : uint8_t { kRgb, kBgr, kRgba, kBgra };

constexpr size_t get_pixel_size(ColorFormat format) {
  return format < ColorFormat::kRgba ? 3 : 4;
}

struct ColorView {
  const uint8_t* pixels = nullptr;
  size_t stride = 0;  // Bytes from one row to the next.
  ColorFormat format = ColorFormat::kRgb;
};

struct RgbImage {
  size_t width = 0;
  size_t height = 0;
  ByteVector pixels;
};

// Returns the colour section of each layer. The colour of a pixel whose depth is 0 has no effect. The quantizer of
// `quality` is multiplied by the entry of quantizer_scales for the layer that holds each coefficient.
std::vector<ByteVector> encode_colors(const PayloadHeader& header, const ColorView& colors,
                                      std::span<const uint16_t> depths, int quality,
                                      std::span<const double> quantizer_scales);

// Throws InputError.
void decode_colors(const Payload& payload, RgbImage& image);

}  // namespace viewcast::rgbd
