// Promise 2's refusals are true. A new status needs a cause in the scenario, and a detail that fits its reason. A
// standing status must not contradict what the scenario has made certain for kReasonDelay.
#include <algorithm>
#include <cmath>
#include <set>

#include "lab/checker/promise_checks.h"

namespace viewcast::checker {
namespace {

// Up to this error, time references prove the window of triggered cameras.
constexpr double kMaxProvingErrorMs = 5;
constexpr Duration kStatusSampleInterval = 100ms;

constexpr std::array<std::pair<std::string_view, std::string_view>, 22> kCauseReasonPairs{{
    {"uplink_full", "bandwidth"},
    {"outside_share_full", "bandwidth"},
    {"link_full", "bandwidth"},
    {"downlink_full", "bandwidth"},
    {"last_hop_full", "bandwidth"},
    {"site_down", "unreachable"},
    {"path_too_long", "unreachable"},
    {"slow_camera", "unreachable"},
    {"path_lossy", "unreachable"},
    {"clock_error", "unreachable"},
    {"camera_offline", "offline"},
    {"phase_gap", "unsynchronized"},
    {"between_captures", "unsynchronized"},
    {"clock_error", "unsynchronized"},
    {"off_air", "offline"},
    {"not_permitted", "offline"},
    {"late_frames", "unreachable"},
    {"no_frames", "unreachable"},
    {"frame_missing", "unreachable"},
    {"missed_instants", "unreachable"},
    {"camera_stalled", "unreachable"},
    {"cpu_full", "bandwidth"},
}};

// Whether `status` has the cause off_air, and the camera recorded a frame as off the air between `start_time` and
// `end_time`. An operator gives air commands during a testbed run, so the scenario does not contain them.
bool is_confirmed_off_air(const StreamRecord& stream, const history::StreamStatus& status, Duration start_time,
                          Duration end_time) {
  if (status.detail.cause != "off_air") return false;
  const auto first = std::ranges::lower_bound(stream.frames, start_time, {}, &history::CapturedFrame::capture_time);
  const auto last = std::ranges::upper_bound(stream.frames, end_time, {}, &history::CapturedFrame::capture_time);
  return std::any_of(first, last, [](const history::CapturedFrame* frame) { return frame->is_off_air; });
}

class ReasonCheck final : public ViewerObserver {
 public:
  using ViewerObserver::ViewerObserver;

  void on_instant(const ResolvedInstant& instant) override {
    for (const ResolvedFrame& frame : instant.frames) delivery_times_[frame.stream] = state_.now;
  }

  void on_status(StreamIndex stream, const history::StreamStatus& status,
                 const history::StreamStatus* /*previous*/) override {
    if (status.is_granted || state_.now >= state_.run.get_end_time()) return;
    if (!has_cause(stream, status)) {
      state_.report_violation("rank_order.reason", "{} is refused as \"{}\" without a cause", status.stream,
                              status.reason);
    }
    if (!is_detail_consistent(status) || overstates_silence(stream, status.detail)) {
      state_.report_violation("rank_order.detail", R"({} is refused as "{}" with the cause "{}" at site "{}")",
                              status.stream, status.reason, status.detail.cause, status.detail.site);
    }
  }

  void on_view_refused(const history::ViewRefused& refusal) override {
    constexpr std::array kReasons{"bandwidth", "unreachable", "offline", "unsynchronized", "keyframe", "timeout"};
    if (std::ranges::find(kReasons, refusal.reason) != kReasons.end()) return;
    state_.report_violation("rank_order.reason", "view {} is refused with the unknown reason \"{}\"", refusal.view_id,
                            refusal.reason);
  }

