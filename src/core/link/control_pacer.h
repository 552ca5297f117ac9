// Keeps the control packets between sites within a share of the uplink.
//
// They leave ahead of frames, so nothing else limits them. On a thin uplink in a large space they would fill the
// network's queue, which delays every frame, loses packets and falsifies clock offsets. Peers wait here in turn
// instead. A waiting peer's state values, acknowledgements and feedback are replaced by newer ones, so waiting also
// saves bytes.
//
// A gateway that takes over has state for every neighbour, and frames resume only once its parents and children have
// theirs. During such a backlog the peers whose links are in use therefore get most turns.
#pragma once

#include <algorithm>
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
    return poll_turn(now, [](PeerId /*peer*/) { return false; });
  }

  std::optional<Turn> poll_turn(TimePoint now, const auto& is_in_use) {
    backlog_start_time_ = peers_.empty() ? kNever : std::min(backlog_start_time_, now);
    if (get_next_time(now) > now) return std::nullopt;
    auto entry = peers_.begin();
    if (now - backlog_start_time_ >= kMinBacklogDuration && overtaking_count_ < kMaxOvertakingCount) {
      if (const auto used = std::ranges::find_if(peers_, is_in_use); used != peers_.end()) entry = used;
    }
    overtaking_count_ = entry == peers_.begin() ? 0 : overtaking_count_ + 1;
    const PeerId peer = *entry;
    peers_.erase(entry);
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
  static constexpr Duration kMinBacklogDuration = 50ms;
  // In a row. The other peers' heartbeats must still leave before their links time out.
  static constexpr int kMaxOvertakingCount = 3;

  LeakyBucket bucket_;
  TimePoint backlog_start_time_ = kNever;  // Since when peers_ has not been empty.
  int overtaking_count_ = 0;
  std::deque<PeerId> peers_;
  std::unordered_map<PeerId, bool> is_feedback_due_;  // Of each of peers_.
};

}  // namespace viewcast
