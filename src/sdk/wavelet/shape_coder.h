// Codes a Shape without loss, row by row.
//
// Each bit's context is its coded neighbours. Away from contours, one symbol says that the next 64 or 8 pixels continue
// the uniform row above them.
#pragma once

#include "sdk/wavelet/bit_image.h"
#include "sdk/wavelet/range_coder.h"

namespace viewcast::wavelet {

// The depths from which an encoder derives the breaks.
struct BreakSource {
  const uint16_t* depths = nullptr;  // Of the shape's top left pixel.
  ptrdiff_t stride = 0;              // In pixels.
  float min_depth_share = 0;         // A larger difference between neighbours starts a break. Half of it continues one.
};

// Takes shape.mask, and sets the breaks.
void encode_shape(RangeEncoder& coder, const BreakSource& source, Shape& shape);
// Takes an empty `shape` of the right size.
void decode_shape(RangeDecoder& coder, Shape& shape);

}  // namespace viewcast::wavelet
