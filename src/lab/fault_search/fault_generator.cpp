// Each kind of fault has one row in kFaultKinds, with its relative frequency.
#include "lab/fault_search/fault_generator.h"

#include <algorithm>
#include <array>

#include "lab/fault_search/draws.h"

namespace viewcast::fault_search {
namespace {

using scenario::LinkSettings;
using scenario::Signal;

// A path has at most four links, so one-way changes of this size add up to at most 16 ms of asymmetry.
constexpr double kMaxOneWayDelayIncreaseMs = 4;
constexpr double kMaxRateFactor = 60;
constexpr double kMaxFaultFrameSize = 400'000;

struct FaultDraw {
  scenario::Scenario& scenario;
  double start_s;
  double duration_s;
  Random& random;
  const FaultMix& mix;

  [[nodiscard]] size_t draw_site_index() const { return random.draw_index(scenario.sites.size()); }
  [[nodiscard]] Signal draw_signal() const {
    return draw_element(random, {Signal::kKill, Signal::kKill, Signal::kTerminate, Signal::kStop, Signal::kStop});
  }
  // Nothing means "busiest".
  [[nodiscard]] std::optional<int> draw_gateway_index(size_t site_index) const {
    if (draw_boolean(random, 0.6)) return std::nullopt;
    return static_cast<int>(random.draw_index(scenario.sites[site_index].gateway_count));
  }
  [[nodiscard]] std::string draw_stream() const { return draw_ranking(scenario, random).front(); }
  // Its site_indexes are in a random order.
  [[nodiscard]] scenario::Link draw_link() const {
    scenario::Link link = scenario.links[random.draw_index(scenario.links.size())];
    if (draw_boolean(random, 0.5)) std::swap(link.site_indexes[0], link.site_indexes[1]);
    return link;
  }
  void add_interval(scenario::Action action) const {
    scenario.events.push_back({start_s, duration_s, std::move(action)});
  }
  void add_change(scenario::Action change, scenario::Action undo) const {
    scenario.events.push_back({start_s, {}, std::move(change)});
    scenario.events.push_back({start_s + duration_s, {}, std::move(undo)});
  }
};

void add_gateway_fault(const FaultDraw& draw) {
  const size_t site_index = draw.draw_site_index();
  draw.add_interval(scenario::GatewayFault{site_index, draw.draw_gateway_index(site_index), draw.draw_signal(),
                                           draw_boolean(draw.random, 0.3)});
}

void add_gateway_cut(const FaultDraw& draw) {
  using enum scenario::CutGateway::Peers;
  using enum scenario::CutGateway::Direction;
  const size_t site_index = draw.draw_site_index();
  draw.add_interval(
      scenario::CutGateway{site_index, draw.draw_gateway_index(site_index),
                           draw_element(draw.random, {kClients, kClients, kCameras, kViewers, kOtherSites}),
                           draw_element(draw.random, {kBoth, kBoth, kOutgoing, kIncoming})});
}

// All gateways of one site fail, at the same time or one shortly after the other.
void add_site_outage(const FaultDraw& draw) {
  const size_t site_index = draw.draw_site_index();
  const double max_delay_s = draw_element(draw.random, {0.0, 0.1, 0.8});
  for (int index = 0; index < draw.scenario.sites[site_index].gateway_count; ++index) {
    draw.scenario.events.push_back({draw.start_s + draw_rounded(draw.random, 0, max_delay_s), draw.duration_s,
                                    scenario::GatewayFault{site_index, index, draw.draw_signal()}});
  }
}

void add_gateway_partition(const FaultDraw& draw) {
  draw.add_interval(scenario::PartitionGateways{draw.draw_site_index()});
}

// Gateway 1 takes over from gateway 0, which is paused or cut off, and then fails itself.
void add_takeover_sequence(const FaultDraw& draw) {
  const size_t site_index = draw.draw_site_index();
  if (draw.scenario.sites[site_index].gateway_count < 2) return add_gateway_fault(draw);
  const bool is_paused = draw_boolean(draw.random, 0.5);
  draw.add_interval(is_paused ? scenario::Action(scenario::GatewayFault{site_index, 0, Signal::kStop})
                              : scenario::PartitionGateways{site_index});
  const double delay_s = is_paused ? draw.duration_s + draw_rounded(draw.random, -0.5, 0.5)
                                   : draw_rounded(draw.random, 0, draw.duration_s + 0.5);
  draw.scenario.events.push_back({draw.start_s + std::max(delay_s, 0.06), draw_rounded(draw.random, 1, 4),
                                  scenario::GatewayFault{site_index, 1, draw.draw_signal()}});
}

void add_partition(const FaultDraw& draw) {
  scenario::Partition partition{.is_one_way = draw_boolean(draw.random, 0.4)};
  const scenario::Link link = draw.draw_link();
  partition.sides = {{{link.site_indexes[0]}, {link.site_indexes[1]}}};
  const bool is_complete = draw_boolean(draw.random, 0.5);
  for (size_t index = 0; is_complete && index < draw.scenario.sites.size(); ++index) {
    if (std::ranges::count(link.site_indexes, index) == 0)
      partition.sides.at(draw.random.draw_index(2)).push_back(index);
  }
  draw.add_interval(partition);
}

void add_link_change(const FaultDraw& draw) {
  Random& random = draw.random;
  const scenario::Link link = draw.draw_link();
  scenario::SetLink change{.site_indexes = link.site_indexes, .is_one_way = draw_boolean(random, 0.3)};
  scenario::SetLink undo = change;
  const auto assign_field = [&](double probability, double LinkSettings::* field, double value) {
    if (!draw_boolean(random, probability)) return;
    change.change.assignments.push_back({field, value});
    undo.change.assignments.push_back({field, link.settings.*field});
  };
  const auto changes_same_link = [&](const scenario::Event& event) {
    const auto* other = std::get_if<scenario::SetLink>(&event.action);
    return other != nullptr && std::ranges::is_permutation(other->site_indexes, link.site_indexes);
  };
  // Undoing one direction of an overlapping delay change would leave the link asymmetric.
  const double delay_probability = std::ranges::any_of(draw.scenario.events, changes_same_link) ? 0 : 0.25;
  const double delay_increase_ms = draw_rounded(random, 0, change.is_one_way ? kMaxOneWayDelayIncreaseMs : 200);
  assign_field(delay_probability, &LinkSettings::delay_ms, link.settings.delay_ms + delay_increase_ms);
  assign_field(0.5, &LinkSettings::loss_percent, draw_logarithmic(random, 0.5, 60));
  assign_field(0.2, &LinkSettings::loss_burst_packets, draw_rounded(random, 2, 10));
  assign_field(0.3, &LinkSettings::duplicate_percent, draw_logarithmic(random, 1, 50));
  assign_field(0.3, &LinkSettings::reorder_percent, draw_logarithmic(random, 1, 50));
  assign_field(0.3, &LinkSettings::corrupt_percent, draw_logarithmic(random, 0.5, 20));
  assign_field(0.15, &LinkSettings::jitter_ms, draw_rounded(random, 2, 15));
  assign_field(0.15, &LinkSettings::mbps, draw_rounded(random, 0.5, 4) * draw.scenario.stream.mbps);
  assign_field(0.1, &LinkSettings::mtu, 1280);
  draw.add_change(change, undo);
}

// One direction becomes shorter or longer. Half of the steps stay.
void add_route_step(const FaultDraw& draw) {
  const scenario::Link link = draw.draw_link();
  const auto set_delay = [&](double delay_ms) {
    return scenario::SetLink{link.site_indexes, {{{&LinkSettings::delay_ms, delay_ms}}}, true};
  };
  draw.add_change(set_delay(draw_rounded(draw.random, 2, link.settings.delay_ms + 120)),
                  set_delay(link.settings.delay_ms));
  if (draw_boolean(draw.random, 0.5)) draw.scenario.events.pop_back();
}

void add_tcp_transfer(const FaultDraw& draw) {
  draw.add_interval(scenario::TcpTransfer{draw.draw_site_index(), draw_boolean(draw.random, 0.5)});
}

void add_capacity_change(const FaultDraw& draw) {
  const size_t site_index = draw.draw_site_index();
  const scenario::Site& site = draw.scenario.sites[site_index];
  const double mbps = draw_rounded(draw.random, 1, 4) * draw.scenario.stream.mbps;
  if (draw_boolean(draw.random, 0.3)) {
    draw.add_interval(scenario::CrossTraffic{site_index, site.uplink_mbps * draw_rounded(draw.random, 0.3, 0.9)});
  } else if (draw_boolean(draw.random, 0.6)) {
    draw.add_change(scenario::SetSite{site_index, mbps, {}}, scenario::SetSite{site_index, site.uplink_mbps, {}});
  } else {
    draw.add_change(scenario::SetSite{site_index, {}, mbps}, scenario::SetSite{site_index, {}, site.downlink_mbps});
  }
}

void add_camera_fault(const FaultDraw& draw) {
  draw.add_interval(scenario::CameraFault{draw.draw_stream(), draw.draw_signal()});
}

void add_camera_change(const FaultDraw& draw) {
  scenario::SetCamera change{.stream = draw.draw_stream()};
  scenario::SetCamera undo = change;
  if (draw_boolean(draw.random, 0.4)) {
    change.publish_delay_ms = draw_rounded(draw.random, 20, draw_element(draw.random, {350, 350, 350, 3000}));
    undo.publish_delay_ms = 0;
  } else if (draw_boolean(draw.random, 0.6)) {
    change.phase_ms = draw_rounded(draw.random, -45, 45);
    undo.phase_ms = 0;
  } else {
    change.ignores_grid = true;
    undo.ignores_grid = false;
  }
  draw.add_change(change, undo);
}

void add_duplicate_camera(const FaultDraw& draw) {
  draw.add_interval(scenario::DuplicateCamera{draw.draw_stream()});
}

// Up to more than an ample uplink carries.
void add_rate_change(const FaultDraw& draw) {
  const std::string stream = draw.draw_stream();
  const double max_factor = std::min(kMaxRateFactor, kMaxFaultFrameSize / draw.scenario.get_mean_frame_size());
  draw.add_change(scenario::SetCamera{.stream = stream, .rate_factor = draw_logarithmic(draw.random, 0.2, max_factor)},
                  scenario::SetCamera{.stream = stream, .rate_factor = 1});
}

void add_period_change(const FaultDraw& draw) {
  const std::string stream = draw.draw_stream();
  const double fps = draw.scenario.stream.fps;
  draw.add_change(
      scenario::SetCamera{.stream = stream, .fps = std::max(1.0, draw_element(draw.random, {1.0, fps / 2, fps * 2}))},
      scenario::SetCamera{.stream = stream, .fps = fps});
}

// A viewer pauses, crashes, restarts, or leaves for good. One with a last hop may lose packets or capacity instead.
void add_viewer_fault(const FaultDraw& draw) {
  const size_t viewer_index = draw.random.draw_index(draw.scenario.viewers.size());
  const auto& last_hop = draw.scenario.viewers[viewer_index].last_hop;
  if (last_hop && draw_boolean(draw.random, 0.7)) {
    const auto field = draw_element(draw.random, {&LinkSettings::mbps, &LinkSettings::loss_percent});
    const double value = field == &LinkSettings::mbps ? draw_rounded(draw.random, 1, 3) * draw.scenario.stream.mbps
                                                      : draw_logarithmic(draw.random, 1, 30);
    draw.add_change(scenario::SetLastHop{viewer_index, {{{field, value}}}},
                    scenario::SetLastHop{viewer_index, {{{field, (*last_hop).*field}}}});
    return;
  }
  scenario::ViewerFault fault{.viewer_index = viewer_index};
  if (draw_boolean(draw.random, 0.8)) fault.signal = draw.draw_signal();
  draw.add_interval(fault);
  if (fault.signal.value_or(Signal::kStop) != Signal::kStop && draw_boolean(draw.random, 0.3)) {
    draw.scenario.events.back().duration_s.reset();
  }
}

// The oscillator's skew changes, and a wall clock that is no reference steps. A space with a NAT rebinds it instead.
void add_clock_change_or_rebind(const FaultDraw& draw) {
  const size_t site_index = draw.draw_site_index();
  const scenario::Site& site = draw.scenario.sites[site_index];
  scenario::Action action =
      scenario::SetClock{site_index, site.wall_clock_error_ms ? 0 : draw_rounded(draw.random, -1e6, 1e6),
                         site.clock_skew_ppm.value_or(0) + draw_rounded(draw.random, -50, 50)};
  if (draw.scenario.sites.back().is_behind_nat) action = scenario::RebindNat{draw.scenario.sites.size() - 1};
  draw.scenario.events.push_back({draw.start_s, {}, action});
}

void add_reference_step(const FaultDraw& draw) {
  const size_t site_index = draw.draw_site_index();
  const double size_ms =
      draw_logarithmic(draw.random, draw.mix.min_reference_step_ms, draw.mix.min_reference_step_ms * 1000);
  const double step_ms = draw_element(draw.random, {size_ms, -size_ms});
  draw.add_change(scenario::SetClock{site_index, step_ms}, scenario::SetClock{site_index, -step_ms});
}

struct FaultKind {
  double FaultMix::* group_weight;
  double weight;
  void (*add_fault)(const FaultDraw& draw);
};

constexpr std::array<FaultKind, 18> kFaultKinds{{
    {&FaultMix::gateway_weight, 30, add_gateway_fault},
    {&FaultMix::gateway_weight, 7, add_site_outage},
    {&FaultMix::gateway_weight, 7, add_gateway_partition},
    {&FaultMix::gateway_weight, 7, add_gateway_cut},
    {&FaultMix::gateway_weight, 7, add_takeover_sequence},
    {&FaultMix::network_weight, 12, add_partition},
    {&FaultMix::network_weight, 14, add_link_change},
    {&FaultMix::network_weight, 6, add_capacity_change},
    {&FaultMix::network_weight, 2, add_tcp_transfer},
    {&FaultMix::network_weight, 4, add_clock_change_or_rebind},
    {&FaultMix::camera_weight, 7, add_camera_fault},
    {&FaultMix::camera_weight, 5, add_camera_change},
    {&FaultMix::camera_weight, 3, add_duplicate_camera},
    {&FaultMix::camera_weight, 8, add_rate_change},
    {&FaultMix::camera_weight, 3, add_period_change},
    {&FaultMix::viewer_weight, 8, add_viewer_fault},
    {&FaultMix::route_weight, 20, add_route_step},
    {&FaultMix::reference_weight, 40, add_reference_step},
}};

}  // namespace

void add_random_fault(scenario::Scenario& scenario, double start_s, double duration_s, Random& random,
                      const FaultMix& mix) {
  std::array<double, kFaultKinds.size()> cumulative_weights{};
  std::ranges::transform(kFaultKinds, cumulative_weights.begin(), [&, sum = 0.0](const FaultKind& kind) mutable {
    return sum += kind.weight * mix.*kind.group_weight;
  });
  const auto* entry = std::ranges::upper_bound(cumulative_weights, random.draw_uniform(0, cumulative_weights.back()));
  kFaultKinds.at(entry - cumulative_weights.begin()).add_fault({scenario, start_s, duration_s, random, mix});
}

void add_rolling_restart(scenario::Scenario& scenario, double start_s, Random& random) {
  constexpr double kRestartIntervalS = 3;
  const auto site = std::ranges::max_element(scenario.sites, {}, &scenario::Site::gateway_count);
  const Signal signal = draw_element(random, {Signal::kKill, Signal::kTerminate});
  for (int index = 0; site->gateway_count > 1 && index < site->gateway_count; ++index) {
    scenario.events.push_back(
        {start_s + (index * kRestartIntervalS), draw_rounded(random, 0.2, 1),
         scenario::GatewayFault{static_cast<size_t>(site - scenario.sites.begin()), index, signal}});
  }
}

std::vector<std::string> draw_ranking(const scenario::Scenario& scenario, Random& random) {
  std::vector<std::string> streams;
  for (const scenario::Site& site : scenario.sites) {
    for (int index = 0; index < site.camera_count; ++index) streams.push_back(format_stream_name(site, index));
  }
  const size_t ranking_length = std::min<size_t>(streams.size(), 1 + random.draw_index(4));
  for (size_t index = 0; index < ranking_length; ++index) {
    std::swap(streams[index], streams[index + random.draw_index(streams.size() - index)]);
  }
  streams.resize(ranking_length);
  return streams;
}

}  // namespace viewcast::fault_search
