// What a scenario's events did to the view quality.
//
// Quality is known per second. A drop starts in a second whose quality is clearly below the level before it. It belongs
// to the events that could have caused it, and costs the shortfall from that level until the quality has recovered,
// whatever harmless events follow. A drop inside another is subtracted from it; two that overlap in part share a group.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"

namespace viewcast::report {

struct EventCost {
  double reference_quality = 0;
  double lowest_quality = 0;
  double lost_quality = 0;  // Of the run's view_quality.
  // Until the quality is back near that of the reference seconds. Absent if the run ends first.
  std::optional<size_t> recovery_time_s;
};

struct EventGroup {
  double time_s = 0;                      // Of its first event.
  std::vector<std::string> descriptions;  // Faults first.
  size_t fault_count = 0;                 // The other events only change settings.
  // The view changes per second around its drop, if they were at least twice the run's median. They share its cost.
  std::optional<double> view_change_burst;
  std::optional<EventCost> cost;  // Absent without a reference second.

  [[nodiscard]] bool has_fault() const { return fault_count > 0; }
};

std::string describe_event(const scenario::Scenario& scenario, const scenario::Event& event);

// In time order. Every fault is in a group; a change of settings is in one only if a drop follows it.
std::vector<EventGroup> compute_event_costs(const scenario::Scenario& scenario,
                                            std::span<const double> quality_by_second,
                                            std::span<const double> view_changes_by_second = {});

}  // namespace viewcast::report
