#include <fmt/core.h>

#include "lab/checker/checker.h"
#include "lab/history/history_files.h"
#include "lab/scenario/scenario_file.h"
#include "lab/testbed/demo.h"
#include "lab/testbed/run_merge.h"
#include "lab/testbed/testbed.h"
#include "lab/testbed/web_deployment.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

struct TestbedArguments {
  std::string scenario_file;
  std::string web_site_name;
  std::vector<std::string> web_origins;
  scenario::Overrides overrides;
  testbed::TestbedOptions options;
  testbed::MachineOptions machines;
};

void exit_with_code(int exit_code) {
  if (exit_code != 0) throw CLI::RuntimeError(exit_code);
}

void run_testbed(TestbedArguments& arguments) {
  scenario::Scenario scenario = scenario::load_scenario(arguments.scenario_file);
  scenario::apply_overrides(arguments.overrides, scenario);
  if (!arguments.machines.hosts.empty()) arguments.options.machines = arguments.machines;
  if (!arguments.web_site_name.empty()) {
    arguments.options.hooks =
        testbed::make_web_hooks(scenario, arguments.web_site_name, testbed::WebAddress::kOfRun, arguments.web_origins);
  }
  const testbed::RunReport report = testbed::run_testbed(scenario, arguments.options);
  if (!report.was_interrupted) {
    fmt::print("{}", testbed::format_run_report_text(report));
    if (!arguments.options.machines) {
      fmt::print("{}", checker::format_report_text(checker::check_run(
                           scenario, history::read_run_history(arguments.options.output_directory))));
    }
  }
  exit_with_code(testbed::get_exit_code(report));
}

void add_machine_options(CLI::App& command, testbed::MachineOptions& machines, CLI::Option* authority) {
  CLI::App* group = command.add_option_group("Several machines");
  CLI::Option* hosts =
      group->add_option("--hosts", machines.hosts, "SITE=HOST or SITE/INDEX=HOST for every gateway, comma-separated")
          ->delimiter(',');
  for (CLI::Option* option :
       {group
            ->add_option("--only", machines.local_selectors,
                         "What this machine runs: SITE, SITE/INDEX or SITE/clients, comma-separated")
            ->delimiter(','),
        group->add_option("--start-time", machines.start_unix_time_s, "Time 0, in seconds since 1970")}) {
    hosts->needs(option->needs(hosts));
  }
  hosts->needs(authority);
  group->add_option("--base-port", machines.base_port, "The first of 1 + 2 x gateways UDP ports")
      ->capture_default_str()
      ->needs(hosts);
}

const CommandRegistration kTestbedRegistration([](CLI::App& application) {
  auto arguments = std::make_shared<TestbedArguments>();
  CLI::App* command =
      application.add_subcommand("testbed", "Run a scenario on real processes behind the link emulator");
  command->add_option("SCENARIO", arguments->scenario_file, "The scenario file")->required();
  command->add_option("--output-directory", arguments->options.output_directory, "Receives the histories and logs")
      ->required();
  command->add_option("--rate-scale", arguments->overrides.rate_scale, "Replaces the scenario's rate_scale");
  command->add_option("--duration-s", arguments->overrides.duration_s, "Replaces the scenario's duration_s");
  command->add_option("--policy", arguments->overrides.policy, "The gateways' policy");
  command->add_option("--seed", arguments->overrides.seed, "Replaces the scenario's seed");
  command->add_flag_callback(
      "--no-emulator", [arguments] { arguments->options.uses_emulator = false; }, "Use the real network between sites");
  CLI::Option* authority =
      command->add_option("--authority", arguments->options.authority_file,
                          "The authority file from `viewcast init`, whose credentials may then join");
  add_machine_options(*command, arguments->machines, authority);
  command->add_option("--web", arguments->web_site_name,
                      "Film dancers, and serve the viewer and dashboard at this site");
  command
      ->add_option("--web-origins", arguments->web_origins,
                   "Origins of other pages that may connect, comma-separated, such as http://localhost:5173")
      ->delimiter(',')
      ->needs("--web");
  command->callback([arguments] { run_testbed(*arguments); });
});

const CommandRegistration kMergeRegistration([](CLI::App& application) {
  auto options = std::make_shared<testbed::MergeOptions>();
  CLI::App* command = application.add_subcommand("merge", "Merge the output directories of a run on several machines");
  command->add_option("DIR", options->machine_directories, "Each machine's output directory")->required();
  command->add_option("--output-directory", options->output_directory, "Receives the merged run")->required();
  command->callback([options] { fmt::print("{}", testbed::merge_runs(*options)); });
});

const CommandRegistration kDemoRegistration([](CLI::App& application) {
  auto options = std::make_shared<testbed::DemoOptions>();
  CLI::App* command = application.add_subcommand("demo", "Run the 8-studio rehearsal on this machine");
  command->add_option("--output-directory", options->output_directory, "Receives the histories and logs")
      ->capture_default_str();
  command->add_option("--rate-scale", options->rate_scale,
                      "Scales streams and links; the default depends on the number of cores");
  command->add_option("--duration-s", options->duration_s, "Replaces the rehearsal's duration");
  command
      ->add_option("--spectators", options->spectator_count, "Adds two edges and this many spectators, each a process")
      ->check(CLI::Range(0, 200));
  command->callback([options] { exit_with_code(testbed::run_demo(*options)); });
});

}  // namespace
}  // namespace viewcast
