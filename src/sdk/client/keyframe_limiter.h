// Merges the key-frame requests that reach a camera, and limits their rate.
//
// A key frame is several times the size of other frames, on every link of its tree. A token bucket lets a burst of
// view changes have key frames quickly, and holds the long-run share of requested key frames to 1 in kRefillFrameCount.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/wire/keyframe_request.h"

namespace viewcast {

class KeyframeLimiter {
 public:
  static constexpr int kMinFrameDistance = 2;
  static constexpr int kRefillFrameCount = 6;
  static constexpr int kMaxBurstCount = 4;

  // newest_frame_number is that of KeyframeRequest.
  void record_request(std::optional<uint32_t> newest_frame_number) {
    if (keyframe_number_ && is_request_satisfied(newest_frame_number, *keyframe_number_)) return;
    is_requested_ = true;
  }

  [[nodiscard]] bool has_credit() const { return credit_ >= kRefillFrameCount; }
  [[nodiscard]] bool is_request_due() const { return is_requested_ && blocked_frame_count_ == 0 && has_credit(); }

  // Whether the next frame should be a key frame.
  bool take_request() {
    if (!is_request_due()) return false;
    charge_request();
    return true;
  }

  // The encoder is asked for a key frame.
  void charge_request() {
    blocked_frame_count_ = kMaxEncoderDelayFrameCount;
    is_requested_ = false;
    credit_ = std::max(credit_ - kRefillFrameCount, 0);
  }

  void record_frame(uint32_t frame_number, bool is_keyframe) {
    credit_ = std::min(credit_ + 1, kMaxBurstCount * kRefillFrameCount);
    blocked_frame_count_ = is_keyframe ? kMinFrameDistance - 1 : std::max(blocked_frame_count_ - 1, 0);
    if (!is_keyframe) return;
    keyframe_number_ = frame_number;
    is_requested_ = false;
  }

 private:
  // A pipelined encoder publishes a key frame some frames after it took the request. That key frame also satisfies the
  // requests that arrive meanwhile.
  static constexpr int kMaxEncoderDelayFrameCount = 8;

  bool is_requested_ = true;  // A stream starts with a key frame.
  int credit_ = kMaxBurstCount * kRefillFrameCount;
  int blocked_frame_count_ = 0;
  std::optional<uint32_t> keyframe_number_;
};

}  // namespace viewcast