 private:
  [[nodiscard]] bool has_cause(StreamIndex stream, const history::StreamStatus& status) const {
    const scenario::Scenario& scenario = state_.run.get_scenario();
    if (status.reason == "offline") {
      return has_offline_cause(scenario, status.stream, state_.now) ||
             is_confirmed_off_air(state_.run.get_stream(stream), status, state_.now - kReasonDelay,
                                  state_.now + kReasonDelay);
    }
    if (status.reason == "unsynchronized") {
      const auto may_exceed_window = [](const scenario::Site& site) {
        return site.rig || site.wall_clock_error_ms > kMaxProvingErrorMs;
      };
      return (state_.viewer.sync_scope == scenario::SyncScope::kSpace &&
              (std::ranges::any_of(scenario.sites, may_exceed_window) || is_compared_by_packets(stream))) ||
             has_unsynchronized_cause(scenario, status.stream, state_.now);
    }
    if (status.reason == "keyframe") {
      return state_.viewer.accepts_partial_frames ? scenario.stream.list_layers().front().keyframe_interval > 1
                                                  : scenario.stream.is_inter_coded();
    }
    return status.reason == "bandwidth" || status.reason == "unreachable";
  }

  // Whether a view that may be in effect ranks `stream` and a stream of another site, and one of the two sites lacks a
  // time source.
  [[nodiscard]] bool is_compared_by_packets(StreamIndex stream) const {
    const std::optional<size_t> site_index = state_.run.get_stream(stream).site_index;
    const auto has_source = [this](size_t index) {
      return state_.run.get_scenario().sites[index].wall_clock_error_ms.has_value();
    };
    const auto is_unreferenced_pair = [&](StreamIndex other) {
      const std::optional<size_t> other_index = state_.run.get_stream(other).site_index;
      return site_index && other_index && site_index != other_index &&
             !(has_source(*site_index) && has_source(*other_index));
    };
    return std::any_of(state_.rankings.lower_bound(state_.effective_view_id.value_or(0)), state_.rankings.end(),
                       [&](const auto& view) { return std::ranges::any_of(view.second, is_unreferenced_pair); });
  }

  // A cause of a later version passes. A cause at the camera must not name another site than the stream's.
  static bool is_detail_consistent(const history::StreamStatus& status) {
    const history::RefusalDetail& detail = status.detail;
    const bool is_known =
        std::ranges::count(kCauseReasonPairs, detail.cause, [](const auto& pair) { return pair.first; }) > 0;
    if (is_known && std::ranges::count(kCauseReasonPairs,
                                       std::pair<std::string_view, std::string_view>(detail.cause, status.reason)) == 0)
      return false;
    const bool is_at_camera =
        detail.cause == "camera_offline" || detail.cause == "slow_camera" || detail.cause == "camera_stalled";
    return !is_at_camera || detail.site.empty() || status.stream.starts_with(detail.site + '/');
  }

  // A gateway counts from the arrival of the last frame, which is at most one deadline before its delivery.
  [[nodiscard]] bool overstates_silence(StreamIndex stream, const history::RefusalDetail& detail) const {
    const auto entry = delivery_times_.find(stream);
    return detail.cause == "no_frames" && entry != delivery_times_.end() &&
           detail.delay > state_.now - entry->second + state_.run.get_scenario().get_deadline(state_.viewer);
  }

  std::map<StreamIndex, Duration> delivery_times_;
};

class StandingStatusCheck final : public ViewerObserver {
 public:
  StandingStatusCheck(const ViewerState& state, PathDelays& path_delays, const CauseOracle* oracle)
      : ViewerObserver(state), scenario_(state.run.get_scenario()), path_delays_(path_delays), oracle_(oracle) {}

  void on_time_advanced() override {
    const Ranking* ranking = state_.find_ranking(state_.latest_view_id);
    for (; next_sample_time_ < state_.now; next_sample_time_ += kStatusSampleInterval) {
      for (const auto& [stream, status] : state_.statuses) {
        // The starvation check limits how long a grant may stand without frames.
        if (status->is_granted) continue;
        if (ranking != nullptr && std::ranges::count(*ranking, stream) > 0)
          check_status(stream, *status, next_sample_time_);
      }
    }
  }

