#include "core/playout/keyframe_aligner.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kAttemptInterval = 5s;
constexpr int kMaxBurstCount = 6;
// The interval at which a viewer repeats a track's request. An earlier one could not be sent in time.
constexpr Duration kRequestLead = 100ms;
// A key frame that is further from the intended tick is no answer.
constexpr Duration kMaxAnswerError = 100ms;

StreamId get_id(const PlayoutStream* stream) {
  return stream->buffer.get_stream();
}

bool starts_chains(const StreamBuffer& buffer) {
  const PlayoutFrame frame = buffer.assemble_head();
  return frame.get_layer_count() >= buffer.count_chain_layers() && frame.is_keyframe &&
         std::ranges::all_of(frame.upper_layers, &FrameLayer::is_keyframe);
}

}  // namespace

bool KeyframeAligner::check_plan(TimePoint now, const InstantPlan& plan, PlayoutStreams live_streams) {
  plan_time_ = now;
  for (const PlayoutStream* stream : plan.blocked) blocked_streams_.insert(get_id(stream));
  std::erase_if(blocked_streams_, [&](StreamId id) {
    const auto stream = std::ranges::find(live_streams, id, get_id);
    return stream == live_streams.end() || !(*stream)->buffer.is_ranked() || !(*stream)->buffer.is_flowing(now) ||
           std::ranges::count(plan.delivered, *stream) > 0;
  });
  if (camera_arrival_time_ == kNever) {
    if (!blocked_streams_.empty() && attempt_limit_.get_backlog(now) <= (kMaxBurstCount - 1) * kAttemptInterval) {
      pause_lead_ = std::max(get_tolerance(), plan.blocked_clock_error);
      start_attempt(now, plan.tick, live_streams);
    }
    return false;
  }
  const Duration age = plan.tick.start - camera_arrival_time_;
  record_answers(plan.tick, live_streams);
  if (age > (unanswered_streams_.empty() ? get_tolerance() : kMaxAnswerError)) end_attempt();
  if (age <= -pause_lead_ || age > get_tolerance()) return false;
  is_pausing_ &= std::ranges::none_of(plan.delivered, [&](const PlayoutStream* stream) {
    return get_id(stream) == top_stream_ && starts_chains(stream->buffer);
  });
  return is_pausing_;
}

// The intended tick starts half a period after the requests arrive.
Duration KeyframeAligner::get_tolerance() const {
  return std::max(kSyncWindow, settings_.tick_period * 3 / 4);
}

void KeyframeAligner::record_answers(const Tick& tick, PlayoutStreams live_streams) {
  const Duration error = tick.start - camera_arrival_time_ - (settings_.tick_period / 2);
  if (error < -kMaxAnswerError) return;
  for (const PlayoutStream* stream : live_streams) {
    const StreamBuffer& buffer = stream->buffer;
    const StreamId id = buffer.get_stream();
    if (!request_times_.contains(id) || !buffer.has_frame_before(tick.end) || !starts_chains(buffer)) continue;
    unanswered_streams_.erase(id);
    Duration& nearest_error = answer_errors_.try_emplace(id, error).first->second;
    if (std::chrono::abs(error) < std::chrono::abs(nearest_error)) nearest_error = error;
  }
}

void KeyframeAligner::end_attempt() {
  const Duration period = settings_.tick_period;
  for (const auto& [id, error] : answer_errors_) {
    Camera& camera = cameras_[id];
    camera.has_answered = std::chrono::abs(error + (period / 2)) <= get_tolerance();
    camera.request_delay = camera_arrival_time_ - request_times_.at(id);
    if (std::chrono::abs(error) < period / 2) continue;
    // Answers on both sides of the tick show a request that arrives near a capture, where jitter decides.
    const bool is_alternating = camera.last_error != 0us && (error > 0us) != (camera.last_error > 0us);
    camera.request_delay += error - (is_alternating ? (error > 0us ? period : -period) / 2 : 0us);
    camera.last_error = error;
  }
  answer_errors_.clear();
  camera_arrival_time_ = kNever;
}

Duration KeyframeAligner::estimate_request_delay(const StreamBuffer& buffer) const {
  const auto camera = cameras_.find(buffer.get_stream());
  if (camera != cameras_.end()) return std::clamp(camera->second.request_delay, -kSyncWindow, settings_.deadline);
  const TrackBuffer& track = buffer.get_base_track();
  return std::max(track.get_latency() - track.get_descriptor().publish_delay, 0us);
}

void KeyframeAligner::start_attempt(TimePoint now, const Tick& tick, PlayoutStreams live_streams) {
  // The path of a camera that has not answered may have changed.
  std::erase_if(cameras_, [&](const auto& entry) {
    return unanswered_streams_.contains(entry.first) || std::ranges::count(live_streams, entry.first, get_id) == 0;
  });
  unanswered_streams_.clear();
  std::vector<StreamBuffer*> buffers;
  Duration max_delay{};
  for (PlayoutStream* stream : live_streams) {
    StreamBuffer& buffer = stream->buffer;
    const bool takes_part =
        !stream->reporter.get_record().is_interrupted() || blocked_streams_.contains(buffer.get_stream());
    if (!buffer.is_ranked() || buffer.count_chain_layers() == 0 || !buffer.is_flowing(now) || !takes_part) continue;
    buffers.push_back(&buffer);
    max_delay = std::max(max_delay, estimate_request_delay(buffer));
  }
  blocked_streams_.clear();
  request_times_.clear();
  if (buffers.empty()) return;
  attempt_limit_.add_cost(now, kAttemptInterval);
  const Duration period = settings_.tick_period;
  camera_arrival_time_ =
      tick.start + ((((now + kRequestLead + max_delay - tick.start) / period) + 1) * period) + (period / 2);
  top_stream_ = std::ranges::max(buffers, {}, &StreamBuffer::get_weight)->get_stream();
  is_pausing_ = std::ranges::all_of(buffers, [this](const StreamBuffer* buffer) {
    const auto camera = cameras_.find(buffer->get_stream());
    return camera != cameras_.end() && camera->second.has_answered;
  });
  for (StreamBuffer* buffer : buffers) {
    unanswered_streams_.insert(buffer->get_stream());
    request_times_[buffer->get_stream()] = camera_arrival_time_ - estimate_request_delay(*buffer);
  }
}

void KeyframeAligner::append_requests(TimePoint now, const StreamBuffer& buffer,
                                      std::vector<KeyframeRequest>& requests) const {
  const StreamId stream = buffer.get_stream();
  const auto entry = request_times_.find(stream);
  if (entry != request_times_.end() && now < entry->second + kSyncWindow) {
    if (now >= entry->second && camera_arrival_time_ != kNever)
      buffer.append_aligned_requests(camera_arrival_time_, requests);
    return;
  }
  // Without instants, nothing blocks a stream.
  constexpr Duration kPlanLifetime = 242ms;
  if (!blocked_streams_.contains(stream) || now >= plan_time_ + kPlanLifetime)
    buffer.append_keyframe_requests(now, requests);
}

TimePoint KeyframeAligner::get_next_request_time(TimePoint now) const {
  TimePoint next_time = kNever;
  for (const TimePoint time : std::views::values(request_times_)) {
    if (time > now) next_time = std::min(next_time, time);
  }
  return next_time;
}

}  // namespace viewcast
