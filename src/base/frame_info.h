#pragma once

#include "base/identifiers.h"
#include "base/units.h"

namespace viewcast {

inline constexpr uint32_t kMaxFrameSize = 8 << 20;

// What every hop knows about a frame from any one of its packets. The frame's bytes are opaque to relays.
struct FrameInfo {
  StreamId stream;
  // Rises by 1 per frame, modulo 2^32, from a random value in each epoch of the publisher. With `stream`, it
  // identifies the frame; capture_time orders frames.
  uint32_t frame_number = 0;
  // On this process's clock: each hop translates it with its measured offset to the sender.
  TimePoint capture_time;
  uint32_t size = 0;
  bool is_keyframe = true;
};

}  // namespace viewcast
