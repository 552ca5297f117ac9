#include "lab/checker/fault_schedule.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace viewcast::checker {
namespace {

using namespace scenario;

constexpr Duration kForever = kNever.time_since_epoch();
constexpr Duration kStartupTime = 2s;
constexpr Duration kCauseLifetime = 5s;
// A link that loses this much is a fault for as long as it does, not only a change.
constexpr double kFaultyLossPercent = 10;
// A smaller change of a link's delay is drift, not a fault.
constexpr double kFaultyDelayStepMs = 20;
// "busiest" looks this far back, so it never selects a gateway that has been down for longer.
constexpr Duration kBusiestWindow = 1200ms;
// A gateway may go on working for this long after SIGTERM.
constexpr Duration kMaxStopTime = 2s;

std::optional<double> find_assignment(const LinkChange& change, double LinkSettings::* field) {
  const auto found = std::ranges::find(change.assignments, field, &LinkChange::Assignment::field);
  return found == change.assignments.end() ? std::nullopt : std::optional(found->value);
}

// The time of the first later event of the same kind that `is_reset` accepts.
template <typename Kind>
Duration find_reset_time(const Scenario& scenario, size_t event_index, const auto& is_reset) {
  for (size_t index = event_index + 1; index < scenario.events.size(); ++index) {
    const auto* later = std::get_if<Kind>(&scenario.events[index].action);
    if (later != nullptr && is_reset(*later)) return from_seconds(scenario.events[index].time_s);
  }
  return kForever;
}

Duration find_camera_change_end(const Scenario& scenario, size_t event_index, const SetCamera& change) {
  Duration end = from_seconds(scenario.events[event_index].time_s);
  const auto extend_to_reset = [&](auto field) {
    if ((change.*field).value_or(0) == 0) return;
    end = std::max(end, find_reset_time<SetCamera>(scenario, event_index, [&](const SetCamera& later) {
                     return later.stream == change.stream && (later.*field).has_value();
                   }));
  };
  extend_to_reset(&SetCamera::publish_delay_ms);
  extend_to_reset(&SetCamera::phase_ms);
  extend_to_reset(&SetCamera::ignores_grid);
  if (change.fps != scenario.stream.fps) extend_to_reset(&SetCamera::fps);
  return end;
}

// Whether an event whose index `is_selected` accepts is in force at some moment of `interval`.
bool has_event_during(const Scenario& scenario, const Interval& interval, const auto& is_selected) {
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    if (is_selected(index) && get_event_interval(scenario, index).overlaps(interval)) return true;
  }
  return false;
}

bool has_cause(const Scenario& scenario, Duration time, const auto& is_cause) {
  return time < kStartupTime ||
         has_event_during(
             scenario, {time - kCauseLifetime, time}, [&](size_t index) { return is_cause(scenario.events[index]); });
}

// By how much the set_link event changes the delay of either direction.
double get_delay_step_ms(const Scenario& scenario, size_t event_index) {
  const auto sites = std::get<SetLink>(scenario.events[event_index].action).site_indexes;
  const auto is_same_link = [&](const auto& link) { return std::ranges::is_permutation(link.site_indexes, sites); };
  LinkSettings forward = std::ranges::find_if(scenario.links, is_same_link)->settings;
  LinkSettings backward = forward;
  double step_ms = 0;
  for (size_t index = 0; index <= event_index; ++index) {
    const auto* action = std::get_if<SetLink>(&scenario.events[index].action);
    if (action == nullptr || !is_same_link(*action)) continue;
    const std::array delays_ms{forward.delay_ms, backward.delay_ms};
    if (!action->is_one_way || action->site_indexes == sites) action->change.apply_to(forward);
    if (!action->is_one_way || action->site_indexes != sites) action->change.apply_to(backward);
    step_ms = std::max(std::abs(forward.delay_ms - delays_ms[0]), std::abs(backward.delay_ms - delays_ms[1]));
  }
  return step_ms;
}

// Whether the event can make a running site seem down.
bool is_fault(const Scenario& scenario, size_t event_index) {
  const Event& event = scenario.events[event_index];
  if (const auto* link = std::get_if<SetLink>(&event.action)) {
    return find_assignment(link->change, &LinkSettings::loss_percent) >= kFaultyLossPercent ||
           find_assignment(link->change, &LinkSettings::mtu) ||
           get_delay_step_ms(scenario, event_index) >= kFaultyDelayStepMs;
  }
  return !event.is_any_of<SetCamera, SetSite, SetClock, ViewerFault>();
}

template <typename Kind>
bool is_event_of_stream(const Event& event, std::string_view stream_name) {
  const auto* action = std::get_if<Kind>(&event.action);
  return action != nullptr && action->stream == stream_name;
}

