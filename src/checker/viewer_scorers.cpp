// The observers that turn one viewer's history into score samples.
#include <algorithm>
#include <cmath>

#include "checker/score_collector.h"
#include "checker/scored_ranking.h"

namespace viewcast::checker {
namespace {

Ratio& get_ratio(std::vector<Ratio>& ratios, size_t index) {
  if (index >= ratios.size()) ratios.resize(index + 1);
  return ratios[index];
}

// view_quality and delivery_by_rank.
class QualityScorer final : public ViewerObserver {
 public:
  QualityScorer(const ViewerState& state, ScoreSamples& samples)
      : ViewerObserver(state), samples_(samples), period_s_(1 / state.run.get_scenario().stream.fps) {}

  void on_instant(const ResolvedInstant& instant) override {
    if (!instant.captures || state_.now < Duration::zero() || state_.now >= state_.run.get_end_time()) return;
    // The product chooses the phase of the ticks, so captures less than half a period apart are one tick.
    if (instant.captures->start < next_tick_start_) return;
    next_tick_start_ = instant.captures->start + from_seconds(period_s_ / 2);

    const Ranking ranking = compute_scored_ranking(state_.run, state_.viewer, state_.now);
    const bool is_scored = state_.run.is_scored(state_.now);
    double weight = 0;
    for (size_t position = 0; position < ranking.size(); ++position) {
      if (!instant.has_stream(ranking[position])) continue;
      weight += get_rank_weight(position) / get_total_weight(ranking);
      if (is_scored && state_.is_remote(ranking[position]))
        get_ratio(samples_.delivery_by_rank, position).numerator += 1;
    }
    get_ratio(samples_.quality_by_second, state_.now / 1s).numerator += weight;
    if (is_scored) quality_.numerator += weight;
  }

  void on_run_ended() override {
    const auto tick_count = std::lround(state_.run.get_scenario().duration_s / period_s_);
    for (int64_t tick = 0; tick < tick_count; ++tick)
      count_tick(from_seconds((static_cast<double>(tick) + 0.5) * period_s_));
    if (quality_.denominator > 0) samples_.quality_by_viewer[state_.viewer.name] = std::min(1.0, quality_.get_value());
  }

 private:
  void count_tick(Duration time) {
    const Ranking ranking = compute_scored_ranking(state_.run, state_.viewer, time);
    if (ranking.empty()) return;
    get_ratio(samples_.quality_by_second, time / 1s).denominator += 1;
    if (!state_.run.is_scored(time)) return;
    quality_.denominator += 1;
    for (size_t position = 0; position < ranking.size(); ++position) {
      if (state_.is_remote(ranking[position])) get_ratio(samples_.delivery_by_rank, position).denominator += 1;
    }
  }

  ScoreSamples& samples_;
  double period_s_;
  Duration next_tick_start_ = Duration::min();
  Ratio quality_;
};

// switch_ms and view_refused_share.
class SwitchScorer final : public ViewerObserver {
 public:
  SwitchScorer(const ViewerState& state, ScoreSamples& samples) : ViewerObserver(state), samples_(samples) {}

  void on_time_advanced() override {
    while (!pending_views_.empty() &&
           state_.get_running_time_since(pending_views_.begin()->second) > kViewChangeLimit) {
      resolve_views(pending_views_.begin()->first, true);
    }
  }

  void on_view_sent(uint64_t view_id, const Ranking& ranking) override {
    if (ranking.empty()) return;
    const bool is_scored = state_.run.is_scored(state_.now);
    if (is_scored && state_.now + kViewChangeLimit <= state_.run.get_end_time()) pending_views_[view_id] = state_.now;
    if (top_stream_ == ranking.front()) return;
    top_stream_ = ranking.front();
    switches_.push_back({state_.now, ranking.front(), is_scored && state_.is_remote(ranking.front())});
  }

  void on_view_refused(const history::ViewRefused& refusal) override { resolve_views(refusal.view_id, true); }

  void on_instant(const ResolvedInstant& instant) override {
    if (instant.ranking != nullptr && !instant.ranking->empty() && instant.has_stream(instant.ranking->front())) {
      resolve_views(instant.view_id, false);
    }
    size_t count = switches_.size();
    while (count > 0 && !instant.has_stream(switches_[count - 1].stream)) --count;
    complete_switches(count);
  }

  void on_run_ended() override { complete_switches(switches_.size()); }

