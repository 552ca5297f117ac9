#pragma once

#include <cstdint>

#include "core/base/units.h"

namespace viewcast {

// The state of a requested stream at a site or viewer. Every value after kFlowing is a refusal with its reason.
enum class StreamState : uint8_t {
  kJoining,      // Requested, and expected to arrive.
  kRejoining,    // The same, after a refusal or a displacement for lack of bandwidth.
  kFlowing,      // Granted, and frames arrive.
  kNoBandwidth,  // The paths that meet the deadline have no capacity at this priority.
  kUnreachable,  // No path meets the deadline, or the current path has failed.
  kOffline,      // The camera is not publishing.
};

// A gateway calls its camera offline no sooner than this after the camera's last frame.
inline constexpr Duration kCameraTimeout = 600ms;

constexpr bool is_refusal(StreamState state) {
  return state > StreamState::kFlowing;
}

}  // namespace viewcast
