// Refuses data tracks on a line that cannot carry even one copy of them. The line is a link, the uplink or the
// downlink.
//
// A DataHop drops the redundant copies that a line has no room for, so only the first copies can overfill it. Once they
// have exceeded their share of the frames' capacity estimate for kMinOverloadDuration, the tracks are limited to that
// share. The limit follows the estimate, and ends when those tracks would fit with their usual number of copies.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/data_tracks/data_allocator.h"

namespace viewcast {

// Of a line's estimate. The rest is left to frames, and to the probes that raise the estimate.
inline constexpr double kDataLineShare = 0.75;

class DataLineLimit {
 public:
  // Longer than a short outage and a track's permitted burst. An estimate that is only stale has risen by then.
  static constexpr Duration kMinOverloadDuration = 2s;

  // With is_full, other evidence shows that the estimate is too high, so first copies overload a share that cannot hold
  // their usual number of copies.
  void update_limit(TimePoint now, BitRate first_copy_rate, BitRate capacity, bool is_full = false) {
    share_ = capacity * kDataLineShare;
    if (share_ <= limit_ || overload_rate_ <= BitRate() || now >= rise_start_time_ + kMinRiseDuration) {
      limit_ = share_;
      rise_start_time_ = now;
    }
    const Duration interval = std::min<Duration>(now - std::exchange(update_time_, now), kMinOverloadDuration / 4);
    if (first_copy_rate * (is_full ? kMinDataCopyCount : 1) > share_) {
      if (overload_duration_ == 0us || (!get_limit() && share_ > reference_share_ * kMinRecoveryRatio)) {
        reference_share_ = share_;
        overload_duration_ = {};
      }
      overload_duration_ = std::min(overload_duration_ + interval, kMinOverloadDuration);
      if (overload_duration_ == kMinOverloadDuration) overload_rate_ = std::max(overload_rate_, first_copy_rate);
    } else if (!get_limit()) {
      overload_duration_ = std::max(overload_duration_ - interval, 0us);
    }
    // An estimate that falls again within kMinRiseDuration restores the limit at once.
    if (overload_rate_ * kMinDataCopyCount <= limit_) overload_rate_ = {};
  }

  [[nodiscard]] std::optional<BitRate> get_limit() const {
    return overload_rate_ * kMinDataCopyCount > share_ ? std::optional(limit_) : std::nullopt;
  }

 private:
  // An estimate that has grown by this ratio since the overload began is still recovering, so the overload begins anew.
  static constexpr double kMinRecoveryRatio = 1.2;

  // A shorter rise of the estimate would list a track as available, and end before its first message arrives.
  static constexpr Duration kMinRiseDuration = 1s;

  BitRate share_;
  BitRate limit_;  // Follows a fall of share_ at once, and a rise after kMinRiseDuration.
  TimePoint rise_start_time_;
  BitRate reference_share_;       // At the start of the overload.
  BitRate overload_rate_;         // Of the first copies that caused the limit, or 0.
  Duration overload_duration_{};  // Falls only without a limit, so a failed retry soon restores the limit.
  TimePoint update_time_ = kDistantPast;
};

}  // namespace viewcast
