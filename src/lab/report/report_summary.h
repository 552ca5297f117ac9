// The text of the report page, as HTML: the verdict, the scores with their meaning, the violations and the events.
#pragma once

#include <string>
#include <vector>

#include "lab/checker/checker.h"
#include "lab/report/event_costs.h"

namespace viewcast::report {

std::string format_verdict(const checker::Report& report, const std::vector<std::string>& warnings);
std::string format_score_table(const checker::Scores& scores);
std::string format_violation_list(const checker::Report& report);

struct EventSelection {
  std::vector<EventGroup> groups;  // By falling cost.
  size_t omitted_event_count = 0;
  double omitted_lost_quality = 0;
};

// Keeps the costliest groups with a fault and the costliest without, so that the table fits a page.
EventSelection select_event_groups(const scenario::Scenario& scenario, std::vector<EventGroup> groups);
// Numbers the groups from 1.
std::string format_event_table(const EventSelection& selection);

}  // namespace viewcast::report
