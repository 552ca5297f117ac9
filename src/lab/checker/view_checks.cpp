// Promise 3: a view change takes effect or is refused in time, and an acknowledged view survives a gateway fault.
#include <algorithm>
#include <functional>

#include "lab/checker/promise_checks.h"

namespace viewcast::checker {
namespace {

class ViewChangeCheck final : public ViewerObserver {
 public:
  using ViewerObserver::ViewerObserver;

  void on_time_advanced() override {
    std::erase_if(pending_send_times_, [&](const auto& entry) {
      const auto [view_id, send_time] = entry;
      if (state_.get_running_time_since(send_time) <= kViewChangeLimit) return false;
      state_.report_violation("view_change.unanswered",
                              "view {}, sent at {:.3f} s, neither took effect nor was refused", view_id,
                              to_seconds(send_time));
      return true;
    });
  }

  void on_view_sent(uint64_t view_id, const Ranking& ranking) override {
    pending_send_times_[view_id] = state_.now;
    if (ranking.empty()) resolve_views(view_id);
  }

  void on_view_acked(uint64_t view_id) override { acked_view_id_ = std::max(acked_view_id_.value_or(0), view_id); }
  void on_view_refused(const history::ViewRefused& refusal) override { resolve_views(refusal.view_id); }

  void on_instant(const ResolvedInstant& instant) override {
    if (acked_view_id_ < instant.view_id) {
      state_.report_violation("view_change.not_acked", "view {} has an instant before its acknowledgement",
                              instant.view_id);
    }
    if (instant.view_id < newest_view_id_) {
      state_.report_violation("view_change.regressed", "an instant of view {} follows one of view {}", instant.view_id,
                              newest_view_id_);
    }
    newest_view_id_ = std::max(newest_view_id_, instant.view_id);
    if (!pending_send_times_.empty() && state_.is_complete(instant)) resolve_views(instant.view_id);
  }

 private:
  void resolve_views(uint64_t last_view_id) {
    pending_send_times_.erase(pending_send_times_.begin(), pending_send_times_.upper_bound(last_view_id));
  }

  std::map<uint64_t, Duration> pending_send_times_;
  std::optional<uint64_t> acked_view_id_;  // An acknowledgement covers every earlier view.
  uint64_t newest_view_id_ = 0;
};

// Frames that were in flight at the fault prove nothing, so only an instant captured after it counts as recovery.
class RecoveryCheck final : public ViewerObserver {
 public:
  RecoveryCheck(const ViewerState& state, const std::vector<Duration>& fault_times, PathDelays& path_delays)
      : ViewerObserver(state), fault_times_(fault_times), path_delays_(path_delays) {}

  void on_time_advanced() override {
    for (; next_fault_index_ < fault_times_.size() && fault_times_[next_fault_index_] < state_.now;
         ++next_fault_index_) {
      const Duration time = fault_times_[next_fault_index_];
      // A view with no stream to deliver before the fault has nothing to resume.
      const bool was_served = delivery_time_ + kDroppedFrameGrace >= time;
      // The statuses of the acknowledged view lapse if it was never in effect and the viewer has sent another.
      const auto is_any_stream = [](StreamIndex) { return true; };
      const bool was_refused = is_wholly_refused(acked_view_id_, is_any_stream) ||
                               (!state_.effective_view_id && is_wholly_refused(state_.latest_view_id, is_any_stream));
      if (!acked_view_id_ || (!was_served && was_refused) || is_view_empty_ ||
          state_.clock.is_paused_during({time, time + kRecoveryLimit}))
        continue;
      pending_.push_back({time, *acked_view_id_, was_served});
    }

    std::erase_if(pending_, [&](const Recovery& recovery) {
      if (state_.get_running_time_since(recovery.fault_time) <= kRecoveryLimit) return false;
      const auto is_exempt = [&](StreamIndex stream) {
        return state_.statuses.at(stream)->reason == "bandwidth" ||
               (!recovery.was_served &&
                (is_too_late(stream, recovery.fault_time) || is_unprovable(stream, recovery.fault_time)));
      };
      if (is_wholly_refused(state_.latest_view_id, is_exempt)) return true;
      state_.report.missed_recoveries.emplace(state_.viewer.name, recovery.fault_time);
      state_.report_violation("view_change.recovery",
                              "view {} did not resume within 1 s of the gateway fault at {:.3f} s", recovery.view_id,
                              to_seconds(recovery.fault_time));
      return true;
    });
  }

  void on_view_sent(uint64_t /*view_id*/, const Ranking& ranking) override {
    is_view_empty_ = ranking.empty();
    if (is_view_empty_) pending_.clear();
  }

