#include "daemon/monitoring/problem_tracker.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kMinClearDelay = 3s;
constexpr size_t kMinRecurringCount = 3;
constexpr size_t kMaxDescriptionCount = 90;

// The longest gap after which another appearance is a recurrence.
Duration get_recurrence_limit(Evidence evidence) {
  if (evidence == Evidence::kSetting) return 0s;
  return evidence == Evidence::kOutage ? 60s : 2 * kMinClearDelay;
}

}  // namespace

Problem ProblemTracker::Entry::make_event() const {
  Problem event = problem;
  event.description = descriptions.front();
  event.cost = peak_cost;
  return event;
}

void ProblemTracker::record_problems(TimePoint now, std::vector<Problem> problems, Duration max_report_age) {
  for (Problem& problem : problems) record_observation(now, std::move(problem), max_report_age);
  for (Entry& entry : std::views::values(entries_)) end_if_cleared(now, entry);
  std::erase_if(entries_, [now](const auto& element) {
    return now > element.second.observation_time + get_recurrence_limit(element.second.problem.evidence);
  });
  previous_time_ = now;
}

void ProblemTracker::record_observation(TimePoint now, Problem problem, Duration max_report_age) {
  const auto [position, is_new] = entries_.try_emplace({problem.get_key(), problem.severity});
  Entry& entry = position->second;
  if (entry.is_confirmed && entry.problem.end_count && problem.end_count > entry.problem.end_count &&
      problem.gateway_index == entry.problem.gateway_index) {
    end_if_cleared(now, entry);
    entry.appearance_time = now;
  }
  if (is_new || entry.observation_time < previous_time_) {
    if (!is_new) entry.max_gap = std::max(entry.max_gap, now - entry.observation_time);
    entry.appearance_time = now;
    ++entry.appearance_count;
  }
  const bool is_start = is_new || entry.problem.end_time.has_value();
  problem.start_time = is_start ? now : entry.problem.start_time;
  problem.is_recurring = entry.appearance_count >= kMinRecurringCount;
  // A problem that is not critical also needs a report that was made after appearance_time.
  const bool is_lasting = now >= entry.appearance_time + kConfirmationDelay &&
                          (problem.severity == Severity::kCritical || now - max_report_age > entry.appearance_time);
  if (is_lasting && !entry.is_confirmed) problem.start_time = entry.appearance_time;
  entry.is_confirmed |= is_lasting || problem.is_recurring || problem.evidence == Evidence::kSetting;
  if (is_start || problem.cost.lost_share_sum >= entry.peak_cost.lost_share_sum) entry.peak_cost = problem.cost;
  if (is_start) {
    entry.descriptions.clear();
    entry.observation_count = 0;
  }
  entry.descriptions.push_back(problem.description);
  ++entry.observation_count;
  if (entry.descriptions.size() > std::min((entry.observation_count / 2) + 1, kMaxDescriptionCount))
    entry.descriptions.pop_front();
  entry.observation_time = now;
  entry.problem = std::move(problem);
}

void ProblemTracker::end_if_cleared(TimePoint now, Entry& entry) {
  const Duration clear_delay = std::min(std::max(kMinClearDelay, entry.problem.is_recurring ? 2 * entry.max_gap : 0s),
                                        get_recurrence_limit(entry.problem.evidence));
  if (!entry.is_confirmed || now <= entry.observation_time + clear_delay) return;
  entry.is_confirmed = false;
  entry.problem.end_time = entry.observation_time;
  if (entry.problem.is_logged) add_event(entry.make_event());
}

void ProblemTracker::discard_observations(const std::function<bool(const Problem&)>& is_selected) {
  std::erase_if(entries_, [&](const auto& element) {
    return !element.second.is_confirmed && is_selected(element.second.problem);
  });
}

void ProblemTracker::confirm_observations(const std::string& kind) {
  for (Entry& entry : std::views::values(entries_))
    entry.is_confirmed |= entry.problem.kind == kind && entry.observation_time == previous_time_;
}

void ProblemTracker::add_event(Problem event) {
  if (events_.size() == kMaxEventCount) {
    events_.erase(std::ranges::min_element(
        events_, {}, [](const Problem& logged) { return std::pair(logged.severity, logged.start_time); }));
  }
  events_.push_back(std::move(event));
}

void ProblemTracker::load_events(TimePoint now, std::vector<Problem> events) {
  events_.clear();
  for (Problem& event : events) {
    if (event.end_time) {
      add_event(std::move(event));
    } else {
      entries_[{event.get_key(), event.severity}] = {.problem = event,
                                                     .peak_cost = event.cost,
                                                     .descriptions = {event.description},
                                                     .observation_time = now,
                                                     .appearance_count = event.is_recurring ? kMinRecurringCount : 1,
                                                     .is_confirmed = true};
    }
  }
}

std::vector<Problem> ProblemTracker::list_problems() const {
  std::vector<Problem> problems;
  for (const Entry& entry : std::views::values(entries_)) {
    if (!entry.is_confirmed) continue;
    // The entries of one key follow each other by rising severity.
    if (!problems.empty() && problems.back().get_key() == entry.problem.get_key()) problems.pop_back();
    Problem& problem = problems.emplace_back(entry.problem);
    if (previous_time_ <= entry.observation_time + kMinClearDelay) continue;
    problem.description.insert(0, "recovered for now: ");
    problem.is_recovered = true;
    problem.cost = {};
  }
  std::ranges::stable_sort(problems, {}, &Problem::start_time);
  std::ranges::stable_sort(problems, std::greater(), [](const Problem& problem) {
    return std::pair(problem.severity, problem.cost.lost_share_sum);
  });
  return problems;
}

std::vector<Problem> ProblemTracker::list_observed_problems() const {
  std::vector<Problem> problems;
  for (const Entry& entry : std::views::values(entries_)) {
    if (entry.is_confirmed && entry.observation_time >= previous_time_) problems.push_back(entry.problem);
  }
  return problems;
}

std::vector<Problem> ProblemTracker::list_events() const {
  std::vector<Problem> events;
  for (const Entry& entry : std::views::values(entries_)) {
    if (entry.is_confirmed && entry.problem.is_logged) events.push_back(entry.make_event());
  }
  events.insert(events.end(), events_.begin(), events_.end());
  std::ranges::stable_sort(events, std::greater(), &Problem::start_time);
  return events;
}

}  // namespace viewcast
