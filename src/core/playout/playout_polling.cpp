// Playout's outputs: instants, refusals and the time of the next poll.
#include <algorithm>
#include <utility>

#include "core/playout/playout.h"

namespace viewcast {

std::optional<ViewerEvent> Playout::poll_event(TimePoint now) {
  if (!is_draining_ && next_poll_time_ <= now) wakeup_.record_delay(now - next_poll_time_);
  backlog_monitor_.record_poll(now, settings_.tick_period);
  std::optional<ViewerEvent> event = gate_.take_view_event();
  if (!event) event = poll_tick(now);
  if (!event) event = poll_refusal(now);
  if (!event) event = gate_.poll_timeout(now);
  is_draining_ = event.has_value();
  next_poll_time_ = event ? now : std::max(compute_next_poll_time(now), now + 1us);
  is_poll_time_stale_ = false;
  return event;
}

TimePoint Playout::get_next_poll_time(TimePoint now) {
  // A poll that is due stays due from its original time, which the wake-up estimate counts from.
  if (is_poll_time_stale_ && next_poll_time_ > now) {
    for (auto& [timeline_id, timeline] : timelines_) timeline.empty_plan_time = kDistantPast;
    next_poll_time_ = std::max(compute_next_poll_time(now), now);
  }
  is_poll_time_stale_ = false;
  return next_poll_time_;
}

TimePoint Playout::compute_next_poll_time(TimePoint now) const {
  if (views_.has_event() || get_whole_view_refusal().reason != RefusalReason::kNone) return now;
  TimePoint time = gate_.get_next_timeout();
  for (const PlayoutStream* stream : live_streams_) {
    time = std::min(time, stream->reporter.get_pending_refusal(now).time);
  }
  for (const auto& [timeline_id, timeline] : timelines_) {
    const auto tick = timeline.find_oldest_tick();
    if (!tick) continue;
    time = std::min(time, tick->expiry_time + 1us);
    const TimePoint completion_time = timeline.release_timer.get_completion_time(*tick, timeline.live_streams);
    if (completion_time >= timeline.empty_plan_time) time = std::min(time, completion_time);
    const TimePoint limit = timeline.release_timer.get_release_limit(now, *tick, timeline.live_streams);
    if (limit > timeline.empty_plan_time) time = std::min(time, limit);
  }
  return time;
}

std::optional<ViewerEvent> Playout::poll_refusal(TimePoint now) {
  for (PlayoutStream* stream : live_streams_) {
    const PendingRefusal pending = stream->reporter.get_pending_refusal(now);
    if (pending.time <= now) return gate_.report_status(now, stream->buffer.get_stream(), pending.refusal);
  }
  const Refusal refusal = get_whole_view_refusal();
  if (refusal.reason == RefusalReason::kNone) return std::nullopt;
  return gate_.refuse_latest_view(refusal);
}

Refusal Playout::get_whole_view_refusal() const {
  const auto can_be_delivered = [](const PlayoutStream* stream) {
    const RefusalReason reason = stream->reporter.get_refusal().reason;
    return stream->buffer.is_ranked() && (reason == RefusalReason::kNone || reason == RefusalReason::kKeyframe ||
                                          stream->buffer.get_head() != nullptr);
  };
  if (views_.find_unanswered_view() == nullptr || live_streams_.empty() ||
      std::ranges::any_of(live_streams_, can_be_delivered)) {
    return {};
  }
  return streams_.find(views_.get_latest_view().ranking.front())->second.reporter.get_refusal();
}

PlanRequest Playout::make_plan_request(TimePoint now, const Timeline& timeline, const Tick& tick) const {
  constexpr int kMaxIncompleteTickCount = 3;
  PlanRequest request{.now = now, .timeline_id = timeline.id, .tick = tick};
  const ViewTimer* unanswered = views_.find_unanswered_view();
  const Duration extension = get_timeout_extension(settings_.tick_period);
  if (now >= recovered_time_ + kRecoveryTimeout - kRecoveryMargin + extension) {
    request.completion = Completion::kRequired;
    for (const View& view : views_.get_views()) {
      if (view.send_time <= now - kJoinTimeout - extension) request.min_complete_view_id = view.id;
    }
  } else if (unanswered != nullptr && now >= unanswered->send_time + kViewCompletionAge) {
    request.completion = Completion::kPreferred;
    request.min_complete_view_id = unanswered->view_id;
  } else if (tick.start > recovered_time_ + kMaxIncompleteTickCount * settings_.tick_period) {
    // The streams that still flow may stop too, and then no later instant can prove recovery.
    request.completion = Completion::kPreferred;
    request.min_complete_view_id = views_.get_latest_view().id;
  }
  return request;
}

// A view is better answered by an overdue instant without its stragglers than by a timeout.
bool Playout::can_answer_view(TimePoint now, const Timeline& timeline, const InstantPlan& plan) const {
  return plan.is_complete && plan.view_id >= views_.find_unanswered_view()->view_id &&
         now >= timeline.release_timer.get_instant_time() + settings_.tick_period;
}

// Tick::stream_windows leave out the frames that are provably later than one in the tick. That proof fails if the
// instant omits the earlier frame, as it does while a higher rank joins.
bool Playout::drop_withheld_frames(const Timeline& timeline, const InstantPlan& plan) {
  if (plan.tick.stream_windows.empty()) return false;
  bool has_dropped = false;
  for (PlayoutStream* stream : timeline.live_streams) {
    if (!timeline.synchronizer.has_frame(plan.tick, stream->buffer) || !stream->buffer.is_head_decodable() ||
        std::ranges::count(plan.delivered, stream) > 0 ||
        std::ranges::count(plan.unsynchronized, stream, &StatusChange::stream) > 0)
      continue;
    drop_frames_before(*stream, timeline.synchronizer.get_window_end(plan.tick, stream->buffer));
    has_dropped = true;
  }
  return has_dropped;
}

bool Playout::delays_higher_rank(TimePoint now, const Timeline& timeline, const InstantPlan& plan) const {
  if (!backlog_monitor_.is_overloaded(now, settings_.tick_period)) return false;
  double max_weight = 0;
  for (const PlayoutStream* stream : plan.delivered) max_weight = std::max(max_weight, stream->buffer.get_weight());
  return std::ranges::any_of(timeline.live_streams, [&](const PlayoutStream* stream) {
    const StreamBuffer& buffer = stream->buffer;
    if (buffer.get_weight() <= max_weight || !buffer.awaits_keyframe() || stream->reporter.get_sync_failure_count() > 0)
      return false;
    const QueuedFrame* keyframe = buffer.find_queued_keyframe();
    return keyframe != nullptr && keyframe->capture_time >= timeline.synchronizer.get_window_end(plan.tick.end, buffer);
  });
}

void Playout::shed_lower_ranks(TimePoint now, InstantPlan& plan) {
  const Duration period = settings_.tick_period;
  // This instant makes the next one excess_time older. That one may hold all streams, because a stream that starts or
  // is overdue is never removed.
  const Duration excess_time = backlog_monitor_.get_processing_time(plan.delivered.size()) - period;
  if (excess_time <= 0us || !backlog_monitor_.is_shedding_allowed(now)) return;
  const Duration next_excess_time =
      std::max(excess_time, backlog_monitor_.get_processing_time(live_streams_.size()) - period);
  if (now + excess_time + next_excess_time + wakeup_.get_margin() + kSchedulingMargin <= plan.tick.useful_expiry_time)
    return;
  size_t frame_count = plan.delivered.size();
  while (frame_count > 0 && backlog_monitor_.get_processing_time(frame_count) > period) --frame_count;
  const auto has_intact_chain = [](const PlayoutStream* stream) { return stream->buffer.has_intact_chain(); };
  if (std::ranges::none_of(std::span(plan.delivered).first(frame_count), has_intact_chain)) return;
  for (; plan.delivered.size() > frame_count; plan.delivered.pop_back()) {
    PlayoutStream* stream = plan.delivered.back();
    const StatusReporter& reporter = stream->reporter;
    if (reporter.is_refused() || !reporter.is_next_frame_expected(now)) return;
    backlog_monitor_.record_shedding(now);
    std::erase_if(plan.status_changes, [stream](const StatusChange& change) { return change.stream == stream; });
    if (!reporter.get_record().is_refused())
      plan.status_changes.push_back({.stream = stream, .status = reporter.describe_missing_frame(now)});
  }
}

std::optional<InstantPlan> Playout::plan_due_tick(TimePoint now, Timeline& timeline) {
  while (const auto tick = timeline.find_oldest_tick()) {
    const bool is_awaiting = now < timeline.release_timer.get_completion_time(*tick, timeline.live_streams);
    const bool is_early =
        is_awaiting && now < timeline.release_timer.get_release_limit(now, *tick, timeline.live_streams);
    const ViewTimer* unanswered = views_.find_unanswered_view();
    if (is_early && (unanswered == nullptr || now < unanswered->send_time + settings_.view_timeout)) break;
    InstantPlan plan = plan_instant(make_plan_request(now, timeline, *tick), gate_, timeline.synchronizer, streams_);
    if (is_early && !can_answer_view(now, timeline, plan)) break;
    // The higher rank may be of another timeline, whose frames this tick does not await.
    if (plan.delivered.empty() && (is_awaiting || (plan.is_held_back && settings_.has_independent_sites()))) {
      timeline.empty_plan_time = now;
      break;
    }
    if (!is_early && drop_withheld_frames(timeline, plan)) {
      // The loop computes the tick's windows again.
    } else if (plan.delivered.empty()) {
      skip_ticks(timeline, tick->end);
    } else if (timeline.keyframe_aligner.check_plan(now, plan, timeline.live_streams) ||
               timeline.entry_pause.check_tick(*tick, plan.delivered, timeline.live_streams)) {
      skip_ticks(timeline, tick->end, FrameDropCause::kUnsynchronized);
    } else if (delays_higher_rank(now, timeline, plan)) {
      skip_ticks(timeline, tick->end, FrameDropCause::kExpired);
    } else {
      shed_lower_ranks(now, plan);
      return plan;
    }
    drop_expired_ticks(now, timeline);  // A later tick expires earlier if its clock errors are larger.
  }
  return std::nullopt;
}

// The timelines of higher ranks come first, since their streams must be held before lower ranks are delivered.
std::optional<InstantPlan> Playout::plan_next_instant(TimePoint now) {
  for (Timeline* timeline : ranked_timelines_) {
    if (auto plan = plan_due_tick(now, *timeline)) return plan;
  }
  return std::nullopt;
}

std::optional<ViewerEvent> Playout::poll_tick(TimePoint now) {
  drop_expired_frames(now);
  if (!pending_plan_) pending_plan_ = plan_next_instant(now);
  if (!pending_plan_) return std::nullopt;
  std::vector<StatusChange>& changes = pending_plan_->status_changes;
  if (changes.empty()) return deliver_instant(now, *std::exchange(pending_plan_, std::nullopt));
  const StatusChange change = changes.front();
  changes.erase(changes.begin());
  return gate_.report_status(now, change.stream->buffer.get_stream(), change.status);
}

std::optional<ViewerEvent> Playout::propose_instant(TimePoint now, InstantPlan& plan) {
  std::vector<PlayoutFrame> frames;
  frames.reserve(plan.delivered.size());
  for (const PlayoutStream* stream : plan.delivered) frames.push_back(stream->buffer.assemble_head());
  std::optional<ViewerEvent> event = gate_.admit_instant(now, plan.view_id, std::move(frames));
  const size_t withheld_count = std::erase_if(plan.delivered, [&event](const PlayoutStream* stream) {
    return !event || std::ranges::count(event->frames, stream->buffer.get_stream(), &PlayoutFrame::stream) == 0;
  });
  statistics_.withheld_frame_count += withheld_count;
  plan.is_complete &= withheld_count == 0;
  return event;
}

std::optional<ViewerEvent> Playout::deliver_instant(TimePoint now, InstantPlan plan) {
  Timeline& timeline = get_timeline(plan.delivered.front()->buffer.get_stream());
  std::optional<ViewerEvent> event = propose_instant(now, plan);
  if (!event) {
    skip_ticks(timeline, plan.tick.end);
    return std::nullopt;
  }
  std::vector<PlayoutStream*> unsynchronized;
  for (PlayoutStream* stream : timeline.live_streams) {
    const TimePoint window_end = timeline.synchronizer.get_window_end(plan.tick, stream->buffer);
    // What a slower camera's last frame has shown stands until its next one.
    if (stream->buffer.is_slower_than_ticks() && !stream->buffer.can_have_captured(window_end)) continue;
    const auto failure = std::ranges::find(plan.unsynchronized, stream, &StatusChange::stream);
    if (failure != plan.unsynchronized.end()) {
      unsynchronized.push_back(stream);
      stream->reporter.set_sync_failure(now, failure->status);
    } else if (!stream->buffer.has_frame_before(window_end) || stream->buffer.is_head_decodable()) {
      stream->reporter.set_sync_failure(now, {});  // An undecodable frame was not tested, so it changes nothing.
    }
    if (std::ranges::count(plan.delivered, stream) == 0) stream->buffer.record_gap(window_end);
  }
  timeline.synchronizer.record_instant(now, plan.tick, plan.delivered, unsynchronized, timeline.live_streams);
  for (size_t index = 0; index < plan.delivered.size(); ++index) {
    plan.delivered[index]->buffer.record_delivery(now, event->frames[index]);
  }
  record_instant(now, timeline, plan, event->frames);
  for (PlayoutStream* stream : timeline.streams)
    drop_frames_before(*stream, timeline.synchronizer.get_position(stream->buffer));
  update_live_streams(now);
  update_exclusions(now);
  return event;
}

void Playout::record_instant(TimePoint now, Timeline& timeline, const InstantPlan& plan,
                             std::span<const PlayoutFrame> frames) {
  const TimePoint capture_time = std::ranges::min_element(frames, {}, &PlayoutFrame::capture_time)->capture_time;
  timeline.instant_timing = std::ranges::min_element(frames, {}, [](const PlayoutFrame& frame) {
                              return frame.timing.earliest_time;
                            })->timing;
  timeline.release_timer.record_instant(now);
  instant_time_ = now;
  backlog_monitor_.record_instant(now, frames.size());
  if (plan.is_complete) {
    // The instant proves recovery from a crash before its capture and before the next view.
    const View* next_view = views_.find_view_after(plan.view_id);
    const TimePoint next_view_time = next_view == nullptr ? kNever : next_view->send_time;
    recovered_time_ = std::max(
        recovered_time_, std::min({timeline.instant_timing.earliest_time, plan.held_capture_time, next_view_time}));
  }
  ++statistics_.instant_count;
  statistics_.delivered_frame_count += frames.size();
  timeline.quality_meter.record_instant(now, frames, plan.delivered, live_streams_);
  statistics_.latency_sum += now - capture_time;
}

void Playout::drop_expired_frames(TimePoint now) {
  for (auto& [timeline_id, timeline] : timelines_) drop_expired_ticks(now, timeline);
}

void Playout::drop_expired_ticks(TimePoint now, Timeline& timeline) {
  while (const auto tick = timeline.find_oldest_tick()) {
    if (now <= tick->expiry_time) return;
    const bool was_deliverable = timeline.empty_plan_time < tick->first_arrival_time;
    const auto cause = was_deliverable ? std::optional(FrameDropCause::kExpired) : std::nullopt;
    if (was_deliverable) backlog_monitor_.record_expiry(now);
    // The rest of a tick that a paused application has partly missed is not worth a refusal.
    if (now - next_poll_time_ > WakeupEstimator::kMaxDelay) skip_ticks(timeline, tick->end, cause);
    for (PlayoutStream* stream : timeline.live_streams) {
      const QueuedFrame* head = stream->buffer.get_head();
      if (head != nullptr && now > head->get_expiry_time(settings_.deadline))
        drop_frames_before(*stream, head->capture_time + 1us, cause);
    }
    pending_plan_.reset();
    is_poll_time_stale_ = true;
  }
  // No tick will free the frames of streams that are not live, or layers that completed no frame.
  for (PlayoutStream* stream : timeline.streams) drop_frames_before(*stream, now - settings_.deadline);
}

void Playout::skip_ticks(Timeline& timeline, TimePoint end, std::optional<FrameDropCause> cause) {
  pending_plan_.reset();
  timeline.synchronizer.skip_ticks(end);
  for (PlayoutStream* stream : timeline.streams)
    drop_frames_before(*stream, timeline.synchronizer.get_window_end(end, stream->buffer), cause);
}

void Playout::drop_frames_before(PlayoutStream& stream, TimePoint end, std::optional<FrameDropCause> cause) {
  while (stream.buffer.has_frame_before(end)) {
    statistics_.count_drop(cause && stream.buffer.is_ranked() ? *cause : stream.reporter.diagnose_drop());
    stream.buffer.drop_head();
  }
  stream.buffer.drop_layers_before(end);
}

}  // namespace viewcast
