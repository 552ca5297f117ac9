#include "lab/testbed/demo.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "lab/checker/checker.h"
#include "lab/history/history_files.h"
#include "lab/scenario/scenario_file.h"
#include "lab/testbed/testbed.h"
#include "lab/testbed/web_deployment.h"

namespace viewcast::testbed {
namespace {

constexpr std::string_view kScenarioText =
#include "demo_scenario.inc"
    ;

// The figure camera's quarter, half and full resolution. Their rates have the same sum as the scenario's own layers.
constexpr std::array<scenario::LayerSettings, 3> kResolutionLayers{{{1.1, 0.25}, {3.1, 0.5}, {12.3, 1}}};

constexpr int kBarWidth = 30;
constexpr double kBrowsingDurationS = 600;

// Most of the CPU time goes to rendering and to waking processes for each frame, so a smaller machine needs fewer
// frames, not only smaller ones.
struct DemoSize {
  size_t min_core_count;
  double rate_scale;
  double fps;
  int camera_count;     // Per studio.
  size_t viewer_count;  // Per studio.
};
constexpr std::array<DemoSize, 4> kDemoSizes{
    {{16, 1, 15, 10, 5}, {8, 0.2, 15, 10, 5}, {4, 0.1, 10, 10, 3}, {0, 0.05, 10, 5, 2}}};

// Capacities shrink with the number of cameras, so that the uplinks stay equally overloaded.
void fit_to_machine(size_t core_count, scenario::Scenario& scenario) {
  const DemoSize& size =
      *std::ranges::find_if(kDemoSizes, [&](const DemoSize& entry) { return core_count >= entry.min_core_count; });
  const double camera_share = static_cast<double>(size.camera_count) / scenario.sites.front().camera_count;
  scenario.rate_scale = size.rate_scale;
  scenario.stream.fps = size.fps;
  for (scenario::Site& site : scenario.sites) {
    site.camera_count = size.camera_count;
    site.uplink_mbps *= camera_share;
  }
  std::erase_if(scenario.events, [&](const scenario::Event& event) {
    const auto* change = std::get_if<scenario::SetCamera>(&event.action);
    return change != nullptr && !scenario.find_source_site(change->stream);
  });
  std::vector<scenario::Viewer> viewers;
  for (scenario::Viewer& viewer : scenario.viewers) {
    viewer.max_streams = static_cast<int>(viewer.max_streams * camera_share);
    if (std::cmp_less(std::ranges::count(viewers, viewer.site_index, &scenario::Viewer::site_index), size.viewer_count))
      viewers.push_back(std::move(viewer));
  }
  scenario.viewers = std::move(viewers);
}

// Two edges below the studio with the fastest uplink. The spectators move as the studios' own viewers do.
void add_audience(size_t spectator_count, scenario::Scenario& scenario) {
  constexpr double kEdgeMbps = 100'000;
  const size_t origin_index =
      std::ranges::max_element(scenario.sites, {}, &scenario::Site::uplink_mbps) - scenario.sites.begin();
  const size_t edge_site_index = scenario.sites.size();
  scenario.sites.push_back(
      {.name = "audience", .uplink_mbps = kEdgeMbps, .downlink_mbps = kEdgeMbps, .role = scenario::SiteRole::kEdge});
  scenario.links.push_back({{origin_index, edge_site_index}, {.mbps = kEdgeMbps, .delay_ms = 5}});
  const size_t studio_viewer_count = scenario.viewers.size();
  for (size_t index = 0; index < spectator_count; ++index) {
    scenario::Viewer spectator = scenario.viewers[(index * 7) % studio_viewer_count];
    spectator.name = fmt::format("spectator-{}", index);
    spectator.site_index = edge_site_index;
    spectator.max_streams = std::min(spectator.max_streams, 4);
    spectator.last_hop = {.mbps = 100, .delay_ms = 10};
    scenario.viewers.push_back(std::move(spectator));
  }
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
      "The cameras run free and change their rates, routes are asymmetric, and a gateway crashes.\n"
      "No uplink can send its cameras to every studio, so gateways relay, and low ranks lose resolution.\n",
      scenario.sites.size(), camera_count, scenario.stream.mbps * scenario.rate_scale, scenario.viewers.size());
  if (scenario.rate_scale != 1)
    fmt::print("The load is reduced to fit this machine; --rate-scale 1 runs the full rehearsal.\n");
  fmt::print("\n");
  static_cast<void>(std::fflush(stdout));
}

void print_summary(const scenario::Scenario& scenario, const checker::Scores& scores) {
  fmt::print("\nView quality: the rank-weighted share of the requested resolution that arrived within {:g} ms\n",
             scenario.deadline_ms);
  fmt::print("  {:<26}{}\n", "all viewers", format_bar(scores.view_quality));
  for (const scenario::Site& site : scenario.sites) {
    const auto quality = scores.quality_by_site.find(site.name);
    if (quality == scores.quality_by_site.end()) continue;
    fmt::print("  {:<26}{}\n",
               fmt::format("{} (uplink {:g} Mbit/s)", site.name, site.uplink_mbps * scenario.rate_scale),
               format_bar(quality->second));
  }
  fmt::print("\nView coverage: the same, with a frame of any resolution counted in full\n");
  fmt::print("  {:<26}{}\n", "all viewers", format_bar(scores.view_coverage));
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
  scenario::Scenario scenario = scenario::parse_scenario(kScenarioText, "studio_day.json", warnings);
  scenario.stream.layers.assign(kResolutionLayers.begin(), kResolutionLayers.end());
  if (!options.rate_scale) fit_to_machine(count_available_cores(), scenario);
  scenario::apply_overrides({.rate_scale = options.rate_scale, .duration_s = options.duration_s}, scenario);
  print_introduction(scenario);
  if (options.spectator_count > 0) add_audience(options.spectator_count, scenario);

  const RunReport run_report = run_with_pages(scenario, options.output_directory);
  if (run_report.was_interrupted) return get_exit_code(run_report);

  const checker::Report report = checker::check_run(scenario, history::read_run_history(options.output_directory));
  print_summary(scenario, report.scores);
  if (report.audience_scores) {
    fmt::print("{} spectators behind two edges get the capacity that the studios leave\n", options.spectator_count);
    fmt::print("  {:<26}{}\n", "view quality", format_bar(report.audience_scores->view_quality));
    fmt::print("  {:<26}{}\n\n", "view coverage", format_bar(report.audience_scores->view_coverage));
  }
  fmt::print("{}\n{}Every score: viewcast check {}\n", format_run_report_text(run_report),
             checker::format_violations(report), options.output_directory.string());
  const bool is_interactive = isatty(STDIN_FILENO) != 0 && isatty(STDOUT_FILENO) != 0;
  if (is_interactive && !options.duration_s && get_exit_code(run_report) == 0)
    run_for_browsing(scenario, options.output_directory / "browsing");
  return get_exit_code(run_report);
}

}  // namespace viewcast::testbed
