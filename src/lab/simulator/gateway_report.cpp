#include "lab/simulator/gateway_report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/simulator/host_model.h"
#include "lab/simulator/status_names.h"

namespace viewcast::simulator {
namespace {

using Json = nlohmann::ordered_json;

double round_figure(double value) {
  return std::round(value * 1e4) / 1e4;
}

Json describe_fifo(const network_model::Fifo& fifo, Duration now) {
  const network_model::FifoStatistics statistics = fifo.get_statistics(now);
  return {{"mbps", round_figure(fifo.get_rate().to_mbps())},
          {"utilization", round_figure(statistics.utilization)},
          {"packet_count", statistics.packet_count},
          {"byte_count", statistics.byte_count},
          {"queue_drop_count", statistics.dropped_packet_count},
          {"queue_p50_ms", statistics.queue_delay_p50_ms},
          {"queue_p95_ms", statistics.queue_delay_p95_ms},
          {"queue_p99_ms", statistics.queue_delay_p99_ms}};
}

Json describe_link(const network_model::Link& link, const SiteStatus* site_status, Duration now) {
  Json object = describe_fifo(link.get_fifo(), now);
  object["delay_ms"] = link.get_settings().delay_ms;
  object["loss_percent"] = link.get_settings().loss_percent;
  object["lost_packet_count"] = link.get_drop_counts().lost;
  object["oversized_packet_count"] = link.get_drop_counts().oversized;
  if (site_status != nullptr && site_status->link) {
    const LinkStatus& estimate = *site_status->link;
    object["estimate"] = {{"mbps", round_figure(estimate.capacity.to_mbps())},
                          {"delay_ms", to_milliseconds(estimate.one_way_delay)},
                          {"queue_ms", to_milliseconds(estimate.queue_delay)},
                          {"loss_percent", round_figure(estimate.loss_ratio * 100)}};
  }
  return object;
}

Json describe_tree_nodes(const GatewayStatus& status) {
  Json nodes = Json::object();
  for (const TreeNodeStatus& node : status.tree_nodes) {
    Json& object = nodes[get_track_name(status, node.track)];
    object = {{"state", get_track_state_name(node.state)},
              {"value", round_figure(node.value)},
              {"mbps", round_figure(node.rate.to_mbps())},
              {"arrival_delay_ms", to_milliseconds(node.arrival_delay)}};
    if (node.detail.cause != RefusalCause::kNone) object["detail"] = format_detail(status, node.detail);
    if (node.parent != SiteId::kNone) object["parent"] = get_site_name(status, node.parent);
    for (const SiteId child : node.children) object["children"].push_back(get_site_name(status, child));
  }
  return nodes;
}

Json describe_gateway(const GatewayStatus& status, const TransportStatistics& statistics) {
  Json object{{"gateway_index", status.gateway_index},
              {"is_active", status.is_active},
              {"takeover_count", status.takeover_count},
              {"uptime_s", to_seconds(status.uptime)},
              {"uplink_estimate_mbps", round_figure(status.uplink_capacity.to_mbps())},
              {"downlink_estimate_mbps", round_figure(status.downlink_capacity.to_mbps())},
              {"clock_error_ms", to_milliseconds(status.clock_error)}};
  for (size_t kind = 0; kind < kTrafficKindNames.size(); ++kind) {
    object["sent_bytes"][kTrafficKindNames[kind]] = statistics.sent_bytes[kind];
    object["uplink_bytes"][kTrafficKindNames[kind]] = statistics.uplink_bytes[kind];
  }
  object["drops"] = Json::object();
  for (const DropCount& drop : status.drops) {
    if (drop.count > 0) object["drops"][drop.cause] = drop.count;
  }
  for (const CameraStatus& camera : status.cameras) {
    object["cameras"][std::to_string(camera.camera_index)] = {
        {"mbps", round_figure(camera.rate.to_mbps())},
        {"grid_offset_ms", to_milliseconds(camera.grid_offset)},
        {"publish_delay_ms", to_milliseconds(camera.publish_delay)},
        {"keyframe_request_count", camera.keyframe_request_count}};
  }
  object["trees"] = describe_tree_nodes(status);
  return object;
}

Json describe_site(const Simulation& simulation, size_t site_index) {
  const auto& sites = simulation.get_scenario().sites;
  const network_model::NetworkModel& network = simulation.get_network();
  const Duration now = simulation.get_time();
  Json object{{"uplink", describe_fifo(network.get_uplink(site_index), now)},
              {"downlink", describe_fifo(network.get_downlink(site_index), now)},
              {"gateways", Json::array()},
              {"links", Json::object()}};
  std::vector<SiteStatus> neighbors;
  for (int gateway_index = 0; gateway_index < sites[site_index].gateway_count; ++gateway_index) {
    if (const std::optional<EdgeStatus> edge = simulation.find_edge_status(site_index, gateway_index)) {
      object["edges"].push_back({{"index", gateway_index},
                                 {"parent", edge->parent_name},
                                 {"parent_change_count", edge->parent_change_count},
                                 {"viewer_count", edge->native_viewers.session_count},
                                 {"requested_track_count", edge->requested_track_count},
                                 {"refused_track_count", edge->refused_track_count},
                                 {"received_bytes", edge->received_size}});
    }
    const Gateway* gateway = simulation.find_gateway(site_index, gateway_index);
    if (gateway == nullptr) continue;
    const GatewayStatus status = simulation.get_gateway_status(site_index, *gateway);
    object["gateways"].push_back(describe_gateway(status, gateway->get_transport_statistics()));
    if (const HostStatistics* host = simulation.find_host_statistics(site_index, gateway_index)) {
      object["gateways"].back()["host"] = {{"busy_s", to_seconds(host->busy_time)},
                                           {"max_turn_ms", to_milliseconds(host->max_turn_duration)}};
      if (host->cpu_time > 0us) object["gateways"].back()["host"]["cpu_s"] = to_seconds(host->cpu_time);
    }
    if (status.is_active) neighbors = status.sites;
  }
  for (size_t peer_index = 0; peer_index < sites.size(); ++peer_index) {
    const network_model::Link* link = network.find_link(network_model::make_site_route(site_index, peer_index));
    if (link == nullptr) continue;
    const auto neighbor = std::ranges::find(neighbors, sites[peer_index].name, &SiteStatus::site_name);
    object["links"][sites[peer_index].name] =
        describe_link(*link, neighbor != neighbors.end() ? &*neighbor : nullptr, now);
  }
  return object;
}

}  // namespace

std::string format_gateway_report(const Simulation& simulation) {
  Json root{{"format_version", 1}, {"datagram_count", simulation.get_datagram_count()}};
  const auto& sites = simulation.get_scenario().sites;
  for (size_t site_index = 0; site_index < sites.size(); ++site_index) {
    root["sites"][sites[site_index].name] = describe_site(simulation, site_index);
  }
  return root.dump(1) + "\n";
}

}  // namespace viewcast::simulator
