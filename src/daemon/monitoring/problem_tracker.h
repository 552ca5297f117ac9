// Gives problems their times, and keeps a log of those that have ended.
//
// A view change or a takeover must raise no alarm. So a problem counts once it has lasted a few seconds, or once it
// has appeared three times in short succession, and it then dates from its first observation. A gap of a few seconds
// does not end it, and a recurring problem ends only after twice its longest gap.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "daemon/monitoring/problem.h"

namespace viewcast {

class ProblemTracker {
 public:
  static constexpr size_t kMaxEventCount = 500;
  static constexpr Duration kConfirmationDelay = 3s;

  // No report behind `problems` is older than `max_report_age`.
  void record_problems(TimePoint now, std::vector<Problem> problems, Duration max_report_age);
  // Forgets the selected problems, unless they are confirmed.
  void discard_observations(const std::function<bool(const Problem&)>& is_selected);
  // Confirms the problems of `kind` that the last call of record_problems observed.
  void confirm_observations(const std::string& kind);
  // `event` has ended. A full log drops the oldest of its least severe events.
  void add_event(Problem event);
  // Continues from another tracker's list_events.
  void load_events(TimePoint now, std::vector<Problem> events);

  // The most severe first, then the costliest, then the oldest. A recurring problem that has been absent for
  // a few seconds says so, and has no cost.
  [[nodiscard]] std::vector<Problem> list_problems() const;
  // The confirmed problems that the last call of record_problems observed.
  [[nodiscard]] std::vector<Problem> list_observed_problems() const;
  // The current problems and the log, newest first. Each has its highest cost, and the description of the middle of
  // its duration, because the first and last observations show the figures of a transition.
  [[nodiscard]] std::vector<Problem> list_events() const;

 private:
  // It outlives its problem for as long as another appearance would count as a recurrence.
  struct Entry {
    Problem problem;
    ProblemCost peak_cost;
    std::deque<std::string> descriptions;  // Of the newer half of its observations, up to a limit. Never empty.
    size_t observation_count = 0;
    TimePoint appearance_time;
    TimePoint observation_time;
    size_t appearance_count = 0;
    Duration max_gap{};
    bool is_confirmed = false;

    [[nodiscard]] Problem make_event() const;
  };

  void record_observation(TimePoint now, Problem problem, Duration max_report_age);
  void end_if_cleared(TimePoint now, Entry& entry);

  std::map<std::pair<Problem::Key, Severity>, Entry> entries_;
  std::vector<Problem> events_;
  TimePoint previous_time_ = kDistantPast;  // Of the last call of record_problems.
};

}  // namespace viewcast
