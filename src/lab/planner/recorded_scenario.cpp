// Turns a SpaceRecording into a scenario.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "core/base/error.h"
#include "core/gateway_context/gateway_config.h"
#include "lab/planner/space_recording.h"
#include "lab/scenario/file_format.h"
#include "lab/scenario/scenario_file.h"

namespace viewcast::planner {
namespace {

// The simulated gateways start cold, so the first views are held for this long before the scoring begins.
constexpr double kWarmupS = 5;
// A link is measured through the lines at its ends. An estimate above this share of the slower line is only a lower
// bound, and keeping it would hide the gain of a faster line.
constexpr double kLineLimitedShare = 0.8;
constexpr double kUnlimitedMbps = 100'000;
// The status has no viewer's delay. With this one, the round trip exceeds LanEvidence::kMaxRoundTripTime.
constexpr double kOutsideViewerDelayMs = 10;

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.at(values.size() / 2);
}

scenario::StreamSettings make_stream_settings(const SpaceRecording& recording) {
  std::vector<double> rates_mbps;
  for (const auto& [name, site] : recording.sites) {
    for (const auto& [index, samples] : site.camera_rates_mbps) rates_mbps.push_back(compute_median(samples));
  }
  if (rates_mbps.empty()) throw InputError("no camera of an active gateway published during the recording");
  scenario::StreamSettings stream{.fps = recording.fps, .mbps = compute_median(rates_mbps), .layers = recording.layers};
  double total_mbps = 0;
  for (const scenario::LayerSettings& layer : stream.layers) total_mbps += layer.mbps;
  for (scenario::LayerSettings& layer : stream.layers) layer.mbps *= stream.mbps / total_mbps;
  return stream;
}

// The scenario's name of each published stream, by its name in the space.
using StreamNames = std::map<std::string, std::string>;

// A scenario's cameras have the indexes below camera_count, which is limited.
bool needs_renumbering(const SiteSamples& samples) {
  return samples.camera_rates_mbps.lower_bound(kMaxCamerasPerSite) != samples.camera_rates_mbps.end();
}

// Empty unless the camera is slower than the space. A simulated camera takes every Nth tick.
std::optional<double> find_slower_fps(const SiteSamples& samples, int camera_index, double space_fps) {
  const auto periods_ms = samples.camera_periods_ms.find(camera_index);
  if (periods_ms == samples.camera_periods_ms.end()) return std::nullopt;
  const double tick_stride = std::min(std::round(compute_median(periods_ms->second) * space_fps / 1000),
                                      std::floor(space_fps / scenario::kFrameRateRange.minimum));
  return tick_stride > 1 ? std::optional(space_fps / tick_stride) : std::nullopt;
}

StreamNames add_site(const std::string& name, const SiteSamples& samples, scenario::Scenario& scenario) {
  scenario::Site site{.name = name,
                      .uplink_mbps = compute_median(samples.uplinks_mbps),
                      .downlink_mbps = compute_median(samples.downlinks_mbps),
                      .wall_clock_error_ms = std::nullopt};
  // Without its time reference, a site could not tell the two directions' delays apart.
  if (!samples.reference_errors_ms.empty()) site.wall_clock_error_ms = compute_median(samples.reference_errors_ms);
  StreamNames streams;
  for (const auto& [index, rates_mbps] : samples.camera_rates_mbps) {
    site.camera_count = (needs_renumbering(samples) ? site.camera_count : index) + 1;
    const std::string stream = format_stream_name(site, site.camera_count - 1);
    streams[format_stream_name(site, index)] = stream;
    const std::optional<double> fps = find_slower_fps(samples, index, scenario.stream.fps);
    const double tick_stride = fps ? scenario.stream.fps / *fps : 1;
    scenario.events.push_back(
        {.action = scenario::SetCamera{.stream = stream,
                                       .publish_delay_ms = compute_median(samples.publish_delays_ms.at(index)),
                                       .rate_factor = tick_stride * compute_median(rates_mbps) / scenario.stream.mbps,
                                       .fps = fps}});
  }
  scenario.sites.push_back(std::move(site));
  return streams;
}

// The first measured direction of a pair defines the link, and an event at time 0 sets the other one.
void add_link_direction(std::array<size_t, 2> site_indexes, const LinkSamples& samples, scenario::Scenario& scenario) {
  const auto [sender_index, receiver_index] = site_indexes;
  scenario::LinkSettings settings{.mbps = compute_median(samples.capacities_mbps),
                                  .delay_ms = compute_median(samples.delays_ms),
                                  .loss_percent = compute_median(samples.losses_percent)};
  const double line_mbps =
      std::min(scenario.sites[sender_index].uplink_mbps, scenario.sites[receiver_index].downlink_mbps);
  if (settings.mbps > kLineLimitedShare * line_mbps) settings.mbps = kUnlimitedMbps;
  if (std::ranges::count(scenario.links, std::array{receiver_index, sender_index}, &scenario::Link::site_indexes) ==
      0) {
    scenario.links.push_back({site_indexes, settings});
    return;
  }
  const scenario::LinkChange change{{{&scenario::LinkSettings::mbps, settings.mbps},
                                     {&scenario::LinkSettings::delay_ms, settings.delay_ms},
                                     {&scenario::LinkSettings::loss_percent, settings.loss_percent}}};
  scenario.events.push_back({.action = scenario::SetLink{site_indexes, change, true}});
}

scenario::Viewer make_viewer(const ViewerSamples& samples, const StreamNames& published_streams,
                             std::set<std::string>& omissions) {
  scenario::Viewer viewer{.rankings = samples.rankings,
                          .deadline_ms = samples.deadline_ms,
                          .sync_scope = samples.sync_scope,
                          .accepts_partial_frames = samples.accepts_partial_frames};
  for (scenario::RankingEntry& entry : viewer.rankings) {
    scenario::RankingEntry converted{.time_s = entry.time_s > 0 ? entry.time_s + kWarmupS : 0};
    for (const std::string& stream : entry.streams) {
      if (!published_streams.contains(stream)) {
        omissions.insert(fmt::format("stream {:?} is left out, because no gateway reported it as publishing", stream));
        continue;
      }
      const std::string& name = converted.streams.emplace_back(published_streams.at(stream));
      if (entry.layer_limits.contains(stream)) converted.layer_limits[name] = entry.layer_limits.at(stream);
    }
    entry = std::move(converted);
  }
  const auto repetitions = std::ranges::unique(viewer.rankings, is_same_view);
  viewer.rankings.erase(repetitions.begin(), repetitions.end());
  if (viewer.rankings.front().streams.empty()) viewer.rankings.erase(viewer.rankings.begin());
  if (!samples.full_last_hop_mbps.empty()) viewer.last_hop = {.mbps = compute_median(samples.full_last_hop_mbps)};
  if (samples.is_outside) {
    viewer.last_hop = {.mbps = viewer.last_hop ? viewer.last_hop->mbps : kUnlimitedMbps,
                       .delay_ms = kOutsideViewerDelayMs};
    viewer.uses_access_line = true;
  }
  return viewer;
}

}  // namespace

