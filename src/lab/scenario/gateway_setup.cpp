#include "lab/scenario/gateway_setup.h"

#include <fmt/core.h>

#include <numbers>

#include "core/base/error.h"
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
    std::vector<SocketAddress> addresses(scenario.sites[target_index].gateway_count);
    for (int index = 0; SocketAddress & address : addresses) {
      address = resolve_address(site_index, target_index, index++);
    }
    return addresses;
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
  for (size_t peer_index = 0; peer_index < scenario.sites.size(); ++peer_index) {
    if (peer_index == site_index || scenario.sites[peer_index].is_behind_nat) continue;
    config.peers.push_back({.site_name = scenario.sites[peer_index].name, .addresses = list_addresses(peer_index)});
  }
  return config;
}

}  // namespace viewcast::scenario
