// Checks that viewers can decode what a pad of viewcastsink receives. Both functions throw std::runtime_error.
#pragma once

#include <span>

#include "element_support.h"

namespace viewcast::gstreamer {

void check_caps(const GstCaps* caps);
// A viewer must be able to start at the key frame `payload`.
void check_keyframe(const GstCaps* caps, std::span<const uint8_t> payload);

}  // namespace viewcast::gstreamer
