// Retains the first frames of a stream that starts or resumes within a take, so that a replay can publish them again.
//
// An instant does not wait for a stream that was silent, so a waiting viewer may miss that stream's first frame. It
// then requests a key frame, and the take may have no other.
#pragma once

#include <algorithm>
#include <deque>
#include <ranges>
#include <utility>

#include "tools/recording/mcap_format.h"

namespace viewcast::recording {

class StreamOpening {
 public:
  // `take_start_time_ns` is that of the take's first frame. RewindPolicy covers the streams that start with it.
  explicit StreamOpening(uint64_t take_start_time_ns) : last_time_ns_(take_start_time_ns) {}

  // Call it for each frame of the stream, after record_request for the requests that precede it.
  void add_frame(const RecordedFrame& frame) {
    if (frame.instant_time_ns > last_time_ns_ + kMinGapNs) {
      clear_frames();
      remaining_repeat_count_ = kMaxRepeatCount;
      end_time_ns_ = frame.instant_time_ns + kDurationNs;
    }
    last_time_ns_ = frame.instant_time_ns;
    if (!is_decodable(frame)) remaining_repeat_count_ = 0;
    if (remaining_repeat_count_ == 0 || frame.instant_time_ns > end_time_ns_) return clear_frames();
    RecordedFrame& copy = frames_.emplace_back(frame);
    copy.payload = copy_payload(copy.payload);
    for (RecordedLayer& layer : copy.upper_layers) layer.payload = copy_payload(layer.payload);
  }

  void record_request(size_t layer_index) { requested_layer_mask_ |= 1U << layer_index; }

  // The frames to publish again before the instant at time_ns. They are valid until the next add_frame.
  std::span<const RecordedFrame> take_repeated_frames(uint64_t time_ns) {
    if (frames_.size() < 2 || time_ns > end_time_ns_ || remaining_repeat_count_ == 0) return {};
    const RecordedFrame& last_frame = frames_.back();
    unsigned dependent_layer_mask = last_frame.is_keyframe ? 0 : 1;
    for (size_t index = 0; index < last_frame.upper_layers.size(); ++index)
      dependent_layer_mask |= last_frame.upper_layers[index].is_keyframe ? 0 : 2U << index;
    if ((std::exchange(requested_layer_mask_, 0) & dependent_layer_mask) == 0) return {};
    --remaining_repeat_count_;
    return frames_;
  }

 private:
  // Viewers expect a stream for this long after its last frame, until their gateway refuses it.
  static constexpr uint64_t kMinGapNs = 300'000'000;
  // The other streams wait during a repetition. Viewers wait for them afterwards only if that took less than 1 s.
  static constexpr uint64_t kDurationNs = 600'000'000;
  static constexpr int kMaxRepeatCount = 3;

  // Whether `frame` depends only on frames_. A repetition of any other frame would corrupt the viewers' pictures.
  [[nodiscard]] bool is_decodable(const RecordedFrame& frame) const {
    if (frames_.empty() && !frame.is_keyframe) return false;
    const size_t continued_layer_count = frames_.empty() ? 0 : frames_.back().upper_layers.size();
    return std::ranges::all_of(frame.upper_layers | std::views::drop(continued_layer_count),
                               &RecordedLayer::is_keyframe);
  }

  ByteSpan copy_payload(ByteSpan payload) { return payloads_.emplace_back(payload.begin(), payload.end()); }

  void clear_frames() {
    frames_.clear();
    payloads_.clear();
    requested_layer_mask_ = 0;
  }

  std::vector<RecordedFrame> frames_;
  std::deque<ByteVector> payloads_;  // Of frames_.
  uint64_t last_time_ns_;
  uint64_t end_time_ns_ = 0;
  int remaining_repeat_count_ = 0;
  unsigned requested_layer_mask_ = 0;
};

}  // namespace viewcast::recording
