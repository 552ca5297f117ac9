#include "lab/fault_search/schedule_generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "core/base/error.h"
#include "lab/fault_search/audience_space.h"
#include "lab/fault_search/draws.h"
#include "lab/fault_search/field_conditions.h"
#include "lab/fault_search/lasting_faults.h"
#include "lab/fault_search/relayed_space.h"
#include "lab/scenario/geometry.h"

namespace viewcast::fault_search {
namespace {

using scenario::Scenario;

// Small frames keep a schedule cheap; a few packets per frame still exercise reassembly and loss repair.
constexpr double kStreamMbps = 0.6;
constexpr double kAmpleCopyCount = 40;
// Queues hold time, not bytes, and at this rate the default of 50 ms would be only a few packets.
constexpr double kQueueMs = 100;
constexpr double kLatestFaultStartS = 3.5;
constexpr double kStageSpacingM = 6;
constexpr std::string_view kLastingPrefix = "lasting_";

// Room for `copy_count` copies of a stream, and for control traffic.
double compute_capacity_mbps(double copy_count) {
  return std::round(((copy_count * kStreamMbps * 1.1) + 0.5) * 1000) / 1000;
}

void add_sites(Scenario& scenario, Random& random) {
  const size_t site_count = draw_element<size_t>(random, {2, 2, 3, 3, 3, 3, 4, 4, 4, 5, 7});
  const bool is_overloaded = draw_boolean(random, 0.4);
  for (size_t index = 0; index < site_count; ++index) {
    const double copy_count = is_overloaded && draw_boolean(random, 0.6) ? random.draw_uniform(2, 6) : kAmpleCopyCount;
    scenario.sites.push_back(
        {.name = fmt::format("s{}", index),
         .uplink_mbps = compute_capacity_mbps(copy_count),
         .downlink_mbps = compute_capacity_mbps(kAmpleCopyCount),
         .gateway_count = draw_element(random, {1, 2, 2, 2, 2, 2, 2, 3}),
         .camera_count = index < 2 ? draw_element(random, {1, 2, 3}) : draw_element(random, {0, 1, 2}),
         .stage = {kStageSpacingM * static_cast<double>(index), 0, 0},
         .clock_skew_ppm = draw_rounded(random, -400, 400)});
  }
  scenario.sites.back().is_behind_nat = draw_boolean(random, 0.15);
}

// A random spanning tree, and most of the remaining pairs.
void add_links(Scenario& scenario, Random& random) {
  const double max_delay_ms = draw_element(random, {20.0, 60.0, 60.0, 110.0});
  for (size_t site_index = 1; site_index < scenario.sites.size(); ++site_index) {
    const size_t tree_parent_index = random.draw_index(site_index);
    for (size_t peer_index = 0; peer_index < site_index; ++peer_index) {
      if (peer_index != tree_parent_index && draw_boolean(random, 0.25)) continue;
      scenario.links.push_back({{peer_index, site_index},
                                {.mbps = compute_capacity_mbps(kAmpleCopyCount),
                                 .delay_ms = draw_rounded(random, 2, max_delay_ms),
                                 .jitter_ms = draw_element(random, {0.0, 1.0, 4.0}),
                                 .loss_percent = draw_element(random, {0.0, 0.0, 0.02, 0.2})}});
    }
  }
}

void add_viewers(Scenario& scenario, Random& random) {
  const size_t viewer_count = 2 + random.draw_index(4);
  for (size_t index = 0; index < viewer_count; ++index) {
    scenario::Viewer viewer{.name = fmt::format("v{}", index), .site_index = random.draw_index(scenario.sites.size())};
    if (draw_boolean(random, 0.1)) {
      viewer.last_hop = {.mbps = compute_capacity_mbps(kAmpleCopyCount), .delay_ms = 2, .jitter_ms = 1};
    }
    scenario.viewers.push_back(std::move(viewer));
  }
}

// Half of the faults start close to the start or end of an earlier one, where recovery is under way.
double draw_fault_start(const Scenario& scenario, Random& random) {
  if (scenario.events.empty() || draw_boolean(random, 0.5)) return draw_rounded(random, 0, kLatestFaultStartS);
  const scenario::Event& earlier = scenario.events[random.draw_index(scenario.events.size())];
  const double anchor_s = earlier.time_s + (draw_boolean(random, 0.5) ? earlier.duration_s.value_or(0) : 0);
  return std::min(anchor_s, kLatestFaultStartS) + draw_logarithmic(random, 0.001, 0.6);
}

// From shorter than a heartbeat interval to longer than a session's idle timeout.
double draw_fault_duration(Random& random) {
  if (draw_boolean(random, 0.04)) return draw_rounded(random, 4, 20);
  return draw_boolean(random, 0.4) ? draw_logarithmic(random, 0.01, 1) : draw_rounded(random, 0.2, 4);
}

// Removes each gateway fault that could hit the last gateway of its site.
void spare_one_gateway(Scenario& scenario) {
  std::vector<int> fault_counts(scenario.sites.size());
  std::erase_if(scenario.events, [&](const scenario::Event& event) {
    const auto site_index = event.find_failed_gateway_site();
    if (!site_index) return false;
    if (fault_counts[*site_index] + 1 >= scenario.sites[*site_index].gateway_count) return true;
    ++fault_counts[*site_index];
    return false;
  });
}

bool has_gateway_fault(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events,
                             [](const scenario::Event& event) { return event.find_failed_gateway_site().has_value(); });
}

// Returns the whole second at which the last fault heals.
double add_faults(Scenario& scenario, const FaultMix& mix, Random& random) {
  const size_t fault_count = draw_element<size_t>(random, {1, 2, 2, 3, 3, 4, 5, 7});
  for (size_t index = 0; index < fault_count || scenario.events.empty(); ++index) {
    const double start_s = draw_fault_start(scenario, random);
    add_random_fault(scenario, start_s, draw_fault_duration(random), random, mix);
    if (mix.spares_one_gateway) spare_one_gateway(scenario);
  }
  // A rolling restart leaves time for each gateway to learn the clocks from its sibling.
  if (mix.has_rolling_restarts && !has_gateway_fault(scenario) && draw_boolean(random, 0.5)) {
    add_rolling_restart(scenario, draw_fault_start(scenario, random), random);
  }
  double last_end_s = 0;
  for (const scenario::Event& event : scenario.events) {
    last_end_s = std::max(last_end_s, event.time_s + event.duration_s.value_or(0));
  }
  const double heal_time_s = std::ceil(
      last_end_s + std::max(mix.earliest_start_s, has_gateway_fault(scenario) ? mix.earliest_gateway_start_s : 0));
  for (scenario::Event& event : scenario.events) {
    event.time_s = std::round((event.time_s + heal_time_s - last_end_s) * 1000) / 1000;
  }
  std::ranges::stable_sort(scenario.events, {}, &scenario::Event::time_s);
  return heal_time_s;
}

// Its own generator leaves the other draws of a seed as they are.
void add_host_load(Scenario& scenario, double heal_time_s) {
  Random random(derive_seed(scenario, "host load"));
  if (!draw_boolean(random, 0.04)) return;
  const double start_s = draw_rounded(random, 0, heal_time_s - 0.1);
  scenario.events.push_back({start_s, heal_time_s - start_s,
                             scenario::LoadHost{random.draw_index(scenario.sites.size()),
                                                {.wakeup_delay_ms = draw_rounded(random, 0, 4),
                                                 .turn_ms = draw_rounded(random, 0, 2),
                                                 .delivery_delay_ms = draw_rounded(random, 0, 4)}}});
  std::ranges::stable_sort(scenario.events, {}, &scenario::Event::time_s);
}

// Half of the view changes fall within 300 ms of an event, so that faults hit each step of a view change.
void add_rankings(const Scenario& scenario, double heal_time_s, Random& random, scenario::Viewer& viewer) {
  std::set<double> times_s{0};
  for (size_t count = random.draw_index(6); count > 0; --count) {
    const double event_time_s = scenario.events[random.draw_index(scenario.events.size())].time_s;
    const double time_s = draw_boolean(random, 0.5) ? event_time_s + random.draw_uniform(-0.3, 0.3)
                                                    : random.draw_uniform(0, heal_time_s + 1);
    times_s.insert(std::max(0.0, std::round(time_s * 1000) / 1000));
  }
  for (const double time_s : times_s) {
    const bool is_cleared = time_s < *times_s.rbegin() && draw_boolean(random, 0.05);
    viewer.rankings.push_back({time_s, is_cleared ? std::vector<std::string>{} : draw_ranking(scenario, random)});
  }
}

// A fast walk, which changes the ranking many times a second.
void add_poses(const Scenario& scenario, double heal_time_s, Random& random, scenario::Viewer& viewer) {
  const double length_m = kStageSpacingM * static_cast<double>(scenario.sites.size());
  viewer.max_streams = 3;
  for (int time_ms = 0; time_ms <= heal_time_s * 1000; time_ms += 200 + static_cast<int>(random.draw_index(1500))) {
    viewer.poses.push_back({.time_s = time_ms / 1000.0,
                            .position = {draw_rounded(random, -4, length_m), 1.6, draw_rounded(random, -5, 5)},
                            .look_at = get_stage_center(scenario.sites[random.draw_index(2)])});
  }
}

// A pose viewer clears its view by looking straight up.
void clear_view(double time_s, scenario::Viewer& viewer) {
  if (viewer.poses.empty()) {
    viewer.rankings.push_back({time_s, {}});
    return;
  }
  scenario::KeyPose pose = viewer.poses.back();
  pose.time_s = time_s;
  viewer.poses.push_back(pose);
  pose.look_at = {pose.position[0], pose.position[1] + 1, pose.position[2]};
  viewer.poses.push_back(pose);
}

void add_final_phases(Scenario& scenario, double heal_time_s) {
  const double clear_time_s = heal_time_s + to_seconds(kRecoveryTime + kMeasurementTime);
  for (scenario::Viewer& viewer : scenario.viewers)
    clear_view(clear_time_s - (scenario.is_spectator(viewer) ? to_seconds(kAudienceLeadTime) : 0), viewer);
  scenario.duration_s = clear_time_s + to_seconds(kDrainTime);
}

Scenario make_empty_schedule(uint64_t seed, std::string_view name_prefix) {
  return {.name = fmt::format("{}schedule_{}", name_prefix, seed), .seed = seed, .warmup_s = 0, .queue_ms = kQueueMs};
}

void add_stream_settings(Scenario& scenario, Random& random) {
  scenario.deadline_ms = draw_element(random, {250.0, 300.0, 300.0, 300.0, 400.0});
  scenario.stream = {.fps = draw_element(random, {10.0, 15.0, 15.0, 15.0, 15.0, 30.0}), .mbps = kStreamMbps};
  if (draw_boolean(random, 0.25)) {
    scenario.stream.keyframe_interval = draw_element(random, {5, 30});
    scenario.stream.keyframe_size_ratio = 2;
  }
}

}  // namespace

