// Assembles one stream's tracks into frames, and tells what is worth waiting for.
//
// A capture is queued once its *required* layers are complete: layer 0 for a viewer that accepts partial frames, and
// all layers for any other. On delivery it gains the longest decodable prefix of its *optional* layers, which are the
// further ones up to the layer limit.
#pragma once

#include <array>
#include <span>

#include "core/playout/frame_queue.h"
#include "core/playout/playout_settings.h"
#include "core/playout/track_buffer.h"
#include "core/wire/keyframe_request.h"
#include "core/wire/view_messages.h"

namespace viewcast {

// What the oldest queued frame can gain by waiting for its next optional layer.
struct LayerWait {
  TimePoint limit = kDistantPast;
  bool is_speculative = false;  // The layer does not flow, and no packet says that it starts with this frame.
};

// What a stream can gain or lose in one tick. A value is a share of the stream's weight, summed over the frames that
// depend on the layers concerned.
struct TickValue {
  TimePoint expiry_time = kNever;
  double complete_value = 0;  // Of the layers that can be delivered now.
  double arriving_value = 0;  // Of the further ones that have begun to arrive, or continue a granted chain.
};

class StreamBuffer {
 public:
  StreamBuffer(StreamId stream, const PlayoutSettings& settings) : stream_(stream), settings_(settings) {}

  [[nodiscard]] StreamId get_stream() const { return stream_; }
  // `weight` is 1 / rank in the latest view, or 0 if that view omits the stream.
  void set_weight(TimePoint now, double weight);
  [[nodiscard]] double get_weight() const { return weight_; }
  [[nodiscard]] bool is_ranked() const { return weight_ > 0; }
  [[nodiscard]] TimePoint get_rank_time() const { return rank_time_; }
  [[nodiscard]] TimePoint get_delivery_time() const { return delivery_time_; }
  [[nodiscard]] TimePoint get_delivered_capture_time() const { return delivered_capture_time_; }
  [[nodiscard]] TimePoint get_consumed_capture_time() const { return consumed_capture_time_; }
  // When the stream was last ranked or delivered.
  [[nodiscard]] TimePoint get_last_use_time() const { return std::max(unrank_time_, delivery_time_); }
  void set_layer_limit(TimePoint now, uint8_t layer_limit);
  [[nodiscard]] uint8_t get_layer_limit() const { return layer_limit_; }
  void request_keyframe(uint8_t layer) { tracks_.at(layer).request_keyframe(); }
  // An excluded stream is neither awaited nor queued, because it would delay the view by more than it is worth.
  void set_excluded(bool is_excluded) { is_excluded_ = is_excluded; }
  [[nodiscard]] bool is_excluded() const { return is_excluded_; }

  // Descriptors that `status` omits stay as they are.
  void set_gateway_status(TimePoint now, const StreamStatus& status);
  // Its gateway state is that of the stream.
  [[nodiscard]] const TrackBuffer& get_base_track() const { return tracks_.front(); }
  [[nodiscard]] Duration get_period() const;
  [[nodiscard]] bool is_slower_than_ticks() const { return settings_.is_slower(get_period(), settings_.tick_period); }
  [[nodiscard]] bool is_faster_than_ticks() const { return get_period() * kPeriodTolerance < settings_.tick_period; }
  // What a long period adds to the stream's timeouts.
  [[nodiscard]] Duration get_timeout_extension() const;
  // The period, or less for a camera that is slower than the ticks and has uneven intervals. For example, the selected
  // exposures of a 24 fps sensor in a 15 fps space are 42 or 83 ms apart.
  [[nodiscard]] Duration get_min_capture_interval() const;
  // Of a frame with layer_count layers; 1 if those are all that the viewer uses.
  [[nodiscard]] double get_utility(size_t layer_count) const;
  // Whether the descriptor of a required or optional layer says so.
  [[nodiscard]] bool is_inter_coded() const;
  // The layers up to the last inter-coded one that the viewer uses and is not refused; 0 if there is none.
  [[nodiscard]] size_t count_chain_layers() const;

  // In both, a frame captured before `position` is not stored.
  void record_frame_start(const FrameInfo& info, TimePoint position);
  // `frame` holds only the layer `layer`. Returns the cause if a capture is dropped.
  std::optional<FrameDropCause> receive_layer(TimePoint now, uint8_t layer, PlayoutFrame frame, TimePoint position);
  [[nodiscard]] const QueuedFrame* get_head() const { return queue_.get_head(); }
  [[nodiscard]] const QueuedFrame* find_queued_keyframe() const { return queue_.find_keyframe(); }
  [[nodiscard]] bool has_frame_before(TimePoint end) const;
  // Only with a queued frame, like get_layer_wait and get_predecessor_wait_limit.
  [[nodiscard]] bool is_head_decodable() const;
  // Whether the head is the first queued frame after a pause, in which the camera published nothing for three periods.
  [[nodiscard]] bool is_head_after_pause() const;
  // The capture time of the last frame before that pause.
  [[nodiscard]] TimePoint get_pause_start_time() const { return pause_start_time_; }
  // The oldest queued frame with its optional layers.
  [[nodiscard]] PlayoutFrame assemble_head() const;
  // The application has got `frame`: the result of assemble_head, or its first layers.
  void record_delivery(TimePoint now, const PlayoutFrame& frame);
  void drop_head();
  // Drops the layers captured before `end` that are not part of a queued frame.
  void drop_layers_before(TimePoint end);
  // An instant went without a frame of this stream, whose window ended at window_end.
  void record_gap(TimePoint window_end);

