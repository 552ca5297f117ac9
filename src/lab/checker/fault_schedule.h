// What follows from a scenario's events: when a viewer could not act, which refusal reasons have a cause, and which
// gateway faults stand alone, so that recovery from them is required.
#pragma once

#include <string_view>
#include <vector>

#include "lab/history/history.h"
#include "lab/scenario/scenario.h"

namespace viewcast::checker {

struct Interval {
  Duration start{};
  Duration end{};

  [[nodiscard]] bool overlaps(const Interval& other) const { return start <= other.end && other.start <= end; }
  [[nodiscard]] bool contains(Duration time) const { return start <= time && time < end; }
};

inline constexpr Duration kRecoveryLimit = 1s;
// For how long a refusal may keep a reason that has become false.
inline constexpr Duration kReasonDelay = 2s;
// From this publish delay on, a camera's process may seem to have stopped.
inline constexpr Duration kLongPipelineDelay = 1s;

// From the event's start to the end of its effect.
Interval get_event_interval(const scenario::Scenario& scenario, size_t event_index);

// The times at which an event starts, takes effect or ends, in no order.
std::vector<Duration> list_change_times(const scenario::Scenario& scenario);

// Measures a viewer's timing obligations.
class ViewerClock {
 public:
  ViewerClock(const scenario::Scenario& scenario, size_t viewer_index, const std::vector<history::ViewerEvent>& events);

  // The time from `start` to `end` in which the viewer could run. Each pause and stall restarts the count.
  [[nodiscard]] Duration get_running_time(Duration start, Duration end) const;
  // The same, but only a pause restarts the count.
  [[nodiscard]] Duration get_unpaused_time(Duration start, Duration end) const;
  // Whether a scheduled pause overlaps `interval`.
  [[nodiscard]] bool is_paused_during(const Interval& interval) const;

  // How often the viewer's process has been replaced by `time`.
  [[nodiscard]] size_t count_restarts(Duration time) const;
  // The restart after which the viewer sends no view, as when it faces no camera; otherwise Duration::max(). From then
  // on it has no running time, but its ticks are scored.
  [[nodiscard]] Duration get_viewless_time() const { return viewless_time_; }

 private:
  std::vector<Duration> restart_times_;
  std::vector<Interval> pauses_;
  Duration viewless_time_ = Duration::max();
  std::vector<Interval> stalls_;  // In time order.
};

// Whether the scenario gives a cause for refusing `stream_name` at `time` as "offline" or as "unsynchronized".
bool has_offline_cause(const scenario::Scenario& scenario, std::string_view stream_name, Duration time);
bool has_unsynchronized_cause(const scenario::Scenario& scenario, std::string_view stream_name, Duration time);

// Whether every gateway of the site is certain to be down or paused at `time`.
bool is_site_down(const scenario::Scenario& scenario, size_t site_index, Duration time);
// Whether the camera's process is down or paused at `time`.
bool is_camera_down(const scenario::Scenario& scenario, std::string_view stream_name, Duration time);
// Whether a fault may keep the camera's frames from a gateway of its site at `time`.
bool is_camera_interrupted(const scenario::Scenario& scenario, std::string_view stream_name, Duration time);
bool is_any_fault_in_force(const scenario::Scenario& scenario, Duration time);

// The times from which recovery is required: those of the gateway crashes, pauses and cuts that leave their site a
// gateway, with no other outage of a gateway, a camera or a route from 2 s before to kRecoveryLimit after. Loss, delay,
// other traffic and a partition between a site's gateways are no outages. Nor is an earlier pause or cut at the same
// site: the gateway that it hit must take over again, and if it is still paused, the time counts from its resumption.
std::vector<Duration> find_single_gateway_faults(const scenario::Scenario& scenario);

}  // namespace viewcast::checker