 private:
  struct Switch {
    Duration time;
    StreamIndex stream;
    bool is_scored;
  };

  void resolve_views(uint64_t last_view_id, bool is_refused) {
    while (!pending_views_.empty() && pending_views_.begin()->first <= last_view_id) {
      samples_.refused_views.add_sample(is_refused ? 1 : 0);
      pending_views_.erase(pending_views_.begin());
    }
  }

  void complete_switches(size_t count) {
    for (const Switch& change : std::span(switches_).first(count)) {
      if (change.is_scored) samples_.switch_ms.push_back(to_milliseconds(state_.now - change.time));
    }
    switches_.erase(switches_.begin(), switches_.begin() + static_cast<ptrdiff_t>(count));
  }

  ScoreSamples& samples_;
  std::map<uint64_t, Duration> pending_views_;
  std::optional<StreamIndex> top_stream_;
  std::vector<Switch> switches_;
};

// blank_ms, the latencies, and the counts of refusals and flips.
class ContinuityScorer final : public ViewerObserver {
 public:
  ContinuityScorer(const ViewerState& state, const DelayMatrix& delays_ms, ScoreSamples& samples)
      : ViewerObserver(state), delays_ms_(delays_ms[state.viewer.site_index]), samples_(samples) {}

  void on_view_sent(uint64_t /*view_id*/, const Ranking& ranking) override {
    const bool needs_remote =
        std::ranges::any_of(ranking, [&](StreamIndex stream) { return state_.is_remote(stream); });
    if (needs_remote != needs_remote_) end_gap();
    needs_remote_ = needs_remote;
  }

  void on_status(StreamIndex /*stream*/, const history::StreamStatus& status,
                 const history::StreamStatus* previous) override {
    if (!state_.run.is_scored(state_.now)) return;
    if (!status.is_granted) ++samples_.refusal_count;
    if (previous != nullptr && previous->is_granted != status.is_granted) ++samples_.flip_count;
  }

  void on_instant(const ResolvedInstant& instant) override {
    const Ranking* ranking = state_.find_ranking(state_.latest_view_id);
    const auto is_remote_and_held = [&](StreamIndex stream) {
      return state_.is_remote(stream) && instant.has_stream(stream);
    };
    if (ranking != nullptr && std::ranges::any_of(*ranking, is_remote_and_held)) end_gap();
    if (!instant.captures || !state_.run.is_scored(state_.now)) return;
    double path_delay_ms = 0;
    for (const ResolvedFrame& frame : instant.frames) {
      const auto site_index = state_.run.get_stream(frame.stream).site_index;
      if (site_index) path_delay_ms = std::max(path_delay_ms, delays_ms_[*site_index]);
    }
    const double latency_ms = to_milliseconds(state_.now - instant.captures->start);
    samples_.latency_ms.push_back(latency_ms);
    samples_.excess_latency_ms.push_back(latency_ms - path_delay_ms);
  }

  void on_run_ended() override {
    end_gap();
    if (longest_gap_) samples_.blank_ms.push_back(to_milliseconds(*longest_gap_));
  }

 private:
  void end_gap() {
    const Duration start = std::max(gap_start_, from_seconds(state_.run.get_scenario().warmup_s));
    const Duration end = std::min(state_.now, state_.run.get_end_time());
    if (needs_remote_ && end > start)
      longest_gap_ = std::max(longest_gap_.value_or(0s), state_.clock.get_running_time(start, end));
    gap_start_ = state_.now;
  }

  const std::vector<double>& delays_ms_;
  ScoreSamples& samples_;
  bool needs_remote_ = false;
  Duration gap_start_{};
  std::optional<Duration> longest_gap_;
};

}  // namespace

std::unique_ptr<ViewerObserver> make_quality_scorer(const ViewerState& state, ScoreSamples& samples) {
  return std::make_unique<QualityScorer>(state, samples);
}

std::unique_ptr<ViewerObserver> make_switch_scorer(const ViewerState& state, ScoreSamples& samples) {
  return std::make_unique<SwitchScorer>(state, samples);
}

std::unique_ptr<ViewerObserver> make_continuity_scorer(const ViewerState& state, const DelayMatrix& delays_ms,
                                                       ScoreSamples& samples) {
  return std::make_unique<ContinuityScorer>(state, delays_ms, samples);
}

}  // namespace viewcast::checker
