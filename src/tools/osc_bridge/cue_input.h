// Checks the OSC packets of local programs, and queues them as cues until the track's rate lets them out.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "tools/osc/osc_packet.h"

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
  [[nodiscard]] size_t count_scheduled_takes() const { return take_commands_.size(); }

 private:
  struct Cue {
    ByteVector payload;
    Duration arrival_time;
  };

  Duration delay_;
  std::deque<Cue> cues_;
  // By space time: the label of a take to start, or nothing to stop it. Recorders act on a cue at once, so it waits
  // here.
  std::multimap<Duration, std::optional<std::string>> take_commands_;
};

}  // namespace viewcast::osc
