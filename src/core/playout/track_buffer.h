// One track at a viewer: its frames from their first packet until their tick is over, the chain of those that the
// application got, and what the gateway states about it.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/playout/playout_types.h"
#include "core/wire/decode_chain.h"
#include "core/wire/stream_state.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

struct TrackFrame {
  uint32_t frame_number = 0;
  TimePoint capture_time;
  bool is_complete = false;
  FrameLayer content;                // Without a payload until is_complete.
  uint8_t dependent_layer_mask = 0;  // 0 until is_complete.
};

class TrackBuffer {
 public:
  static constexpr size_t kMaxIntervalCount = 16;
  // Gateways repeat the request of a viewer that keeps losing key frames within this time.
  static constexpr Duration kLateKeyframeLifetime = 5s;

  TrackBuffer() { intervals_.fill(Duration::max()); }

  void set_descriptor(const TrackDescriptor& descriptor) { descriptor_ = descriptor; }
  [[nodiscard]] const TrackDescriptor& get_descriptor() const { return descriptor_; }
  void set_gateway_state(TimePoint now, StreamState state);
  [[nodiscard]] StreamState get_gateway_state() const { return gateway_state_; }
  void record_request(TimePoint now) { request_time_ = now; }
  // When the viewer last began to request the track, or the gateway last withdrew a refusal.
  [[nodiscard]] TimePoint get_request_time() const { return request_time_; }

  // A frame has begun to arrive or is complete. It is stored unless it was captured before `position`.
  // Past max_frame_count, the frame that was inserted first is dropped.
  void record_frame(TrackFrame frame, TimePoint position, size_t max_frame_count);
  // A frame is complete within its deadline.
  void record_arrival(TimePoint now, TimePoint capture_time, bool is_keyframe);
  [[nodiscard]] TimePoint get_arrival_time() const { return arrival_time_; }
  // The smoothed time from capture to arrival; 0 before the first frame.
  [[nodiscard]] Duration get_latency() const { return latency_; }
  // The same without smoothing.
  [[nodiscard]] Duration get_last_latency() const { return last_latency_; }
  // Of all recorded frames; kDistantPast before the first.
  [[nodiscard]] TimePoint get_newest_capture_time() const { return newest_.capture_time; }
  [[nodiscard]] uint32_t get_newest_frame_number() const { return newest_.frame_number; }
  // Of the last `count` between consecutive frames; Duration::max() before the first.
  [[nodiscard]] Duration get_shortest_interval(size_t count) const {
    return std::ranges::min(std::span(intervals_).last(count));
  }

  [[nodiscard]] const TrackFrame* find_frame(uint32_t frame_number) const;
  [[nodiscard]] const TrackFrame* find_oldest_frame() const;
  [[nodiscard]] bool has_frame_before(TimePoint end) const;
  [[nodiscard]] bool is_decodable(uint32_t frame_number, bool is_keyframe) const {
    return chain_.is_decodable(frame_number, is_keyframe);
  }
  // The frame must be decodable.
  void record_delivery(uint32_t frame_number, bool is_keyframe);
  // The frame after the last delivered one will not be delivered.
  void break_chain() { is_chain_intact_ = false; }
  void drop_frames_before(TimePoint end);

  // Whether skipping the next frame would cost every frame up to a key frame.
  [[nodiscard]] bool has_intact_chain() const { return is_chain_intact_ && has_dependent_frames(); }
  // Whether only a key frame can be delivered next, and not every frame is one.
  [[nodiscard]] bool awaits_keyframe() const { return !is_chain_intact_ && has_dependent_frames(); }
  // The application has asked for one. That lasts until one is delivered.
  void request_keyframe() { is_keyframe_requested_ = true; }
  [[nodiscard]] bool needs_keyframe() const {
    return awaits_keyframe() || (is_keyframe_requested_ && has_dependent_frames());
  }
  [[nodiscard]] bool has_keyframe() const;
  // Whether the track awaits a key frame, and the last few that began to arrive were not complete in time.
  [[nodiscard]] bool has_late_keyframes(TimePoint now) const;
  // A dependent frame can arrive before the descriptor that announces it.
  [[nodiscard]] bool has_dependent_frames() const { return descriptor_.is_inter_coded || !newest_.content.is_keyframe; }

 private:
  TrackDescriptor descriptor_;
  StreamState gateway_state_ = StreamState::kJoining;
  TimePoint request_time_ = kDistantPast;

  std::vector<TrackFrame> frames_;
  TrackFrame newest_{.capture_time = kDistantPast};  // Without its payload.
  std::array<Duration, kMaxIntervalCount> intervals_{};
  TimePoint arrival_time_ = kDistantPast;
  Duration latency_{};
  Duration last_latency_{};
  DecodeChain chain_;
  bool is_chain_intact_ = false;
  bool is_keyframe_requested_ = false;
  int late_keyframe_count_ = 0;  // Since the last one that was in time. It includes one that is still arriving.
  // Of the last one counted.
  std::optional<uint32_t> keyframe_number_;
  TimePoint keyframe_capture_time_ = kDistantPast;
};

}  // namespace viewcast
