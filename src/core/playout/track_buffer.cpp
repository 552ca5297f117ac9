#include "core/playout/track_buffer.h"

#include <algorithm>

#include "core/base/error.h"

namespace viewcast {
namespace {

// One late key frame may be chance, and the newest may still arrive in time.
constexpr int kMinLateKeyframeCount = 3;

}  // namespace

void TrackBuffer::set_gateway_state(TimePoint now, StreamState state) {
  if (is_refusal(gateway_state_) && !is_refusal(state)) record_request(now);
  gateway_state_ = state;
}

void TrackBuffer::record_frame(TrackFrame frame, TimePoint position, size_t max_frame_count) {
  if (newest_.capture_time != kDistantPast && frame.frame_number == newest_.frame_number + 1) {
    std::shift_left(intervals_.begin(), intervals_.end(), 1);
    intervals_.back() = frame.capture_time - newest_.capture_time;
  }
  const bool is_older =
      newest_.capture_time != kDistantPast && newest_.frame_number - frame.frame_number - 1 < kMaxFramesInFlight;
  // A cached frame is late for no fault of the path.
  if (frame.content.is_keyframe && frame.frame_number != keyframe_number_ && frame.capture_time >= request_time_) {
    if (frame.capture_time >= keyframe_capture_time_ + kLateKeyframeLifetime) late_keyframe_count_ = 0;
    late_keyframe_count_ = std::min(late_keyframe_count_ + 1, kMinLateKeyframeCount);
    keyframe_number_ = frame.frame_number;
    keyframe_capture_time_ = frame.capture_time;
  }
  if (!is_older) {
    newest_ = {.frame_number = frame.frame_number,
               .capture_time = frame.capture_time,
               .content = {.is_keyframe = frame.content.is_keyframe}};
  }
  const auto stored = std::ranges::find(frames_, frame.frame_number, &TrackFrame::frame_number);
  if (frame.capture_time < position) {
    if (stored != frames_.end() && !stored->is_complete && frame.is_complete) frames_.erase(stored);
    return;
  }
  if (stored != frames_.end()) {
    if (frame.is_complete) *stored = std::move(frame);
    return;
  }
  if (frames_.size() >= max_frame_count) frames_.erase(frames_.begin());
  frames_.push_back(std::move(frame));
}

void TrackBuffer::record_arrival(TimePoint now, TimePoint capture_time, bool is_keyframe) {
  constexpr int kSmoothingFrameCount = 16;
  if (is_keyframe) late_keyframe_count_ = 0;
  arrival_time_ = now;
  if (capture_time < request_time_) return;  // The age of a cached frame is not the path's latency.
  last_latency_ = now - capture_time;
  latency_ += (last_latency_ - latency_) / (latency_ == 0us ? 1 : kSmoothingFrameCount);
}

bool TrackBuffer::has_late_keyframes(TimePoint now) const {
  return awaits_keyframe() && late_keyframe_count_ == kMinLateKeyframeCount &&
         now < keyframe_capture_time_ + kLateKeyframeLifetime;
}

const TrackFrame* TrackBuffer::find_frame(uint32_t frame_number) const {
  const auto frame = std::ranges::find(frames_, frame_number, &TrackFrame::frame_number);
  return frame == frames_.end() ? nullptr : &*frame;
}

const TrackFrame* TrackBuffer::find_oldest_frame() const {
  return frames_.empty() ? nullptr : &*std::ranges::min_element(frames_, {}, &TrackFrame::capture_time);
}

bool TrackBuffer::has_frame_before(TimePoint end) const {
  return std::ranges::any_of(frames_, [end](const TrackFrame& frame) { return frame.capture_time < end; });
}

void TrackBuffer::record_delivery(uint32_t frame_number, bool is_keyframe) {
  VIEWCAST_ASSERT(is_decodable(frame_number, is_keyframe));
  chain_.add_frame(frame_number, is_keyframe);
  is_chain_intact_ = true;
  is_keyframe_requested_ &= !is_keyframe;
  std::erase_if(frames_, [frame_number](const TrackFrame& frame) { return frame.frame_number == frame_number; });
}

void TrackBuffer::drop_frames_before(TimePoint end) {
  std::erase_if(frames_, [end](const TrackFrame& frame) { return frame.capture_time < end; });
}

bool TrackBuffer::has_keyframe() const {
  return std::ranges::any_of(frames_, [](const TrackFrame& frame) { return frame.content.is_keyframe; });
}

}  // namespace viewcast
