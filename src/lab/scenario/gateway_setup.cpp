#include "lab/scenario/gateway_setup.h"

#include <fmt/core.h>

#include <algorithm>
#include <numbers>

#include "core/base/error.h"
#include "lab/baselines/baseline_policies.h"
#include "lab/scenario/geometry.h"

namespace viewcast::scenario {
namespace {

// Scenarios state no lens; these figures are typical of depth cameras.
constexpr float kHorizontalFovRadians = 75 * std::numbers::pi_v<float> / 180;
constexpr float kVerticalFovRadians = 65 * std::numbers::pi_v<float> / 180;

Policy get_policy(const Scenario& scenario) {
  if (scenario.policy.empty()) return GatewayConfig{}.policy;
  const auto policy = parse_policy(scenario.policy);
  if (!policy) throw InputError(fmt::format("policy: \"{}\" is not the name of a policy", scenario.policy));
  return *policy;
}

std::vector<SocketAddress> list_site_addresses(const Scenario& scenario, size_t observer_index, size_t site_index,
                                               const GatewayAddressResolver& resolve_address) {
  std::vector<SocketAddress> addresses(scenario.sites[site_index].gateway_count);
  for (int index = 0; SocketAddress & address : addresses)
    address = resolve_address(observer_index, site_index, index++);
  return addresses;
}

int count_edge_links(const Scenario& scenario, size_t site_index) {
  int count = 0;
  for (size_t index = 0; index < scenario.sites.size(); ++index)
    count += scenario.sites[index].is_edge() && scenario.find_link(site_index, index) != nullptr ? 1 : 0;
  return count;
}

}  // namespace

SiteLayout make_site_layout(const Site& site) {
  SiteLayout layout{.site_name = site.name, .stage = to_floats(site.stage)};
  for (int camera_index = 0; camera_index < site.camera_count; ++camera_index) {
    const Vector3 position = get_camera_position(site, camera_index);
    layout.cameras.push_back({.camera_index = static_cast<uint16_t>(camera_index),
                              .position = to_floats(position),
                              .orientation = compute_orientation(position, get_stage_center(site)),
                              .horizontal_fov_radians = kHorizontalFovRadians,
                              .vertical_fov_radians = kVerticalFovRadians});
  }
  return layout;
}

GatewayConfig make_gateway_config(const Scenario& scenario, size_t site_index, int gateway_index,
                                  const GatewayAddressResolver& resolve_address) {
  const auto list_addresses = [&](size_t target_index) {
    return list_site_addresses(scenario, site_index, target_index, resolve_address);
  };
  const Site& site = scenario.sites[site_index];
  GatewayConfig config;
  config.layout = make_site_layout(site);
  config.gateway_index = static_cast<uint16_t>(gateway_index);
  config.site_gateways = list_addresses(site_index);
  config.uplink_capacity = BitRate::from_mbps(site.uplink_mbps * scenario.rate_scale);
  config.downlink_capacity = BitRate::from_mbps(site.downlink_mbps * scenario.rate_scale);
  config.starts_off_air = false;
  config.deadline = from_milliseconds(scenario.deadline_ms);
  config.frames_per_second = static_cast<float>(scenario.stream.fps);
  config.policy = get_policy(scenario);
  config.baseline_factory = make_baseline_policy;
  for (size_t peer_index = 0; peer_index < scenario.sites.size(); ++peer_index) {
    const Site& peer = scenario.sites[peer_index];
    if (peer_index == site_index || peer.is_behind_nat || peer.is_edge()) continue;
    config.peers.push_back({.site_name = peer.name, .addresses = list_addresses(peer_index)});
  }
  return config;
}

EdgeConfig make_edge_config(const Scenario& scenario, size_t site_index,
                            const GatewayAddressResolver& resolve_address) {
  std::vector<size_t> parent_indexes;
  for (size_t index = 0; index < scenario.sites.size(); ++index) {
    if (scenario.sites[index].is_edge() || count_edge_links(scenario, index) > 0) parent_indexes.push_back(index);
  }
  std::ranges::stable_sort(parent_indexes, {}, [&](size_t index) {
    const Site& site = scenario.sites[index];
    return std::tuple(site.is_edge(), site.camera_count > 0, -count_edge_links(scenario, index), -site.uplink_mbps);
  });
  const Site& own_site = scenario.sites[site_index];
  EdgeConfig config{.deadline = from_milliseconds(scenario.audience_deadline_ms),
                    .uplink_capacity = BitRate::from_mbps(own_site.uplink_mbps * scenario.rate_scale),
                    .downlink_capacity = BitRate::from_mbps(own_site.downlink_mbps * scenario.rate_scale)};
  config.do_viewers_use_uplink = std::ranges::any_of(scenario.viewers, [&](const Viewer& viewer) {
    return viewer.site_index == site_index && viewer.uses_access_line;
  });
  for (const size_t index : parent_indexes) {
    const Site& site = scenario.sites[index];
    if (site.is_edge()) config.viewer_site_names.push_back(site.name);
    if (site.is_behind_nat && index != site_index) continue;
    config.parents.push_back({site.name, list_site_addresses(scenario, site_index, index, resolve_address)});
  }
  return config;
}

}  // namespace viewcast::scenario