scenario::Scenario convert_to_scenario(const SpaceRecording& recording, std::vector<std::string>& warnings) {
  scenario::Scenario scenario{.name = "recorded",
                              .duration_s = kWarmupS + std::floor(recording.duration_s) + 1,
                              .warmup_s = kWarmupS,
                              .deadline_ms = recording.deadline_ms,
                              .stream = make_stream_settings(recording)};
  StreamNames published_streams;
  for (const auto& [name, site] : recording.sites) published_streams.merge(add_site(name, site, scenario));
  std::set<std::string> omissions;
  for (size_t site_index = 0; const auto& [name, site] : recording.sites) {
    for (const auto& [peer_name, samples] : site.links) {
      if (const std::optional<size_t> peer_index = scenario.find_site(peer_name)) {
        add_link_direction({site_index, *peer_index}, samples, scenario);
      } else {
        omissions.insert(fmt::format("site {:?} is left out, because it sent no status", peer_name));
      }
    }
    for (const auto& [key, samples] : site.viewers) {
      scenario::Viewer viewer = make_viewer(samples, published_streams, omissions);
      viewer.name = fmt::format("viewer-{}", scenario.viewers.size());
      viewer.site_index = site_index;
      if (viewer.deadline_ms > recording.deadline_ms) viewer.deadline_ms.reset();
      if (!viewer.rankings.empty()) scenario.viewers.push_back(std::move(viewer));
    }
    if (site.has_advised_rates) {
      warnings.push_back(fmt::format(
          "cameras of site {:?} follow their advice, and are simulated at the highest rates that they have had", name));
    }
    if (needs_renumbering(site))
      warnings.push_back(fmt::format("the scenario numbers the cameras of site {:?} from 0, in their order", name));
    ++site_index;
  }
  if (scenario.viewers.empty()) throw InputError("no viewer requested a published stream during the recording");
  warnings.insert(warnings.end(), omissions.begin(), omissions.end());
  // The scenario reader checks every name and range.
  return scenario::parse_scenario(format_scenario(scenario), "the recorded scenario", warnings);
}

}  // namespace viewcast::planner
