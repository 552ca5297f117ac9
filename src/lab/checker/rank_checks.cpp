// Promise 2: instants respect the ranking, and no ranked stream is left without frames or a refusal.
#include <algorithm>
#include <deque>
#include <unordered_map>
#include <utility>

#include "lab/checker/promise_checks.h"

namespace viewcast::checker {
namespace {

constexpr Duration kAbsenceWindow = 10s;
constexpr size_t kMaxAbsencesPerWindow = 3;
constexpr size_t kMaxConsecutiveAbsences = 2;
constexpr Duration kStarvationLimit = 1s;

class RankOrderCheck final : public ViewerObserver {
 public:
  using ViewerObserver::ViewerObserver;

  void on_instant(const ResolvedInstant& instant) override {
    // A new process has received nothing and missed nothing.
    const size_t restart_count = state_.clock.count_restarts(state_.now);
    if (std::exchange(restart_count_, restart_count) != restart_count) streams_.clear();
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
      Stream& stream = streams_[frame.stream];
      stream.delivery_time = state_.now;
      stream.consecutive_absence_count = 0;
    }
    for (auto position = ranking.begin(); position != lowest_held; ++position) {
      if (instant.has_stream(*position) || state_.is_refused(*position)) continue;
      check_absence(*position, *lowest_held);
    }
  }

 private:
  struct Stream {
    std::optional<Duration> delivery_time;
    std::deque<Duration> absence_times;    // Within kAbsenceWindow.
    size_t consecutive_absence_count = 0;  // Since the last delivery.
  };

  void check_absence(StreamIndex absent, StreamIndex held) {
    Stream& stream = streams_[absent];
    const std::string& name = state_.get_name(absent);
    if (!stream.delivery_time || state_.now - *stream.delivery_time > kDroppedFrameGrace) {
      state_.report_violation("rank_order.gap", "{} is delivered without the higher-ranked {}", state_.get_name(held),
                              name);
      return;
    }
    ++stream.consecutive_absence_count;
    stream.absence_times.push_back(state_.now);
    while (stream.absence_times.front() <= state_.now - kAbsenceWindow) stream.absence_times.pop_front();
    if (stream.consecutive_absence_count > kMaxConsecutiveAbsences ||
        stream.absence_times.size() > kMaxAbsencesPerWindow) {
      state_.report_violation("rank_order.absences", "{} is absent from {} instants in 10 s, {} in a row", name,
                              stream.absence_times.size(), stream.consecutive_absence_count);
    }
  }

  size_t restart_count_ = 0;
  std::unordered_map<StreamIndex, Stream> streams_;
};

class StarvationCheck final : public ViewerObserver {
 public:
  using ViewerObserver::ViewerObserver;

  void on_time_advanced() override {
    for (auto& [stream, start_time] : wait_start_times_) {
      if (state_.now - start_time <= kStarvationLimit || state_.is_refused(stream)) continue;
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
    if (previous != nullptr && !previous->is_granted) restart_wait(stream);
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
