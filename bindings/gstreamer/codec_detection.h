#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <span>

namespace viewcast::gstreamer {

// The depth-plus-colour payload. Its layers refine each other, so a buffer holds all delivered layers of a frame.
inline constexpr const char* kRgbdMediaType = "application/x-viewcast-rgbd";

// Returns the media type in kSupportedCaps of a key frame, or null if it has none of those formats.
inline const char* detect_media_type(std::span<const uint8_t> keyframe) {
  if (keyframe.size() < 6) return nullptr;
  const auto zero_count = std::ranges::find_if(keyframe, [](uint8_t byte) { return byte != 0; }) - keyframe.begin();
  if (zero_count >= 2 && zero_count + 2 < std::ssize(keyframe) && keyframe[zero_count] == 1) {
    // H.265 begins with a VPS, an SPS, a delimiter or an SEI unit, of layer 0 and temporal id 0. Those bytes begin no
    // key frame of H.264.
    constexpr std::array<uint8_t, 4> kH265Headers{32 << 1, 33 << 1, 35 << 1, 39 << 1};
    const bool is_h265 =
        std::ranges::count(kH265Headers, keyframe[zero_count + 1]) > 0 && keyframe[zero_count + 2] == 1;
    return is_h265 ? "video/x-h265" : "video/x-h264";
  }
  // The frame marker, and the sync code. Profile 3 has one more bit before that code.
  const uint64_t bits = std::accumulate(keyframe.begin(), keyframe.begin() + 5, uint64_t{0},
                                        [](uint64_t sum, uint8_t byte) { return sum << 8 | byte; });
  if (keyframe[0] >> 6 == 2 && (bits >> (keyframe[0] >> 4 == 0xB ? 7 : 8) & 0xFFFFFF) == 0x498342) return "video/x-vp9";
  // The OBU header of a temporal delimiter or of a sequence header, with a size.
  return (keyframe[0] == 0x12 && keyframe[1] == 0) || keyframe[0] == 0x0A ? "video/x-av1" : nullptr;
}

}  // namespace viewcast::gstreamer