  void on_view_acked(uint64_t view_id) override { acked_view_id_ = std::max(acked_view_id_.value_or(0), view_id); }

  void on_instant(const ResolvedInstant& instant) override {
    if (!instant.frames.empty()) delivery_time_ = state_.now;
    std::erase_if(pending_, [&](const Recovery& recovery) {
      return instant.view_id >= recovery.view_id && instant.captures && instant.captures->start > recovery.fault_time &&
             state_.is_complete(instant) && !holds_frame_before(instant, recovery.fault_time);
    });
  }

 private:
  struct Recovery {
    Duration fault_time;
    uint64_t view_id;
    bool was_served;  // Otherwise the view was still joining, and may never have had a timely path.
  };

  [[nodiscard]] bool holds_frame_before(const ResolvedInstant& instant, Duration time) const {
    return std::ranges::any_of(*instant.ranking, [&](StreamIndex stream) {
      const auto held = state_.held_frames.find(stream);
      return held != state_.held_frames.end() && !state_.is_refused(stream) && held->second.capture_time <= time;
    });
  }

  [[nodiscard]] bool is_wholly_refused(std::optional<uint64_t> view_id,
                                       const std::function<bool(StreamIndex)>& is_exempt) const {
    const Ranking* ranking = state_.find_ranking(view_id);
    return ranking != nullptr && std::ranges::all_of(*ranking, [&](StreamIndex stream) {
             return state_.is_refused(stream) && is_exempt(stream);
           });
  }

  // Whether even the fastest path cannot deliver the last frames that could prove recovery by their deadline.
  [[nodiscard]] bool is_too_late(StreamIndex stream, Duration fault_time) const {
    const StreamRecord& record = state_.run.get_stream(stream);
    if (!record.site_index) return false;
    const scenario::Scenario& scenario = state_.run.get_scenario();
    const Duration limit = fault_time + kRecoveryLimit;
    const Duration deadline = scenario.get_deadline(state_.viewer);
    const Duration capture_time = limit - deadline - from_seconds(1 / scenario.stream.fps);
    Duration publish_delay = record.camera.get_settings(capture_time).publish_delay;
    for (const scenario::CameraSettings& settings : record.camera.get_entries()) {
      if (Interval{capture_time, limit}.contains(settings.start_time))
        publish_delay = std::max(publish_delay, settings.publish_delay);
    }
    const double path_delay_ms =
        path_delays_.compute_delays_ms(state_.viewer.site_index, fault_time)[*record.site_index];
    return path_delay_ms > to_milliseconds(deadline - publish_delay);
  }

  // Whether the stream is `unreachable`, a site lacks a time source, and the round trip that packets then prove misses
  // the deadline.
  [[nodiscard]] bool is_unprovable(StreamIndex stream, Duration time) const {
    constexpr Duration kPlayoutMargin = 15ms;  // With the noise that a packet bound includes.
    const StreamRecord& record = state_.run.get_stream(stream);
    const scenario::Scenario& scenario = state_.run.get_scenario();
    const size_t viewer_site = state_.viewer.site_index;
    const size_t source_site = record.site_index.value_or(viewer_site);
    if (state_.statuses.at(stream)->reason != "unreachable" || source_site == viewer_site ||
        (scenario.sites[source_site].wall_clock_error_ms && scenario.sites[viewer_site].wall_clock_error_ms))
      return false;
    const double forward_delay_ms = path_delays_.compute_delays_ms(viewer_site, time)[source_site];
    const double return_delay_ms = path_delays_.compute_delays_ms(source_site, time)[viewer_site];
    const Duration budget =
        scenario.get_deadline(state_.viewer) - record.camera.get_settings(time).publish_delay - kPlayoutMargin;
    return forward_delay_ms + return_delay_ms > to_milliseconds(budget);
  }

  const std::vector<Duration>& fault_times_;
  PathDelays& path_delays_;
  size_t next_fault_index_ = 0;
  std::optional<uint64_t> acked_view_id_;
  Duration delivery_time_ = Duration::min();
  bool is_view_empty_ = false;
  std::vector<Recovery> pending_;
};

}  // namespace

std::unique_ptr<ViewerObserver> make_view_change_check(const ViewerState& state) {
  return std::make_unique<ViewChangeCheck>(state);
}

std::unique_ptr<ViewerObserver> make_recovery_check(const ViewerState& state, const std::vector<Duration>& fault_times,
                                                    PathDelays& path_delays) {
  return std::make_unique<RecoveryCheck>(state, fault_times, path_delays);
}

}  // namespace viewcast::checker
