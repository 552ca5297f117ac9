// The observers that turn one viewer's history into score samples.
#include <algorithm>
#include <cmath>
#include <utility>

#include "lab/checker/score_collector.h"
#include "lab/checker/scored_ranking.h"

namespace viewcast::checker {
namespace {

Ratio& get_ratio(std::vector<Ratio>& ratios, size_t index) {
  if (index >= ratios.size()) ratios.resize(index + 1);
  return ratios[index];
}

// view_quality, view_coverage and delivery_by_rank.
class QualityScorer final : public ViewerObserver {
 public:
  QualityScorer(const ViewerState& state, const CheckOptions& options, ScoreSamples& samples)
      : ViewerObserver(state),
        options_(options),
        samples_(samples),
        period_s_(1 / state.run.get_scenario().stream.fps) {}

  void on_instant(const ResolvedInstant& instant) override {
    if (!instant.captures || state_.now < Duration::zero() || state_.now >= state_.run.get_end_time()) return;
    Duration& next_tick_start = next_tick_starts_.try_emplace(instant.timeline, Duration::min()).first->second;
    if (instant.captures->start < next_tick_start) return;
    next_tick_start = instant.captures->start + get_min_tick_distance(state_.run.get_scenario());

    const Ranking& ranking = find_ranking_at(state_.scored_rankings, state_.now);
    const bool is_scored = state_.run.is_scored(state_.now);
    double weight = 0;
    for (size_t position = 0; position < ranking.size(); ++position) {
      const size_t layer_count = std::min(instant.count_layers(ranking[position]), layers_.size());
      if (layer_count == 0) continue;
      const scenario::CameraTimeline& camera = state_.run.get_stream(ranking[position]).camera;
      const int tick_count =
          options_.scores_camera_periods ? camera.get_settings(instant.captures->start).tick_stride : 1;
      const double share = tick_count * get_rank_weight(position) / get_total_weight(ranking);
      weight += share * std::min(layers_[layer_count - 1].utility / get_requested_utility(ranking[position]), 1.0);
      if (is_scored) coverage_ += share;
      if (is_scored && state_.is_remote(ranking[position]))
        get_ratio(samples_.delivery_by_rank, position).numerator += tick_count;
    }
    const Duration due_time =
        instant.captures->start + from_seconds(state_.run.get_scenario().get_default_deadline_ms(state_.viewer) / 1000);
    get_ratio(samples_.quality_by_second, std::max(due_time, state_.now) / 1s).numerator += weight;
    if (is_scored) quality_.numerator += weight;
  }

  void on_run_ended() override {
    const scenario::Scenario& scenario = state_.run.get_scenario();
    const auto end_tick = std::lround((scenario.duration_s - scenario.warmup_s) / period_s_);
    for (auto tick = -static_cast<int64_t>((scenario.warmup_s / period_s_) + 1e-6); tick < end_tick; ++tick) {
      count_tick(from_seconds(scenario.warmup_s + (static_cast<double>(tick) * period_s_)));
    }
    quality_.numerator = std::min(quality_.numerator, quality_.denominator);
    samples_.coverage.add_samples({std::min(coverage_, quality_.denominator), quality_.denominator});
    if (quality_.denominator > 0) samples_.quality_by_viewer[state_.viewer.name] = quality_;
  }

 private:
  // 1, unless a spectator limits the stream's layers.
  [[nodiscard]] double get_requested_utility(StreamIndex stream) const {
    const std::vector<scenario::RankingEntry>& rankings = state_.viewer.rankings;
    const auto next = std::ranges::upper_bound(rankings, to_seconds(state_.now), {}, &scenario::RankingEntry::time_s);
    if (!state_.run.get_scenario().is_spectator(state_.viewer) || next == rankings.begin()) return 1;
    const std::map<std::string, int>& limits = std::prev(next)->layer_limits;
    const auto limit = limits.find(state_.run.get_stream(stream).name);
    return limit == limits.end() ? 1 : layers_[std::min<size_t>(limit->second, layers_.size()) - 1].utility;
  }

