// Checks the OSC packets of local programs, and queues them as cues until the track's rate lets them out.
#pragma once

#include <deque>
#include <functional>

#include "tools/osc/osc_packet.h"
#include "tools/osc_bridge/timed_cues.h"

namespace viewcast::osc {

// Times are on the clock of the client library. space_offset converts them to that of the space.
class CueInput {
 public:
  static constexpr size_t kMaxQueuedCount = 10'000;

  // `delay` is as in BridgeOptions.
  explicit CueInput(Duration delay) : delay_(delay) {}

  // Throws InputError, and queues nothing, if any message of the packet is refused.
  void add_packet(Duration now, Duration space_offset, ByteSpan packet);
  // Passes the cues in order, until publish_cue returns false. Returns when to call again, or Duration::max().
  Duration publish_cues(Duration now, Duration space_offset,
                        const std::function<bool(ByteSpan payload, Duration capture_time)>& publish_cue);
  [[nodiscard]] size_t count_queued_cues() const { return cues_.size(); }
  [[nodiscard]] const ScheduledTakes& get_scheduled_takes() const { return take_commands_; }
  void add_scheduled_takes(ScheduledTakes takes);
  // Rises with each change of get_scheduled_takes.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

 private:
  struct Cue {
    ByteVector payload;
    Duration arrival_time;
  };

  Duration read_arrival_time(Duration space_now);

  Duration delay_;
  Duration last_arrival_time_{};  // On the clock of the space.
  std::deque<Cue> cues_;
  ScheduledTakes take_commands_;  // Recorders act on a cue at once, so it waits here.
  uint64_t revision_ = 0;
};

}  // namespace viewcast::osc
