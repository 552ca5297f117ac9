// Decides when a tick is released: as soon as nothing awaited is missing, or else when waiting longer would miss its
// deadline or stall the render.
#pragma once

#include "core/playout/synchronizer.h"
#include "core/playout/view_history.h"
#include "core/playout/wakeup_estimator.h"

namespace viewcast {

class ReleaseTimer {
 public:
  ReleaseTimer(const PlayoutSettings& settings, const ViewHistory& views, const Synchronizer& synchronizer,
               const WakeupEstimator& wakeup)
      : settings_(settings), views_(views), synchronizer_(synchronizer), wakeup_(wakeup) {}

  void record_instant(TimePoint now) { instant_time_ = now; }
  [[nodiscard]] TimePoint get_instant_time() const { return instant_time_; }

  // When the tick has no awaited frame or layer left.
  [[nodiscard]] TimePoint get_completion_time(const Tick& tick, PlayoutStreams streams) const;
  // When it is released despite one.
  [[nodiscard]] TimePoint get_release_limit(TimePoint now, const Tick& tick, PlayoutStreams streams) const;

 private:
  // The expiry time up to which waiting for arriving layers gains the most; nothing if there are none.
  [[nodiscard]] std::optional<TimePoint> find_best_expiry_time(const Tick& tick, PlayoutStreams streams) const;
  [[nodiscard]] TimePoint get_blank_limit(const Tick& tick, PlayoutStreams streams) const;
  // When the tick would be released if nothing trailed.
  [[nodiscard]] TimePoint get_turn_time(const Tick& tick) const;
  // Until when the tick waits for `buffer`, which has no frame in it.
  [[nodiscard]] TimePoint get_frame_wait_limit(const Tick& tick, const StreamBuffer& buffer,
                                               PlayoutStreams streams) const;
  [[nodiscard]] TimePoint get_layer_wait_limit(const StreamBuffer& buffer, bool is_switch) const;

  const PlayoutSettings& settings_;
  const ViewHistory& views_;
  const Synchronizer& synchronizer_;
  const WakeupEstimator& wakeup_;
  TimePoint instant_time_ = kDistantPast;
};

}  // namespace viewcast
