// Decodes the colour sections of payload versions 1 and 2: one progressive JPEG, cut between its scans.
//
// Layer 0 holds the chroma and the lowest luma frequencies, and each further layer the next band of luma. No
// coefficient is coded twice, and every prefix is a JPEG that a browser decodes.
#pragma once

#include <vector>

#include "sdk/rgbd/payload_format.h"

namespace viewcast::rgbd {

struct RgbImage {
  size_t width = 0;
  size_t height = 0;
  ByteVector pixels;
};

// Throws InputError.
void decode_colors(const Payload& payload, RgbImage& image);

}  // namespace viewcast::rgbd