  void count_tick(Duration time) {
    const Ranking& ranking = find_ranking_at(state_.scored_rankings, time);
    if (ranking.empty() || state_.clock.is_paused_during({time + 1us, time + 1us})) return;
    // A last partial second would get the instants of more ticks than it has.
    if (time / 1s < from_seconds(state_.run.get_scenario().duration_s) / 1s)
      get_ratio(samples_.quality_by_second, time / 1s).denominator += 1;
    if (!state_.run.is_scored(time)) return;
    quality_.denominator += 1;
    for (size_t position = 0; position < ranking.size(); ++position) {
      if (state_.is_remote(ranking[position])) get_ratio(samples_.delivery_by_rank, position).denominator += 1;
    }
  }

  const CheckOptions& options_;
  ScoreSamples& samples_;
  double period_s_;
  std::map<TimelineKey, Duration> next_tick_starts_;
  std::vector<scenario::LayerSettings> layers_ = state_.run.get_scenario().stream.list_layers();
  Ratio quality_;
  double coverage_ = 0;  // The numerator.
};

// An observer that also sees each change of the scored ranking, at its time.
class RankingObserver : public ViewerObserver {
 public:
  using ViewerObserver::ViewerObserver;

  void on_time_advanced() final {
    const RankingTimeline& timeline = state_.scored_rankings;
    while (next_index_ < timeline.size() && timeline[next_index_].time <= state_.now)
      on_ranking_changed(timeline[next_index_++]);
  }

 private:
  virtual void on_ranking_changed(const RankingChange& change) = 0;

  size_t next_index_ = 0;
};

// switch_ms and view_refused_share.
class SwitchScorer final : public RankingObserver {
 public:
  SwitchScorer(const ViewerState& state, ScoreSamples& samples) : RankingObserver(state), samples_(samples) {}

  void on_view_refused(const history::ViewRefused& /*refusal*/) override { refusal_times_.push_back(state_.now); }

  void on_instant(const ResolvedInstant& instant) override {
    const auto is_held = [&](const Change& change) { return instant.has_stream(change.top_stream); };
    complete_changes(std::find_if(changes_.rbegin(), changes_.rend(), is_held).base());
  }

  void on_run_ended() override {
    complete_changes(changes_.end());
    for (const auto [change_time, effect_time] : scored_changes_) {
      const auto refusal = std::ranges::lower_bound(refusal_times_, change_time);
      const bool is_refused = refusal != refusal_times_.end() && *refusal - change_time <= kViewChangeLimit;
      samples_.refused_views.add_sample(is_refused || effect_time - change_time > kViewChangeLimit ? 1 : 0);
    }
  }

 private:
  struct Change {
    Duration time;
    StreamIndex top_stream;
    bool is_switch;  // To another top stream, at another site.
  };

  void on_ranking_changed(const RankingChange& change) override {
    if (change.ranking.empty()) return;
    const StreamIndex top_stream = change.ranking.front();
    changes_.push_back({change.time, top_stream, top_stream != top_stream_ && state_.is_remote(top_stream)});
    top_stream_ = top_stream;
  }

  void complete_changes(std::vector<Change>::iterator end) {
    for (const Change& change : std::span(changes_.begin(), end)) {
      const Interval window{change.time, change.time + kViewChangeLimit};
      if (!state_.run.is_scored(window.start) || window.end > state_.run.get_end_time() ||
          state_.clock.is_paused_during(window))
        continue;
      scored_changes_.push_back({change.time, state_.now});
      if (change.is_switch) samples_.switch_ms.push_back(to_milliseconds(state_.now - change.time));
    }
    changes_.erase(changes_.begin(), end);
  }

  ScoreSamples& samples_;
  std::optional<StreamIndex> top_stream_;
  std::vector<Change> changes_;           // Those that have not taken effect.
  std::vector<Interval> scored_changes_;  // From each change to its effect.
  std::vector<Duration> refusal_times_;
};

// blank_ms, the latencies, the verified shares, and the counts of refusals, flips and layer drops.
class ContinuityScorer final : public RankingObserver {
 public:
  ContinuityScorer(const ViewerState& state, PathDelays& path_delays, ScoreSamples& samples)
      : RankingObserver(state), path_delays_(path_delays), samples_(samples) {}

