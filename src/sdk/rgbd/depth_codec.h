// Coding of a depth image in layers.
//
// Layer 0 holds every step-th pixel of every step-th row, and each further layer the pixels that halve the step. No
// pixel is coded twice, and none is averaged, so a prefix has no points between a silhouette and what is behind it.
// A new pixel is predicted from its two known neighbours and the pixel before it; zlib compresses the residuals.
// The encoder may round the residuals, which bounds each pixel's error and needs nothing of the decoder.
#pragma once

#include <memory>

#include "sdk/rgbd/payload_format.h"

struct inflate_state;
struct isal_zstream;

namespace viewcast::rgbd {

// In both classes `depths` has one value per pixel of `header`, row by row; 0 is background.
class DepthEncoder {
 public:
  DepthEncoder();
  ~DepthEncoder();
  // Rounds the residuals of `layer` to about mean_step, so that it compresses better. Returns the largest possible
  // change of a depth.
  static int round_residuals(const PayloadHeader& header, size_t layer, double mean_step, std::span<uint16_t> depths);
  ByteVector encode_layer(const PayloadHeader& header, size_t layer, std::span<const uint16_t> depths);

 private:
  ByteVector compress_symbols(size_t size);

  std::unique_ptr<isal_zstream> stream_;
  ByteVector level_buffer_;
  ByteVector symbols_;
};

class DepthDecoder {
 public:
  DepthDecoder();
  ~DepthDecoder();
  // Sets the pixels of `layer`, given those of the lower layers. Throws InputError.
  void decode_layer(const PayloadHeader& header, size_t layer, ByteSpan section, std::span<uint16_t> depths);

 private:
  std::unique_ptr<inflate_state> state_;
  ByteVector symbols_;
};

}  // namespace viewcast::rgbd
