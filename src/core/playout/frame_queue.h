// One stream's deliverable frames in capture order, without duplicates.
#pragma once

#include <deque>
#include <optional>

#include "core/playout/playout_types.h"

namespace viewcast {

struct QueuedFrame : PlayoutFrame {
  TimePoint arrival_time;
};

class FrameQueue {
 public:
  // Whether the frame is queued, or not later than the last one delivered.
  [[nodiscard]] bool is_duplicate(const PlayoutFrame& frame) const;
  // Returns false for a copy of one of the last max_frame_count frames of this function.
  bool record_arrival(const PlayoutFrame& frame, size_t max_frame_count);
  // The oldest frame whose layers are all key frames; null if there is none.
  [[nodiscard]] const QueuedFrame* find_keyframe() const;
  [[nodiscard]] size_t get_frame_count() const { return frames_.size(); }
  // `frame` must not be a duplicate.
  void insert_frame(TimePoint now, PlayoutFrame frame);

  // The oldest frame, or null.
  [[nodiscard]] const QueuedFrame* get_head() const { return frames_.empty() ? nullptr : &frames_.front(); }
  // Removes the oldest frame, which has been delivered.
  void record_delivery();
  void drop_head() { frames_.pop_front(); }

  // Whether `frame` directly follows the last delivered frame.
  [[nodiscard]] bool is_successor(const PlayoutFrame& frame) const;
  // Whether a frame between the last delivered one and `frame`, in the same epoch, has not arrived.
  [[nodiscard]] bool has_gap_before(const PlayoutFrame& frame) const;

 private:
  struct FramePosition {
    uint64_t epoch = 0;
    uint64_t sequence = 0;

    bool operator==(const FramePosition&) const = default;
  };

  std::deque<QueuedFrame> frames_;
  std::deque<FramePosition> arrivals_;  // The newest first.
  std::optional<FramePosition> delivered_;
};

}  // namespace viewcast
