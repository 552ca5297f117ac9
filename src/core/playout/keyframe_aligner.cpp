#include "core/playout/keyframe_aligner.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kAttemptInterval = 5s;
constexpr int kMaxBurstCount = 6;
// The interval at which a viewer repeats a track's request. An earlier one could not be sent in time.
constexpr Duration kRequestLead = 100ms;

bool starts_chains(const StreamBuffer& buffer) {
  const PlayoutFrame frame = buffer.assemble_head();
  return frame.is_keyframe && std::ranges::all_of(frame.upper_layers, &FrameLayer::is_keyframe);
}

}  // namespace

bool KeyframeAligner::check_plan(TimePoint now, const InstantPlan& plan, PlayoutStreams live_streams) {
  const auto get_id = [](const PlayoutStream* stream) { return stream->buffer.get_stream(); };
  plan_time_ = now;
  for (const PlayoutStream* stream : plan.blocked) blocked_streams_.insert(get_id(stream));
  std::erase_if(blocked_streams_, [&](StreamId id) {
    const auto stream = std::ranges::find(live_streams, id, get_id);
    return stream == live_streams.end() || !(*stream)->buffer.is_ranked() || !(*stream)->buffer.is_flowing(now) ||
           std::ranges::count(plan.delivered, *stream) > 0;
  });
  if (camera_arrival_time_ == kNever) {
    if (!blocked_streams_.empty() && attempt_limit_.get_backlog(now) <= (kMaxBurstCount - 1) * kAttemptInterval)
      start_attempt(now, plan.tick, live_streams);
    return false;
  }
  const Duration age = plan.tick.start - camera_arrival_time_;
  if (age <= -kSyncWindow) return false;
  if (age > kSyncWindow) {
    camera_arrival_time_ = kNever;
    return false;
  }
  for (const PlayoutStream* stream : live_streams) {
    const StreamId id = get_id(stream);
    const bool has_answered =
        request_times_.contains(id) && stream->buffer.has_frame_before(plan.tick.end) && starts_chains(stream->buffer);
    // The tick is known only to a whole period, so half of the distance is corrected.
    if (has_answered && answering_streams_.insert(id).second)
      delay_corrections_[id] =
          std::clamp(delay_corrections_[id] + ((age - (settings_.tick_period / 2)) / 2), -kSyncWindow, kSyncWindow);
  }
  is_pausing_ &= std::ranges::none_of(plan.delivered, [&](const PlayoutStream* stream) {
    return get_id(stream) == top_stream_ && starts_chains(stream->buffer);
  });
  return is_pausing_;
}

// From the viewer to the camera's choice of a key frame.
Duration KeyframeAligner::estimate_request_delay(const StreamBuffer& buffer) const {
  const TrackBuffer& track = buffer.get_base_track();
  const auto correction = delay_corrections_.find(buffer.get_stream());
  return std::max(track.get_latency() - track.get_descriptor().publish_delay, 0us) +
         (correction == delay_corrections_.end() ? 0us : correction->second);
}

void KeyframeAligner::start_attempt(TimePoint now, const Tick& tick, PlayoutStreams live_streams) {
  std::vector<StreamBuffer*> buffers;
  Duration max_delay{};
  for (PlayoutStream* stream : live_streams) {
    StreamBuffer& buffer = stream->buffer;
    const bool takes_part =
        !stream->reporter.get_record().is_interrupted() || blocked_streams_.contains(buffer.get_stream());
    if (!buffer.is_ranked() || !buffer.is_inter_coded() || !buffer.is_flowing(now) || !takes_part) continue;
    buffers.push_back(&buffer);
    max_delay = std::max(max_delay, estimate_request_delay(buffer));
  }
  blocked_streams_.clear();
  std::erase_if(delay_corrections_, [this](const auto& entry) { return !request_times_.contains(entry.first); });
  request_times_.clear();
  if (buffers.empty()) return;
  attempt_limit_.add_cost(now, kAttemptInterval);
  const Duration period = settings_.tick_period;
  camera_arrival_time_ =
      tick.start + ((((now + kRequestLead + max_delay - tick.start) / period) + 1) * period) + (period / 2);
  top_stream_ = std::ranges::max(buffers, {}, &StreamBuffer::get_weight)->get_stream();
  is_pausing_ = std::ranges::all_of(
      buffers, [this](const StreamBuffer* buffer) { return answering_streams_.contains(buffer->get_stream()); });
  answering_streams_.clear();
  for (StreamBuffer* buffer : buffers) {
    request_times_[buffer->get_stream()] = camera_arrival_time_ - estimate_request_delay(*buffer);
    for (uint8_t layer = 0; layer < kMaxLayerCount; ++layer) buffer->request_keyframe(layer);
  }
}

bool KeyframeAligner::is_request_allowed(TimePoint now, StreamId stream) const {
  const auto entry = request_times_.find(stream);
  if (entry != request_times_.end() && now < entry->second + kSyncWindow) return now >= entry->second;
  // Without instants, nothing blocks a stream.
  return !blocked_streams_.contains(stream) || now >= plan_time_ + kAbsenceHoldTime;
}

TimePoint KeyframeAligner::get_next_request_time(TimePoint now) const {
  TimePoint next_time = kNever;
  for (const TimePoint time : std::views::values(request_times_)) {
    if (time > now) next_time = std::min(next_time, time);
  }
  return next_time;
}

}  // namespace viewcast
