#include "testbed/demo.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "checker/checker.h"
#include "history/history_files.h"
#include "scenario/scenario_file.h"
#include "testbed/testbed.h"
#include "testbed/web_deployment.h"

namespace viewcast::testbed {
namespace {

constexpr std::string_view kScenarioText =
#include "demo_scenario.inc"
    ;

constexpr int kBarWidth = 30;
constexpr double kBrowsingDurationS = 600;

// Leaves at least half of the cores idle, because the gateways and the emulator need to run on time.
double choose_rate_scale(size_t core_count) {
  if (core_count >= 8) return 1;
  return core_count >= 4 ? 0.25 : 0.05;
}

std::string format_bar(double share) {
  const auto length = static_cast<size_t>(std::clamp(share, 0.0, 1.0) * kBarWidth);
  return fmt::format("{:.<{}} {:5.1f}%", std::string(length, '#'), kBarWidth, share * 100);
}

void print_introduction(const scenario::Scenario& scenario) {
  int camera_count = 0;
  for (const scenario::Site& site : scenario.sites) camera_count += site.camera_count;
  fmt::print(
      "{} studios rehearse in one space, with {} cameras of {:g} Mbit/s and {} moving viewers.\n"
      "Each gateway, camera and viewer is a process, and the links between studios are emulated.\n"
      "No uplink can send its cameras to every studio, so gateways relay and serve the highest ranks first.\n",
      scenario.sites.size(), camera_count, scenario.stream.mbps * scenario.rate_scale, scenario.viewers.size());
  if (scenario.rate_scale != 1)
    fmt::print("Streams and links are scaled by {:g} for this machine; --rate-scale overrides that.\n",
               scenario.rate_scale);
  fmt::print("\n");
  static_cast<void>(std::fflush(stdout));
}

void print_summary(const scenario::Scenario& scenario, const checker::Scores& scores) {
  fmt::print("\nView quality: the rank-weighted share of the requested frames that arrived within {:g} ms\n",
             scenario.deadline_ms);
  fmt::print("  {:<26}{}\n", "all viewers", format_bar(scores.view_quality));
  for (const scenario::Site& site : scenario.sites) {
    const auto quality = scores.quality_by_site.find(site.name);
    if (quality == scores.quality_by_site.end()) continue;
    fmt::print("  {:<26}{}\n",
               fmt::format("{} (uplink {:g} Mbit/s)", site.name, site.uplink_mbps * scenario.rate_scale),
               format_bar(quality->second));
  }
  fmt::print("\nFrames delivered from other studios, by the viewer's rank of the stream\n");
  for (size_t index = 0; index < scores.delivery_by_rank.size(); ++index)
    fmt::print("  rank {:<21}{}\n", index + 1, format_bar(scores.delivery_by_rank[index]));
  fmt::print("\nA new top stream arrives after {:.0f} ms (median), {:.0f} ms (p99).\n", scores.switch_ms.p50,
             scores.switch_ms.p99);
  fmt::print("Capture to delivery takes {:.0f} ms (median), {:.0f} ms (p99).\n\n", scores.latency_ms.p50,
             scores.latency_ms.p99);
}

RunReport run_with_pages(const scenario::Scenario& scenario, const std::filesystem::path& output_directory) {
  return run_testbed(scenario,
                     {.output_directory = output_directory,
                      .hooks = make_web_hooks(scenario, scenario.sites.front().name, WebAddress::kLocalhostIfFree)});
}

// The scored run is too short to explore the pages. An open page reconnects by itself.
void run_for_browsing(scenario::Scenario scenario, const std::filesystem::path& output_directory) {
  fmt::print("\nThe studios start again for {:g} minutes, unscored, so that you can look around. Ctrl-C ends that.\n",
             kBrowsingDurationS / 60);
  scenario.duration_s = kBrowsingDurationS;
  run_with_pages(scenario, output_directory);
  std::filesystem::remove_all(output_directory);
}

}  // namespace

int run_demo(const DemoOptions& options) {
  std::vector<std::string> warnings;
  scenario::Scenario scenario = scenario::parse_scenario(kScenarioText, "rehearsal.json", warnings);
  scenario::apply_overrides({.rate_scale = options.rate_scale.value_or(choose_rate_scale(count_available_cores())),
                             .duration_s = options.duration_s},
                            scenario);
  print_introduction(scenario);

  const RunReport run_report = run_with_pages(scenario, options.output_directory);
  if (run_report.was_interrupted) return get_exit_code(run_report);

  const checker::Report report = checker::check_run(scenario, history::read_run_history(options.output_directory));
  print_summary(scenario, report.scores);
  fmt::print("{}\n{}Every score: viewcast check {}\n", format_run_report_text(run_report),
             checker::format_violations(report), options.output_directory.string());
  const bool is_interactive = isatty(STDIN_FILENO) != 0 && isatty(STDOUT_FILENO) != 0;
  if (is_interactive && !options.duration_s && get_exit_code(run_report) == 0)
    run_for_browsing(scenario, options.output_directory / "browsing");
  return get_exit_code(run_report);
}

}  // namespace viewcast::testbed
