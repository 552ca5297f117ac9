// The DecodeChain of each inter-coded track that one peer is sent. Frames that the peer cannot decode are sent only
// with spare capacity, which drains the queue that broke the chain.
//
// The peer may have another parent, so it is assumed to have and to decode every frame that was never queued here.
#pragma once

#include <map>
#include <optional>

#include "core/base/frame_info.h"
#include "core/wire/decode_chain.h"

namespace viewcast {

class PeerDecodeState {
 public:
  // A camera that ignores requests may send no key frame for long, and another parent may have repaired the chain.
  static constexpr Duration kBrokenChainTimeout = 3s;

  void record_queued_frame(TimePoint now, const FrameInfo& info);
  void record_dropped_frame(const FrameInfo& info);
  // The peer has no frame of `track`.
  void await_keyframe(TimePoint now, TrackId track) { tracks_[track] = {.expiry_time = now + kBrokenChainTimeout}; }
  void remove_track(TrackId track) { tracks_.erase(track); }

  [[nodiscard]] bool is_decodable(const FrameInfo& info) const;
  // Whether the peer can decode no further frame of `track` before a key frame.
  [[nodiscard]] bool awaits_keyframe(TrackId track) const;
  // Of the key frame that was last queued; 0 if there is none.
  [[nodiscard]] uint32_t get_keyframe_number(TrackId track) const;

 private:
  struct Track {
    DecodeChain chain;
    std::optional<uint32_t> next_frame_number;
    uint32_t keyframe_number = 0;
    TimePoint expiry_time = kDistantPast;
  };

  std::map<TrackId, Track> tracks_;
};

}  // namespace viewcast
