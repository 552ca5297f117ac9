#include "tools/recording/capture_queue.h"

#include <algorithm>
#include <ranges>

namespace viewcast::recording {
namespace {

// Captures within this time leave in the order of their streams, so that clock noise does not decide in which order a
// replay publishes a rig's frames.
constexpr Duration kMaxJointSpread = 900us;

}  // namespace

size_t Capture::count_layers() const {
  return std::ranges::find(layers, false, &std::optional<Layer>::has_value) - layers.begin();
}

bool CaptureQueue::Stream::is_head_ready() const {
  if (entries.empty()) return false;
  const Capture& head = entries.front().capture;
  if (head.count_layers() < head.envelope.layer_count) return false;
  if (!envelope) return head.envelope.dependent_layer_mask == 0;
  return head.envelope.epoch == envelope->epoch && head.envelope.sequence == envelope->sequence + 1;
}

void CaptureQueue::add_frame(TimePoint now, const SubscribedFrame& frame, TimePoint deadline_time) {
  Stream& stream = streams_[frame.track.get_stream()];
  if (queued_size_ + frame.payload.size() > kMaxQueuedSize || stream.entries.size() == kMaxCaptureCountPerStream)
    return;
  const auto is_not_earlier = [&frame](const FrameEnvelope& other) {
    return other.epoch == frame.envelope.epoch && other.sequence >= frame.envelope.sequence;
  };
  if (stream.envelope && is_not_earlier(*stream.envelope)) return;
  auto entry =
      std::ranges::find_if(stream.entries, [&](const Entry& other) { return is_not_earlier(other.capture.envelope); });
  if (entry == stream.entries.end() || entry->capture.envelope.sequence != frame.envelope.sequence) {
    const TimePoint expiry_time = std::max(now, deadline_time) + kArrivalMargin;
    entry = stream.entries.insert(entry, {{frame.track.get_stream(), frame.envelope, frame.capture_time}, expiry_time});
  }
  std::optional<Capture::Layer>& layer = entry->capture.layers.at(frame.track.layer);
  if (layer) return;
  entry->capture.is_private |= frame.is_private;
  layer = {frame.is_keyframe, {frame.payload.begin(), frame.payload.end()}};
  queued_size_ += frame.payload.size();
}

std::optional<Capture> CaptureQueue::take_capture(TimePoint now, Duration tick_period,
                                                  std::span<const StreamId> flowing_streams) {
  std::erase_if(streams_,
                [now](const auto& entry) { return entry.second.entries.empty() && entry.second.expiry_time < now; });
  auto candidates =
      std::views::values(streams_) | std::views::filter([](const Stream& stream) { return !stream.entries.empty(); });
  if (candidates.empty()) return std::nullopt;
  TimePoint tick_time = kNever;
  for (const Stream& candidate : candidates)
    tick_time = std::min(tick_time, candidate.entries.front().capture.get_tick_time());
  // The sites' ticks differ by their clock errors.
  const auto is_of_tick = [&](const Stream& candidate) {
    return candidate.entries.front().capture.get_tick_time() - tick_time <= tick_period / 2;
  };
  TimePoint capture_time = kNever;
  for (const Stream& candidate : candidates) {
    if (is_of_tick(candidate)) capture_time = std::min(capture_time, candidate.entries.front().capture.capture_time);
  }
  Stream& stream = *std::ranges::find_if(candidates, [&](const Stream& candidate) {
    return is_of_tick(candidate) && candidate.entries.front().capture.capture_time <= capture_time + kMaxJointSpread;
  });
  const auto is_stream_ready = [this](StreamId id) { return streams_.contains(id) && streams_.at(id).is_head_ready(); };
  const bool is_ready = stream.is_head_ready() && std::ranges::all_of(flowing_streams, is_stream_ready);
  if (!is_ready && now < stream.entries.front().expiry_time) return std::nullopt;
  Entry entry = std::move(stream.entries.front());
  stream.entries.pop_front();
  stream.envelope = entry.capture.envelope;
  stream.expiry_time = entry.expiry_time;
  for (const auto& layer : entry.capture.layers) queued_size_ -= layer ? layer->payload.size() : 0;
  return std::move(entry.capture);
}

}  // namespace viewcast::recording