Scenario generate_schedule(uint64_t seed) {
  Scenario scenario = make_empty_schedule(seed, "");
  Random random(derive_seed(scenario, "schedule"));
  add_stream_settings(scenario, random);
  add_sites(scenario, random);
  add_links(scenario, random);
  add_viewers(scenario, random);
  const FieldConditions conditions = add_field_conditions(scenario, random);
  const double heal_time_s = add_faults(scenario, conditions.fault_mix, random);
  for (scenario::Viewer& viewer : scenario.viewers) {
    (draw_boolean(random, 0.1) ? add_poses : add_rankings)(scenario, heal_time_s, random, viewer);
  }
  add_host_load(scenario, heal_time_s);
  scenario.events.insert(scenario.events.begin(), conditions.initial_events.begin(), conditions.initial_events.end());
  add_final_phases(scenario, heal_time_s);
  return scenario;
}

Scenario generate_lasting_schedule(uint64_t seed) {
  Scenario scenario = make_empty_schedule(seed, kLastingPrefix);
  Random random(derive_seed(scenario, "lasting schedule"));
  add_stream_settings(scenario, random);
  if (draw_boolean(random, 0.4)) {
    add_sites(scenario, random);
    add_links(scenario, random);
    add_viewers(scenario, random);
  } else {
    add_relayed_space(scenario, random);
  }
  add_synchronized_conditions(scenario, random);
  const double heal_time_s =
      draw_boolean(random, 0.3) ? add_faults(scenario, {}, random) : std::ceil(kLatestFaultStartS);
  for (size_t count = draw_element<size_t>(random, {1, 1, 2, 3}); count > 0; --count) {
    add_lasting_fault(scenario, draw_rounded(random, 0.001, heal_time_s), random);
  }
  std::ranges::stable_sort(scenario.events, {}, &scenario::Event::time_s);
  for (scenario::Viewer& viewer : scenario.viewers) add_rankings(scenario, heal_time_s, random, viewer);
  add_final_phases(scenario, heal_time_s);
  return scenario;
}

