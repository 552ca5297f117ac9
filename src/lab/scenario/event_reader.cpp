// Reads a scenario's events. Each event type has one row in kEventTypes.
#include <fmt/format.h>

#include <algorithm>

#include "lab/scenario/access_line_format.h"
#include "lab/scenario/file_format.h"

namespace viewcast::scenario {
namespace {

constexpr NumberRange kClockStepRangeMs{-1e12, 1e12};

size_t read_site_member(const JsonField& object, const Scenario& scenario) {
  return read_site_index(object.get_member("site"), scenario);
}

size_t read_viewer_member(const JsonField& object, const Scenario& scenario) {
  const JsonField field = object.get_member("viewer");
  const auto viewer_index = scenario.find_viewer(field.get_string());
  if (!viewer_index) field.reject_value("the name of a viewer");
  return *viewer_index;
}

std::optional<Signal> find_signal(const JsonField& object) {
  return find_enumerator<Signal>(object, "signal", kSignalNames);
}

// Returns nothing for "busiest".
std::optional<int> read_gateway_member(const JsonField& object, const Scenario& scenario) {
  const JsonField gateway = object.get_member("gateway");
  if (!gateway.get_value().is_string()) {
    return gateway.get_integer({0, scenario.sites[read_site_member(object, scenario)].gateway_count - 1.0});
  }
  if (gateway.get_string() != "busiest") gateway.reject_value("a gateway index or \"busiest\"");
  return std::nullopt;
}

Action read_set_link(const JsonField& object, const Scenario& scenario) {
  const JsonField sites = object.get_member("sites");
  const auto site_indexes = read_site_pair(sites, scenario);
  const auto is_same_pair = [&](const Link& link) {
    return std::ranges::is_permutation(link.site_indexes, site_indexes);
  };
  if (std::ranges::none_of(scenario.links, is_same_pair)) sites.reject_value("the sites of a link");
  return SetLink{site_indexes, read_link_change(object), object.find_boolean("one_way").value_or(false)};
}

Action read_set_site(const JsonField& object, const Scenario& scenario) {
  const NumberRange range{0, kRateRangeMbps.maximum};
  const SetSite action{read_site_member(object, scenario), object.find_number("uplink_mbps", range),
                       object.find_number("downlink_mbps", range)};
  if (!action.uplink_mbps && !action.downlink_mbps) object.reject_value("uplink_mbps or downlink_mbps in it");
  return action;
}

Action read_set_last_hop(const JsonField& object, const Scenario& scenario) {
  const size_t viewer_index = read_viewer_member(object, scenario);
  if (!scenario.viewers[viewer_index].last_hop) object.get_member("viewer").reject_value("a viewer with a last_hop");
  return SetLastHop{viewer_index, read_link_change(object)};
}

Action read_partition(const JsonField& object, const Scenario& scenario) {
  Partition action{.is_one_way = object.find_boolean("one_way").value_or(false)};
  std::set<size_t> listed_indexes;
  const auto sides = object.get_member("sides").get_elements(2, 2);
  for (size_t side_index = 0; side_index < sides.size(); ++side_index) {
    for (const JsonField& site : sides[side_index].get_elements(1, scenario.sites.size())) {
      const size_t site_index = read_site_index(site, scenario);
      if (!listed_indexes.insert(site_index).second) site.reject_value("a site that is listed only once");
      action.sides[side_index].push_back(site_index);
    }
  }
  return action;
}

Action read_cross_traffic(const JsonField& object, const Scenario& scenario) {
  return CrossTraffic{read_site_member(object, scenario), object.get_member("mbps").get_number({0.001, 10000})};
}

Action read_tcp_transfer(const JsonField& object, const Scenario& scenario) {
  return read_tcp_transfer_fields(object, read_site_member(object, scenario));
}

Action read_partition_gateways(const JsonField& object, const Scenario& scenario) {
  return PartitionGateways{read_site_member(object, scenario)};
}

Action read_cut_gateway(const JsonField& object, const Scenario& scenario) {
  CutGateway action{read_site_member(object, scenario), read_gateway_member(object, scenario)};
  action.peers = find_enumerator<CutGateway::Peers>(object, "peers", kCutPeerNames).value_or(action.peers);
  action.direction =
      find_enumerator<CutGateway::Direction>(object, "direction", kCutDirectionNames).value_or(action.direction);
  if (const auto peer_site = object.find_member("peer_site")) {
    const size_t site_index = read_site_index(*peer_site, scenario);
    const NumberRange range{0, scenario.sites[site_index].gateway_count - 1.0};
    action.peer_gateway = {site_index, static_cast<int>(object.get_member("peer_gateway").get_integer(range))};
  }
  return action;
}

Action read_rebind_nat(const JsonField& object, const Scenario& scenario) {
  const size_t site_index = read_site_member(object, scenario);
  if (!scenario.sites[site_index].is_behind_nat) object.get_member("site").reject_value("a site with behind_nat");
  return RebindNat{site_index};
}

Action read_load_host(const JsonField& object, const Scenario& scenario) {
  return LoadHost{read_site_member(object, scenario), read_host_settings(object)};
}

template <Signal kDefaultSignal>
Action read_gateway_fault(const JsonField& object, const Scenario& scenario) {
  return GatewayFault{.site_index = read_site_member(object, scenario),
                      .gateway_index = read_gateway_member(object, scenario),
                      .signal = find_signal(object).value_or(kDefaultSignal),
                      .keeps_state = object.find_boolean("keep_state").value_or(false)};
}

template <Signal kDefaultSignal>
Action read_camera_fault(const JsonField& object, const Scenario& scenario) {
  return CameraFault{read_stream_name(object.get_member("stream"), scenario),
                     find_signal(object).value_or(kDefaultSignal)};
}

Action read_duplicate_camera(const JsonField& object, const Scenario& scenario) {
  return DuplicateCamera{read_stream_name(object.get_member("stream"), scenario)};
}

Action read_viewer_pause(const JsonField& object, const Scenario& scenario) {
  return ViewerFault{read_viewer_member(object, scenario), find_signal(object)};
}

template <Signal kSignal>
Action read_viewer_exit(const JsonField& object, const Scenario& scenario) {
  return ViewerFault{read_viewer_member(object, scenario), kSignal};
}

Action read_set_camera(const JsonField& object, const Scenario& scenario) {
  SetCamera action{
      read_stream_name(object.get_member("stream"), scenario), object.find_number("publish_delay_ms", kDelayRangeMs),
      object.find_number("phase_ms", kPhaseRangeMs),           object.find_boolean("ignore_grid"),
      object.find_number("rate_factor", {0.001, 1000}),        object.find_number("fps", kFrameRateRange)};
  if (!action.publish_delay_ms && !action.phase_ms && !action.ignores_grid && !action.rate_factor && !action.fps) {
    object.reject_value("publish_delay_ms, phase_ms, ignore_grid, rate_factor or fps in it");
  }
  return action;
}

Action read_set_clock(const JsonField& object, const Scenario& scenario) {
  const size_t site_index = read_site_member(object, scenario);
  const auto offset_ms = object.find_number("offset_ms", kClockStepRangeMs);
  const auto skew_ppm = object.find_number("skew_ppm", kSkewRangePpm);
  if (!offset_ms && !skew_ppm) object.reject_value("offset_ms or skew_ppm in it");
  return SetClock{site_index, offset_ms.value_or(0), skew_ppm};
}

struct EventType {
  std::string_view name;
  std::string_view duration_key;  // Empty if the event is instantaneous.
  Action (*read_action)(const JsonField& object, const Scenario& scenario);
};

constexpr std::array<EventType, 21> kEventTypes{{
    {"set_link", "", read_set_link},
    {"set_site", "", read_set_site},
    {"set_last_hop", "", read_set_last_hop},
    {"partition", "duration_s", read_partition},
    {"partition_gateways", "duration_s", read_partition_gateways},
    {"cut_gateway", "duration_s", read_cut_gateway},
    {"cross_traffic", "duration_s", read_cross_traffic},
    {"tcp_transfer", "duration_s", read_tcp_transfer},
    {"rebind_nat", "", read_rebind_nat},
    {"load_host", "duration_s", read_load_host},
    {"kill_gateway", "restart_after_s", read_gateway_fault<Signal::kKill>},
    {"stop_gateway", "restart_after_s", read_gateway_fault<Signal::kTerminate>},
    {"pause_gateway", "duration_s", read_gateway_fault<Signal::kStop>},
    {"kill_camera", "restart_after_s", read_camera_fault<Signal::kKill>},
    {"pause_camera", "duration_s", read_camera_fault<Signal::kStop>},
    {"duplicate_camera", "duration_s", read_duplicate_camera},
    {"set_camera", "", read_set_camera},
    {"pause_viewer", "duration_s", read_viewer_pause},
    {"kill_viewer", "restart_after_s", read_viewer_exit<Signal::kKill>},
    {"stop_viewer", "restart_after_s", read_viewer_exit<Signal::kTerminate>},
    {"set_clock", "", read_set_clock},
}};

}  // namespace

size_t read_name_index(const JsonField& field, std::span<const std::string_view> names) {
  const auto name = std::ranges::find(names, field.get_string());
  if (name == names.end()) field.reject_value(fmt::format("one of {}", fmt::join(names, ", ")));
  return name - names.begin();
}

HostSettings read_host_settings(const JsonField& object) {
  return {.wakeup_delay_ms = object.find_number("wakeup_delay_ms", kDelayRangeMs).value_or(0),
          .turn_ms = object.find_number("turn_ms", kDelayRangeMs).value_or(0),
          .delivery_delay_ms = object.find_number("delivery_delay_ms", kDelayRangeMs).value_or(0),
          .cpu_share = object.find_number("cpu_share", {0.001, 100})};
}

Event read_event(const JsonField& object, const Scenario& scenario) {
  std::array<std::string_view, kEventTypes.size()> names;
  std::ranges::transform(kEventTypes, names.begin(), &EventType::name);
  const EventType* type = &kEventTypes.at(read_name_index(object.get_member("type"), names));
  return {.time_s = object.get_member("time_s").get_number(kTimeRangeS),
          .duration_s = type->duration_key.empty() ? std::nullopt : object.find_number(type->duration_key, kTimeRangeS),
          .action = type->read_action(object, scenario)};
}

}  // namespace viewcast::scenario
