// Checks the schedules of a range of seeds in parallel worker processes.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "lab/fault_search/schedule_check.h"

namespace viewcast::fault_search {

struct SearchOptions {
  uint64_t first_seed = 1;
  uint64_t schedule_count = 100;
  size_t job_count = 1;
  std::optional<scenario::Scenario> base;  // Takes the place of the drawn topologies and views.
  bool has_lasting_faults = false;         // Selects generate_lasting_schedule, which takes no base.
  bool has_audience = false;               // Selects generate_audience_schedule, which takes none either.
  bool has_tracks = false;                 // Selects generate_track_schedule, which takes none either.
  // If not empty, each failing schedule is written there under its name, such as schedule_SEED.json.
  std::filesystem::path output_directory;
  bool shrinks_failures = false;  // Before writing them.
};

struct SearchSummary {
  uint64_t schedule_count = 0;
  uint64_t recovery_target_miss_count = 0;
  std::map<std::string, uint64_t> failure_counts;  // By kind.
};

scenario::Scenario make_schedule(const SearchOptions& options, uint64_t seed);

// Calls `report_verdict` for each seed, in the order of completion. The calling process must have no other thread.
SearchSummary search_faults(const SearchOptions& options,
                            const std::function<void(uint64_t seed, const Verdict& verdict)>& report_verdict);

}  // namespace viewcast::fault_search
