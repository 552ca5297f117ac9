#include "daemon/monitoring/space_status.h"

#include <fmt/core.h>

#include <algorithm>

#include "daemon/monitoring/view_shares.h"
#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

constexpr float kQualityTolerance = 0.01F;

// What remains describes the process: its role, siblings, drops, configuration and time reference.
void adopt_site_figures(GatewayStatus& standby, GatewayStatus active) {
  standby.uplink_capacity = active.uplink_capacity;
  standby.downlink_capacity = active.downlink_capacity;
  standby.uplink_condition = active.uplink_condition;
  standby.downlink_condition = active.downlink_condition;
  standby.clock_error = active.clock_error;
  standby.sites = std::move(active.sites);
  standby.tree_nodes = std::move(active.tree_nodes);
  standby.viewers = std::move(active.viewers);
  standby.edges = std::move(active.edges);
  standby.has_track_source = active.has_track_source;
  standby.edge_receivers = std::move(active.edge_receivers);
  // A standby learns of an air command before its confirmation, and the report may be seconds older.
  for (CameraStatus& camera : active.cameras) {
    const auto own_camera = std::ranges::find(standby.cameras, camera.camera_index, &CameraStatus::camera_index);
    camera.is_off_air = own_camera == standby.cameras.end() ? standby.is_off_air : own_camera->is_off_air;
  }
  standby.cameras = std::move(active.cameras);
  standby.on_air_count = active.on_air_count;
  standby.refuses_outside_viewers = active.refuses_outside_viewers;
  standby.is_isolated = active.is_isolated;
  standby.isolation_duration = active.isolation_duration;
  standby.lost_viewer_names = std::move(active.lost_viewer_names);
  standby.host_load = active.host_load;
  standby.report_age = active.report_age;
}

// A viewer has a session with every gateway of its site. One that shows more than this gateway grants follows a
// sibling.
void remove_viewers_of_sibling(GatewayStatus& gateway) {
  if (!has_serving_sibling(gateway)) return;
  std::erase_if(gateway.viewers, [](const ViewerStatus& viewer) {
    return viewer.quality > get_granted_quality(viewer) + kQualityTolerance;
  });
}

}  // namespace

bool has_serving_sibling(const GatewayStatus& gateway) {
  return std::ranges::any_of(gateway.sites, &SiteStatus::follows_sibling);
}

std::vector<const GatewayStatus*> SpaceStatus::list_gateways() const {
  std::vector<const GatewayStatus*> gateways{&gateway};
  for (const GatewayStatus& remote : remote_gateways) gateways.push_back(&remote);
  return gateways;
}

const GatewayStatus* SpaceStatus::find_gateway(const std::string& site_name) const {
  if (site_name == gateway.site_name) return &gateway;
  const auto entry = std::ranges::lower_bound(remote_gateways, site_name, {}, &GatewayStatus::site_name);
  return entry != remote_gateways.end() && entry->site_name == site_name ? &*entry : nullptr;
}

SpaceStatus merge_reports(TimePoint now, GatewayStatus own_status, std::vector<GatewayStatus> reports) {
  SpaceStatus status{.gateway = std::move(own_status), .time = now};
  if (status.gateway.is_active) status.active_index = status.gateway.gateway_index;
  remove_viewers_of_sibling(status.gateway);
  std::ranges::for_each(reports, remove_viewers_of_sibling);
  std::ranges::sort(reports, {}, &GatewayStatus::site_name);
  for (GatewayStatus& report : reports) {
    if (std::ranges::count(status.gateway.departed_site_names, report.site_name) > 0) continue;
    if (report.site_name != status.gateway.site_name) {
      status.remote_gateways.push_back(std::move(report));
    } else if (!status.active_index) {
      status.active_index = report.gateway_index;
      adopt_site_figures(status.gateway, std::move(report));
    }
  }
  if (!status.active_index) {
    status.gateway.cameras.clear();
    status.gateway.viewers.clear();
  }
  return status;
}

const StreamStatus* find_refusal(const ViewerStatus& viewer, size_t index) {
  const StreamStatus& stream = viewer.streams[index];
  if (is_refusal(stream.state)) return &stream;
  const auto own_refusal = std::ranges::find(viewer.unsynchronized_streams, stream.stream, &StreamStatus::stream);
  return own_refusal == viewer.unsynchronized_streams.end() ? nullptr : &*own_refusal;
}

std::vector<StreamStatus> list_refusals(const ViewerStatus& viewer) {
  std::vector<StreamStatus> refusals;
  for (size_t index = 0; index < viewer.streams.size(); ++index) {
    const StreamStatus* refusal = find_refusal(viewer, index);
    if (refusal != nullptr) refusals.push_back(*refusal);
  }
  return refusals;
}

std::optional<float> get_site_quality(const GatewayStatus& gateway) {
  float quality_sum = 0;
  float viewer_count = 0;
  for (const ViewerStatus& viewer : gateway.viewers) {
    if (!is_viewing(viewer) || !viewer.quality) continue;
    quality_sum += std::clamp(*viewer.quality, 0.0F, 1.0F);
    ++viewer_count;
  }
  return viewer_count > 0 ? std::optional(quality_sum / viewer_count) : std::nullopt;
}

std::string format_viewer_name(const GatewayStatus& gateway, const ViewerStatus& viewer) {
  if (std::ranges::count(gateway.viewers, viewer.viewer_name, &ViewerStatus::viewer_name) <= 1)
    return viewer.viewer_name;
  return fmt::format("{} ({})", viewer.viewer_name, format_socket_address(viewer.address));
}

std::string format_count(size_t count, const char* noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_cost(const ProblemCost& cost) {
  if (cost.viewer_count == 0) return "";
  const float percent = std::max(1.0F, 100 * cost.lost_share_sum / static_cast<float>(cost.viewer_count));
  if (cost.viewer_count == 1) return fmt::format("1 viewer loses {:.0f}% of its view", percent);
  return fmt::format("{} viewers lose {:.0f}% of their view", cost.viewer_count, percent);
}

SiteNames::SiteNames(const SpaceStatus& status) {
  for (const GatewayStatus* gateway : status.list_gateways()) {
    names_.emplace(make_site_id(gateway->site_name), gateway->site_name);
    for (const SiteStatus& site : gateway->sites) names_.try_emplace(site.site, site.site_name);
    for (const std::string& name : gateway->departed_site_names) names_.emplace(make_site_id(name), name);
    for (const std::string& name : gateway->unknown_site_names) names_.emplace(make_site_id(name), name);
    for (const EdgeLoad& edge : gateway->edges) {
      const std::string name = get_edge_site_name(edge.name);
      edge_site_names_.emplace(make_site_id(name), name);
    }
  }
}

std::string SiteNames::get_name(SiteId site) const {
  if (is_edge_site(site)) return edge_site_names_.at(site);
  const auto entry = names_.find(site);
  return entry == names_.end() ? fmt::format("#{:08x}", static_cast<uint32_t>(site)) : entry->second;
}

}  // namespace viewcast
