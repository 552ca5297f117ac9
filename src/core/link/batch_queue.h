// The viewers of a large audience that have frames to send, in the order of their first unsent frame.
//
// A send operation and a viewer's wakeup cost more CPU time than the bytes of a small layer. So a viewer's frames wait
// in its own SendQueue for kBatchDelay, and then leave together. The longer a busy process takes to reach a viewer, the
// more frames its batch has, and the less each costs. See journal/large-audiences.md.
#pragma once

#include <algorithm>
#include <deque>

#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

// It holds each viewer at most once, so the number of sessions limits its size.
class BatchQueue {
 public:
  // Covers the spread of the frames that one rig captures at one tick.
  static constexpr Duration kBatchDelay = 4ms;
  // A turn sends at most this, and get_turn_batch_count, so that heartbeats and frames for other sites stay in time.
  static constexpr size_t kMaxTurnByteCount = size_t{4} << 20;

  // A batch takes about 60 us. So batches get half of the time even while handshakes make the turns long.
  static size_t get_turn_batch_count(Duration turn_interval) {
    return static_cast<size_t>(std::clamp<int64_t>(turn_interval / 120us, 48, 240));
  }

  void add_viewer(TimePoint now, PeerId peer) { entries_.push_back({now + kBatchDelay, peer}); }
  [[nodiscard]] TimePoint get_due_time() const { return entries_.empty() ? kNever : entries_.front().due_time; }
  // The queue must not be empty. The viewer may have disconnected.
  PeerId take_viewer() {
    const PeerId peer = entries_.front().peer;
    entries_.pop_front();
    return peer;
  }

 private:
  struct Entry {
    TimePoint due_time;
    PeerId peer;
  };

  std::deque<Entry> entries_;
};

}  // namespace viewcast