  void on_view_sent(uint64_t /*view_id*/, const Ranking& ranking) override {
    std::erase_if(rank_times_, [&](const auto& entry) { return std::ranges::count(ranking, entry.first) == 0; });
    for (const StreamIndex stream : ranking) rank_times_.try_emplace(stream, state_.now);
  }

  void on_status(StreamIndex stream, const history::StreamStatus& status,
                 const history::StreamStatus* /*previous*/) override {
    status_times_[stream] = state_.now;
    if (state_.now >= kReasonDelay && state_.now < state_.run.get_end_time()) check_status(stream, status, state_.now);
  }

 private:
  void check_status(StreamIndex stream, const history::StreamStatus& status, Duration time) {
    const StreamRecord& record = state_.run.get_stream(stream);
    const Duration start_time = time - kReasonDelay;
    if (!record.site_index || reported_.contains(&status) ||
        state_.clock.get_running_time(start_time, time) < kReasonDelay)
      return;
    const auto report_if_always = [&](const char* kind, auto is_false) {
      const auto is_false_at = [&](Duration moment) { return (this->*is_false)(stream, status, moment); };
      if (!is_false_at(time) || !std::ranges::all_of(list_span_middles(record, {start_time, time}), is_false_at))
        return;
      reported_.insert(&status);
      add_violation(state_.report, {kind, state_.viewer.name, time,
                                    fmt::format(R"({} stands "{}" with the cause "{}" at "{}", false for 2 s)",
                                                record.name, status.is_granted ? "granted" : status.reason,
                                                status.detail.cause, status.detail.site)});
    };
    if (status.reason != "offline" || !is_confirmed_off_air(record, status, start_time, time))
      report_if_always("rank_order.false_reason", &StandingStatusCheck::is_reason_false);
    // A busy machine can cause what the scenario does not, so only a lasting detail counts.
    if (status_times_.at(stream) <= start_time)
      report_if_always("rank_order.detail", &StandingStatusCheck::is_detail_false);
    // A stream that has left the ranking is not requested, so its silence counts only from its return.
    const auto rank_time = rank_times_.find(stream);
    const Duration status_time = rank_time == rank_times_.end() ? status_times_.at(stream)
                                                                : std::max(status_times_.at(stream), rank_time->second);
    const std::string refutation =
        oracle_ == nullptr ? "" : oracle_->find_refutation({state_.viewer, record, status, status_time, time});
    if (refutation.empty() || !reported_.insert(&status).second) return;
    add_violation(state_.report, {"rank_order.false_cause", state_.viewer.name, time,
                                  fmt::format(R"({} stands refused with the cause "{}" at "{}", but {})", record.name,
                                              status.detail.cause, status.detail.site, refutation)});
  }

  // One time in each span of `interval` in which is_reason_false and is_detail_false are constant for the stream.
  [[nodiscard]] std::vector<Duration> list_span_middles(const StreamRecord& record, const Interval& interval) const {
    std::vector<Duration> times = list_change_times(scenario_);
    for (const scenario::CameraSettings& settings : record.camera.get_entries()) {
      times.insert(times.end(), {settings.start_time, settings.start_time + scenario_.get_deadline(state_.viewer)});
      for (const scenario::CameraSettings& other : record.camera.get_entries())
        times.push_back(settings.start_time + other.publish_delay);
    }
    std::erase_if(times, [&](Duration time) { return !interval.contains(time); });
    std::set<Duration> limits(times.begin(), times.end());
    limits.insert({interval.start, interval.end});
    std::vector<Duration> middles;
    for (auto limit = limits.begin(); std::next(limit) != limits.end(); ++limit)
      middles.push_back((*limit + *std::next(limit)) / 2);
    return middles;
  }

  [[nodiscard]] double get_path_delay_ms(size_t source_index, Duration time) const {
    // A spectator's way to a fallback site does not depend on the edges of its own.
    double delay_ms = path_delays_.compute_delays_ms(state_.viewer.site_index, time)[source_index];
    for (const size_t site_index : state_.viewer.fallback_site_indexes)
      delay_ms = std::min(delay_ms, path_delays_.compute_delays_ms(site_index, time)[source_index]);
    return delay_ms;
  }

