#include <fmt/core.h>
#include <unistd.h>

#include <chrono>
#include <thread>

#include "daemon/monitoring/status_client.h"
#include "lab/planner/audience_plan.h"
#include "lab/planner/plan.h"
#include "lab/planner/space_recording.h"
#include "lab/scenario/scenario_file.h"
#include "lab/testbed/testbed.h"
#include "platform/files/write_file.h"
#include "tools/command_line/command.h"

namespace viewcast {
namespace {

struct PlanArguments {
  std::string source;
  StatusQuery query;
  double record_s = 30;
  std::filesystem::path scenario_output_file;
  scenario::Overrides overrides;
  planner::UpgradeOptions upgrades;
  planner::PlanOptions options;
  planner::AudienceRequest audience;
  bool prints_json = false;
};

scenario::Scenario record_scenario(const StatusQuery& query, double duration_s, planner::UpgradeOptions& upgrades) {
  const auto fetch_status = [&query](const std::string& url) {
    StatusQuery gateway_query = query;
    gateway_query.url = url;
    try {
      return fetch_status_json(gateway_query);
    } catch (const std::runtime_error&) {
      std::this_thread::sleep_for(1s);
      throw;
    }
  };
  const auto get_time_s = [] { return std::chrono::steady_clock::now().time_since_epoch() / 1.0s; };
  fmt::print(stderr, "Recording links and views for {:g} s\n", duration_s);
  std::vector<std::string> warnings;
  const planner::SpaceRecording recording =
      planner::record_space({fetch_status, get_time_s}, query.url, duration_s, warnings);
  scenario::Scenario scenario = convert_to_scenario(recording, warnings);
  for (const auto& [name, site] : recording.sites) {
    if (site.uplink_limit_mbps) upgrades.uplink_limits_mbps[name] = *site.uplink_limit_mbps;
  }
  for (const std::string& warning : warnings) fmt::print(stderr, "viewcast: {}\n", warning);
  return scenario;
}

void print_progress(size_t finished_count, size_t run_count) {
  fmt::print(stderr, "\r{} of {} done{}", finished_count, run_count, finished_count == run_count ? "\n\n" : "");
}

void run_plan(PlanArguments arguments) {
  if (arguments.audience.spectator_count > 0) {
    const planner::AudiencePlan plan = plan_audience(arguments.audience);
    return fmt::print(
        "{}", arguments.prints_json ? format_audience_json(plan) : format_audience_text(arguments.audience, plan));
  }
  if (arguments.source.empty()) throw CLI::RequiredError("SOURCE or --spectators");
  arguments.query.url = arguments.source;
  const bool is_url = arguments.source.find("://") != std::string::npos;
  scenario::Scenario scenario = is_url ? record_scenario(arguments.query, arguments.record_s, arguments.upgrades)
                                       : scenario::load_scenario(arguments.source);
  if (!arguments.scenario_output_file.empty())
    write_text_file(arguments.scenario_output_file, format_scenario(scenario));
  apply_overrides(arguments.overrides, scenario);
  const std::vector<planner::Upgrade> upgrades = list_upgrades(scenario, arguments.upgrades);
  fmt::print(stderr, "Simulating today's space and {} options, each with {} seeds\n", upgrades.size(),
             arguments.options.seed_count);
  if (isatty(STDERR_FILENO) != 0) arguments.options.report_progress = print_progress;
  const planner::Plan plan = make_plan(scenario, upgrades, arguments.options);
  fmt::print("{}", arguments.prints_json ? format_plan_json(plan) : format_plan_text(plan));
}

void add_upgrade_options(CLI::App& command, planner::UpgradeOptions& upgrades) {
  command.add_option("--sites", upgrades.site_names, "The sites to upgrade, comma-separated; the default is all")
      ->delimiter(',');
  command.add_option("--add-mbps", upgrades.added_mbps, "What an upgrade adds to a site's uplink and downlink")
      ->check(CLI::Range(1.0, 100'000.0))
      ->capture_default_str();
  command
      .add_option("--relay-near", upgrades.relay_site_names,
                  "The sites near which to try a relay; the default is the most central one")
      ->delimiter(',');
  command.add_option("--relay-mbps", upgrades.relay_mbps, "The relay's uplink and downlink")
      ->check(CLI::Range(1.0, 100'000.0))
      ->capture_default_str();
}

void add_recording_options(CLI::App& group, PlanArguments& arguments) {
  group.add_option("--record-s", arguments.record_s, "How long to record links and views")
      ->check(CLI::Range(1.0, 3600.0))
      ->capture_default_str();
  group.add_option("--save-scenario", arguments.scenario_output_file, "Receives the recording as a scenario file");
  group.add_option("--token-file", arguments.query.token_file, "The listener's http.token_file");
  group.add_option("--ca-file", arguments.query.authority_file, "The authority of the listener's TLS certificate");
}

void add_audience_options(CLI::App& group, planner::AudienceRequest& audience, CLI::Option* source) {
  CLI::Option* count =
      group.add_option("--spectators", audience.spectator_count, "Print the edges and the egress for this many")
          ->check(CLI::Range(1, 100'000'000))
          ->excludes(source);
  for (CLI::Option* option :
       {group.add_option("--spectator-mbps", audience.spectator_mbps, "The rate of one view")
            ->check(CLI::Range(0.01, 1000.0)),
        group.add_option("--edge-cores", audience.edge_core_count, "The cores of one edge")->check(CLI::Range(1, 256)),
        group.add_option("--edge-uplink-mbps", audience.edge_uplink_mbps, "The uplink of one edge")
            ->check(CLI::Range(1.0, 1e6))}) {
    option->capture_default_str()->needs(count);
  }
}

const CommandRegistration kRegistration([](CLI::App& application) {
  const auto arguments = std::make_shared<PlanArguments>();
  arguments->options.thread_count = testbed::count_available_cores();
  CLI::App& command = *application.add_subcommand(
      "plan", "Rank upgrades and relays by their simulated gain, or size the edges of an audience");
  CLI::Option* source = command.add_option("SOURCE", arguments->source,
                                           "A scenario file, or the http:// or https:// URL of a running gateway");
  add_upgrade_options(command, arguments->upgrades);
  command.add_option("--seeds", arguments->options.seed_count, "Simulations of each option")
      ->check(CLI::Range(2, 1000))
      ->capture_default_str();
  command
      .add_option("--threads", arguments->options.thread_count,
                  "Concurrent simulations; the result does not depend on it")
      ->check(CLI::Range(1, 256));
  command.add_option("--rate-scale", arguments->overrides.rate_scale, "Replaces the scenario's rate_scale");
  command.add_option("--duration-s", arguments->overrides.duration_s, "Replaces the scenario's duration_s");
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  add_recording_options(*command.add_option_group("A running space"), *arguments);
  add_audience_options(*command.add_option_group("An audience"), arguments->audience, source);
  command.callback([arguments] { run_plan(*arguments); });
});

}  // namespace
}  // namespace viewcast
