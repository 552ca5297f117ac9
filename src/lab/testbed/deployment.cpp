#include "lab/testbed/deployment.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/view/stage_placement.h"
#include "daemon/config/edge_file.h"
#include "lab/history/history_files.h"
#include "lab/scenario/gateway_setup.h"
#include "lab/scenario/scenario_file.h"
#include "platform/files/write_file.h"
#include "platform/runtime/address_text.h"

namespace viewcast::testbed {
namespace {

namespace fs = std::filesystem;

// A deployed gateway does not share its cores with its clients, so here it should not wait for them.
constexpr int kGatewayNiceness = -8;

// What the clients of one site need. A thousand clients that each load a large scenario would take minutes of CPU time.
scenario::Scenario extract_client_scenario(const scenario::Scenario& scenario, size_t site_index) {
  scenario::Scenario part = scenario;
  part.links.clear();
  part.events.clear();
  std::erase_if(part.viewers, [&](const scenario::Viewer& viewer) { return viewer.site_index != site_index; });
  for (scenario::Viewer& viewer : part.viewers) viewer.fallback_site_indexes.clear();
  for (const scenario::Event& event : scenario.events) {
    const auto* change = std::get_if<scenario::SetCamera>(&event.action);
    if (change != nullptr && scenario.find_source_site(change->stream) == site_index) part.events.push_back(event);
    const auto* fault = std::get_if<scenario::ViewerFault>(&event.action);
    if (const auto index =
            fault != nullptr ? part.find_viewer(scenario.viewers[fault->viewer_index].name) : std::nullopt) {
      part.events.push_back({event.time_s, event.duration_s, scenario::ViewerFault{*index, fault->signal}});
    }
  }
  return part;
}

class DeploymentWriter {
 public:
  explicit DeploymentWriter(const DeploymentInputs& inputs) : inputs_(inputs), scenario_(inputs.scenario) {}

  std::vector<ProcessPlan> write_files() {
    fs::create_directories(directory_);
    fs::create_directories(inputs_.run_directory / "logs");
    const std::vector<GatewayPlacement>& gateways = inputs_.placement.get_gateways();
    for (size_t number = 0; number < gateways.size(); ++number) {
      if (!gateways[number].is_local) continue;
      scenario_.sites[gateways[number].site_index].is_edge() ? add_edge(number) : add_gateway(number);
    }
    for (size_t site_index = 0; site_index < scenario_.sites.size(); ++site_index) {
      if (!inputs_.placement.has_local_clients(site_index)) continue;
      write_text_file(get_client_scenario_path(site_index),
                      scenario::format_scenario(extract_client_scenario(scenario_, site_index)));
      for (int index = 0; index < scenario_.sites[site_index].camera_count; ++index) add_camera(site_index, index);
    }
    for (size_t index = 0; index < scenario_.viewers.size(); ++index) {
      if (inputs_.placement.has_local_clients(scenario_.viewers[index].site_index)) add_viewer(index);
    }
    return std::move(plans_);
  }

 private:
  // Issues the process's credential, and returns the path of its files without an extension.
  std::string add_process(const std::string& subcommand, const std::string& name, size_t site_index,
                          Identity identity) {
    std::string stem = fmt::format("{}-{}", subcommand, name);
    std::ranges::replace(stem, '/', '-');
    plans_.push_back({.role = identity.role,
                      .name = name,
                      .site_index = site_index,
                      .command = {.arguments = {fs::read_symlink(kOwnExecutable), subcommand},
                                  .log_path = inputs_.run_directory / "logs" / (stem + ".log"),
                                  .has_fixed_layout = identity.role != Role::kGateway}});
    fs::remove(plans_.back().command.log_path);
    identity.site_name = scenario_.sites[site_index].name;
    inputs_.authority.issue_credential(identity).save_file(directory_ / (stem + ".pem"));
    return directory_ / stem;
  }

  [[nodiscard]] fs::path get_client_scenario_path(size_t site_index) const {
    return directory_ / fmt::format("clients-{}.json", scenario_.sites[site_index].name);
  }

  void append_arguments(const std::vector<std::string>& arguments) {
    std::ranges::copy(arguments, std::back_inserter(plans_.back().command.arguments));
  }

  [[nodiscard]] SocketAddress resolve_gateway(size_t observer_index, size_t site_index, int gateway_index) const {
    const size_t number = inputs_.placement.get_gateway_number(site_index, gateway_index);
    const bool is_emulated =
        observer_index != site_index || std::ranges::any_of(scenario_.events, [&](const scenario::Event& event) {
          const auto* partition = std::get_if<scenario::PartitionGateways>(&event.action);
          return partition != nullptr && partition->site_index == site_index;
        });
    if (is_emulated && inputs_.address_plan != nullptr) return inputs_.address_plan->get_public_address(number);
    return inputs_.placement.get_gateways()[number].listen_address;
  }

