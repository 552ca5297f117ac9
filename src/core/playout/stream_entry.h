// Decides what the entry of a stream into the instants may cost the other streams.
//
// A stream that the last instant did not hold must have been captured after that instant. If the clock error between
// two sites exceeds the period, only a pause in the instants proves that. A pause breaks every inter-coded chain, and
// is of no use to a stream that needs the very frame that it drops: a key frame, or the frame of a slower camera.
//
// A lower rank therefore gets a pause only if it can use it and no higher rank has a chain; otherwise the planner
// refuses it. The top rank always gets one: until its next key frame, or just before each capture of a slower camera.
// The streams of a previous view pause for any stream of the latest one as soon as its undecodable frames arrive.
#pragma once

#include "core/playout/synchronizer.h"

namespace viewcast {

// Whether an entering stream can be delivered in the tick after one that is skipped.
bool can_skip_tick(const PlayoutStream& stream);

class EntryPause {
 public:
  EntryPause(const PlayoutSettings& settings, const DeliveryGate& gate) : settings_(settings), gate_(gate) {}

  // Returns whether `tick` is skipped instead of delivering the oldest frames of planned_streams.
  bool check_tick(const Tick& tick, PlayoutStreams planned_streams, PlayoutStreams live_streams);

 private:
  const PlayoutSettings& settings_;
  const DeliveryGate& gate_;
  // The ticks before end_time_ are skipped unless they hold awaited_stream_.
  StreamId awaited_stream_;
  TimePoint end_time_ = kDistantPast;
};

}  // namespace viewcast
