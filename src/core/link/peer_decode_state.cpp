#include "core/link/peer_decode_state.h"

namespace viewcast {

void PeerDecodeState::record_queued_frame(TimePoint now, const FrameInfo& info) {
  std::erase_if(tracks_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  const auto [entry, is_new] = tracks_.try_emplace(info.track);
  Track& track = entry->second;
  if (is_new) {
    track.next_frame_number = info.frame_number - (DecodeChain::kWindowSize / 2);
    track.chain.add_frame(*track.next_frame_number - 1, true);
  }
  const uint32_t next_frame_number = track.next_frame_number.value_or(info.frame_number);
  if (info.frame_number - next_frame_number < DecodeChain::kWindowSize) {
    for (uint32_t number = next_frame_number; number != info.frame_number; ++number)
      track.chain.add_frame(number, true);
  }
  const bool is_reordered = next_frame_number - 1 - info.frame_number < kMaxFramesInFlight;
  if (!is_reordered) track.next_frame_number = info.frame_number + 1;
  track.chain.add_frame(info.frame_number, info.is_keyframe);
  if (info.is_keyframe) track.keyframe_number = info.frame_number;
  if (is_decodable(info)) track.expiry_time = now + kBrokenChainTimeout;
}

void PeerDecodeState::record_dropped_frame(const FrameInfo& info) {
  if (const auto entry = tracks_.find(info.track); entry != tracks_.end()) {
    entry->second.chain.remove_frame(info.frame_number);
  }
}

bool PeerDecodeState::is_decodable(const FrameInfo& info) const {
  const auto entry = info.is_keyframe ? tracks_.end() : tracks_.find(info.track);
  return entry == tracks_.end() || entry->second.chain.is_decodable(info.frame_number, info.is_keyframe);
}

uint32_t PeerDecodeState::get_keyframe_number(TrackId track) const {
  const auto entry = tracks_.find(track);
  return entry == tracks_.end() ? 0 : entry->second.keyframe_number;
}

bool PeerDecodeState::awaits_keyframe(TrackId track) const {
  const auto entry = tracks_.find(track);
  if (entry == tracks_.end()) return false;
  const std::optional<uint32_t>& next_frame_number = entry->second.next_frame_number;
  return !next_frame_number || !entry->second.chain.is_decodable(*next_frame_number, false);
}

}  // namespace viewcast