  void add_gateway(size_t number) {
    const GatewayPlacement& gateway = inputs_.placement.get_gateways()[number];
    const std::string name = fmt::format("{}/{}", scenario_.sites[gateway.site_index].name, gateway.gateway_index);
    const std::string stem =
        add_process("gateway", name, gateway.site_index,
                    {.role = Role::kGateway, .index = static_cast<uint16_t>(gateway.gateway_index)});
    GatewayFile file{
        .gateway = scenario::make_gateway_config(scenario_, gateway.site_index, gateway.gateway_index,
                                                 std::bind_front(&DeploymentWriter::resolve_gateway, this)),
        .listen_address = gateway.listen_address,
        .credential_file = fs::path(stem + ".pem").filename(),
        .state_directory = fs::path(stem + "-state").filename()};
    file.stage_relative_layout = make_stage_relative(file.gateway.layout);
    if (const auto error_ms = scenario_.sites[gateway.site_index].wall_clock_error_ms) {
      file.time.wall_clock_error = from_milliseconds(*error_ms);
    }
    if (inputs_.hooks.edit_gateway_file) inputs_.hooks.edit_gateway_file(file, inputs_.authority, directory_);
    write_text_file(stem + ".toml", format_gateway_file(file));
    ProcessPlan& plan = plans_.back();
    plan.gateway_number = number;
    plan.state_directory = directory_ / file.state_directory;
    plan.command.niceness = kGatewayNiceness;
    plan.statistics_path = fs::path(plan.command.log_path).replace_extension(".json");
    fs::remove(plan.statistics_path);
    append_arguments({stem + ".toml", "--statistics-file", plan.statistics_path});
  }

  void add_edge(size_t number) {
    const GatewayPlacement& edge = inputs_.placement.get_gateways()[number];
    const std::string stem =
        add_process("edge", fmt::format("{}/{}", scenario_.sites[edge.site_index].name, edge.gateway_index),
                    edge.site_index, {.role = Role::kEdge, .index = static_cast<uint16_t>(edge.gateway_index)});
    const EdgeConfig config = scenario::make_edge_config(scenario_, edge.site_index,
                                                         std::bind_front(&DeploymentWriter::resolve_gateway, this));
    EdgeFile file{
        .listen_address = edge.listen_address,
        .credential_file = fs::path(stem + ".pem").filename(),
        .capacity = {.uplink_capacity = config.uplink_capacity, .downlink_capacity = config.downlink_capacity},
        .viewer_site_names = config.viewer_site_names,
        .audience = {.deadline = config.deadline, .is_public = true}};
    // An edge's file states one uplink for all its traffic, so it includes the last hops that bypass the site's.
    for (const scenario::Viewer& viewer : scenario_.viewers) {
      if (config.do_viewers_use_uplink || !scenario_.is_spectator(viewer)) continue;
      const double mbps = viewer.last_hop ? viewer.last_hop->mbps : scenario_.sites[edge.site_index].uplink_mbps;
      file.capacity.uplink_capacity += BitRate::from_mbps(mbps * scenario_.rate_scale);
    }
    for (const EdgeParentConfig& parent : config.parents) {
      AddressTexts::Peer& peer = file.parents.emplace_back(AddressTexts::Peer{.site_name = parent.site_name});
      std::ranges::transform(parent.addresses, std::back_inserter(peer.addresses), format_socket_address);
    }
    write_text_file(stem + ".toml", format_edge_file(file));
    ProcessPlan& plan = plans_.back();
    plan.role = Role::kGateway;
    plan.gateway_number = number;
    plan.command.niceness = kGatewayNiceness;
    plan.command.has_fixed_layout = false;
    append_arguments({stem + ".toml"});
  }

  void add_client_arguments(const std::string& stem, size_t site_index, std::vector<SocketAddress> addresses,
                            const fs::path& history_path) {
    if (addresses.empty()) {
      for (const GatewayPlacement& gateway : inputs_.placement.get_gateways()) {
        if (gateway.site_index == site_index) addresses.push_back(gateway.listen_address);
      }
    }
    for (const SocketAddress& address : addresses) append_arguments({"--gateway", format_socket_address(address)});
    append_arguments(
        {"--credential", stem + ".pem", "--scenario", get_client_scenario_path(site_index), "--history", history_path});
  }

  void add_camera(size_t site_index, int camera_index) {
    const std::string name = scenario::format_stream_name(scenario_.sites[site_index], camera_index);
    const std::string stem =
        add_process("camera", name, site_index, {.role = Role::kCamera, .index = static_cast<uint16_t>(camera_index)});
    add_client_arguments(stem, site_index, {}, history::get_camera_path(inputs_.run_directory, name));
    append_arguments(inputs_.hooks.camera_arguments);
    if (!inputs_.hooks.publishes_dancers || camera_index != 0) return;
    const Identity identity{
        .role = Role::kTrack, .site_name = scenario_.sites[site_index].name, .viewer_name = "dancers"};
    inputs_.authority.issue_credential(identity).save_file(stem + "-dancers.pem");
    append_arguments({"--dancer-credential", stem + "-dancers.pem"});
  }

  void add_viewer(size_t viewer_index) {
    const scenario::Viewer& viewer = scenario_.viewers[viewer_index];
    if (!viewer.fallback_site_indexes.empty() && !viewer.last_hop)
      throw InputError(fmt::format("viewer {}: the testbed needs a last_hop for fallback_sites", viewer.name));
    const std::string stem =
        add_process("viewer", viewer.name, viewer.site_index, {.role = Role::kViewer, .viewer_name = viewer.name});
    add_client_arguments(
        stem, viewer.site_index,
        viewer.last_hop ? inputs_.address_plan->get_last_hop_addresses(viewer_index) : std::vector<SocketAddress>{},
        history::get_viewer_path(inputs_.run_directory, viewer.name));
  }

  const DeploymentInputs& inputs_;
  const scenario::Scenario& scenario_;
  fs::path directory_ = inputs_.run_directory / "deployment";
  std::vector<ProcessPlan> plans_;
};

}  // namespace

std::vector<ProcessPlan> write_deployment(const DeploymentInputs& inputs) {
  return DeploymentWriter(inputs).write_files();
}

}  // namespace viewcast::testbed
