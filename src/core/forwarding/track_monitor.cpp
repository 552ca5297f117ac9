#include "core/forwarding/track_monitor.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kHistoryLifetime = 10s;
constexpr size_t kMaxHistoryCount = 16'384;

}  // namespace

TrackMonitor::TrackMonitor() : expiry_timer_(kHistoryLifetime) {}

void TrackMonitor::continue_chains(std::set<TrackId> tracks) {
  continued_tracks_ = std::move(tracks);
}

void TrackMonitor::record_started_frame(const FrameInfo& info) {
  if (histories_.size() >= kMaxHistoryCount && !histories_.contains(info.track)) return;
  TrackHistory& history = histories_[info.track];
  const FramePosition position{.capture_time = info.capture_time, .frame_number = info.frame_number};
  if (info.capture_time > history.newest.capture_time) history.newest = position;
  if (info.is_keyframe && info.capture_time > history.newest_keyframe.capture_time) history.newest_keyframe = position;
}

bool TrackMonitor::record_completed_frame(TimePoint now, const FrameInfo& info) {
  const auto entry = histories_.find(info.track);
  if (entry == histories_.end()) return true;
  TrackHistory& history = entry->second;
  std::ranges::rotate(history.arrival_delays, history.arrival_delays.begin() + 1);
  history.arrival_delays.back() = now - info.capture_time;
  history.clock_error = info.clock_error;
  if (continued_tracks_.erase(info.track) > 0) {
    for (uint32_t age = DecodeChain::kWindowSize / 2; age > 0; --age)
      history.chain.add_frame(info.frame_number - age, true);
  }
  history.chain.add_frame(info.frame_number, info.is_keyframe);
  return info.capture_time <= history.newest_keyframe.capture_time ||
         history.chain.is_decodable(info.frame_number, info.is_keyframe) ||
         history.chain.is_decodable(info.frame_number - 1,
                                    info.frame_number - 1 == history.newest_keyframe.frame_number);
}

void TrackMonitor::advance(TimePoint now) {
  if (!expiry_timer_.poll_expiry(now)) return;
  std::erase_if(histories_,
                [now](const auto& entry) { return entry.second.newest.capture_time + kHistoryLifetime < now; });
}

const TrackHistory* TrackMonitor::find_history(TrackId track) const {
  const auto entry = histories_.find(track);
  return entry == histories_.end() ? nullptr : &entry->second;
}

}  // namespace viewcast
