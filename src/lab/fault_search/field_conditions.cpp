#include "lab/fault_search/field_conditions.h"

#include <algorithm>

#include "lab/fault_search/draws.h"

namespace viewcast::fault_search {
namespace {

using scenario::Scenario;

constexpr double kMaxFineErrorMs = 2;
// A step that packets refute on any path, so that a gateway that starts after it cannot be misled.
constexpr double kRefutableStepMs = 5000;

// Each layer has twice the rate of the one below, and adds the same utility.
void add_layers(scenario::StreamSettings& stream, Random& random) {
  const int layer_count = draw_element(random, {2, 2, 3, 4});
  for (int index = 0; index < layer_count; ++index) {
    const bool is_inter_coded = draw_boolean(random, index == 0 ? 0.15 : 0.4);
    stream.layers.push_back({.mbps = stream.mbps * (1 << index) / ((1 << layer_count) - 1),
                             .utility = (index + 1.0) / layer_count,
                             .keyframe_interval = is_inter_coded ? draw_element(random, {5, 30}) : 1,
                             .keyframe_size_ratio = is_inter_coded ? draw_element(random, {2.0, 8.0}) : 1});
  }
}

void add_rigs(Scenario& scenario, Random& random) {
  const double sensor_fps = draw_element(random, {30.0, 30.0, scenario.stream.fps});
  for (scenario::Site& site : scenario.sites) {
    if (draw_boolean(random, 0.2)) continue;
    site.rig = {.sensor_fps = sensor_fps,
                .phase_ms = draw_rounded(random, 0, 1000 / sensor_fps),
                .drift_ppm = draw_element(random, {-1000.0, -30.0, 20.0, 670.0}),
                .publish_delay_ms = draw_rounded(random, 0, 90)};
  }
}

void add_viewer_options(Scenario& scenario, Random& random) {
  for (scenario::Viewer& viewer : scenario.viewers) {
    if (draw_boolean(random, 0.12))
      viewer.deadline_ms = draw_rounded(random, scenario.deadline_ms / 3, scenario.deadline_ms);
    if (draw_boolean(random, scenario.has_rig() ? 0.4 : 0.1)) viewer.sync_scope = scenario::SyncScope::kSite;
    viewer.accepts_partial_frames = draw_boolean(random, 0.75);
  }
}

void add_access_lines(Scenario& scenario, Random& random) {
  for (scenario::Site& site : scenario.sites) {
    if (draw_boolean(random, 0.04)) site.uplink_queue = {.discipline = scenario::QueueSettings::Discipline::kFqCodel};
    if (draw_boolean(random, 0.04)) site.uplink_queue = {.burst_kb = draw_logarithmic(random, 5, 200)};
  }
}

// These have a generator of their own, so that they change no other draw of a seed.
void add_policers_and_wifi(Scenario& scenario) {
  Random random(derive_seed(scenario, "policers and Wi-Fi"));
  for (scenario::Site& site : scenario.sites) {
    for (scenario::QueueSettings* queue : {&site.uplink_queue, &site.downlink_queue}) {
      if (draw_boolean(random, 0.03)) *queue = {.queue_ms = 0, .burst_kb = draw_logarithmic(random, 16, 256)};
    }
  }
  for (scenario::Viewer& viewer : scenario.viewers) {
    if (!viewer.last_hop || draw_boolean(random, 0.5)) continue;
    viewer.last_hop->queue = {.queue_ms = 250, .aggregation_ms = draw_rounded(random, 5, 30)};
  }
}

void add_stream_rates(const Scenario& scenario, Random& random, std::vector<scenario::Event>& events) {
  for (const scenario::Site& site : scenario.sites) {
    for (int index = 0; index < site.camera_count; ++index) {
      events.push_back({.action = scenario::SetCamera{.stream = format_stream_name(site, index),
                                                      .rate_factor = draw_logarithmic(random, 0.1, 2)}});
    }
  }
}

void add_asymmetry(const scenario::Link& link, Random& random, std::vector<scenario::Event>& events) {
  const double delay_ms = link.settings.delay_ms + draw_rounded(random, 0, 100);
  scenario::SetLink change{link.site_indexes, {{{&scenario::LinkSettings::delay_ms, delay_ms}}}, true};
  if (draw_boolean(random, 0.5)) std::swap(change.site_indexes[0], change.site_indexes[1]);
  events.push_back({.action = change});
}

FaultMix add_fine_references(Scenario& scenario, Random& random, std::vector<scenario::Event>& events) {
  for (scenario::Site& site : scenario.sites)
    site.wall_clock_error_ms = draw_element(random, {0.1, 1.0, kMaxFineErrorMs});
  if (draw_boolean(random, 0.1)) return {.reference_weight = 1, .earliest_start_s = 1, .has_rolling_restarts = true};
  if (draw_boolean(random, 0.1)) return {.reference_weight = 1, .min_reference_step_ms = kRefutableStepMs};
  for (const scenario::Link& link : scenario.links) {
    if (draw_boolean(random, 0.5)) add_asymmetry(link, random, events);
  }
  return {.route_weight = 1};
}

FaultMix add_mixed_references(Scenario& scenario, Random& random, std::vector<scenario::Event>& events) {
  const bool has_every_reference = draw_boolean(random, 0.5);
  for (scenario::Site& site : scenario.sites) {
    if (has_every_reference || draw_boolean(random, 0.7))
      site.wall_clock_error_ms = draw_element<double>(random, {kMaxFineErrorMs, 8, 8, 20, 50});
  }
  scenario.sites[random.draw_index(scenario.sites.size())].wall_clock_error_ms = 8;
  const bool is_asymmetric = draw_boolean(random, 0.3);
  for (const scenario::Link& link : scenario.links) {
    if (is_asymmetric) add_asymmetry(link, random, events);
  }
  return {.route_weight = has_every_reference ? 1.0 : 0.0};
}

FaultMix add_time_conditions(Scenario& scenario, Random& random, std::vector<scenario::Event>& events) {
  const double choice = random.draw_uniform();
  if (choice < 0.35) return add_fine_references(scenario, random, events);
  if (choice >= 0.8) return {};
  for (scenario::Site& site : scenario.sites) site.wall_clock_error_ms.reset();
  if (choice < 0.5) return add_mixed_references(scenario, random, events);
  if (choice < 0.56) {
    return {.network_weight = 0, .route_weight = 3, .has_rolling_restarts = true, .spares_one_gateway = true};
  }
  if (choice >= 0.66) return {};
  for (const scenario::Link& link : scenario.links) {
    if (draw_boolean(random, 0.5)) add_asymmetry(link, random, events);
  }
  return {.network_weight = 0, .earliest_gateway_start_s = 1, .has_rolling_restarts = true};
}

}  // namespace

FieldConditions add_field_conditions(Scenario& scenario, Random& random) {
  FieldConditions conditions;
  if (draw_boolean(random, 0.4)) add_layers(scenario.stream, random);
  if (draw_boolean(random, 0.3)) add_rigs(scenario, random);
  if (draw_boolean(random, 0.25)) add_stream_rates(scenario, random, conditions.initial_events);
  add_viewer_options(scenario, random);
  add_access_lines(scenario, random);
  add_policers_and_wifi(scenario);
  conditions.fault_mix = add_time_conditions(scenario, random, conditions.initial_events);
  return conditions;
}

void add_synchronized_conditions(Scenario& scenario, Random& random) {
  if (draw_boolean(random, 0.6)) add_layers(scenario.stream, random);
  add_viewer_options(scenario, random);
  if (draw_boolean(random, 0.5)) return;
  for (scenario::Site& site : scenario.sites) site.wall_clock_error_ms = draw_element(random, {0.1, 1.0});
}

bool has_fine_references(const Scenario& scenario) {
  return std::ranges::all_of(scenario.sites, [](const scenario::Site& site) {
    return site.wall_clock_error_ms && *site.wall_clock_error_ms <= kMaxFineErrorMs;
  });
}

}  // namespace viewcast::fault_search
