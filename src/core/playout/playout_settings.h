#pragma once

#include "core/playout/playout_types.h"
#include "core/playout/promise_limits.h"

namespace viewcast {

// Periods within this factor of each other count as equal, as those of 14.985 and 15 frames per second do.
inline constexpr double kPeriodTolerance = 1.05;

// The source site of a timeline's streams, or SiteId::kNone for the timeline of all streams (timeline.h).
using TimelineId = SiteId;

struct PlayoutOptions {
  SiteId local_site = SiteId::kNone;
  Duration min_wakeup_margin{};
  std::optional<SyncScope> sync_scope;  // Empty for the space's.
  Duration deadline{};                  // The viewer's own; 0 for the space's.
  bool accepts_partial_frames = false;
  bool has_early_capture_times = false;  // As in ViewerConfig.
};

// Playout writes these, and its parts read them.
struct PlayoutSettings {
  PlayoutOptions options;
  Duration deadline = 300ms;
  Duration space_period = 66667us;
  Duration tick_period = space_period;  // Between two instants.
  SyncScope sync_scope = SyncScope::kSpace;
  Duration view_timeout = kViewTimeout;

  [[nodiscard]] bool has_independent_sites() const { return options.sync_scope == SyncScope::kIndependent; }
  [[nodiscard]] TimelineId get_timeline_id(StreamId stream) const {
    return has_independent_sites() ? stream.site : SiteId::kNone;
  }
  // The most by which the capture times of two streams may differ in an instant.
  [[nodiscard]] Duration get_window(StreamId first, StreamId second) const {
    const bool is_relaxed = sync_scope == SyncScope::kSite && first.site != second.site;
    return kSyncWindow + (is_relaxed ? space_period - 1us : 0us);  // The period is rounded.
  }
  // A stream's `timeout`, extended as far as a slow space or a camera with the long `period` needs for its next frame.
  [[nodiscard]] Duration extend_timeout(Duration timeout, Duration period) const {
    timeout += get_timeout_extension(tick_period);
    return get_timeout_extension(period) == 0us ? timeout : std::max(timeout, period + deadline - kSchedulingMargin);
  }
  // Whether `period` is longer than the space's, or than shortest_period.
  // The jitter of one camera can shorten the ticks a little, which must not make all others count as slower.
  [[nodiscard]] bool is_slower(Duration period, Duration shortest_period) const {
    constexpr double kMinRateRatio = 1.15;  // Below that of 30 and 25 frames per second.
    return period > std::min(space_period * kPeriodTolerance, shortest_period * kMinRateRatio);
  }
};

}  // namespace viewcast