  // Whether the required layers have recently arrived in time.
  [[nodiscard]] bool is_flowing(TimePoint now) const;
  // Whether the stream is new in the latest view, and its live frames have not had the time to arrive.
  [[nodiscard]] bool is_joining(TimePoint now) const;
  // Whether a frame that is neither delivered nor dropped may have been captured before window_end.
  [[nodiscard]] bool can_have_captured(TimePoint window_end) const;
  // Whether the stream has joined, and has captured no frame between its last delivered one and window_end.
  [[nodiscard]] bool is_delivered_until(TimePoint window_end) const;
  // Whether it is also slower than the ticks.
  [[nodiscard]] bool is_between_captures(TimePoint window_end) const;
  // In the next two, whether a required layer does.
  [[nodiscard]] bool awaits_keyframe() const;
  [[nodiscard]] bool has_late_keyframes(TimePoint now) const;
  [[nodiscard]] bool has_intact_chain() const;
  // That of the slowest layer that flows; 0 if none does.
  [[nodiscard]] Duration get_latency(TimePoint now) const;
  [[nodiscard]] const CaptureTiming& get_last_timing() const { return last_timing_; }
  // The latency to expect of a slower camera's next frame; 0 for any other stream, or if that frame is not awaited.
  [[nodiscard]] Duration get_next_capture_latency(TimePoint now) const;

  // Until when it is worth waiting for a frame captured in the tick before window_end, which is not queued.
  [[nodiscard]] TimePoint get_wait_limit(TimePoint window_end) const;
  // A stream has paused if it has missed an earlier tick, and no packet has followed its last delivered frame. Returns
  // when its frame of the tick before window_end is about one period overdue, or kNever for any other stream.
  [[nodiscard]] TimePoint get_paused_wait_limit(TimePoint window_end) const;
  // Whether layer 0 of the frame before window_end shows that a required upper layer will be undecodable.
  [[nodiscard]] bool is_awaited_frame_undecodable(TimePoint window_end) const;
  // Until when loss repair may still supply the frame after the last delivered one, if a later one is queued.
  [[nodiscard]] TimePoint get_predecessor_wait_limit() const;
  [[nodiscard]] LayerWait get_layer_wait() const;
  [[nodiscard]] TickValue get_tick_value(TimePoint window_end) const;
  // One for each layer that has no key frame to start from, neither stored nor arriving.
  void append_keyframe_requests(TimePoint now, std::vector<KeyframeRequest>& requests) const;
  // One for each inter-coded layer. No key frame that was captured before min_capture_time satisfies them.
  void append_aligned_requests(TimePoint min_capture_time, std::vector<KeyframeRequest>& requests) const;

 private:
  // The limit on the queue and on each track. It holds the captures of one deadline, which may all await another
  // stream.
  [[nodiscard]] size_t get_max_frame_count() const;
  [[nodiscard]] size_t count_required_layers(size_t published_layer_count) const;
  [[nodiscard]] size_t count_used_layers(size_t published_layer_count) const;
  [[nodiscard]] std::span<const TrackBuffer> get_required_tracks() const;
  // The required and the optional ones.
  [[nodiscard]] std::span<const TrackBuffer> get_used_tracks() const;
  [[nodiscard]] bool is_track_flowing(TimePoint now, const TrackBuffer& track) const;
  // Until when the track's next frame is expected, though no part of it has arrived.
  [[nodiscard]] TimePoint get_expectation_limit(const TrackBuffer& track) const;
  // Whether the stream has been delivered since it was ranked, and its last frame had `layer`.
  [[nodiscard]] bool is_layer_shown(size_t layer) const {
    return delivery_time_ >= rank_time_ && layer < delivered_layer_count_;
  }
  // For a layer of an intra-coded stream that is not shown, and of which the oldest queued frame has no packet.
  [[nodiscard]] LayerWait get_new_layer_wait(const TrackBuffer& track) const;
  // Call it before a frame of layer 0 is recorded.
  void detect_pause(uint32_t frame_number, TimePoint capture_time);
  // Gives `frame` its required layers. Returns false if one is incomplete.
  bool assemble_frame(PlayoutFrame& frame) const;

  StreamId stream_;
  const PlayoutSettings& settings_;
  double weight_ = 0;
  TimePoint rank_time_ = kDistantPast;
  TimePoint unrank_time_ = kDistantPast;
  uint8_t layer_limit_ = kMaxLayerCount;
  bool is_excluded_ = false;

  std::array<TrackBuffer, kMaxLayerCount> tracks_;
  size_t published_layer_count_ = 1;
  // What time references added to the last complete frame's capture time. A first packet has no reference stamp.
  Duration reference_correction_{};
  Duration clock_error_{};     // By how much that frame's capture may have been earlier.
  CaptureTiming last_timing_;  // Of that frame.
  FrameQueue queue_;
  TimePoint delivery_time_ = kDistantPast;
  TimePoint delivered_capture_time_ = kDistantPast;
  size_t delivered_layer_count_ = 0;                // Of the last delivered frame.
  TimePoint consumed_capture_time_ = kDistantPast;  // Of the newest frame that was delivered or dropped.
  // The capture times around the camera's last pause.
  TimePoint pause_start_time_ = kDistantPast;
  TimePoint pause_end_time_ = kDistantPast;
};

}  // namespace viewcast
