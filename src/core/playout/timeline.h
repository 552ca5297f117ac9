// The streams that share instants, and the state of their ticks.
//
// A viewer has one timeline for all streams. With SyncScope::kIndependent it has one for each source site, so that no
// site's instants wait for another's frames. The views, the statuses and the DeliveryGate are common to all timelines.
#pragma once

#include "core/playout/keyframe_aligner.h"
#include "core/playout/quality_meter.h"
#include "core/playout/release_timer.h"
#include "core/playout/stream_entry.h"

namespace viewcast {

struct Timeline {
  Timeline(TimelineId timeline_id, const PlayoutSettings& settings, const DeliveryGate& gate,
           const WakeupEstimator& wakeup)
      : id(timeline_id),
        synchronizer(settings),
        release_timer(settings, gate.get_views(), synchronizer, wakeup),
        entry_pause(settings, gate),
        keyframe_aligner(settings),
        quality_meter(settings) {}
  Timeline(const Timeline&) = delete;
  Timeline& operator=(const Timeline&) = delete;

  [[nodiscard]] std::optional<Tick> find_oldest_tick() const { return synchronizer.find_oldest_tick(live_streams); }
  [[nodiscard]] double get_max_weight() const {
    double weight = 0;
    for (const PlayoutStream* stream : live_streams) weight = std::max(weight, stream->buffer.get_weight());
    return weight;
  }

  TimelineId id;
  std::vector<PlayoutStream*> streams;
  std::vector<PlayoutStream*> live_streams;  // Those of `streams` that a view holds.
  Synchronizer synchronizer;
  ReleaseTimer release_timer;
  EntryPause entry_pause;
  KeyframeAligner keyframe_aligner;
  QualityMeter quality_meter;
  CaptureTiming instant_timing{.capture_time = kDistantPast};  // Of the last instant's earliest frame.
  TimePoint empty_plan_time = kDistantPast;  // When the oldest tick last had nothing to deliver, since any input.
};

}  // namespace viewcast
