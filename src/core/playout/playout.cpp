// Playout's inputs. playout_polling.cpp has its outputs.
#include "core/playout/playout.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/playout/slow_cameras.h"

namespace viewcast {
namespace {

// A frame from further in the future than any clock error is malformed, and must not move the playout position.
constexpr Duration kMaxCaptureLead = 50ms;

}  // namespace

Playout::Playout(const PlayoutOptions& options) : settings_{.options = options} {
  set_timing(settings_.deadline, settings_.space_period);
}

void Playout::start_playout(TimePoint now) {
  gate_.start_playout(now);
  start_time_ = now + kAsymmetryMargin;
  for (auto& [timeline_id, timeline] : timelines_) skip_ticks(timeline, start_time_, FrameDropCause::kExpired);
}

void Playout::set_timing(Duration deadline, Duration period, SyncScope sync_scope) {
  sync_scope = settings_.options.sync_scope.value_or(sync_scope);
  if (settings_.options.deadline > 0us) deadline = std::min(deadline, settings_.options.deadline);
  if (deadline == settings_.deadline && period == settings_.space_period && sync_scope == settings_.sync_scope) return;
  settings_.sync_scope = sync_scope;
  settings_.deadline = deadline;
  settings_.space_period = period;
  update_tick_period();
  pending_plan_.reset();
  is_poll_time_stale_ = true;
}

void Playout::add_view(TimePoint now, std::vector<StreamId> ranking) {
  for (PlayoutStream* stream : live_streams_) {
    if (!contains_stream(ranking, stream->buffer.get_stream())) stream->buffer.set_weight(now, 0);
  }
  for (size_t index = 0; index < ranking.size(); ++index) {
    PlayoutStream& stream = streams_.try_emplace(ranking[index], ranking[index], gate_, settings_).first->second;
    // The gateway has not renewed the status of a stream that was in no view.
    if (std::ranges::count(live_streams_, &stream) == 0) set_gateway_status(now, {.stream = ranking[index]});
    stream.buffer.set_weight(now, 1 / static_cast<double>(index + 1));
  }
  // A viewer that is not being served has nothing to recover.
  if (now - instant_time_ > kRecoveryTimeout || live_streams_.empty()) recovered_time_ = now;
  pending_plan_.reset();
  gate_.add_view(now, std::move(ranking));
  update_live_streams(now);
  update_tick_period();
  update_exclusions(now);
  is_poll_time_stale_ = true;
}

void Playout::set_layer_limits(TimePoint now, std::span<const uint8_t> layer_limits) {
  const std::vector<StreamId>& ranking = views_.get_latest_view().ranking;
  VIEWCAST_ASSERT(layer_limits.size() == ranking.size());
  for (size_t index = 0; index < ranking.size(); ++index) {
    streams_.find(ranking[index])->second.buffer.set_layer_limit(now, layer_limits[index]);
  }
  update_tick_period();
  is_poll_time_stale_ = true;
}

void Playout::lower_layer_limit(TimePoint now, StreamId stream, uint8_t layer_limit) {
  StreamBuffer& buffer = streams_.at(stream).buffer;
  buffer.set_layer_limit(now, std::min(layer_limit, buffer.get_layer_limit()));
  update_tick_period();
  is_poll_time_stale_ = true;
}

void Playout::request_keyframe(TrackId track) {
  const auto entry = streams_.find(track.get_stream());
  if (entry != streams_.end() && entry->second.buffer.is_ranked()) entry->second.buffer.request_keyframe(track.layer);
}

void Playout::acknowledge_view(uint64_t view_id) {
  if (view_id <= views_.get_acknowledged_id()) return;
  gate_.acknowledge_view(view_id);
  is_poll_time_stale_ = true;
}

void Playout::set_gateway_status(TimePoint now, const StreamStatus& status, Duration previous_age) {
  const auto entry = streams_.find(status.stream);
  if (entry == streams_.end()) return;
  entry->second.reporter.set_gateway_status(now - previous_age, status);
  entry->second.buffer.set_gateway_status(now, status);
  pending_plan_.reset();
  update_tick_period();
  is_poll_time_stale_ = true;
}

void Playout::record_frame_start(const FrameInfo& info) {
  const auto entry = streams_.find(info.track.get_stream());
  if (entry == streams_.end() || info.track.layer >= kMaxLayerCount) return;
  StreamBuffer& buffer = entry->second.buffer;
  buffer.record_frame_start(info, get_timeline(entry->first).synchronizer.get_position(buffer));
  is_poll_time_stale_ = true;
}

void Playout::receive_frame(TimePoint now, const FrameInfo& info, const EnvelopedPayload& content,
                            std::shared_ptr<const void> owner, const GatewayReferences& references) {
  const uint8_t layer = info.track.layer;
  const auto entry = streams_.find(info.track.get_stream());
  if (entry == streams_.end()) {
    if (layer == 0) statistics_.count_drop(FrameDropCause::kUnranked);
    return;
  }
  const FrameEnvelope& envelope = content.envelope;
  CaptureTiming timing = make_capture_timing(now, settings_.options.local_site, info, envelope, references);
  if (settings_.options.has_early_capture_times) timing.latest_time = std::max(timing.latest_time, now);
  if (timing.capture_time > now + kMaxCaptureLead || layer >= envelope.layer_count ||
      envelope.layer_count > kMaxLayerCount) {
    count_malformed_frame();
    return;
  }
  PlayoutStream& stream = entry->second;
  const Timeline& timeline = get_timeline(entry->first);
  PlayoutFrame frame{.stream = entry->first,
                     .epoch = envelope.epoch,
                     .sequence = envelope.sequence,
                     .capture_time = timing.capture_time,
                     .source_capture_time = envelope.capture_time,
                     .timing = timing,
                     .grid_state = envelope.grid_state,
                     .is_keyframe = info.is_keyframe,
                     .payload = content.payload,
                     .owner = std::move(owner),
                     .frame_number = info.frame_number,
                     .published_layer_count = envelope.layer_count,
                     .dependent_layer_mask = envelope.dependent_layer_mask};
  // Only the last required layer counts a frame as dropped, but any of them can be the late one.
  const bool is_inner_layer_late = !settings_.options.accepts_partial_frames && layer + 1 < envelope.layer_count &&
                                   now > frame.get_expiry_time(settings_.deadline);
  const auto cause =
      stream.buffer.receive_layer(now, layer, std::move(frame), timeline.synchronizer.get_position(stream.buffer));
  if (cause) statistics_.count_drop(*cause);
  if (cause == FrameDropCause::kLate || is_inner_layer_late) stream.reporter.record_late_frame(now, timing);
  if (cause == FrameDropCause::kOvertaken &&
      timing.capture_time < timeline.instant_timing.capture_time + (2 * settings_.tick_period))
    stream.reporter.record_missed_instant(now, timing, timeline.instant_timing);
  if (stream.buffer.is_excluded()) update_exclusions(now);  // The streams that it yields to may have stopped.
  pending_plan_.reset();
  is_poll_time_stale_ = true;
}

std::vector<KeyframeRequest> Playout::list_keyframe_requests(TimePoint now) const {
  std::vector<KeyframeRequest> requests;
  for (const auto& [timeline_id, timeline] : timelines_) {
    for (const PlayoutStream* stream : timeline.live_streams)
      timeline.keyframe_aligner.append_requests(now, stream->buffer, requests);
  }
  return requests;
}

TimePoint Playout::get_next_request_time(TimePoint now) const {
  TimePoint time = kNever;
  for (const auto& [timeline_id, timeline] : timelines_)
    time = std::min(time, timeline.keyframe_aligner.get_next_request_time(now));
  return time;
}

double Playout::take_quality(TimePoint now, TimePoint start_time) {
  double quality = 0;
  for (auto& [timeline_id, timeline] : timelines_) quality += timeline.quality_meter.take_quality(now, start_time);
  return std::min(1.0, quality);
}

std::vector<StreamStatus> Playout::list_unsynchronized_streams() const {
  std::vector<StreamStatus> statuses;
  for (const PlayoutStream* stream : live_streams_) {
    const Refusal refusal = stream->reporter.get_refusal();
    if (refusal.reason != RefusalReason::kUnsynchronized) continue;
    statuses.push_back(
        {.stream = stream->buffer.get_stream(), .state = StreamState::kFlowing, .detail = refusal.detail});
  }
  return statuses;
}

std::vector<StreamStatus> Playout::list_reported_refusals() const {
  std::vector<StreamStatus> statuses = list_unsynchronized_streams();
  for (const PlayoutStream* stream : live_streams_) {
    const auto [reason, detail] = stream->reporter.get_refusal();
    if (reason == RefusalReason::kUnreachable &&
        (detail.cause == RefusalCause::kSlowCamera || detail.cause == RefusalCause::kClockError))
      statuses.push_back({.stream = stream->buffer.get_stream(), .state = StreamState::kUnreachable, .detail = detail});
  }
  return statuses;
}

std::vector<StreamId> Playout::list_live_streams() const {
  std::vector<StreamId> streams;
  for (const View& view : views_.get_views()) streams.insert(streams.end(), view.ranking.begin(), view.ranking.end());
  std::ranges::sort(streams);
  streams.erase(std::ranges::unique(streams).begin(), streams.end());
  return streams;
}

Timeline& Playout::get_timeline(StreamId stream) {
  const TimelineId timeline_id = settings_.get_timeline_id(stream);
  const auto [entry, is_new] = timelines_.try_emplace(timeline_id, timeline_id, settings_, gate_, wakeup_);
  if (is_new) entry->second.synchronizer.skip_ticks(start_time_);
  return entry->second;
}

void Playout::update_live_streams(TimePoint now) {
  live_streams_.clear();
  for (auto& [timeline_id, timeline] : timelines_) {
    timeline.streams.clear();
    timeline.live_streams.clear();
  }
  const std::vector<StreamId> live_ids = list_live_streams();
  const bool is_full = streams_.size() > kMaxStreamCount;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    PlayoutStream& stream = entry->second;
    const bool is_live = std::ranges::binary_search(live_ids, entry->first);
    Timeline& timeline = get_timeline(entry->first);
    if (is_live) {
      live_streams_.push_back(&stream);
      timeline.live_streams.push_back(&stream);
    } else {
      stream.reporter.set_gateway_status(now, {});
      stream.buffer.set_gateway_status(now, {});
      stream.reporter.set_sync_failure(now, {});
    }
    const bool is_obsolete = !is_live && (is_full || now - stream.buffer.get_last_use_time() > kStreamRetentionTime);
    if (!is_obsolete) timeline.streams.push_back(&stream);
    entry = is_obsolete ? streams_.erase(entry) : std::next(entry);
  }
  std::erase_if(timelines_, [](const auto& entry) { return entry.second.streams.empty(); });
  ranked_timelines_.clear();
  for (auto& [timeline_id, timeline] : timelines_) ranked_timelines_.push_back(&timeline);
  std::ranges::stable_sort(ranked_timelines_, std::greater{}, &Timeline::get_max_weight);
}

// No frame of an inter-coded stream can be left out, so instants follow the fastest one.
void Playout::update_tick_period() {
  Duration period = settings_.space_period;
  for (const PlayoutStream* stream : live_streams_) {
    const StreamBuffer& buffer = stream->buffer;
    const bool is_requested = buffer.is_ranked() && !is_refusal(buffer.get_base_track().get_gateway_state());
    if (is_requested && buffer.get_period() * kPeriodTolerance < period && buffer.is_inter_coded())
      period = buffer.get_period();
  }
  // A pending plan stays. Its own statuses may have changed the layer limits, and the next plan could change them back.
  settings_.tick_period = period;
}

// A viewer with its own deadline has stated which latency it accepts, and one with SyncScope::kSite requests every
// stream.
void Playout::update_exclusions(TimePoint now) {
  if (settings_.options.deadline == 0us && settings_.sync_scope != SyncScope::kSite) {
    for (const auto& [timeline_id, timeline] : timelines_) exclude_slow_cameras(now, timeline.live_streams);
  } else {
    for (PlayoutStream* stream : live_streams_) stream->buffer.set_excluded(false);
  }
}

}  // namespace viewcast
