// Checks the encoding and the timestamps of what a pad of viewcastsink receives. All throw std::runtime_error.
#pragma once

#include <span>

#include "element_support.h"

namespace viewcast::gstreamer {

// Refuses a source upstream of `pad` that has do-timestamp=true, also behind a mixer.
void check_source_timestamps(GstPad* pad);
void check_caps(const GstCaps* caps);
// Returns whether a viewer can start at `payload`, which is flagged as a key frame. h264parse also flags the plain I
// picture of a scene change.
bool check_keyframe(const GstCaps* caps, std::span<const uint8_t> payload);

}  // namespace viewcast::gstreamer