bool disconnects_camera(const Scenario& scenario, const Event& event, std::string_view stream_name) {
  if (const auto site_index = event.find_failed_gateway_site())
    return site_index == scenario.find_source_site(stream_name);
  return is_event_of_stream<CameraFault>(event, stream_name);
}

// A change of a camera's timing also leaves a gap between two frames.
bool interrupts_camera(const Scenario& scenario, const Event& event, std::string_view stream_name) {
  if (const auto* change = std::get_if<SetCamera>(&event.action)) {
    return (change->publish_delay_ms || change->phase_ms || change->ignores_grid || change->fps) &&
           change->stream == stream_name;
  }
  return disconnects_camera(scenario, event, stream_name) || is_event_of_stream<DuplicateCamera>(event, stream_name);
}

// Whether `other` is an earlier pause or cut at the site of `fault`, after which its gateway can take over from the one
// that `fault` hits.
bool leaves_successor(const Event& other, const Event& fault) {
  if (other.find_failed_gateway_site() != fault.find_failed_gateway_site() || !other.duration_s) return false;
  const auto* pause = std::get_if<GatewayFault>(&other.action);
  if (pause != nullptr && pause->signal != Signal::kStop) return false;
  if (other.time_s + *other.duration_s <= fault.time_s) return true;
  const auto* second = std::get_if<GatewayFault>(&fault.action);
  return pause != nullptr && second != nullptr && other.time_s < fault.time_s && pause->gateway_index &&
         second->gateway_index && pause->gateway_index != second->gateway_index;
}

std::optional<Duration> find_recovery_start(const Scenario& scenario, size_t fault_index) {
  const Event& fault = scenario.events[fault_index];
  const auto site_index = fault.find_failed_gateway_site();
  if (!site_index || scenario.sites[*site_index].gateway_count < 2) return std::nullopt;
  const Duration fault_time = from_seconds(fault.time_s);
  Duration start_time = fault_time;
  for (size_t index = 0; index < fault_index; ++index) {
    if (leaves_successor(scenario.events[index], fault))
      start_time = std::max(start_time, get_event_interval(scenario, index).end);
  }
  const bool has_other_outage =
      has_event_during(scenario, {fault_time - kStartupTime, start_time + kRecoveryLimit}, [&](size_t index) {
        const Event& other = scenario.events[index];
        return index != fault_index && other.is_any_of<GatewayFault, CutGateway, Partition, CameraFault>() &&
               !leaves_successor(other, fault);
      });
  return has_other_outage ? std::nullopt : std::optional(start_time);
}

}  // namespace

Interval get_event_interval(const Scenario& scenario, size_t event_index) {
  const Event& event = scenario.events[event_index];
  const Duration start = event.get_start_time();
  if (event.duration_s) return {start, from_seconds(event.time_s + *event.duration_s)};
  if (const auto* change = std::get_if<SetCamera>(&event.action)) {
    return {start, find_camera_change_end(scenario, event_index, *change)};
  }
  if (const auto* change = std::get_if<SetLink>(&event.action)) {
    if (find_assignment(change->change, &LinkSettings::loss_percent) < kFaultyLossPercent) return {start, start};
    return {start, find_reset_time<SetLink>(scenario, event_index, [&](const SetLink& later) {
              return std::ranges::is_permutation(later.site_indexes, change->site_indexes) &&
                     find_assignment(later.change, &LinkSettings::loss_percent).has_value();
            })};
  }
  const bool is_momentary = event.is_any_of<SetSite, SetLastHop, SetClock, RebindNat>();
  return {start, is_momentary ? start : kForever};
}

std::vector<Duration> list_change_times(const Scenario& scenario) {
  std::vector<Duration> times;
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    const Interval interval = get_event_interval(scenario, index);
    times.insert(times.end(), {interval.start, interval.start + kMaxStopTime, interval.end});
  }
  return times;
}

ViewerClock::ViewerClock(const Scenario& scenario, size_t viewer_index,
                         const std::vector<history::ViewerEvent>& events) {
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    const auto* fault = std::get_if<ViewerFault>(&scenario.events[index].action);
    if (fault == nullptr || fault->viewer_index != viewer_index) continue;
    Interval pause = get_event_interval(scenario, index);
    if (fault->signal.value_or(Signal::kStop) != Signal::kStop) {
      restart_times_.push_back(pause.end);
      // A restarted viewer has no obligation before its first request.
      const auto first_request = std::ranges::find_if(events, [&](const history::ViewerEvent& event) {
        return event.time >= pause.end && std::holds_alternative<history::ViewSent>(event.detail);
      });
      if (first_request != events.end()) {
        pause.end = first_request->time;
      } else {
        viewless_time_ = std::min(viewless_time_, pause.end);
      }
    }
    pauses_.push_back(pause);
  }
  for (const history::ViewerEvent& event : events) {
    if (const auto* stall = std::get_if<history::Stall>(&event.detail)) {
      stalls_.push_back({event.time - stall->duration, event.time});
    }
  }
  std::ranges::sort(stalls_, {}, &Interval::start);
}

