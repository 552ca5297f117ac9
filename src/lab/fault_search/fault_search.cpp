#include "lab/fault_search/fault_search.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "lab/fault_search/child_process.h"
#include "lab/fault_search/schedule_generator.h"
#include "lab/fault_search/track_schedule.h"
#include "lab/scenario/scenario_file.h"
#include "platform/files/write_file.h"

namespace viewcast::fault_search {
namespace {

// Far above what a schedule takes, also under sanitizers or on an 8-site base at full rate.
constexpr rlim_t kMaxCpuTimeS = 600;
constexpr size_t kMaxDetailLength = 600;

std::string format_verdict(uint64_t seed, const Verdict& verdict) {
  return nlohmann::json::array(
             {seed, verdict.failure_kind, verdict.detail.substr(0, kMaxDetailLength), verdict.meets_recovery_target})
      .dump();
}

std::pair<uint64_t, Verdict> parse_verdict(const std::string& line) {
  const auto fields = nlohmann::json::parse(line);
  return {fields.at(0), {fields.at(1), fields.at(2), fields.at(3)}};
}

Verdict check_seed(const SearchOptions& options, uint64_t seed) {
  scenario::Scenario schedule = make_schedule(options, seed);
  Verdict verdict = check_schedule_isolated(schedule);
  if (verdict.failure_kind.empty() || options.output_directory.empty()) return verdict;
  if (options.shrinks_failures) {
    schedule = shrink_schedule(schedule, verdict.failure_kind);
    verdict = check_schedule_isolated(schedule);
  }
  write_text_file(options.output_directory / (schedule.name + ".json"), format_scenario(schedule));
  return verdict;
}

}  // namespace

scenario::Scenario make_schedule(const SearchOptions& options, uint64_t seed) {
  if (options.has_lasting_faults) return generate_lasting_schedule(seed);
  if (options.has_audience) return generate_audience_schedule(seed);
  if (options.has_tracks) return generate_track_schedule(seed);
  return options.base ? generate_schedule(seed, *options.base) : generate_schedule(seed);
}

Verdict check_schedule_isolated(const scenario::Scenario& schedule) {
  LinePipe pipe;
  const pid_t process_id = start_child_process([&] {
    const rlimit cpu_limit{kMaxCpuTimeS, kMaxCpuTimeS + 1};
    check_system_call(setrlimit(RLIMIT_CPU, &cpu_limit), "setrlimit");
    pipe.write_line(format_verdict(schedule.seed, check_schedule(schedule)));
  });
  const auto line = pipe.read_line();
  const auto failure = wait_for_child_process(process_id);
  if (failure || !line) return {"crash", failure.value_or("no result")};
  return parse_verdict(*line).second;
}

SearchSummary search_faults(const SearchOptions& options,
                            const std::function<void(uint64_t seed, const Verdict& verdict)>& report_verdict) {
  make_schedule(options, options.first_seed);  // Reports a bad base here, and not once per worker.
  if (!options.output_directory.empty()) std::filesystem::create_directories(options.output_directory);
  LinePipe pipe;
  std::vector<pid_t> worker_ids(std::min<uint64_t>(options.job_count, options.schedule_count));
  for (size_t worker_index = 0; worker_index < worker_ids.size(); ++worker_index) {
    worker_ids[worker_index] = start_child_process([&] {
      for (uint64_t offset = worker_index; offset < options.schedule_count; offset += worker_ids.size()) {
        const uint64_t seed = options.first_seed + offset;
        pipe.write_line(format_verdict(seed, check_seed(options, seed)));
      }
    });
  }
  SearchSummary summary;
  while (const auto line = pipe.read_line()) {
    const auto [seed, verdict] = parse_verdict(*line);
    ++summary.schedule_count;
    if (!verdict.meets_recovery_target) ++summary.recovery_target_miss_count;
    if (!verdict.failure_kind.empty()) ++summary.failure_counts[verdict.failure_kind];
    report_verdict(seed, verdict);
  }
  for (const pid_t worker_id : worker_ids) {
    if (const auto failure = wait_for_child_process(worker_id)) {
      throw std::runtime_error(fmt::format("a search worker ended with {}", *failure));
    }
  }
  return summary;
}

}  // namespace viewcast::fault_search