  [[nodiscard]] bool is_reason_false(StreamIndex stream, const history::StreamStatus& status, Duration time) const {
    const StreamRecord& record = state_.run.get_stream(stream);
    if (status.reason == "unreachable") return false;
    if (status.reason == "offline") return !is_camera_interrupted(scenario_, record.name, time);
    const double path_delay_ms = get_path_delay_ms(*record.site_index, time);
    if (status.reason == "unsynchronized") return std::isinf(path_delay_ms);
    // Nothing reveals a long pipeline before its first frame leaves it.
    Duration publish_delay = record.camera.get_settings(time).publish_delay;
    if (publish_delay >= kLongPipelineDelay)
      publish_delay = std::min(publish_delay, record.camera.get_settings(time - publish_delay).publish_delay);
    // A grant comes with a frame, which may have been captured up to one deadline earlier.
    const Duration deadline = scenario_.get_deadline(state_.viewer);
    if (status.is_granted)
      publish_delay = std::min(publish_delay, record.camera.get_settings(time - deadline).publish_delay);
    const Duration time_budget = deadline - publish_delay;
    return path_delay_ms > to_milliseconds(time_budget) ||
           (!status.is_granted && is_camera_down(scenario_, record.name, time));
  }

  [[nodiscard]] bool may_own_site_be_down(Duration time) const {
    int fault_count = 0;
    std::set<int> gateway_indexes;
    for (size_t index = 0; index < scenario_.events.size(); ++index) {
      const auto* fault = std::get_if<scenario::GatewayFault>(&scenario_.events[index].action);
      if (fault != nullptr && fault->site_index == state_.viewer.site_index &&
          get_event_interval(scenario_, index).contains(time) &&
          (!fault->gateway_index || gateway_indexes.insert(*fault->gateway_index).second))
        ++fault_count;
    }
    return fault_count >= scenario_.sites[state_.viewer.site_index].gateway_count;
  }

  [[nodiscard]] bool is_detail_false(StreamIndex stream, const history::StreamStatus& status, Duration time) const {
    const StreamRecord& record = state_.run.get_stream(stream);
    const std::string& cause = status.detail.cause;
    if (cause.empty()) return false;
    if (cause == "site_down")
      return !is_any_fault_in_force(scenario_, time) && !std::isinf(get_path_delay_ms(*record.site_index, time));
    // Only a running gateway of the viewer's site can observe that the source is down.
    if (status.reason == "unreachable" && is_site_down(scenario_, *record.site_index, time))
      return record.site_index == state_.viewer.site_index || !may_own_site_be_down(time);
    if (cause == "last_hop_full") return !state_.viewer.last_hop;
    const Duration publish_delay = record.camera.get_settings(time).publish_delay;
    if (cause == "slow_camera" || cause == "camera_stalled") return record.camera.get_pipeline_delay(time) == 0us;
    const Duration deadline = scenario_.get_deadline(state_.viewer);
    return cause == "path_too_long" && publish_delay > deadline &&
           get_path_delay_ms(*record.site_index, time) < to_milliseconds(deadline / 2);
  }

  const scenario::Scenario& scenario_;
  PathDelays& path_delays_;
  const CauseOracle* oracle_;
  Duration next_sample_time_ = kReasonDelay;
  std::map<StreamIndex, Duration> status_times_;
  std::map<StreamIndex, Duration> rank_times_;  // Of the streams of the latest view.
  std::set<const history::StreamStatus*> reported_;
};

}  // namespace

std::unique_ptr<ViewerObserver> make_reason_check(const ViewerState& state) {
  return std::make_unique<ReasonCheck>(state);
}

std::unique_ptr<ViewerObserver> make_standing_status_check(const ViewerState& state, PathDelays& path_delays,
                                                           const CauseOracle* oracle) {
  return std::make_unique<StandingStatusCheck>(state, path_delays, oracle);
}

}  // namespace viewcast::checker
