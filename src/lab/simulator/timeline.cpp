#include "lab/simulator/timeline.h"

#include <fmt/format.h>

#include <cmath>

#include "lab/simulator/status_names.h"

namespace viewcast::simulator {
namespace {

constexpr double kMinShownEstimateChange = 0.1;
constexpr Duration kMinShownOffsetChange = 2ms;

}  // namespace

std::string Timeline::format_estimate(const std::string& key, BitRate estimate) {
  BitRate& shown = shown_estimates_[key];
  if (std::abs((estimate - shown).to_bps()) > shown.to_bps() * kMinShownEstimateChange) shown = estimate;
  return fmt::format("{:.3g} Mbps", shown.to_mbps());
}

Timeline::Values Timeline::describe_site(const Simulation& simulation, size_t site_index) {
  Values values;
  for (int index = 0; index < simulation.get_scenario().sites[site_index].gateway_count; ++index) {
    const Gateway* gateway = simulation.find_gateway(site_index, index);
    if (gateway != nullptr) values[fmt::format("gateway {}", index)] = gateway->is_active() ? "active" : "standby";
  }
  const Gateway* gateway = simulation.find_active_gateway(site_index);
  if (gateway == nullptr) return values;
  const GatewayStatus status = simulation.get_gateway_status(site_index, *gateway);
  const auto add_estimate = [&](const std::string& subject, BitRate estimate, const LineCondition& condition) {
    values[subject] = format_estimate(status.site_name + subject, estimate) +
                      (condition.is_policed ? ", policed" : "") +
                      (condition.competing_delay > 0us ? ", queue of other traffic" : "");
  };
  add_estimate("uplink", status.uplink_capacity, status.uplink_condition);
  add_estimate("downlink", status.downlink_capacity, status.downlink_condition);
  for (const SiteStatus& site : status.sites) {
    if (!site.link) continue;
    add_estimate(fmt::format("link to {} gateway {}", site.site_name, site.link->gateway_index), site.link->capacity,
                 site.link->condition);
  }
  if (simulation.get_scenario().sites[site_index].rig && !status.cameras.empty()) {
    const Duration offset = status.cameras.front().grid_offset;
    Duration& shown = shown_rig_offsets_[site_index];
    if (std::chrono::abs(offset - shown) > kMinShownOffsetChange) shown = offset;
    values["rig"] = fmt::format("{:+.0f} ms from the tick", to_milliseconds(shown));
  }
  for (const TreeNodeStatus& node : status.tree_nodes) {
    std::string& value = values[get_track_name(status, node.track)] = get_track_state_name(node.state);
    if (node.detail.cause != RefusalCause::kNone) value += fmt::format(" ({})", format_detail(status, node.detail));
    if (node.parent != SiteId::kNone) value += fmt::format(" from {}", get_site_name(status, node.parent));
    for (const SiteId child : node.children) value += fmt::format(" to {}", get_site_name(status, child));
  }
  return values;
}

void Timeline::record_sample(const Simulation& simulation) {
  const auto& sites = simulation.get_scenario().sites;
  for (size_t site_index = 0; site_index < sites.size(); ++site_index) {
    const auto append_line = [&](const std::string& subject, std::string_view value) {
      text_ +=
          fmt::format("{:.3f} {} {}: {}\n", to_seconds(simulation.get_time()), sites[site_index].name, subject, value);
    };
    Values values = describe_site(simulation, site_index);
    Values& previous_values = values_by_site_[site_index];
    for (const auto& [subject, value] : previous_values) {
      if (!values.contains(subject)) append_line(subject, "gone");
    }
    for (const auto& [subject, value] : values) {
      if (previous_values[subject] != value) append_line(subject, value);
    }
    previous_values = std::move(values);
  }
}

}  // namespace viewcast::simulator
