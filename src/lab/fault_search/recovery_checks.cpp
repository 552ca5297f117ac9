#include "lab/fault_search/recovery_checks.h"

#include <fmt/core.h>

#include <algorithm>

#include "lab/checker/fault_schedule.h"
#include "lab/checker/network_timeline.h"
#include "lab/fault_search/field_conditions.h"
#include "lab/fault_search/schedule_generator.h"

namespace viewcast::fault_search {
namespace {

using Statuses = std::vector<const history::StreamStatus*>;

constexpr Duration kSettlingTime = 2s;

checker::Interval get_settled_interval(const scenario::Scenario& schedule) {
  const Duration end_time = from_seconds(schedule.duration_s) - kDrainTime;
  return {end_time - kMeasurementTime - kRecoveryTime + kSettlingTime, end_time};
}

// For each stream of the last view: the status that stood at the start of `interval`, and those during it.
std::map<std::string, Statuses> list_statuses(const std::vector<history::ViewerEvent>& events,
                                              checker::Interval interval) {
  std::map<std::string, Statuses> statuses;
  std::vector<std::string> ranking;
  for (const history::ViewerEvent& event : events) {
    if (event.time >= interval.end) break;
    if (const auto* view = std::get_if<history::ViewSent>(&event.detail)) {
      std::erase_if(statuses, [&](const auto& entry) { return std::ranges::count(ranking, entry.first) == 0; });
      ranking = view->ranking;
    } else if (const auto* status = std::get_if<history::StreamStatus>(&event.detail)) {
      if (event.time < interval.start) statuses[status->stream].clear();
      statuses[status->stream].push_back(status);
    }
  }
  std::erase_if(statuses, [&](const auto& entry) { return std::ranges::count(ranking, entry.first) == 0; });
  return statuses;
}

std::optional<std::string> find_statuses(const scenario::Scenario& schedule, const history::RunHistory& history,
                                         const auto& is_wrong) {
  for (const auto& [viewer_name, events] : history.viewers) {
    for (const auto& [stream, statuses] : list_statuses(events, get_settled_interval(schedule))) {
      if (!is_wrong(statuses)) continue;
      std::string text = fmt::format("{}: from {:.3f} s, {} is:", viewer_name,
                                     to_seconds(get_settled_interval(schedule).start), stream);
      for (const history::StreamStatus* status : statuses)
        text += ' ' + (status->is_granted ? "granted" : status->reason);
      return text;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_missing_detail(const scenario::Scenario& schedule, const history::RunHistory& history) {
  return find_statuses(schedule, history, [](const Statuses& statuses) {
    const history::StreamStatus& status = *statuses.front();
    return statuses.size() == 1 && !status.is_granted && status.reason != "keyframe" && status.detail.cause.empty();
  });
}

std::optional<std::string> find_refusal(const scenario::Scenario& schedule, const history::RunHistory& history,
                                        std::string_view reason) {
  return find_statuses(schedule, history, [reason](const Statuses& statuses) {
    return std::ranges::count(statuses, reason, &history::StreamStatus::reason) > 0;
  });
}

bool is_blank_view_explained(const scenario::Scenario& schedule, const std::vector<history::ViewerEvent>& events,
                             checker::Interval interval) {
  const auto is_fault = [](const scenario::Event& event) { return event.time_s > 0 || event.duration_s; };
  if (checker::NetworkTimeline(schedule).has_event({interval.start - kRecoveryTime, interval.end}, is_fault))
    return true;
  const auto has_evidence = [](const history::StreamStatus* status) {
    return !status->detail.cause.empty() && status->detail.cause != "no_frames";
  };
  return std::ranges::all_of(list_statuses(events, interval),
                             [&](const auto& entry) { return std::ranges::any_of(entry.second, has_evidence); });
}

std::optional<std::string> find_unverified_instant(const scenario::Scenario& schedule,
                                                   const history::RunHistory& history) {
  const auto is_clock_step = [](const scenario::Event& event) {
    const auto* change = std::get_if<scenario::SetClock>(&event.action);
    return change != nullptr && change->offset_ms != 0;
  };
  if (!has_fine_references(schedule) || std::ranges::any_of(schedule.events, is_clock_step)) return std::nullopt;
  for (const auto& [viewer_name, events] : history.viewers) {
    for (const history::ViewerEvent& event : events) {
      const auto* instant = std::get_if<history::Instant>(&event.detail);
      if (instant != nullptr && !instant->timing.is_deadline_verified &&
          get_settled_interval(schedule).contains(event.time)) {
        return fmt::format("{}: the instant at {:.3f} s has no verified deadline", viewer_name, to_seconds(event.time));
      }
    }
  }
  return std::nullopt;
}

}  // namespace viewcast::fault_search
