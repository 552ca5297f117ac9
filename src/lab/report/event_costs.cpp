#include "lab/report/event_costs.h"

#include <algorithm>
#include <numeric>

namespace viewcast::report {
namespace {

constexpr size_t kReferenceSecondCount = 3;
// A change of views alone moves the quality by about this much.
constexpr double kRecoveryTolerance = 0.02;
// An event late in a second shows only in the next one.
constexpr size_t kMinWindowSecondCount = 2;

// A fault may show only once a timeout has passed.
constexpr double kMaxFaultDelayS = 3;

struct Incident {
  size_t start_second = 0;                     // The first second that the incident may affect.
  size_t fall_end_second = 0;                  // Equal to start_second if the quality does not drop.
  std::vector<const scenario::Event*> events;  // Faults first.
  double end_time_s = 0;                       // The latest end of those events that have a duration.

  [[nodiscard]] bool has_drop() const { return fall_end_second > start_second; }
};

bool is_fault(const scenario::Event& event) {
  using std::holds_alternative;
  const scenario::Action& action = event.action;
  return !holds_alternative<scenario::SetLink>(action) && !holds_alternative<scenario::SetSite>(action) &&
         !holds_alternative<scenario::SetLastHop>(action) && !holds_alternative<scenario::SetCamera>(action) &&
         !holds_alternative<scenario::SetClock>(action);
}

// Returns the qualities of the seconds just before `second`, as far back as they are about equal. Second 0 is left out,
// since the streams are still joining.
std::span<const double> get_reference(std::span<const double> qualities, size_t second) {
  size_t count = 1;
  while (count < std::min(second - 1, kReferenceSecondCount) &&
         std::abs(qualities[second - 1 - count] - qualities[second - 1]) <= 2 * kRecoveryTolerance)
    ++count;
  return qualities.first(second).last(count);
}

double get_recovered_quality(std::span<const double> qualities, size_t second) {
  return std::ranges::min(get_reference(qualities, second)) - kRecoveryTolerance;
}

std::vector<Incident> find_drops(std::span<const double> qualities) {
  std::vector<Incident> drops;
  for (size_t second = 2; second < qualities.size(); ++second) {
    if (qualities[second] >= get_recovered_quality(qualities, second)) continue;
    if (drops.empty() || drops.back().fall_end_second != second) drops.push_back({.start_second = second});
    drops.back().fall_end_second = second + 1;
  }
  return drops;
}

void add_event(Incident& incident, const scenario::Event& event) {
  const auto is_setting = [](const scenario::Event* other) { return !is_fault(*other); };
  incident.events.insert(is_fault(event) ? std::ranges::find_if(incident.events, is_setting) : incident.events.end(),
                         &event);
  if (event.duration_s) incident.end_time_s = std::max(incident.end_time_s, event.time_s + *event.duration_s);
}

// Gives each event to the first drop that it could have caused. The other faults of one second share an incident.
std::vector<Incident> find_incidents(const scenario::Scenario& scenario, std::span<const double> qualities) {
  std::vector<Incident> incidents = find_drops(qualities);
  for (const scenario::Event& event : scenario.events) {
    if (event.time_s >= scenario.duration_s) break;
    // How late the event's drop may start. A frame is scored up to deadline_ms after its capture, and an event near the
    // end of a second may lower only the next second's quality.
    const double max_delay_s = (scenario.deadline_ms / 1000) + (is_fault(event) ? kMaxFaultDelayS : 1);
    const auto second = static_cast<size_t>(event.time_s);
    auto incident = std::ranges::find_if(incidents, [&](const Incident& other) {
      if (!other.has_drop()) return is_fault(event) && other.start_second == second;
      return second < other.fall_end_second && event.time_s + max_delay_s > static_cast<double>(other.start_second);
    });
    if (incident == incidents.end() && is_fault(event)) incident = incidents.insert(incident, Incident{second, second});
    if (incident != incidents.end()) add_event(*incident, event);
  }
  std::erase_if(incidents, [](const Incident& incident) { return incident.events.empty(); });
  std::ranges::stable_sort(incidents, {}, &Incident::start_second);
  return incidents;
}

// Whether `later` has no drop of its own, but may be why the quality does not return when `earlier` ends.
bool may_prolong_drop(const Incident& earlier, const Incident& later, std::span<const double> qualities) {
  const size_t recovery_second = static_cast<size_t>(earlier.end_time_s) + kMinWindowSecondCount;
  if (!earlier.has_drop() || earlier.end_time_s == 0 || later.has_drop() || recovery_second >= qualities.size())
    return false;
  return later.start_second < recovery_second && (later.end_time_s == 0 || later.end_time_s > earlier.end_time_s) &&
         qualities[recovery_second] < get_recovered_quality(qualities, earlier.start_second);
}

// When the earlier of two overlapping faults ends first, the quality cannot tell which of them has recovered.
void merge_overlapping_drops(std::vector<Incident>& incidents, std::span<const double> qualities) {
  for (auto later = incidents.begin(); later != incidents.end();) {
    const auto earlier = std::find_if(incidents.begin(), later, [&](const Incident& other) {
      if (may_prolong_drop(other, *later, qualities)) return true;
      return other.has_drop() && later->has_drop() && other.end_time_s > static_cast<double>(later->start_second) &&
             other.end_time_s < later->end_time_s;
    });
    if (earlier == later) {
      ++later;
      continue;
    }
    for (const scenario::Event* event : later->events) add_event(*earlier, *event);
    later = incidents.erase(later);
  }
}

std::optional<double> find_view_change_burst(const Incident& incident, std::span<const double> counts_by_second) {
  if (!incident.has_drop() || incident.fall_end_second > counts_by_second.size()) return std::nullopt;
  std::vector<double> sorted_counts(counts_by_second.begin(), counts_by_second.end());
  std::ranges::sort(sorted_counts);
  const double count =
      std::ranges::max(counts_by_second.first(incident.fall_end_second).subspan(incident.start_second - 1));
  return count > 2 * sorted_counts[sorted_counts.size() / 2] ? std::optional(count) : std::nullopt;
}

// Also adds a drop's shortfall back to `qualities`, so that an earlier incident is not charged for it.
EventCost take_cost(const scenario::Scenario& scenario, const Incident& incident, std::span<double> qualities) {
  const auto reference = get_reference(qualities, incident.start_second);
  const double recovered_quality = get_recovered_quality(qualities, incident.start_second);
  const size_t event_second = std::min(incident.start_second, static_cast<size_t>(incident.events.front()->time_s));
  const size_t min_end_second =
      std::max(event_second, static_cast<size_t>(incident.end_time_s)) + kMinWindowSecondCount;
  EventCost cost{
      .reference_quality = std::reduce(reference.begin(), reference.end()) / static_cast<double>(reference.size()),
      .lowest_quality = qualities[incident.start_second]};
  for (size_t second = incident.start_second; second < qualities.size(); ++second) {
    if (qualities[second] >= recovered_quality) {
      cost.recovery_time_s = cost.recovery_time_s.value_or(second - event_second);
      if (second >= min_end_second) break;
    } else {
      cost.recovery_time_s.reset();
    }
    cost.lowest_quality = std::min(cost.lowest_quality, qualities[second]);
    // A rise beyond the noise is another incident's recovery, and no gain of this one.
    const double shortfall = cost.reference_quality - qualities[second];
    if (static_cast<double>(second) >= scenario.warmup_s && shortfall > -kRecoveryTolerance)
      cost.lost_quality += shortfall / (scenario.duration_s - scenario.warmup_s);
    if (!cost.recovery_time_s) qualities[second] = cost.reference_quality;
  }
  cost.lost_quality = std::max(cost.lost_quality, 0.0);
  return cost;
}

}  // namespace

std::vector<EventGroup> compute_event_costs(const scenario::Scenario& scenario,
                                            std::span<const double> quality_by_second,
                                            std::span<const double> view_changes_by_second) {
  std::vector<Incident> incidents = find_incidents(scenario, quality_by_second);
  merge_overlapping_drops(incidents, quality_by_second);
  std::vector<double> qualities(quality_by_second.begin(), quality_by_second.end());
  std::vector<EventGroup> groups(incidents.size());
  for (size_t index = incidents.size(); index-- > 0;) {
    const Incident& incident = incidents[index];
    EventGroup& group = groups[index];
    group = {.time_s = incident.events.front()->time_s,
             .fault_count = static_cast<size_t>(
                 std::ranges::count_if(incident.events, [](const scenario::Event* event) { return is_fault(*event); })),
             .view_change_burst = find_view_change_burst(incident, view_changes_by_second)};
    for (const scenario::Event* event : incident.events) group.descriptions.push_back(describe_event(scenario, *event));
    if (incident.start_second >= 2 && incident.start_second < qualities.size())
      group.cost = take_cost(scenario, incident, qualities);
  }
  return groups;
}

}  // namespace viewcast::report
