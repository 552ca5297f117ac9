// The newest frames of each track that passes this gateway, and whether they can be decoded. Rates and periods are not
// measured here: the source's TrackDescriptor states them.
#pragma once

#include <array>
#include <set>
#include <unordered_map>

#include "core/base/frame_info.h"
#include "core/gateway_context/gateway_context.h"
#include "core/wire/decode_chain.h"

namespace viewcast {

struct FramePosition {
  TimePoint capture_time = kDistantPast;
  uint32_t frame_number = 0;
};

struct TrackHistory {
  // Of the frames that have started to arrive.
  FramePosition newest;
  FramePosition newest_keyframe;
  // Of the complete frames.
  DecodeChain chain;
  std::array<Duration, 4> arrival_delays{};  // From capture, of the last frames.
  Duration clock_error{};                    // Of the last frame's capture time.
};

class TrackMonitor {
 public:
  TrackMonitor();

  // The viewers have the earlier frames of these tracks from this gateway's predecessor, or ask for a key frame
  // themselves.
  void continue_chains(std::set<TrackId> tracks);
  void record_started_frame(const FrameInfo& info);
  // Returns false if a viewer cannot decode the frame: it follows no key frame, or a frame since then is lost. A frame
  // that only the next one has overtaken may still be repaired, and does not count as lost.
  bool record_completed_frame(TimePoint now, const FrameInfo& info);
  // Forgets tracks without recent frames.
  void advance(TimePoint now);

  // Null for a track without recent frames.
  [[nodiscard]] const TrackHistory* find_history(TrackId track) const;

 private:
  std::unordered_map<TrackId, TrackHistory> histories_;
  std::set<TrackId> continued_tracks_;  // Until their first complete frame.
  IntervalTimer expiry_timer_;
};

}  // namespace viewcast
