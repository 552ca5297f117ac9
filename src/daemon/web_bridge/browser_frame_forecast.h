// Predicts each track's next frame to a browser from its last two, so that a slow link can keep capacity for it.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>

#include "core/base/frame_info.h"

namespace viewcast {

class BrowserFrameForecast {
 public:
  struct Demand {
    size_t size = 0;
    TimePoint expiry_time = kNever;  // The earliest.
  };

  void record_frame(TrackId track, size_t size, TimePoint expiry_time, bool is_keyframe) {
    const auto [entry, is_new] = tracks_.try_emplace(track, LastFrame{size, expiry_time});
    const bool was_inter_coded = entry->second.is_inter_coded;
    if (is_new) {
      std::erase_if(tracks_, [&](const auto& other) { return expiry_time - other.second.expiry_time > kLifetime; });
    } else if (expiry_time > entry->second.expiry_time) {
      entry->second = {size, expiry_time, std::min(expiry_time - entry->second.expiry_time, kLifetime)};
    }
    entry->second.is_inter_coded = was_inter_coded || !is_keyframe;
  }

  // Whether the track has had a frame that is not a key frame.
  [[nodiscard]] bool is_inter_coded(TrackId track) const {
    const auto entry = tracks_.find(track);
    return entry != tracks_.end() && entry->second.is_inter_coded;
  }

  // Dates the arrival of the frames that were recorded since the last call. Returns the shortest time that a current
  // track's last frame then had left.
  Duration update_time_left(TimePoint now) {
    Duration min_time_left = Duration::max();
    for (auto& [track, frame] : tracks_) {
      if (!frame.time_left) frame.time_left = frame.expiry_time - now;
      if (frame.expiry_time + frame.period > now) min_time_left = std::min(min_time_left, *frame.time_left);
    }
    return min_time_left;
  }

  // Of the next frames of the tracks that `is_included` selects, unless they expire by `min_expiry_time`.
  [[nodiscard]] Demand get_demand(TimePoint min_expiry_time, const std::function<bool(TrackId)>& is_included) const {
    Demand demand;
    for (const auto& [track, frame] : tracks_) {
      if (frame.period == Duration() || frame.expiry_time + frame.period <= min_expiry_time || !is_included(track))
        continue;
      demand.size += frame.size;
      demand.expiry_time = std::min(demand.expiry_time, frame.expiry_time + frame.period);
    }
    return demand;
  }

 private:
  static constexpr Duration kLifetime = 10s;

  struct LastFrame {
    size_t size = 0;
    TimePoint expiry_time;
    Duration period{};  // 0 after the first frame.
    std::optional<Duration> time_left;
    bool is_inter_coded = false;
  };

  std::map<TrackId, LastFrame> tracks_;
};

}  // namespace viewcast
