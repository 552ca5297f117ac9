#include <fmt/core.h>

#include "lab/scenario/scenario_file.h"
#include "lab/simulator/simulated_run.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

struct SimulateArguments {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
  scenario::Overrides overrides;
  simulator::SimulationOptions options;
  simulator::OptionalReports reports;
  bool prints_json = false;
};

void run_simulate_command(const SimulateArguments& arguments) {
  scenario::Scenario scenario = scenario::load_scenario(arguments.scenario_path);
  apply_overrides(arguments.overrides, scenario);
  const simulator::SimulatedRun run =
      simulate_to_directory(scenario, arguments.options, arguments.reports, arguments.output_directory);
  fmt::print("{}", arguments.prints_json ? format_report_json(run.report)
                                         : format_report_text(run.report) + run.loss_breakdown_text);
  if (!run.report.violation_counts.empty()) throw CLI::RuntimeError(1);
}

const CommandRegistration kRegistration([](CLI::App& application) {
  const auto arguments = std::make_shared<SimulateArguments>();
  CLI::App& command = *application.add_subcommand("simulate", "Run a scenario on virtual time and check the promises");
  command.add_option("scenario", arguments->scenario_path, "Scenario file")->required();
  command.add_option("--output-directory", arguments->output_directory, "Directory for histories and reports")
      ->required();
  command.add_option("--seed", arguments->overrides.seed, "Replaces the scenario's seed")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--policy", arguments->overrides.policy, "Tree policy of the gateways");
  command.add_option("--rate-scale", arguments->overrides.rate_scale, "Replaces the scenario's rate_scale");
  command.add_option("--duration-s", arguments->overrides.duration_s, "Replaces the scenario's duration_s");
  command.add_option("--threads", arguments->options.thread_count, "Threads; the result does not depend on it")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--stall-probability", arguments->options.stalls.probability,
                  "Share of the processes' turns that are preempted")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--max-stall-ms", arguments->options.stalls.max_duration_ms, "Longest preemption")
      ->check(CLI::Range(0.0, 10'000.0))
      ->capture_default_str();
  command
      .add_option("--cpu-time-factor", arguments->options.cpu_time_factor,
                  "Each turn of a gateway takes this multiple of its real CPU time; not reproducible")
      ->check(CLI::Range(0.0, 100.0));
  command
      .add_option("--wakeup-delay-ms", arguments->options.wakeup_delay_ms,
                  "Mean time for which every process waits for a core, as on the testbed's shared machine")
      ->check(CLI::Range(0.0, 100.0));
  command.add_flag("--tls", arguments->options.uses_tls, "Use real TLS and AES-GCM instead of their stand-in");
  command.add_flag("--loss-breakdown", arguments->reports.has_loss_breakdown,
                   "Attribute each lost point of view_quality to a cause");
  command.add_flag("--timeline", arguments->reports.has_timeline,
                   "Log changes of roles, trees and estimates to timeline.txt");
  command.add_flag("--json", arguments->prints_json, "Print the report as JSON");
  command.callback([arguments] { run_simulate_command(*arguments); });
});

}  // namespace
}  // namespace viewcast
