#include "core/playout/frame_queue.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace viewcast {

bool FrameQueue::is_duplicate(const PlayoutFrame& frame) const {
  if (delivered_ && frame.epoch == delivered_->epoch && frame.sequence <= delivered_->sequence) return true;
  return std::ranges::any_of(frames_, [&](const QueuedFrame& queued) {
    return queued.epoch == frame.epoch && queued.sequence == frame.sequence;
  });
}

bool FrameQueue::record_arrival(const PlayoutFrame& frame, size_t max_frame_count) {
  const FramePosition position{.epoch = frame.epoch, .sequence = frame.sequence};
  if (std::ranges::find(arrivals_, position) != arrivals_.end()) return false;
  if (arrivals_.size() >= max_frame_count) arrivals_.pop_back();
  arrivals_.push_front(position);
  return true;
}

void FrameQueue::insert_frame(TimePoint now, PlayoutFrame frame) {
  VIEWCAST_ASSERT(!is_duplicate(frame));
  // Within an epoch the sequence is exact, whereas two paths may translate capture times differently.
  const auto next = std::ranges::find_if(frames_, [&](const QueuedFrame& queued) {
    return queued.epoch == frame.epoch ? queued.sequence > frame.sequence : queued.capture_time > frame.capture_time;
  });
  frames_.insert(next, QueuedFrame{std::move(frame), now});
}

void FrameQueue::record_delivery() {
  delivered_ = {.epoch = frames_.front().epoch, .sequence = frames_.front().sequence};
  frames_.pop_front();
}

const QueuedFrame* FrameQueue::find_keyframe() const {
  const auto keyframe = std::ranges::find_if(frames_, [](const QueuedFrame& frame) {
    return frame.is_keyframe && std::ranges::all_of(frame.upper_layers, &FrameLayer::is_keyframe);
  });
  return keyframe == frames_.end() ? nullptr : &*keyframe;
}

bool FrameQueue::is_successor(const PlayoutFrame& frame) const {
  return delivered_ && frame.epoch == delivered_->epoch && frame.sequence == delivered_->sequence + 1;
}

bool FrameQueue::has_gap_before(const PlayoutFrame& frame) const {
  if (!delivered_ || frame.epoch != delivered_->epoch || frame.sequence <= delivered_->sequence + 1) return false;
  const auto arrival_count = std::ranges::count_if(arrivals_, [&](const FramePosition& arrival) {
    return arrival.epoch == frame.epoch && arrival.sequence > delivered_->sequence && arrival.sequence < frame.sequence;
  });
  return std::cmp_less(arrival_count, frame.sequence - delivered_->sequence - 1);
}

}  // namespace viewcast