Scenario generate_audience_schedule(uint64_t seed) {
  Scenario scenario = make_empty_schedule(seed, "audience_");
  Random random(derive_seed(scenario, "audience schedule"));
  add_stream_settings(scenario, random);
  add_sites(scenario, random);
  add_links(scenario, random);
  add_viewers(scenario, random);
  add_audience(scenario, compute_capacity_mbps(kAmpleCopyCount), random);
  add_synchronized_conditions(scenario, random);
  const double heal_time_s = add_faults(scenario, {.gateway_weight = 2}, random);
  for (scenario::Viewer& viewer : scenario.viewers) add_rankings(scenario, heal_time_s, random, viewer);
  add_final_phases(scenario, heal_time_s + to_seconds(kAudienceLeadTime));
  return scenario;
}

bool is_lasting_schedule(const Scenario& schedule) {
  return schedule.name.starts_with(kLastingPrefix);
}

Scenario generate_schedule(uint64_t seed, Scenario base) {
  const auto has_camera = [](const scenario::Site& site) { return site.camera_count > 0; };
  if (base.links.empty() || base.viewers.empty() || std::ranges::none_of(base.sites, has_camera)) {
    throw InputError(fmt::format("--base: scenario \"{}\" needs a link, a camera and a viewer", base.name));
  }
  Scenario scenario = std::move(base);
  scenario.name = fmt::format("schedule_{}", seed);
  scenario.seed = seed;
  scenario.warmup_s = 0;
  std::vector<scenario::Event> initial_events = std::exchange(scenario.events, {});
  std::erase_if(initial_events, [](const scenario::Event& event) { return event.time_s > 0; });
  Random random(derive_seed(scenario, "schedule"));
  const double heal_time_s = add_faults(scenario, {}, random);
  scenario.events.insert(scenario.events.begin(), initial_events.begin(), initial_events.end());
  const auto compress_times = [&](auto& entries) {
    for (auto& entry : entries) entry.time_s = std::min(entry.time_s / scenario.duration_s, 1.0) * (heal_time_s + 1);
  };
  for (scenario::Viewer& viewer : scenario.viewers) {
    compress_times(viewer.rankings);
    compress_times(viewer.poses);
  }
  add_final_phases(scenario, heal_time_s);
  return scenario;
}

}  // namespace viewcast::fault_search