Duration ViewerClock::get_running_time(Duration start, Duration end) const {
  const auto next_stall = std::ranges::upper_bound(stalls_, end, {}, &Interval::start);
  return get_unpaused_time(next_stall == stalls_.begin() ? start : std::max(start, std::prev(next_stall)->end), end);
}

Duration ViewerClock::get_unpaused_time(Duration start, Duration end) const {
  if (end >= viewless_time_) return Duration::zero();
  for (const Interval& pause : pauses_) {
    if (pause.start <= end) start = std::max(start, pause.end);
  }
  return std::max(end - start, Duration::zero());
}

bool ViewerClock::is_paused_during(const Interval& interval) const {
  return std::ranges::any_of(pauses_, [&](const Interval& pause) { return pause.overlaps(interval); });
}

size_t ViewerClock::count_restarts(Duration time) const {
  return std::ranges::count_if(restart_times_, [&](Duration restart_time) { return restart_time <= time; });
}

bool has_offline_cause(const Scenario& scenario, std::string_view stream_name, Duration time) {
  return !scenario.find_source_site(stream_name) ||
         has_cause(scenario, time, [&](const Event& event) { return interrupts_camera(scenario, event, stream_name); });
}

bool has_unsynchronized_cause(const Scenario& scenario, std::string_view stream_name, Duration time) {
  return has_cause(scenario, time, [&](const Event& event) {
    // Any camera's phase counts: the window may be placed around that camera, and so exclude this one.
    if (const auto* change = std::get_if<SetCamera>(&event.action)) {
      return change->phase_ms || change->ignores_grid || change->fps;
    }
    return event.is_any_of<SetClock, Partition>() || interrupts_camera(scenario, event, stream_name);
  });
}

bool is_site_down(const Scenario& scenario, size_t site_index, Duration time) {
  std::set<int> known_indexes;
  int down_count = 0;  // A lower bound.
  Duration last_start_time = Duration::min();
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    const auto* fault = std::get_if<GatewayFault>(&scenario.events[index].action);
    if (fault == nullptr || fault->site_index != site_index) continue;
    Interval interval = get_event_interval(scenario, index);
    const bool follows_all_earlier = interval.start - kBusiestWindow > last_start_time;
    if (fault->signal == Signal::kTerminate) interval.start += kMaxStopTime;
    if (!interval.contains(time)) continue;
    if (fault->gateway_index) known_indexes.insert(*fault->gateway_index);
    // At a site without a running gateway, "busiest" selects one that is already down.
    if (!fault->gateway_index && follows_all_earlier &&
        (down_count == 0 || !is_site_down(scenario, site_index, scenario.events[index].get_start_time() - 1us)))
      ++down_count;
    down_count = std::max(down_count, static_cast<int>(known_indexes.size()));
    last_start_time = std::max(last_start_time, interval.start);
  }
  return down_count >= scenario.sites[site_index].gateway_count;
}

// A second process may publish the stream meanwhile.
bool is_camera_down(const Scenario& scenario, std::string_view stream_name, Duration time) {
  const auto is_camera_fault = [&](size_t index) {
    return is_event_of_stream<CameraFault>(scenario.events[index], stream_name);
  };
  const auto is_duplicate = [&](size_t index) {
    return is_event_of_stream<DuplicateCamera>(scenario.events[index], stream_name);
  };
  return has_event_during(scenario, {time, time}, is_camera_fault) &&
         !has_event_during(scenario, {time, time}, is_duplicate);
}

bool is_camera_interrupted(const Scenario& scenario, std::string_view stream_name, Duration time) {
  return time <= 0us || has_event_during(scenario, {time, time}, [&](size_t index) {
           return disconnects_camera(scenario, scenario.events[index], stream_name);
         });
}

bool is_any_fault_in_force(const Scenario& scenario, Duration time) {
  return has_event_during(scenario, {time, time}, [&](size_t index) { return is_fault(scenario, index); });
}

std::vector<Duration> find_single_gateway_faults(const Scenario& scenario) {
  std::vector<Duration> times;
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    if (const auto time = find_recovery_start(scenario, index)) times.push_back(*time);
  }
  std::ranges::sort(times);
  return times;
}

}  // namespace viewcast::checker
