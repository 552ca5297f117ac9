#include <fmt/core.h>

#include "lab/checker/checker.h"
#include "lab/history/history_files.h"
#include "lab/scenario/scenario_file.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

struct CheckArguments {
  std::string run_directory;
  bool prints_json = false;
  double clock_tolerance_ms = 0;
  bool is_network_exact = false;
};

void run_check(const CheckArguments& arguments) {
  const std::filesystem::path directory = arguments.run_directory;
  const scenario::Scenario scenario = scenario::load_scenario(directory / "scenario.json");
  const history::RunHistory history = history::read_run_history(directory);
  const checker::Report report = checker::check_run(scenario, history,
                                                    {.clock_tolerance = from_milliseconds(arguments.clock_tolerance_ms),
                                                     .is_network_exact = arguments.is_network_exact});
  // A part of a run can show a violation, but not that there is none.
  if (report.violation_counts.empty()) history::verify_history_ends(directory, history);
  fmt::print("{}", arguments.prints_json ? checker::format_report_json(report) : checker::format_report_text(report));
  if (!report.violation_counts.empty()) throw CLI::RuntimeError(1);
}

const CommandRegistration kRegistration([](CLI::App& application) {
  auto arguments = std::make_shared<CheckArguments>();
  CLI::App* command =
      application.add_subcommand("check", "Check the promises on a run's histories and print its scores");
  command->add_option("DIR", arguments->run_directory, "The output directory of a run")->required();
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->add_flag("--exact-network", arguments->is_network_exact,
                    "Also refute each refusal's cause; for a simulated run");
  command
      ->add_option("--clock-tolerance-ms", arguments->clock_tolerance_ms,
                   "The clock error between the machines of the run")
      ->check(CLI::Range(0.0, 1000.0));
  command->callback([arguments] { run_check(*arguments); });
});

}  // namespace
}  // namespace viewcast
