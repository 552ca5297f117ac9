// Writes a gateway's TOML file, with its tables in the order of the manual. Empty values are left out.
#include <fmt/format.h>

#include <numbers>

#include "daemon/config/gateway_file.h"
#include "daemon/config/toml_writer.h"

namespace viewcast {
namespace {

float to_degrees(float radians) {
  return static_cast<float>(radians * 180.0 / std::numbers::pi);
}

const SiteLayout& get_stated_layout(const GatewayFile& file) {
  return file.stage_relative_layout ? *file.stage_relative_layout : file.gateway.layout;
}

void append_site(std::string& text, const GatewayFile& file) {
  const GatewayConfig& config = file.gateway;
  text += "\n[site]\n";
  append_field(text, "name", config.layout.site_name);
  append_field(text, "gateways", file.addresses.site_gateways);
  append_field(text, "public_addresses", file.addresses.public_addresses);
  append_field(text, "uplink_mbps", config.uplink_capacity.to_mbps());
  append_field(text, "downlink_mbps", config.downlink_capacity.to_mbps());
  if (config.uplink_limit) append_field(text, "uplink_limit_mbps", config.uplink_limit->to_mbps());
  text += fmt::format("starts_off_air = {}\n", config.starts_off_air);
  append_field(text, "local_networks", config.local_networks);
  if (file.dscp != 0) append_field(text, "dscp", int{file.dscp});
  append_field(text, "stage", config.layout.stage);
  if (const float yaw = config.layout.stage_yaw_radians; yaw != 0) append_field(text, "stage_yaw_deg", to_degrees(yaw));
  append_field(text, "dancer_positions", get_stated_layout(file).dancer_positions);
  text += "\n[space]\n";
  append_field(text, "frames_per_second", config.frames_per_second);
  append_field(text, "deadline_ms", to_milliseconds(config.deadline));
  if (config.sync_scope == SyncScope::kSite) append_field(text, "sync_scope", std::string("site"));
  append_field(text, "policy", std::string(get_policy_name(config.policy)));
  append_field(text, "sites", config.site_names);
}

void append_time(std::string& text, const TimeSourceConfig& time) {
  text += "\n[time]\n";
  if (time.chrony_address) {
    append_field(text, "chrony_address", *time.chrony_address);
  } else if (time.wall_clock_error) {
    append_field(text, "wall_clock_error_ms", to_milliseconds(*time.wall_clock_error));
  } else {
    append_field(text, "source", std::string("none"));
  }
}

}  // namespace

std::string format_camera_tables(const std::vector<CameraLayout>& cameras, PoseOrigin origin) {
  std::string text;
  for (const CameraLayout& camera : cameras) {
    text += "\n[[cameras]]\n";
    append_field(text, "index", camera.camera_index);
    if (origin == PoseOrigin::kStage) append_field(text, "relative_to", std::string("stage"));
    append_field(text, "position", camera.position);
    append_field(text, "orientation", camera.orientation);
    append_field(text, "horizontal_fov_deg", to_degrees(camera.horizontal_fov_radians));
    append_field(text, "vertical_fov_deg", to_degrees(camera.vertical_fov_radians));
  }
  return text;
}

std::string format_gateway_file(const GatewayFile& file) {
  std::string text;
  append_field(text, "version", kGatewayFileVersion);
  text += "\n[gateway]\n";
  append_field(text, "index", file.gateway.gateway_index);
  append_field(text, "listen", file.listen_address);
  append_field(text, "credential", file.credential_file);
  append_field(text, "revocations", file.revocation_file);
  append_field(text, "state_directory", file.state_directory);
  append_site(text, file);
  // These are comments, because a gateway of 0.5.0 refuses unknown keys, and must read the file after a rollback.
  if (file.camera_count > 0) append_field(text, "# Expected: camera_count", file.camera_count);
  append_field(text, "# Expected: edges", file.edge_names);
  append_field(text, "# Expected: relay_sites", file.gateway.relay_site_names);
  append_time(text, file.time);
  append_sites(text, "peers", file.addresses.peers);
  text += format_camera_tables(get_stated_layout(file).cameras,
                               file.stage_relative_layout ? PoseOrigin::kStage : PoseOrigin::kSpace);
  if (file.http) append_http(text, *file.http);
  return text;
}

}  // namespace viewcast
