// Decodes the depth sections of payload versions 1 and 2.
//
// Layer 0 holds every step-th pixel of every step-th row, and each further layer the pixels that halve the step. No
// pixel is coded twice, and none is averaged, so a prefix has no points between a silhouette and what is behind it.
// A new pixel is predicted from its two known neighbours and the pixel before it; zlib compresses the residuals.
#pragma once

#include <memory>

#include "sdk/rgbd/payload_format.h"

struct inflate_state;

namespace viewcast::rgbd {

// `depths` has one value per pixel of `header`, row by row; 0 is background.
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
