// The event that travels hop by hop toward a track's camera.
#pragma once

#include <optional>

#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/wire/decode_chain.h"

namespace viewcast {

enum class KeyframeRequestKind : uint8_t {
  kPlain,
  // From a viewer that is about to rank the stream with `weight`. It stands for each of the stream's inter-coded
  // layers.
  kPredicted,
  // For an audience that needs a key frame of all layers at once. A request that is not optional gets one too, but soon
  // outweighs the studios' own frames.
  kJoint,
};

struct KeyframeRequest {
  TrackId track;
  // The newest frame that the requester has seen, if the track reaches it. A later key frame is already on its way
  // there, so it satisfies the request.
  std::optional<uint32_t> newest_frame_number;
  // What each frame without a key frame costs: the sum, over the viewers that wait, of 1 / rank times the utility that
  // they lack. A gateway sets this and is_optional for its own viewers, whatever they send.
  float weight = 0;
  bool is_optional = false;  // All those viewers show lower layers meanwhile.
  KeyframeRequestKind kind = KeyframeRequestKind::kPlain;

  static constexpr bool kIsCompact = true;
  static auto tie_fields(auto& self) {
    return std::tie(self.track, self.newest_frame_number, self.weight, self.is_optional, self.kind);
  }
};

// Whether the key frame `keyframe_number` satisfies a KeyframeRequest with newest_frame_number.
constexpr bool is_request_satisfied(std::optional<uint32_t> newest_frame_number, uint32_t keyframe_number) {
  return newest_frame_number && keyframe_number - *newest_frame_number - 1 < kMaxFramesInFlight;
}

}  // namespace viewcast
