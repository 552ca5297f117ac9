#include "daemon/gateway_host/status_log.h"

#include <fmt/core.h>

#include <utility>

#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

std::string describe_role(const GatewayStatus& status) {
  if (status.is_stopping) return "stopping";
  return status.is_active ? fmt::format("active, term {}", status.term) : "standby";
}

std::string describe_site(const SiteStatus& site, const GatewayStatus& status) {
  std::string text = site.link ? fmt::format("linked to gateway {}", site.link->gateway_index) : "no direct link";
  if (site.frames_per_second != status.frames_per_second || site.deadline != status.deadline) {
    text += fmt::format("; its [space] differs: frames_per_second = {}, deadline_ms = {}", site.frames_per_second,
                        to_milliseconds(site.deadline));
  }
  return text;
}

std::string describe_camera(const CameraStatus& camera) {
  if (!camera.is_connected) return "not connected";
  if (camera.is_off_grid) return "off the capture grid";
  return "connected";
}

}  // namespace

std::vector<std::string> StatusLog::describe_changes(const GatewayStatus& status) {
  std::vector<std::string> lines;
  const auto record_state = [&](const std::string& subject, const std::string& state) {
    if (std::exchange(states_[subject], state) != state) lines.push_back(fmt::format("{}: {}", subject, state));
  };
  record_state("role", describe_role(status));
  if (status.time.has_time_source) record_state("time source", describe_time_reference(status.time));
  if (status.time.connected_site_count > 0) {
    record_state("timing", describe_time_status(status.time));
  }
  for (const SiblingStatus& sibling : status.siblings) {
    record_state(fmt::format("gateway {}/{}", status.site_name, sibling.gateway_index),
                 sibling.is_alive ? "up" : "down");
  }
  for (const SiteStatus& site : status.sites) {
    record_state(fmt::format("site {}", site.site_name), describe_site(site, status));
  }
  for (const CameraStatus& camera : status.cameras) {
    record_state(fmt::format("camera {}/{}", status.site_name, camera.camera_index), describe_camera(camera));
  }
  // A failure that has ended is forgotten, so that its recurrence is logged.
  const std::set<std::string> previous_failures = std::exchange(dial_failures_, {});
  const auto record_failure = [&](const SocketAddress& address, const std::string& reason) {
    const std::string line = fmt::format("no session with {}: {}", format_socket_address(address), reason);
    if (dial_failures_.insert(line).second && !previous_failures.contains(line)) lines.push_back(line);
  };
  for (const DialFailure& failure : status.dial_failures) record_failure(failure.address, failure.reason);
  for (const VersionMismatch& mismatch : status.version_mismatches) {
    record_failure(mismatch.address, format_version_mismatch(mismatch));
  }
  return lines;
}

}  // namespace viewcast
