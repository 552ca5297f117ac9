// Replays one viewer's history. ViewerState is what the application knew at each event; every check and score is an
// observer of it, and sees the state with the event already applied.
#pragma once

#include <fmt/core.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "lab/checker/checker.h"
#include "lab/checker/fault_schedule.h"
#include "lab/checker/scored_ranking.h"

namespace viewcast::checker {

inline constexpr Duration kViewChangeLimit = 500ms;
inline constexpr Duration kSynchronizationWindow = 33ms;
// With SyncScope::kIndependent, a stream is held until its next frame is overdue by this.
inline constexpr Duration kMaxOverdueTime = 200ms;
// A stream that was delivered this recently still counts as held.
inline constexpr Duration kDroppedFrameGrace = 250ms;

void add_violation(Report& report, Violation violation);

struct ResolvedFrame {
  StreamIndex stream = 0;
  const history::DeliveredFrame* delivered = nullptr;
  const history::CapturedFrame* source = nullptr;  // Null if no camera recorded the digest.
  size_t frame_index = 0;                          // In the stream's capture order.
};

// With SyncScope::kIndependent, the index of the site of an instant's frames. Otherwise all instants have the empty
// value.
using TimelineKey = std::optional<size_t>;

// A frame of the last instant of its timeline.
struct HeldFrame {
  Duration delivery_time{};
  Duration capture_time{};
};

struct ResolvedInstant {
  uint64_t view_id = 0;
  TimelineKey timeline;
  const Ranking* ranking = nullptr;  // Null if the view was never sent.
  std::vector<ResolvedFrame> frames;
  std::optional<Interval> captures;  // The earliest and latest capture time among the recorded frames.
  history::TimingClaim timing;

  // 0 if the instant lacks `stream`.
  [[nodiscard]] size_t count_layers(StreamIndex stream) const;
  [[nodiscard]] bool has_stream(StreamIndex stream) const { return count_layers(stream) > 0; }
};

struct ViewerState {
  RunIndex& run;
  Report& report;
  const scenario::Viewer& viewer;
  ViewerClock clock;
  RankingTimeline scored_rankings;

  Duration now{};
  std::map<uint64_t, Ranking> rankings;  // By view_id.
  std::optional<uint64_t> latest_view_id;
  std::optional<uint64_t> effective_view_id;  // Of the last instant.
  std::map<StreamIndex, const history::StreamStatus*> statuses;
  std::map<StreamIndex, HeldFrame> held_frames;

  [[nodiscard]] const Ranking* find_ranking(std::optional<uint64_t> view_id) const;
  [[nodiscard]] bool is_granted(StreamIndex stream) const;
  [[nodiscard]] bool is_refused(StreamIndex stream) const;
  [[nodiscard]] bool is_remote(StreamIndex stream) const {
    return run.get_stream(stream).site_index != viewer.site_index;
  }
  [[nodiscard]] TimelineKey get_timeline(StreamIndex stream) const {
    return viewer.sync_scope == scenario::SyncScope::kIndependent ? run.get_stream(stream).site_index : std::nullopt;
  }
  // Whether `instant` has the stream, or the application holds a frame of it from another timeline that is not overdue.
  [[nodiscard]] bool is_present(const ResolvedInstant& instant, StreamIndex stream) const;
  // Whether `instant` is not empty, and every stream of its view is present or refused.
  [[nodiscard]] bool is_complete(const ResolvedInstant& instant) const;
  [[nodiscard]] Duration get_running_time_since(Duration start) const { return clock.get_running_time(start, now); }
  [[nodiscard]] const std::string& get_name(StreamIndex stream) const { return run.get_stream(stream).name; }

  template <typename... Arguments>
  void report_violation(const char* kind, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    add_violation(report, {kind, viewer.name, now, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }
};

// The state before the first of `events`.
ViewerState make_viewer_state(RunIndex& run, Report& report, size_t viewer_index,
                              const std::vector<history::ViewerEvent>& events);

class ViewerObserver {
 public:
  explicit ViewerObserver(const ViewerState& state) : state_(state) {}
  virtual ~ViewerObserver() = default;

  // Called before each event is applied, and at the end of the run; never with a time after it.
  virtual void on_time_advanced() {}
  virtual void on_view_sent(uint64_t /*view_id*/, const Ranking& /*ranking*/) {}
  virtual void on_view_acked(uint64_t /*view_id*/) {}
  virtual void on_view_refused(const history::ViewRefused& /*refusal*/) {}
  // `previous` is the status that stood before, or null.
  virtual void on_status(StreamIndex /*stream*/, const history::StreamStatus& /*status*/,
                         const history::StreamStatus* /*previous*/) {}
  virtual void on_instant(const ResolvedInstant& /*instant*/) {}
  virtual void on_run_ended() {}

 protected:
  const ViewerState& state_;
};

using ObserverSpan = std::span<const std::unique_ptr<ViewerObserver>>;

void replay_viewer(const std::vector<history::ViewerEvent>& events, ViewerState& state, ObserverSpan observers);

}  // namespace viewcast::checker
