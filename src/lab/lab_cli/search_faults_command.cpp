#include <fmt/core.h>

#include <thread>

#include "lab/fault_search/fault_search.h"
#include "lab/fault_search/rule_severity.h"
#include "lab/fault_search/soak.h"
#include "lab/scenario/scenario_file.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

struct SearchArguments {
  fault_search::SearchOptions options{.job_count = std::max(1U, std::thread::hardware_concurrency())};
  std::vector<std::filesystem::path> schedule_paths;
  std::filesystem::path base_path;
  scenario::Overrides base_overrides;
  std::optional<uint64_t> exported_seed;
};

void print_verdict(uint64_t seed, const fault_search::Verdict& verdict) {
  if (verdict.failure_kind.empty() && verdict.meets_recovery_target) return;
  if (verdict.failure_kind.empty()) {
    fmt::print("seed {}: below the recovery target: {}\n", seed, verdict.detail);
  } else {
    fmt::print("seed {}: {}: {} [{}]\n", seed, verdict.failure_kind, verdict.detail,
               format_severity(fault_search::get_rule_severity(verdict.failure_kind)));
  }
  static_cast<void>(std::fflush(stdout));
}

bool replay_schedules(const std::vector<std::filesystem::path>& paths) {
  size_t failure_count = 0;
  for (const std::filesystem::path& path : paths) {
    const scenario::Scenario schedule = scenario::load_scenario(path);
    const fault_search::Verdict verdict = fault_search::check_schedule(schedule);
    print_verdict(schedule.seed, verdict);
    if (!verdict.failure_kind.empty()) ++failure_count;
  }
  fmt::print("{} of {} schedules failed\n", failure_count, paths.size());
  return failure_count == 0;
}

bool search_schedules(const fault_search::SearchOptions& options) {
  const fault_search::SearchSummary summary = search_faults(options, print_verdict);
  uint64_t failure_count = 0;
  for (const auto& [kind, count] : summary.failure_counts) {
    fmt::print("{:>7} {} [{}]\n", count, kind, format_severity(fault_search::get_rule_severity(kind)));
    failure_count += count;
  }
  fmt::print("{} of {} schedules failed; {} recovered to less than {:.0f}% of the quality without faults\n",
             failure_count, summary.schedule_count, summary.recovery_target_miss_count,
             fault_search::kTargetRecoveredShare * 100);
  return failure_count == 0;
}

void run_search_command(SearchArguments& arguments) {
  if (!arguments.base_path.empty()) {
    apply_overrides(arguments.base_overrides,
                    arguments.options.base.emplace(scenario::load_scenario(arguments.base_path)));
  }
  if (arguments.exported_seed) {
    fmt::print("{}", format_scenario(make_schedule(arguments.options, *arguments.exported_seed)));
    return;
  }
  const bool has_passed = arguments.schedule_paths.empty() ? search_schedules(arguments.options)
                                                           : replay_schedules(arguments.schedule_paths);
  if (!has_passed) throw CLI::RuntimeError(1);
}

void run_soak_command(const fault_search::SoakOptions& options) {
  const fault_search::SoakResult result = run_soak(options);
  fmt::print("minute  view_quality  heap_kB\n");
  for (size_t index = 0; index < result.qualities.size(); ++index) {
    fmt::print("{:>6}  {:>12.4f}  {:>7}\n", options.period * (index + 1) / 1min, result.qualities[index],
               result.heap_sizes[index] / 1000);
  }
  print_verdict(options.seed, result.verdict);
  if (!result.verdict.failure_kind.empty()) throw CLI::RuntimeError(1);
  fmt::print("No violation, no decay in quality and no growth in memory.\n");
}

const CommandRegistration kSoakRegistration([](CLI::App& application) {
  const auto options = std::make_shared<fault_search::SoakOptions>();
  CLI::App& command = *application.add_subcommand("soak", "Simulate hours of clock drift, viewer churn and faults");
  command.add_option("--seed", options->seed, "Selects the topology and the faults")->check(CLI::NonNegativeNumber);
  command.add_option("--period-count", options->period_count, "Number of 5-minute periods")->check(CLI::Range(2, 288));
  command.callback([options] { run_soak_command(*options); });
});

const CommandRegistration kSearchRegistration([](CLI::App& application) {
  const auto arguments = std::make_shared<SearchArguments>();
  fault_search::SearchOptions& options = arguments->options;
  CLI::App& command = *application.add_subcommand("search-faults", "Check seeded fault schedules in the simulator");
  command.add_option("--first-seed", options.first_seed, "Seed of the first schedule")->check(CLI::NonNegativeNumber);
  command.add_option("--count", options.schedule_count, "Number of schedules")->check(CLI::PositiveNumber);
  command.add_option("--jobs", options.job_count, "Worker processes")->check(CLI::Range(1, 1024));
  CLI::Option* directory =
      command.add_option("--output-directory", options.output_directory, "Directory for failing schedules");
  command.add_flag("--shrink", options.shrinks_failures, "Reduce failing schedules before writing them")
      ->needs(directory);
  CLI::Option* base =
      command.add_option("--base", arguments->base_path, "Draw only faults, on this scenario's sites and views");
  command.add_option("--rate-scale", arguments->base_overrides.rate_scale, "Replaces the base's rate_scale")
      ->needs(base);
  command.add_flag("--lasting", options.has_lasting_faults, "Draw faults that never heal, relays and large spaces")
      ->excludes(base);
  command.add_flag("--audience", options.has_audience, "Draw spaces with edges and spectators")
      ->excludes(base)
      ->excludes("--lasting");
  command.add_flag("--tracks", options.has_tracks, "Draw reliable subscribers, short-lived publishers and partitions")
      ->excludes(base)
      ->excludes("--lasting")
      ->excludes("--audience");
  command.add_option("--replay", arguments->schedule_paths, "Check these schedule files instead of searching");
  command.add_option("--export", arguments->exported_seed,
                     "Print this seed's schedule as a scenario instead of searching");
  command.callback([arguments] { run_search_command(*arguments); });
});

}  // namespace
}  // namespace viewcast
