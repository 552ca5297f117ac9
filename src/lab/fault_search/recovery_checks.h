// Checks of the viewers' histories from 2 s after a schedule's last fault has healed until the views are cleared. Each
// function returns what is wrong, or nothing.
#pragma once

#include <optional>
#include <string>

#include "lab/checker/fault_schedule.h"
#include "lab/history/history.h"
#include "lab/scenario/scenario.h"

namespace viewcast::fault_search {

// Each refusal that stands throughout has a detail.
std::optional<std::string> find_missing_detail(const scenario::Scenario& schedule, const history::RunHistory& history);

// With fine references that have not stepped, each instant has a verified deadline.
std::optional<std::string> find_unverified_instant(const scenario::Scenario& schedule,
                                                   const history::RunHistory& history);

// No stream stands refused with `reason`. This is required only where a run without faults has no such refusal.
std::optional<std::string> find_refusal(const scenario::Scenario& schedule, const history::RunHistory& history,
                                        std::string_view reason);

// For a viewer that gets no instant during `interval`, which may be at any time: whether a recent fault explains that,
// or each of its streams is refused with evidence.
bool is_blank_view_explained(const scenario::Scenario& schedule, const std::vector<history::ViewerEvent>& events,
                             checker::Interval interval);

}  // namespace viewcast::fault_search
