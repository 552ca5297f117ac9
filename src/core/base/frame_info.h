#pragma once

#include <tuple>

#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

// A payload of 8 MiB and its envelope.
inline constexpr uint32_t kMaxFrameSize = (8 << 20) + 256;
// Of the encoded tree that a frame may carry.
inline constexpr size_t kMaxRouteSize = 224;
// Not less than any deadline, so a sum of clock errors may saturate here.
inline constexpr Duration kMaxClockError = 60s;

constexpr bool is_valid_clock_error(Duration error) {
  return error >= 0us && error <= kMaxClockError;
}

// A capture time on another process's clock. Two stamps of the same clock can be compared whatever lies between that
// process and this one.
struct CaptureStamp {
  uint32_t clock_id = 0;  // 0 if there is no stamp.
  TimePoint capture_time;
  Duration clock_error{};  // As in FrameInfo.

  static auto tie_fields(auto& self) { return std::tie(self.clock_id, self.capture_time, self.clock_error); }
};

// What every hop knows about a frame from any one of its packets. The frame's bytes are opaque to relays.
struct FrameInfo {
  TrackId track;
  // Rises by 1 per frame, modulo 2^32, from a random value in each epoch of the publisher. With `track`, it
  // identifies the frame; capture_time orders frames. The layers of one capture have the same number and time.
  uint32_t frame_number = 0;
  // On this process's clock: each hop translates it with its measured offset to the sender.
  TimePoint capture_time;
  uint32_t size = 0;
  bool is_keyframe = true;
  // Bounds what the hops inside sites add to the error of capture_time. Between sites, that time is an estimate.
  Duration clock_error{};
  CaptureStamp sender_stamp;  // Before the last hop's translation. Its clock_id is the sender's PeerId.
  bool is_private = false;    // Set by the publisher: only viewers inside its studio may get the frame.
  // From a publisher to its gateway: AirLedger::compute_off_digest of the ledger under which is_private was decided.
  uint32_t off_digest = 0;
};

}  // namespace viewcast
