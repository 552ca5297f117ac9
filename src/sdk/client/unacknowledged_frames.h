// The frames of a publisher that no gateway's FrameReceipt has covered in all their layers.
#pragma once

#include <deque>

#include "core/wire/frame_receipt.h"

namespace viewcast {

class UnacknowledgedFrames {
 public:
  // Exceeds the frames of the longest deadline. An older frame stays unacknowledged.
  static constexpr size_t kMaxPendingCount = 4096;

  void add_frame(uint32_t frame_number, uint8_t layer_count) {
    ++frame_count_;
    pending_frames_.push_back({.number = frame_number, .layer_mask = (1U << layer_count) - 1});
    if (pending_frames_.size() > kMaxPendingCount) pending_frames_.pop_front();
  }

  void apply_receipt(const FrameReceipt& receipt) {
    for (PendingFrame& frame : pending_frames_) {
      for (uint8_t layer = 0; (frame.layer_mask >> layer) != 0; ++layer) {
        if (receipt.has_frame(layer, frame.number)) frame.layer_mask &= ~(1U << layer);
      }
    }
    frame_count_ -= std::erase_if(pending_frames_, [](const PendingFrame& frame) { return frame.layer_mask == 0; });
  }

  [[nodiscard]] uint64_t get_frame_count() const { return frame_count_; }

 private:
  struct PendingFrame {
    uint32_t number = 0;
    unsigned layer_mask = 0;  // Of the unacknowledged layers.
  };

  std::deque<PendingFrame> pending_frames_;
  uint64_t frame_count_ = 0;
};

}  // namespace viewcast