  void on_status(StreamIndex /*stream*/, const history::StreamStatus& status,
                 const history::StreamStatus* previous) override {
    if (!state_.run.is_scored(state_.now)) return;
    if (!status.is_granted) ++samples_.refusals_by_reason[status.reason];
    if (!status.detail.cause.empty()) ++samples_.refusals_by_cause[status.detail.cause];
    if (previous != nullptr && previous->is_granted != status.is_granted) ++samples_.flip_count;
  }

  void on_instant(const ResolvedInstant& instant) override {
    const auto is_remote_and_held = [&](StreamIndex stream) {
      return state_.is_remote(stream) && instant.has_stream(stream);
    };
    if (std::ranges::any_of(find_ranking_at(state_.scored_rankings, state_.now), is_remote_and_held))
      end_gap(state_.now);
    count_layer_drops(instant);
    if (!instant.captures || !state_.run.is_scored(state_.now)) return;
    samples_.verified_deadlines.add_sample(instant.timing.is_deadline_verified ? 1 : 0);
    samples_.verified_windows.add_sample(instant.timing.is_window_verified ? 1 : 0);
    const std::vector<double>& delays_ms = path_delays_.compute_delays_ms(state_.viewer.site_index, state_.now);
    double path_delay_ms = 0;
    for (const ResolvedFrame& frame : instant.frames) {
      const auto site_index = state_.run.get_stream(frame.stream).site_index;
      if (site_index) path_delay_ms = std::max(path_delay_ms, delays_ms[*site_index]);
    }
    const double latency_ms = to_milliseconds(state_.now - instant.captures->start);
    samples_.latency_ms.push_back(latency_ms);
    samples_.excess_latency_ms.push_back(latency_ms - path_delay_ms);
  }

  void on_run_ended() override {
    end_gap(state_.now);
    if (longest_gap_) samples_.blank_ms.push_back(to_milliseconds(*longest_gap_));
  }

 private:
  void on_ranking_changed(const RankingChange& change) override {
    const bool needs_remote =
        std::ranges::any_of(change.ranking, [&](StreamIndex stream) { return state_.is_remote(stream); });
    if (needs_remote != needs_remote_) end_gap(change.time);
    needs_remote_ = needs_remote;
  }

  void count_layer_drops(const ResolvedInstant& instant) {
    for (const ResolvedFrame& previous : std::exchange(previous_frames_[instant.timeline], instant.frames)) {
      const size_t layer_count = instant.count_layers(previous.stream);
      if (layer_count == 0 || layer_count >= previous.delivered->get_layer_count() || !state_.run.is_scored(state_.now))
        continue;
      samples_.layer_drop_count +=
          std::ranges::count(find_ranking_at(state_.scored_rankings, state_.now), previous.stream);
    }
  }

  void end_gap(Duration time) {
    const Duration start = std::max(std::exchange(gap_start_, time), from_seconds(state_.run.get_scenario().warmup_s));
    const Duration end = std::min(time, state_.run.get_end_time());
    if (!needs_remote_ || end <= start) return;
    const Duration gap =
        state_.clock.is_paused_during({start, end}) ? state_.clock.get_running_time(start, end) : end - start;
    longest_gap_ = std::max(longest_gap_.value_or(0s), gap);
  }

  PathDelays& path_delays_;
  ScoreSamples& samples_;
  std::map<TimelineKey, std::vector<ResolvedFrame>> previous_frames_;
  bool needs_remote_ = false;
  Duration gap_start_{};
  std::optional<Duration> longest_gap_;
};

}  // namespace

std::unique_ptr<ViewerObserver> make_quality_scorer(const ViewerState& state, const CheckOptions& options,
                                                    ScoreSamples& samples) {
  return std::make_unique<QualityScorer>(state, options, samples);
}

std::unique_ptr<ViewerObserver> make_switch_scorer(const ViewerState& state, ScoreSamples& samples) {
  return std::make_unique<SwitchScorer>(state, samples);
}

std::unique_ptr<ViewerObserver> make_continuity_scorer(const ViewerState& state, PathDelays& path_delays,
                                                       ScoreSamples& samples) {
  return std::make_unique<ContinuityScorer>(state, path_delays, samples);
}

}  // namespace viewcast::checker
