#include "lab/testbed/web_deployment.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "lab/testbed/testbed.h"
#include "platform/files/file_descriptor.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/native_address.h"
#include "sdk/volumetric/figure_camera.h"

namespace viewcast::testbed {
namespace {

constexpr SocketAddress kLocalhost = SocketAddress::from_ipv4(0x7F000001, 7480);

SocketAddress get_listener_address(const SocketAddress& host, int gateway_index) {
  return {host.ip, static_cast<uint16_t>(kLocalhost.port + gateway_index)};
}

bool can_listen_on_localhost(int gateway_count) {
  for (int index = 0; index < gateway_count; ++index) {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int is_enabled = 1;
    setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    const NativeAddress address = to_native_address(get_listener_address(kLocalhost, index), AF_INET);
    if (bind(listener.get(), &address.generic, sizeof(address.ipv4)) != 0) return false;
  }
  return true;
}

// A frame's cost is about proportional to its area. All cameras together get kCpuShare of the cores.
int choose_image_height(const scenario::Scenario& scenario) {
  constexpr double kCpuShare = 0.1;
  constexpr double kDefaultFrameCpuSeconds = 5e-3;
  double demand_cores = kDefaultFrameCpuSeconds;
  for (const scenario::Site& site : scenario.sites)
    demand_cores += site.camera_count * scenario.stream.fps * kDefaultFrameCpuSeconds;
  const double scale = std::sqrt(kCpuShare * static_cast<double>(count_available_cores()) / demand_cores);
  return static_cast<int>(FigureCamera::kDefaultImageHeight * std::clamp(scale, 0.25, 1.0));
}

}  // namespace

DeploymentHooks make_web_hooks(const scenario::Scenario& scenario, const std::string& site_name, WebAddress address,
                               const std::vector<std::string>& allowed_origins) {
  const std::optional<size_t> site_index = scenario.find_site(site_name);
  if (!site_index) throw InputError(fmt::format("--web is \"{}\", but the scenario has no such site", site_name));
  const scenario::Site& site = scenario.sites[*site_index];
  const bool uses_localhost = address == WebAddress::kLocalhostIfFree && can_listen_on_localhost(site.gateway_count);
  const auto add_listener = [=](GatewayFile& file, const Authority& authority, const std::filesystem::path& directory) {
    if (file.gateway.layout.site_name != site.name) return;
    const SocketAddress host = uses_localhost ? kLocalhost : file.listen_address;
    HttpConfig& http =
        file.http.emplace(HttpConfig{.listen_address = get_listener_address(host, file.gateway.gateway_index),
                                     .allowed_origins = allowed_origins,
                                     .viewer_credential_file = "browser.pem"});
    for (int index = 0; index < site.gateway_count; ++index) {
      http.site_urls.push_back(fmt::format("http://{}", format_socket_address(get_listener_address(host, index))));
    }
    if (file.gateway.gateway_index != 0) return;
    authority.issue_credential({.role = Role::kViewer, .site_name = site.name, .viewer_name = "browser"})
        .save_file(directory / http.viewer_credential_file);
    fmt::print("Viewer:    {0}/\nDashboard: {0}/dashboard\n\n", http.site_urls.front());
    static_cast<void>(std::fflush(stdout));
  };
  return {.edit_gateway_file = add_listener,
          .camera_arguments = {"--figure", "--image-height", std::to_string(choose_image_height(scenario))},
          .publishes_dancers = true};
}

}  // namespace viewcast::testbed
