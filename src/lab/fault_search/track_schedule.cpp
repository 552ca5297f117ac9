#include "lab/fault_search/track_schedule.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "lab/fault_search/draws.h"
#include "lab/fault_search/reliable_check.h"

namespace viewcast::fault_search {
namespace {

using scenario::Scenario;

constexpr std::string_view kNamePrefix = "track_";
constexpr double kLineMbps = 50;
// Faults, publishers and subscribers start before this time.
constexpr double kLatestStartS = 16;
// From the end of the last fault or publisher. Dialing backs off during a long partition.
constexpr double kCatchUpTimeS = 20;

void add_topology(Scenario& scenario, Random& random) {
  const auto site_count = draw_element<size_t>(random, {2, 3, 3, 4, 4, 5});
  for (size_t index = 0; index < site_count; ++index) {
    scenario.sites.push_back({.name = fmt::format("s{}", index),
                              .uplink_mbps = kLineMbps,
                              .downlink_mbps = kLineMbps,
                              .gateway_count = draw_element(random, {1, 2, 2, 2, 3})});
    const size_t parent_index = index > 0 ? random.draw_index(index) : 0;
    for (size_t peer_index = 0; peer_index < index; ++peer_index) {
      if (peer_index != parent_index && draw_boolean(random, 0.7)) continue;
      scenario.links.push_back({{peer_index, index},
                                {.mbps = kLineMbps,
                                 .delay_ms = draw_rounded(random, 2, 60),
                                 .jitter_ms = draw_element(random, {0.0, 1.0, 4.0}),
                                 .loss_percent = draw_element(random, {0.0, 0.0, 0.2, 5.0})}});
    }
  }
}

scenario::Event draw_fault(const Scenario& scenario, Random& random) {
  const double start_s = draw_rounded(random, 1, kLatestStartS);
  const size_t site_index = random.draw_index(scenario.sites.size());
  if (draw_boolean(random, 0.5)) {
    using enum scenario::Signal;
    const auto gateway_index = static_cast<int>(random.draw_index(scenario.sites[site_index].gateway_count));
    return {start_s, draw_logarithmic(random, 0.1, 10),
            scenario::GatewayFault{site_index, gateway_index, draw_element(random, {kKill, kTerminate, kStop})}};
  }
  scenario::Partition partition{.is_one_way = draw_boolean(random, 0.2)};
  for (size_t index = 0; index < scenario.sites.size(); ++index)
    partition.sides.at(index == site_index ? 0 : 1).push_back(index);
  const double duration_s = draw_boolean(random, 0.25) ? draw_rounded(random, 20, 80) : draw_rounded(random, 0.2, 10);
  return {start_s, duration_s, partition};
}

double get_heal_time_s(const Scenario& scenario) {
  double time_s = 0;
  for (const scenario::Event& event : scenario.events)
    time_s = std::max(time_s, event.time_s + event.duration_s.value_or(0));
  return time_s;
}

bool has_gateway_without_fault(const Scenario& scenario, size_t site_index) {
  std::set<int> gateway_indexes;
  for (const scenario::Event& event : scenario.events) {
    const auto* fault = std::get_if<scenario::GatewayFault>(&event.action);
    if (fault != nullptr && fault->site_index == site_index) gateway_indexes.insert(fault->gateway_index.value_or(0));
  }
  return std::ssize(gateway_indexes) < scenario.sites[site_index].gateway_count;
}

ReliableTrack add_track(const Scenario& schedule, std::string name, Random& random,
                        simulator::TrackWorkload& workload) {
  simulator::TrackSource source{.site_index = random.draw_index(schedule.sites.size()),
                                .name = std::move(name),
                                .payload_size = draw_element<size_t>(random, {20, 20, 1000}),
                                .messages_per_second = draw_element(random, {1U, 5U, 25U}),
                                .start_time = from_seconds(draw_rounded(random, 0, 3)),
                                .publish_delay = draw_element<Duration>(random, {0ms, 0ms, 150ms}),
                                .starts_with_message = true};
  ReliableTrack track{.keeps_ended_epochs = has_gateway_without_fault(schedule, source.site_index)};
  for (bool is_last = false; !is_last;) {
    const double lifetime_s = draw_boolean(random, 0.5) ? draw_rounded(random, 0.1, 0.5) : draw_rounded(random, 0.5, 8);
    source.format = fmt::format("publisher{}", track.publishers.size());
    source.end_time = source.start_time + from_seconds(lifetime_s);
    source.leaves_gateways = draw_boolean(random, 0.7);
    const Duration next_start_time = source.end_time + from_seconds(draw_logarithmic(random, 0.2, 4));
    is_last = next_start_time > from_seconds(kLatestStartS);
    if (is_last && draw_boolean(random, 0.4)) source.end_time = Duration::max();
    track.publishers.push_back(&workload.add_publisher(source));
    source.start_time = next_start_time;
  }
  track.id = workload.get_track_id(*track.publishers.front());
  return track;
}

}  // namespace

Scenario generate_track_schedule(uint64_t seed) {
  Scenario scenario{.name = fmt::format("{}schedule_{}", kNamePrefix, seed), .seed = seed, .warmup_s = 0};
  Random random(derive_seed(scenario, "track schedule"));
  scenario.stream = {.fps = 15, .mbps = 1};
  add_topology(scenario, random);
  for (size_t count = random.draw_index(5); count > 0; --count) scenario.events.push_back(draw_fault(scenario, random));
  std::ranges::stable_sort(scenario.events, {}, &scenario::Event::time_s);
  // Repairs take about twice the tracks' rate, so a backlog needs half of its duration.
  scenario.duration_s = std::ceil(std::max(1.5 * get_heal_time_s(scenario), kLatestStartS + 8) + kCatchUpTimeS);
  return scenario;
}

bool is_track_schedule(const Scenario& schedule) {
  return schedule.name.starts_with(kNamePrefix);
}

Verdict check_track_schedule(const Scenario& schedule) {
  Random random(derive_seed(schedule, "track workload"));
  simulator::Simulation simulation(schedule);
  simulator::TrackWorkload workload(simulation);
  const std::array tracks{add_track(schedule, "cues", random, workload),
                          add_track(schedule, "marks", random, workload)};
  std::vector<const simulator::SubscriberRecord*> subscribers;
  subscribers.reserve(schedule.sites.size() + 1);
  for (size_t index = 0; index < schedule.sites.size(); ++index)
    subscribers.push_back(&workload.add_reliable_subscriber(index));
  simulation.run_until(from_seconds(draw_rounded(random, 1, kLatestStartS)));
  subscribers.push_back(&workload.add_reliable_subscriber(random.draw_index(schedule.sites.size())));
  simulation.run_to_end();

  // A message must outlast the faults, and the time until the sites are connected again.
  const ReliableLimits limits{.expiry_end_time = from_seconds(get_heal_time_s(schedule)) + 10s - kDataLogDuration,
                              .end_time = from_seconds(schedule.duration_s) - 3s};
  for (const simulator::SubscriberRecord* subscriber : subscribers) {
    for (const ReliableTrack& track : tracks) {
      if (std::optional<Verdict> verdict = check_reliable_subscriber(track, *subscriber, limits)) return *verdict;
    }
  }
  return {};
}

}  // namespace viewcast::fault_search
