// Promise 2: instants respect the ranking, and no ranked stream is left without frames or a refusal.
#include <algorithm>

#include "lab/checker/promise_checks.h"

namespace viewcast::checker {
namespace {

constexpr Duration kStarvationLimit = 1s;

class RankOrderCheck final : public ViewerObserver {
 public:
  using ViewerObserver::ViewerObserver;

  void on_instant(const ResolvedInstant& instant) override {
    if (instant.ranking == nullptr) {
      state_.report_violation("rank_order.unranked", "view {} was never sent", instant.view_id);
      return;
    }
    const Ranking& ranking = *instant.ranking;
    auto lowest_held = ranking.begin();
    for (const ResolvedFrame& frame : instant.frames) {
      const std::string& name = state_.get_name(frame.stream);
      const auto position = std::ranges::find(ranking, frame.stream);
      if (position == ranking.end()) {
        state_.report_violation("rank_order.unranked", "{} is not in view {}", name, instant.view_id);
        continue;
      }
      if (!state_.is_granted(frame.stream))
        state_.report_violation("rank_order.not_granted", "{} is not granted", name);
      const bool is_duplicate = &*std::ranges::find(instant.frames, frame.stream, &ResolvedFrame::stream) != &frame;
      if (position < lowest_held && !is_duplicate) {
        state_.report_violation("rank_order.order", "{} follows the lower-ranked {}", name,
                                state_.get_name(*lowest_held));
      }
      lowest_held = std::max(lowest_held, position);
    }
    for (auto position = ranking.begin(); position != lowest_held; ++position) {
      if (state_.is_present(instant, *position) || state_.is_refused(*position)) continue;
      state_.report_violation("rank_order.gap", "{} is delivered without the higher-ranked {}",
                              state_.get_name(*lowest_held), state_.get_name(*position));
    }
  }
};

// `frame_missing` describes single instants, so it does not suspend kStarvationLimit.
bool is_lasting_refusal(const history::StreamStatus* status) {
  return status != nullptr && !status->is_granted && status->detail.cause != "frame_missing";
}

class StarvationCheck final : public ViewerObserver {
 public:
  using ViewerObserver::ViewerObserver;

  void on_time_advanced() override {
    for (auto& [stream, start_time] : wait_start_times_) {
      if (state_.now - start_time <= kStarvationLimit) continue;
      if (state_.is_refused(stream) && is_lasting_refusal(state_.statuses.at(stream))) continue;
      if (state_.clock.get_unpaused_time(start_time, state_.now) <= kStarvationLimit) continue;
      state_.report_violation("rank_order.starved", "{} is neither delivered nor refused since {:.3f} s",
                              state_.get_name(stream), to_seconds(start_time));
      start_time = state_.now;
    }
  }

  void on_view_sent(uint64_t /*view_id*/, const Ranking& ranking) override {
    std::erase_if(wait_start_times_, [&](const auto& entry) { return std::ranges::count(ranking, entry.first) == 0; });
    for (const StreamIndex stream : ranking) wait_start_times_.try_emplace(stream, state_.now);
  }

  void on_status(StreamIndex stream, const history::StreamStatus& /*status*/,
                 const history::StreamStatus* previous) override {
    if (is_lasting_refusal(previous)) restart_wait(stream);
  }

  void on_instant(const ResolvedInstant& instant) override {
    for (const ResolvedFrame& frame : instant.frames) restart_wait(frame.stream);
  }

 private:
  void restart_wait(StreamIndex stream) {
    const auto found = wait_start_times_.find(stream);
    if (found != wait_start_times_.end()) found->second = std::max(found->second, state_.now);
  }

  std::map<StreamIndex, Duration> wait_start_times_;  // Of the latest view's streams.
};

}  // namespace

std::unique_ptr<ViewerObserver> make_rank_order_check(const ViewerState& state) {
  return std::make_unique<RankOrderCheck>(state);
}

std::unique_ptr<ViewerObserver> make_starvation_check(const ViewerState& state) {
  return std::make_unique<StarvationCheck>(state);
}

}  // namespace viewcast::checker
