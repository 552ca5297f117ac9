// Keeps the control packets between sites within a share of the uplink.
//
// They leave ahead of frames, so nothing else limits them. On a thin uplink in a large space they would fill the
// network's queue, which delays every frame, loses packets and falsifies clock offsets. Peers wait here in turn
// instead. A waiting peer's state values, acknowledgements and feedback are replaced by newer ones, so waiting also
// saves bytes.
#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "core/base/identifiers.h"
#include "core/base/leaky_bucket.h"

namespace viewcast {

class ControlPacer {
 public:
  struct Turn {
    PeerId peer = PeerId::kNone;
    bool is_feedback_due = false;
  };

  void add_turn(const Turn& turn) {
    const auto [entry, is_new] = is_feedback_due_.try_emplace(turn.peer, false);
    entry->second = entry->second || turn.is_feedback_due;
    if (is_new) peers_.push_back(turn.peer);
  }

  std::optional<Turn> poll_turn(TimePoint now) {
    if (get_next_time(now) > now) return std::nullopt;
    const PeerId peer = peers_.front();
    peers_.pop_front();
    return Turn{.peer = peer, .is_feedback_due = is_feedback_due_.extract(peer).mapped()};
  }

  // `uplink_time` is what the packets of one turn take at the uplink's rate.
  void charge_turn(TimePoint now, Duration uplink_time) { bucket_.add_cost(now, uplink_time * kInverseUplinkShare); }

  [[nodiscard]] TimePoint get_next_time(TimePoint now) const {
    return peers_.empty() ? kNever : now + bucket_.get_backlog(now) - (kMaxBurstTime * kInverseUplinkShare);
  }

 private:
  // Handshakes may take another 60% of the uplink.
  static constexpr int kInverseUplinkShare = 3;
  static constexpr Duration kMaxBurstTime = 10ms;  // As long as the queue that pacing allows frames.

  LeakyBucket bucket_;
  std::deque<PeerId> peers_;
  std::unordered_map<PeerId, bool> is_feedback_due_;  // Of each of peers_.
};

}  // namespace viewcast
