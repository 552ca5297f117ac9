// A sentence for each type of scenario event.
#include <fmt/format.h>

#include "lab/report/event_costs.h"
#include "lab/scenario/file_format.h"

namespace viewcast::report {
namespace {

template <typename Value>
std::string format_setting(std::string_view key, const std::optional<Value>& value) {
  return value ? fmt::format(" {} = {}", key, *value) : "";
}

std::string format_change(const scenario::LinkChange& change) {
  std::string text;
  for (const auto& [field, value] : change.assignments)
    text += format_setting(std::ranges::find(scenario::kLinkFields, field, &scenario::LinkField::member)->key,
                           std::optional(value));
  return text;
}

std::string_view get_signal_verb(scenario::Signal signal) {
  return std::array{"is killed", "is stopped", "is paused"}.at(static_cast<size_t>(signal));
}

class ActionFormatter {
 public:
  explicit ActionFormatter(const scenario::Scenario& scenario) : scenario_(scenario) {}

  std::string operator()(const scenario::SetLink& action) const {
    return fmt::format("The link {} {} {} changes:{}", get_site_name(action.site_indexes[0]),
                       action.is_one_way ? "→" : "↔", get_site_name(action.site_indexes[1]),
                       format_change(action.change));
  }
  std::string operator()(const scenario::SetSite& action) const {
    return fmt::format("The line of {} changes:{}{}", get_site_name(action.site_index),
                       format_setting("uplink_mbps", action.uplink_mbps),
                       format_setting("downlink_mbps", action.downlink_mbps));
  }
  std::string operator()(const scenario::SetLastHop& action) const {
    return fmt::format("The last hop of viewer {} changes:{}", scenario_.viewers[action.viewer_index].name,
                       format_change(action.change));
  }
  std::string operator()(const scenario::Partition& action) const {
    return fmt::format("A {}partition separates {} from {}", action.is_one_way ? "one-way " : "",
                       format_sites(action.sides[0]), format_sites(action.sides[1]));
  }
  std::string operator()(const scenario::PartitionGateways& action) const {
    return fmt::format("The gateways of {} cannot reach each other", get_site_name(action.site_index));
  }
  std::string operator()(const scenario::CutGateway& action) const {
    const auto& peer = action.peer_gateway;
    return fmt::format("{} is cut off from {} (direction: {})", format_gateway(action.site_index, action.gateway_index),
                       peer ? fmt::format("gateway {} of {}", peer->gateway_index, get_site_name(peer->site_index))
                            : std::string(scenario::kCutPeerNames.at(static_cast<size_t>(action.peers))),
                       scenario::kCutDirectionNames.at(static_cast<size_t>(action.direction)));
  }
  std::string operator()(const scenario::CrossTraffic& action) const {
    return fmt::format("Cross traffic takes {:g} Mbps of the uplink of {}", action.mbps,
                       get_site_name(action.site_index));
  }
  std::string operator()(const scenario::TcpTransfer& action) const {
    return fmt::format("A TCP {} runs at {}", action.is_download ? "download" : "upload",
                       get_site_name(action.site_index));
  }
  std::string operator()(const scenario::RebindNat& action) const {
    return fmt::format("The NAT of {} assigns new ports", get_site_name(action.site_index));
  }
  std::string operator()(const scenario::LoadHost& action) const {
    return fmt::format("The gateways of {} are short of CPU time", get_site_name(action.site_index));
  }
  std::string operator()(const scenario::GatewayFault& action) const {
    return fmt::format("{} {}", format_gateway(action.site_index, action.gateway_index),
                       get_signal_verb(action.signal));
  }
  std::string operator()(const scenario::CameraFault& action) const {
    return fmt::format("Camera {} {}", action.stream, get_signal_verb(action.signal));
  }
  std::string operator()(const scenario::DuplicateCamera& action) const {
    return fmt::format("A second process publishes as camera {}", action.stream);
  }
  std::string operator()(const scenario::ViewerFault& action) const {
    return fmt::format("Viewer {} {}", scenario_.viewers[action.viewer_index].name,
                       action.signal ? get_signal_verb(*action.signal) : "stops reading");
  }
  std::string operator()(const scenario::SetCamera& action) const {
    return fmt::format("Camera {} changes:", action.stream) +
           format_setting("publish_delay_ms", action.publish_delay_ms) + format_setting("phase_ms", action.phase_ms) +
           format_setting("ignore_grid", action.ignores_grid) + format_setting("rate_factor", action.rate_factor) +
           format_setting("fps", action.fps);
  }
  std::string operator()(const scenario::SetClock& action) const {
    return fmt::format("The clock of {} changes: offset_ms = {}{}", get_site_name(action.site_index), action.offset_ms,
                       format_setting("skew_ppm", action.skew_ppm));
  }

 private:
  [[nodiscard]] const std::string& get_site_name(size_t site_index) const { return scenario_.sites[site_index].name; }

  [[nodiscard]] std::string format_sites(const std::vector<size_t>& site_indexes) const {
    std::string text;
    for (const size_t site_index : site_indexes) text += (text.empty() ? "" : ", ") + get_site_name(site_index);
    return text;
  }

  [[nodiscard]] std::string format_gateway(size_t site_index, std::optional<int> gateway_index) const {
    return gateway_index ? fmt::format("Gateway {} of {}", *gateway_index, get_site_name(site_index))
                         : fmt::format("The busiest gateway of {}", get_site_name(site_index));
  }

  const scenario::Scenario& scenario_;
};

}  // namespace

std::string describe_event(const scenario::Scenario& scenario, const scenario::Event& event) {
  return fmt::format("{:g} s: {}{}", event.time_s, std::visit(ActionFormatter(scenario), event.action),
                     event.duration_s ? fmt::format(", for {:g} s", *event.duration_s) : "");
}

}  // namespace viewcast::report
