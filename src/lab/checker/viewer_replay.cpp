#include "lab/checker/viewer_replay.h"

#include <algorithm>
#include <utility>

namespace viewcast::checker {
namespace {

class Replay {
 public:
  Replay(ViewerState& state, ObserverSpan observers) : state_(state), observers_(observers) {}

  void advance_time(Duration time) {
    state_.now = std::min(time, state_.run.get_end_time());
    notify_observers(&ViewerObserver::on_time_advanced);
    state_.now = time;
  }

  void operator()(const history::ViewSent& event) {
    if (state_.latest_view_id >= event.view_id) {
      state_.report_violation("view_change.view_id", "view {} was sent after view {}", event.view_id,
                              *state_.latest_view_id);
    }
    const Ranking& ranking = state_.rankings[event.view_id] = state_.run.resolve_ranking(event.ranking);
    state_.latest_view_id = event.view_id;
    // An empty view has no instants, so it takes effect at once.
    if (ranking.empty()) state_.effective_view_id = event.view_id;
    expire_statuses();
    notify_observers(&ViewerObserver::on_view_sent, event.view_id, ranking);
  }

  void operator()(const history::ViewAcked& event) { notify_observers(&ViewerObserver::on_view_acked, event.view_id); }
  void operator()(const history::ViewRefused& event) { notify_observers(&ViewerObserver::on_view_refused, event); }
  void operator()(const history::Stall& /*event*/) {}

  void operator()(const history::StreamStatus& event) {
    const StreamIndex stream = state_.run.resolve_stream(event.stream);
    const history::StreamStatus* previous = std::exchange(state_.statuses[stream], &event);
    notify_observers(&ViewerObserver::on_status, stream, event, previous);
  }

  void operator()(const history::Instant& event) {
    instant_.view_id = event.view_id;
    instant_.ranking = state_.find_ranking(event.view_id);
    instant_.timing = event.timing;
    instant_.frames.clear();
    instant_.captures.reset();
    for (const history::DeliveredFrame& frame : event.frames) add_frame(frame);
    instant_.timeline = instant_.frames.empty() ? std::nullopt : state_.get_timeline(instant_.frames.front().stream);
    std::erase_if(state_.held_frames,
                  [&](const auto& entry) { return state_.get_timeline(entry.first) == instant_.timeline; });
    for (const ResolvedFrame& frame : instant_.frames) {
      if (frame.source != nullptr && instant_.timeline)
        state_.held_frames[frame.stream] = {state_.now, frame.source->capture_time};
    }
    state_.effective_view_id = event.view_id;
    expire_statuses();
    notify_observers(&ViewerObserver::on_instant, instant_);
  }

  void notify_observers(auto callback, const auto&... arguments) {
    for (const auto& observer : observers_) (*observer.*callback)(arguments...);
  }

 private:
  void add_frame(const history::DeliveredFrame& delivered) {
    ResolvedFrame& frame = instant_.frames.emplace_back();
    frame.stream = state_.run.resolve_stream(delivered.stream);
    frame.delivered = &delivered;
    const StreamRecord& stream = state_.run.get_stream(frame.stream);
    const auto found = stream.frame_index_by_digest.find(delivered.digest);
    if (found == stream.frame_index_by_digest.end()) return;
    frame.frame_index = found->second;
    frame.source = stream.frames[found->second];
    const Duration capture = frame.source->capture_time;
    const Interval captures = instant_.captures.value_or(Interval{capture, capture});
    instant_.captures = {std::min(captures.start, capture), std::max(captures.end, capture)};
  }

  // A status lasts until both the view in effect and the latest view sent omit its stream.
  void expire_statuses() {
    const auto is_ranked = [&](std::optional<uint64_t> view_id, StreamIndex stream) {
      const Ranking* ranking = state_.find_ranking(view_id);
      return ranking != nullptr && std::ranges::count(*ranking, stream) > 0;
    };
    std::erase_if(state_.statuses, [&](const auto& entry) {
      return !is_ranked(state_.effective_view_id, entry.first) && !is_ranked(state_.latest_view_id, entry.first);
    });
  }

  ViewerState& state_;
  ObserverSpan observers_;
  ResolvedInstant instant_;
};

}  // namespace

void add_violation(Report& report, Violation violation) {
  if (++report.violation_counts[violation.kind] <= kMaxViolationsPerKind)
    report.violations.push_back(std::move(violation));
}

size_t ResolvedInstant::count_layers(StreamIndex stream) const {
  const auto frame = std::ranges::find(frames, stream, &ResolvedFrame::stream);
  return frame == frames.end() ? 0 : frame->delivered->get_layer_count();
}

const Ranking* ViewerState::find_ranking(std::optional<uint64_t> view_id) const {
  const auto found = view_id ? rankings.find(*view_id) : rankings.end();
  return found == rankings.end() ? nullptr : &found->second;
}

bool ViewerState::is_granted(StreamIndex stream) const {
  const auto found = statuses.find(stream);
  return found != statuses.end() && found->second->is_granted;
}

bool ViewerState::is_refused(StreamIndex stream) const {
  const auto found = statuses.find(stream);
  return found != statuses.end() && !found->second->is_granted;
}

bool ViewerState::is_present(const ResolvedInstant& instant, StreamIndex stream) const {
  if (instant.has_stream(stream)) return true;
  const auto held = held_frames.find(stream);
  return held != held_frames.end() && is_granted(stream) &&
         get_running_time_since(held->second.delivery_time) <=
             from_seconds(1 / run.get_scenario().stream.fps) + kMaxOverdueTime + 1ms;
}

bool ViewerState::is_complete(const ResolvedInstant& instant) const {
  return instant.ranking != nullptr && !instant.frames.empty() &&
         std::ranges::all_of(*instant.ranking,
                             [&](StreamIndex stream) { return is_present(instant, stream) || is_refused(stream); });
}

ViewerState make_viewer_state(RunIndex& run, Report& report, size_t viewer_index,
                              const std::vector<history::ViewerEvent>& events) {
  const scenario::Viewer& viewer = run.get_scenario().viewers[viewer_index];
  return {.run = run,
          .report = report,
          .viewer = viewer,
          .clock = ViewerClock(run.get_scenario(), viewer_index, events),
          .scored_rankings = compute_ranking_timeline(run, viewer)};
}

void replay_viewer(const std::vector<history::ViewerEvent>& events, ViewerState& state, ObserverSpan observers) {
  Replay replay(state, observers);
  for (const history::ViewerEvent& event : events) {
    replay.advance_time(event.time);
    std::visit(replay, event.detail);
  }
  replay.advance_time(state.run.get_end_time());
  replay.notify_observers(&ViewerObserver::on_run_ended);
}

}  // namespace viewcast::checker
