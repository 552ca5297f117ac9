// Checks the OSC packets of local programs, and queues them as cues until the track's rate lets them out.
//
// A cue's capture time is its arrival, so the air state of that moment decides whether it leaves the studio. A timed
// take command gets the time at which it is due instead, so it carries the privacy of its arrival until then.
#pragma once

#include <deque>
#include <functional>

#include "tools/osc/osc_packet.h"
#include "tools/osc_bridge/timed_cues.h"

namespace viewcast::osc {

// Times are on the clock of the client library. space_offset converts them to that of the space.
class CueInput {
 public:
  struct Publisher {
    // Returns false if the track's rate does not allow the cue yet.
    std::function<bool(ByteSpan payload, Duration capture_time, bool is_private)> publish_cue;
    std::function<InputPrivacy(Duration arrival_time)> poll_privacy;
    // An older cue states this time, and carries the privacy of its arrival.
    Duration min_capture_time = Duration::min();
  };

  static constexpr size_t kMaxQueuedCount = 10'000;

  // `delay` is as in BridgeOptions.
  explicit CueInput(Duration delay) : delay_(delay) {}

  // Throws InputError, and queues nothing, if any message of the packet is refused.
  void add_packet(Duration arrival_time, Duration space_offset, ByteSpan packet);
  // Passes the cues in order, until publish_cue returns false. Every packet that arrived before drain_time must have
  // been added. Returns when to call again, or Duration::max().
  Duration publish_cues(Duration drain_time, Duration space_offset, const Publisher& publisher);
  [[nodiscard]] size_t count_queued_cues() const { return cues_.size(); }
  [[nodiscard]] const ScheduledTakes& get_scheduled_takes() const { return take_commands_; }
  void add_scheduled_takes(ScheduledTakes takes);
  // Rises with each change of get_scheduled_takes.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

 private:
  struct Cue {
    ByteVector payload;
    Duration capture_time;
    Duration arrival_time;
    InputPrivacy privacy = InputPrivacy::kPublic;  // In addition to that which follows from capture_time.
  };

  Duration read_arrival_time(Duration space_now);
  void queue_cue(Cue cue);
  void queue_due_takes(Duration time, Duration space_offset);
  // Returns false if the privacy of a scheduled take is still undecided.
  bool update_take_privacy(const Publisher& publisher);

  Duration delay_;
  Duration last_arrival_time_{};  // On the clock of the space.
  Duration last_capture_time_ = Duration::min();
  std::deque<Cue> cues_;
  ScheduledTakes take_commands_;  // Recorders act on a cue at once, so it waits here.
  uint64_t revision_ = 0;
};

}  // namespace viewcast::osc
